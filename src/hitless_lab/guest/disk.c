/* Volume requests, one at a time, in a short-lived thread: a stalled disk stops no network
 * probe, and an idle guest is one task. (With AIO or io_uring the kernel keeps a thread for each
 * guest.) The guest parks only between requests, so nothing here migrates. */
#include "guest.h"
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <time.h>
#include <unistd.h>

#define THREAD_IDLE_TIMEOUT_S 1

static pthread_t thread;
static pthread_attr_t thread_attributes;
static sem_t request_ready;
static bool are_requests_frequent; /* The third within THREAD_IDLE_TIMEOUT_S keeps the thread. */
static _Atomic bool is_thread_idle;
static _Atomic int thread_error;
/* With its own stack, glibc would free the pages at each exit and fault them in again. */
static char thread_stack[128 << 10] __attribute__((aligned(PAGE_BYTES)));
static struct connection *active;
/* Outside the RAM, because the kernel's writes to pinned pages escape write tracking. */
static uint64_t block[EXTENT_PAGES * PAGE_WORDS] __attribute__((aligned(PAGE_BYTES)));

void initialize_disk(void) {
    if (fcntl(VOLUME_FD, F_SETFL, O_DIRECT)) exit_with_error("O_DIRECT on the volume");
    sem_init(&request_ready, 0, 0);
    pthread_attr_init(&thread_attributes);
    pthread_attr_setstack(&thread_attributes, thread_stack, sizeof thread_stack);
    move_descriptor(eventfd(0, 0), DISK_EVENT_FD, "eventfd");
    watch_descriptor(EPOLL_CTL_ADD, DISK_EVENT_FD, EPOLLIN | EPOLLET, SOURCE_DISK, 0);
}

bool is_disk_busy(void) { return active; }

static void finish_request(int error) {
    struct connection *connection = active;
    active = NULL;
    connection->output.reply.error = error;
    state->status.disk_error_count += error != 0;
    if (!error && connection->request.operation == READ_BLOCK) {
        connection->output.reply.payload_size = PAGE_BYTES;
        memcpy(connection->output.payload, block, PAGE_BYTES);
    }
    if (connection->request.operation == READ_EXTENT) connection->output.reply.first = block[0];
    send_reply(connection);
}

static void fill_block(uint64_t *words, uint64_t index, uint64_t sequence) {
    fill_content(words, DOMAIN_BLOCK, index, sequence);
    words[0] = sequence;
}

static bool is_extent_intact(uint64_t first_index) {
    uint64_t expected[PAGE_WORDS];
    for (size_t page = 0; page < EXTENT_PAGES; page++) {
        fill_block(expected, first_index + page, block[0]);
        if (memcmp(block + page * PAGE_WORDS, expected, PAGE_BYTES)) return false;
    }
    return true;
}

/* Returns 0 or an errno value. */
static int perform_transfer(void) {
    uint64_t operation = active->request.operation;
    bool is_write = operation == WRITE_BLOCK || operation == WRITE_EXTENT;
    int page_count = operation == WRITE_EXTENT || operation == READ_EXTENT ? EXTENT_PAGES : 1;
    uint64_t first_index = active->request.first * page_count;
    for (int page = 0; is_write && page < page_count; page++)
        fill_block(block + page * PAGE_WORDS, first_index + page, active->request.second);
    off_t offset = first_index * PAGE_BYTES;
    ssize_t size = is_write ? pwrite(VOLUME_FD, block, page_count * PAGE_BYTES, offset)
                            : pread(VOLUME_FD, block, page_count * PAGE_BYTES, offset);
    if (size != page_count * PAGE_BYTES) return size < 0 ? errno : EIO;
    if (operation == READ_EXTENT && !is_extent_intact(first_index)) return EBADMSG;
    return is_write && fdatasync(VOLUME_FD) ? errno : 0;
}

/* Returns false if the thread should exit. Whichever thread clears is_thread_idle decides. */
static bool wait_for_request(void) {
    struct timespec deadline;
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += THREAD_IDLE_TIMEOUT_S;
    if (!sem_clockwait(&request_ready, CLOCK_MONOTONIC, &deadline)) return true;
    if (atomic_exchange(&is_thread_idle, false)) return false;
    while (sem_wait(&request_ready)) continue;
    return true;
}

static void *run_requests(void *unused) {
    (void)unused;
    for (;;) {
        thread_error = perform_transfer();
        bool stays = are_requests_frequent;
        is_thread_idle = stays;
        eventfd_write(DISK_EVENT_FD, 1);
        if (!stays || !wait_for_request()) return NULL;
    }
}

/* Returns 0 or an errno value. */
static int submit_request(void) {
    static uint64_t previous_ns[2];
    static bool is_thread_joinable;
    uint64_t now_ns = get_clock_ns();
    are_requests_frequent = now_ns - previous_ns[1] < THREAD_IDLE_TIMEOUT_S * SECOND_NS;
    previous_ns[1] = previous_ns[0];
    previous_ns[0] = now_ns;
    if (atomic_exchange(&is_thread_idle, false)) return sem_post(&request_ready) ? errno : 0;
    /* At the completion event the thread was still exiting, and a join would have slept. */
    if (is_thread_joinable) pthread_join(thread, NULL);
    int error = pthread_create(&thread, &thread_attributes, run_requests, NULL);
    is_thread_joinable = !error;
    return error;
}

void start_disk_request(void) {
    while (!active && state->disk_waiting_count) {
        struct connection *next = &state->connections[state->disk_cursor];
        state->disk_cursor = (state->disk_cursor + 1) % state->connection_limit;
        if (next->phase != WAITING_FOR_DISK) continue;
        state->disk_waiting_count--;
        active = next;
        int error = submit_request();
        if (error) finish_request(error);
    }
}

void handle_disk_event(void) { finish_request(thread_error); }
