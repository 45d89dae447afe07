// Preloaded into HAProxy: gettimeofday() starts at the wall clock and then never steps.
//
// Before 3.1, HAProxy derives its timers from gettimeofday(), and corrects a step only if it occurs
// during poll(). After any other forward step, the timeouts of all requests in flight expire.
// Certificates are still checked against the wall clock, which OpenSSL reads with time().
#include <stdint.h>
#include <sys/time.h>
#include <time.h>

static int64_t offset_us;

static int64_t read_clock_us(clockid_t clock) {
    struct timespec value;
    clock_gettime(clock, &value);
    return value.tv_sec * INT64_C(1000000) + value.tv_nsec / 1000;
}

__attribute__((constructor)) static void measure_offset(void) {
    offset_us = read_clock_us(CLOCK_REALTIME) - read_clock_us(CLOCK_MONOTONIC);
}

int gettimeofday(struct timeval *restrict value, void *restrict zone) {
    (void)zone;
    int64_t now_us = read_clock_us(CLOCK_MONOTONIC) + offset_us;
    *value = (struct timeval){now_us / 1000000, now_us % 1000000};
    return 0;
}
