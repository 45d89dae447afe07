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
static struct connection *active;
/* Outside the RAM, because the kernel's writes to pinned pages escape write tracking. */
static uint64_t block[PAGE_WORDS] __attribute__((aligned(PAGE_BYTES)));

void initialize_disk(void) {
    if (fcntl(VOLUME_FD, F_SETFL, O_DIRECT)) exit_with_error("O_DIRECT on the volume");
    int event = eventfd(0, EFD_NONBLOCK);
    if (dup2(event, DISK_EVENT_FD) < 0) exit_with_error("eventfd");
    if (event != DISK_EVENT_FD) close(event);
    watch_descriptor(EPOLL_CTL_ADD, DISK_EVENT_FD, EPOLLIN, SOURCE_DISK, 0);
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

/* Returns 0 or an errno value. */
static void *run_request(void *unused) {
    (void)unused;
    bool is_write = active->request.operation == WRITE_BLOCK;
    off_t offset = active->request.first * PAGE_BYTES;
    ssize_t size = is_write ? pwrite(VOLUME_FD, block, PAGE_BYTES, offset)
                            : pread(VOLUME_FD, block, PAGE_BYTES, offset);
    intptr_t error = size < 0 ? errno : size != PAGE_BYTES ? EIO : 0;
    if (!error && is_write && fdatasync(VOLUME_FD)) error = errno;
    eventfd_write(DISK_EVENT_FD, 1);
    return (void *)error;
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
        int error = pthread_create(&thread, NULL, run_request, NULL);
        if (error) finish_request(error);
    }
}

void handle_disk_event(void) {
    eventfd_t count;
    void *error;
    if (eventfd_read(DISK_EVENT_FD, &count)) return;
    pthread_join(thread, &error);
    finish_request((intptr_t)error);
}
