/* Usage: hitless-guest [--standalone MEMORY_MIB VOLUME_PATH] USER_DATA
 * With --standalone it needs no hypervisor descriptors, as inside a virtual machine. */
#include "guest.h"
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

struct state *state;
bool standalone;
uint64_t wake_due_ns;
static const char *user_data = "";
static bool was_timer_last; /* Whether the timer caused the latest wake-up. */

void exit_with_error(const char *operation) {
    perror(operation);
    exit(1);
}

uint64_t get_clock_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * SECOND_NS + now.tv_nsec + state->clock_offset_ns;
}

/* user_data is NAME=INTEGER pairs separated by commas. Other text is ignored. */
uint64_t get_option(const char *name, uint64_t default_value) {
    size_t length = strlen(name);
    for (const char *pair = user_data; pair; pair = strchr(pair, ',')) {
        pair += *pair == ',';
        if (!strncmp(pair, name, length) && pair[length] == '=')
            return strtoull(pair + length + 1, NULL, 10);
    }
    return default_value;
}

/* `descriptor` is the result of the system call `operation`. */
void move_descriptor(int descriptor, int target, const char *operation) {
    if (descriptor < 0 || dup2(descriptor, target) < 0) exit_with_error(operation);
    if (descriptor != target) close(descriptor);
}

void watch_descriptor(int operation, int descriptor, uint32_t events, enum source source,
                      uint32_t index) {
    struct epoll_event event = {events, {.u64 = (uint64_t)source << 32 | index}};
    if (epoll_ctl(EPOLL_FD, operation, descriptor, &event)) exit_with_error("epoll_ctl");
}

static void dispatch_event(uint64_t tag) {
    uint32_t index = tag;
    was_timer_last = tag >> 32 == SOURCE_TIMER;
    switch (tag >> 32) {
    case SOURCE_CONTROL: read_control_message(); break;
    case SOURCE_DISK: handle_disk_event(); break;
    case SOURCE_LISTENER: handle_listener(&state->listeners[index]); break;
    case SOURCE_CONNECTION: serve_connection(&state->connections[index]); break;
    }
}

/* Runs what is due, and returns the time at which there is more. */
static uint64_t run_background_work(void) {
    uint64_t now_ns = get_clock_ns();
    sample_clock(now_ns);
    uint64_t due_ns[] = {get_sample_due_ns(!was_timer_last), send_probes(now_ns), dirty_pages(now_ns)};
    uint64_t earliest_ns = NEVER;
    for (size_t index = 0; index < 3; index++)
        if (due_ns[index] < earliest_ns) earliest_ns = due_ns[index];
    for (size_t index = 0; state->checking_count && index < state->connection_limit; index++) {
        struct connection *connection = &state->connections[index];
        if (connection->phase == CHECKING && continue_check(connection)) {
            state->checking_count--;
            send_reply(connection);
        }
    }
    return state->checking_count ? now_ns : earliest_ns;
}

/* Makes the timer expire no later than due_ns. An earlier expiry stays while it is distant, so
 * that a guest whose requests keep postponing due_ns seldom reprograms the timer. */
static void set_timer(uint64_t now_ns, uint64_t due_ns) {
    static uint64_t expiry_ns = NEVER;
    if (expiry_ns <= due_ns && expiry_ns > now_ns + (due_ns - now_ns) / 2) return;
    uint64_t host_ns = due_ns == NEVER ? 0 : due_ns - state->clock_offset_ns; /* 0 disarms. */
    struct itimerspec setting = {.it_value = {host_ns / SECOND_NS, host_ns % SECOND_NS}};
    if (timerfd_settime(TIMER_FD, TFD_TIMER_ABSTIME, &setting, NULL))
        exit_with_error("timerfd_settime");
    expiry_ns = due_ns;
}

static _Noreturn void run_event_loop(void) {
    for (;;) {
        if (park_requested && !is_disk_busy()) park();
        uint64_t due_ns = wake_due_ns = run_background_work();
        if (!park_requested) start_disk_request();
        uint64_t now_ns = get_clock_ns();
        if (due_ns > now_ns) set_timer(now_ns, due_ns);
        struct epoll_event events[64];
        int count = epoll_wait(EPOLL_FD, events, 64, due_ns > now_ns ? -1 : 0);
        if (count < 0 && errno != EINTR) exit_with_error("epoll_wait");
        sample_clock(get_clock_ns());
        for (int index = 0; index < count; index++) dispatch_event(events[index].data.u64);
    }
}

static void open_standalone_descriptors(const char *memory_mib, const char *volume_path) {
    if (dup2(memfd_create("ram", 0), MEMORY_FD) < 0) exit_with_error("memfd_create");
    if (ftruncate(MEMORY_FD, atoll(memory_mib) << 20)) exit_with_error("ftruncate");
    if (dup2(open(volume_path, O_RDWR), VOLUME_FD) < 0) exit_with_error(volume_path);
}

int main(int argc, char **argv) {
    standalone = argc == 5 && !strcmp(argv[1], "--standalone");
    if (argc > 1) user_data = argv[argc - 1];
    if (standalone) open_standalone_descriptors(argv[2], argv[3]);
    signal(SIGPIPE, SIG_IGN);

    struct stat memory;
    if (fstat(MEMORY_FD, &memory)) exit_with_error("fstat of the RAM");
    state = mmap(NULL, memory.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, MEMORY_FD, 0);
    if (state == MAP_FAILED) exit_with_error("mmap of the RAM");
    move_descriptor(epoll_create1(0), EPOLL_FD, "epoll_create1");
    move_descriptor(timerfd_create(CLOCK_MONOTONIC, 0), TIMER_FD, "timerfd_create");
    watch_descriptor(EPOLL_CTL_ADD, TIMER_FD, EPOLLIN | EPOLLET, SOURCE_TIMER, 0);
    initialize_disk();

    bool incoming = getenv("HITLESS_GUEST_INCOMING");
    if (!incoming) initialize_memory(memory.st_size);
    if (!standalone) {
        enable_write_tracking();
        watch_descriptor(EPOLL_CTL_ADD, CONTROL_FD, EPOLLIN, SOURCE_CONTROL, 0);
    }
    if (incoming) wait_for_state();
    else open_listeners();
    watch_sockets();
    run_event_loop();
}
