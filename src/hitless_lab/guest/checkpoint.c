/* The guest's side of the contract in protocol/guest.py. */
#include "guest.h"
#include <errno.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define MAX_INSTALL_COUNT 250

enum { PARK = 1, PARKED, RESUME, INSTALL };

bool park_requested;
static uint32_t park_number;

void enable_write_tracking(void) {
    move_descriptor(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY), USERFAULT_FD, "userfaultfd");
}

/* The kernel chose the lowest free numbers and the targets ascend, so no socket has to move down,
 * and moving the last one first overwrites none. */
static void install_sockets(const int *received, const uint32_t *targets, int count) {
    for (int index = count - 1; index >= 0; index--) {
        if (received[index] == (int)targets[index]) continue;
        if (dup2(received[index], targets[index]) < 0) exit_with_error("dup2 of a socket");
        close(received[index]);
    }
}

/* Returns the kind of the message that it handled, or 0. */
static uint32_t handle_control_message(void) {
    uint32_t words[1 + MAX_INSTALL_COUNT];
    union { struct cmsghdr header; char bytes[CMSG_SPACE(MAX_INSTALL_COUNT * sizeof(int))]; } rights;
    struct iovec vector = {words, sizeof words};
    struct msghdr message = {
        .msg_iov = &vector, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights,
    };
    ssize_t size = recvmsg(CONTROL_FD, &message, MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return 0;
    if (size <= 0 || message.msg_flags & MSG_CTRUNC) exit_with_error("recvmsg of the control socket");
    if (words[0] == INSTALL) install_sockets((int *)CMSG_DATA(&rights.header), words + 1, size / 4 - 1);
    if (words[0] == PARK) park_number = words[1];
    if (words[0] == PARK || words[0] == RESUME) park_requested = words[0] == PARK;
    return words[0];
}

void read_control_message(void) { handle_control_message(); }

static void wait_for_resume(void) {
    for (uint32_t kind = PARK; kind != RESUME; kind = handle_control_message()) {
        uint32_t words[] = {PARKED, park_number};
        if (kind == PARK) send(CONTROL_FD, words, sizeof words, MSG_DONTWAIT);
        poll(&(struct pollfd){.fd = CONTROL_FD, .events = POLLIN}, 1, -1);
    }
}

static uint64_t get_real_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec * SECOND_NS + now.tv_nsec;
}

void park(void) {
    state->parked_clock_ns = get_clock_ns();
    state->parked_real_ns = get_real_time_ns();
    wait_for_resume();
}

/* Machines share no monotonic clock, so the guest's advances by the real time of the pause. */
void wait_for_state(void) {
    wait_for_resume();
    uint64_t real_ns = get_real_time_ns();
    uint64_t pause_ns = real_ns > state->parked_real_ns ? real_ns - state->parked_real_ns : 0;
    state->clock_offset_ns += state->parked_clock_ns + pause_ns - get_clock_ns();
}
