/* Bulk TCP and UDP traffic. No data stays outside the RAM and the sockets between two events, so
 * both follow a migration. */
#include "guest.h"
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#define BATCH_SIZE 64
#define PATTERN_COUNT 256

struct datagram {
    uint64_t sequence, is_echoed;
    char content[PAGE_BYTES - 8 * PATTERN_COUNT];
};

/* Returns the result of the last system call. What cannot be sent stays in the receive queue. */
long echo_stream(int descriptor) {
    static char buffer[128 << 10];
    ssize_t size = recv(descriptor, buffer, sizeof buffer, MSG_PEEK);
    if (size > 0) size = write(descriptor, buffer, size);
    return size > 0 ? recv(descriptor, buffer, size, MSG_TRUNC) : size;
}

static bool is_intact(const struct datagram *datagram, size_t size) {
    static uint64_t pattern[PAGE_WORDS];
    if (!pattern[0]) fill_content(pattern, DOMAIN_STREAM, 0, 0);
    size_t header_size = offsetof(struct datagram, content);
    const uint64_t *expected = pattern + datagram->sequence % PATTERN_COUNT;
    return size >= header_size && !memcmp(datagram->content, expected, size - header_size);
}

void serve_flow(struct listener *listener) {
    static struct datagram datagrams[BATCH_SIZE];
    struct sockaddr_in peers[BATCH_SIZE];
    struct iovec vectors[BATCH_SIZE];
    struct mmsghdr messages[BATCH_SIZE];
    for (int index = 0; index < BATCH_SIZE; index++) {
        vectors[index] = (struct iovec){&datagrams[index], sizeof *datagrams};
        messages[index].msg_hdr = (struct msghdr){
            .msg_name = &peers[index], .msg_namelen = sizeof *peers,
            .msg_iov = &vectors[index], .msg_iovlen = 1,
        };
    }
    struct flow *flow = &state->flows[listener->port - BULK_PORT];
    int count = recvmmsg(listener->descriptor, messages, BATCH_SIZE, 0, NULL);
    for (int index = 0; index < count; index++) {
        vectors[index].iov_len = messages[index].msg_len;
        flow->received_count++;
        if (!is_intact(&datagrams[index], messages[index].msg_len)) flow->corrupt_count++;
        else if (datagrams[index].sequence < flow->next_sequence) flow->reordered_count++;
        else flow->next_sequence = datagrams[index].sequence + 1;
    }
    if (count > 0 && datagrams[0].is_echoed) sendmmsg(listener->descriptor, messages, count, 0);
}

void read_flow(uint64_t index, struct message *output) {
    uint32_t values[SK_MEMINFO_VARS] = {0};
    int descriptor = state->listeners[FIRST_FLOW_LISTENER + index].descriptor;
    getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values, &(socklen_t){sizeof values});
    state->flows[index].overflow_count = values[SK_MEMINFO_DROPS];
    output->reply.payload_size = sizeof(struct flow);
    memcpy(output->payload, &state->flows[index], sizeof(struct flow));
}
