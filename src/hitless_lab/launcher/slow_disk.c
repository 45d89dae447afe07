// Preloaded into a node's programs: their syncs pass one queue, at the rate in QUEUE_FILE.
// A cgroup's I/O limit would also stall the journal of the filesystem that all nodes share.
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NS_PER_S 1000000000

struct queue {
    _Atomic int64_t sync_duration_ns;  // 0 for no delay.
    _Atomic int64_t idle_at_ns;
};
static struct queue no_queue, *queue = &no_queue;

__attribute__((constructor)) static void map_queue(void) {
    int descriptor = open(QUEUE_FILE, O_RDWR | O_CLOEXEC);
    void *mapping = mmap(NULL, sizeof *queue, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (mapping != MAP_FAILED) queue = mapping;
    close(descriptor);
}

static void wait_in_queue(void) {
    int64_t duration_ns = queue->sync_duration_ns;
    if (!duration_ns) return;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    int64_t now_ns = now.tv_sec * NS_PER_S + now.tv_nsec, idle_at_ns = queue->idle_at_ns, end_ns;
    do end_ns = (idle_at_ns > now_ns ? idle_at_ns : now_ns) + duration_ns;
    while (!atomic_compare_exchange_weak(&queue->idle_at_ns, &idle_at_ns, end_ns));
    struct timespec end = {end_ns / NS_PER_S, end_ns % NS_PER_S};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL)) continue;
}

int fsync(int descriptor) {
    wait_in_queue();
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    wait_in_queue();
    return syscall(SYS_fdatasync, descriptor);
}
