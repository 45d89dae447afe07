/* Volume requests, one at a time, each in a short-lived thread: a stalled disk stops no network
 * probe, and an idle guest is one task. (With AIO or io_uring the kernel keeps a thread for each
 * guest.) The guest parks only between requests, so nothing here migrates. */
#include "guest.h"
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

static pthread_t thread;
static pthread_attr_t thread_attributes;
static bool is_thread_joinable;
static _Atomic int thread_error;
/* With its own stack, glibc would free the pages at each exit and fault them in again. */
static char thread_stack[128 << 10] __attribute__((aligned(PAGE_BYTES)));
static struct connection *active;
/* Outside the RAM, because the kernel's writes to pinned pages escape write tracking. */
static uint64_t block[PAGE_WORDS] __attribute__((aligned(PAGE_BYTES)));

void initialize_disk(void) {
    if (fcntl(VOLUME_FD, F_SETFL, O_DIRECT)) exit_with_error("O_DIRECT on the volume");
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
    send_reply(connection);
}

/* Sets thread_error to 0 or an errno value. */
static void *run_request(void *unused) {
    (void)unused;
    bool is_write = active->request.operation == WRITE_BLOCK;
    off_t offset = active->request.first * PAGE_BYTES;
    ssize_t size = is_write ? pwrite(VOLUME_FD, block, PAGE_BYTES, offset)
                            : pread(VOLUME_FD, block, PAGE_BYTES, offset);
    int error = size < 0 ? errno : size != PAGE_BYTES ? EIO : 0;
    if (!error && is_write && fdatasync(VOLUME_FD)) error = errno;
    thread_error = error;
    eventfd_write(DISK_EVENT_FD, 1);
    return NULL;
}

/* Not called at the completion event, when the thread is still exiting and the join would sleep. */
void join_disk_thread(void) {
    if (is_thread_joinable) pthread_join(thread, NULL);
    is_thread_joinable = false;
}

void start_disk_request(void) {
    while (!active && state->disk_waiting_count) {
        struct connection *next = &state->connections[state->disk_cursor];
        state->disk_cursor = (state->disk_cursor + 1) % state->connection_limit;
        if (next->phase != WAITING_FOR_DISK) continue;
        state->disk_waiting_count--;
        active = next;
        fill_content(block, DOMAIN_BLOCK, next->request.first, next->request.second);
        block[0] = next->request.second;
        join_disk_thread();
        int error = pthread_create(&thread, &thread_attributes, run_request, NULL);
        is_thread_joinable = !error;
        if (error) finish_request(error);
    }
}

void handle_disk_event(void) { finish_request(thread_error); }
