/* Volume requests, one at a time, through Linux AIO: a stalled disk stops no network probe, and
 * unlike io_uring it adds no thread. The guest parks only between requests, so nothing here
 * migrates. */
#include "guest.h"
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static aio_context_t context;
static struct connection *active;
static uint16_t active_opcode;
/* Outside the RAM, because the kernel's writes to pinned pages escape write tracking. */
static uint64_t block[PAGE_WORDS] __attribute__((aligned(PAGE_BYTES)));

void initialize_disk(void) {
    /* Asynchronous I/O on FUSE ends at the size that the kernel has cached, which starts as 0. */
    struct stat volume;
    if (fstat(VOLUME_FD, &volume)) exit_with_error("fstat of the volume");
    if (syscall(SYS_io_setup, 1, &context)) exit_with_error("io_setup");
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

static void submit_operation(uint16_t opcode) {
    struct iocb operation = {
        .aio_lio_opcode = opcode,
        .aio_fildes = VOLUME_FD,
        .aio_flags = IOCB_FLAG_RESFD,
        .aio_resfd = DISK_EVENT_FD,
    };
    if (opcode != IOCB_CMD_FDSYNC) {
        operation.aio_buf = (uintptr_t)block;
        operation.aio_nbytes = PAGE_BYTES;
        operation.aio_offset = active->request.first * PAGE_BYTES;
    }
    active_opcode = opcode;
    struct iocb *operations[] = {&operation};
    if (syscall(SYS_io_submit, context, 1, operations) != 1) finish_request(errno);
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
        submit_operation(next->request.operation == WRITE_BLOCK ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD);
    }
}

void handle_disk_event(void) {
    eventfd_t count;
    struct io_event event;
    if (eventfd_read(DISK_EVENT_FD, &count)) return;
    if (syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1) exit_with_error("io_getevents");
    if (event.res < 0) finish_request(-event.res);
    else if (active_opcode != IOCB_CMD_FDSYNC && event.res != PAGE_BYTES) finish_request(EIO);
    else if (active_opcode == IOCB_CMD_PWRITE) submit_operation(IOCB_CMD_FDSYNC);
    else finish_request(0);
}
