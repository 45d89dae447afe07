// Preloaded into a node's programs: adds the seconds in OFFSET_FILE to their wall clock.
// A time namespace cannot do this, because it shifts only the monotonic clocks.
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const int64_t no_offset;
static const volatile int64_t *offset_s = &no_offset;

__attribute__((constructor)) static void map_offset(void) {
    int descriptor = open(OFFSET_FILE, O_RDONLY | O_CLOEXEC);
    void *mapping = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
    if (mapping != MAP_FAILED) offset_s = mapping;
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *value) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = read_clock(clock, value);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        value->tv_sec += *offset_s;
    return result;
}

int gettimeofday(struct timeval *restrict value, void *restrict zone) {
    (void)zone;
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    *value = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *value) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (value) *value = now.tv_sec;
    return now.tv_sec;
}
