/* The listeners, the connections and the client protocol. */
#include "guest.h"
#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#define MAX_STEPS_PER_EVENT 32 /* Keeps a bulk stream from delaying probes. */
#define MIN_PROBE_INTERVAL_US 2000 /* A second of probes fits PROBE_SLOT_COUNT. */

static void set_option(int descriptor, int level, int name, int value) {
    if (setsockopt(descriptor, level, name, &value, sizeof value)) exit_with_error("setsockopt");
}

/* With a buffer_size of 0, the kernel tunes the buffers. */
static void open_listener(int type, int port, int buffer_size) {
    int descriptor = socket(AF_INET, type | SOCK_NONBLOCK, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    if (type == SOCK_STREAM) set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
    if (type == SOCK_STREAM) set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
    if (buffer_size) set_option(descriptor, SOL_SOCKET, SO_SNDBUF, buffer_size);
    if (buffer_size) set_option(descriptor, SOL_SOCKET, SO_RCVBUF, buffer_size);
    if (bind(descriptor, &address, sizeof address)) exit_with_error("bind");
    if (type == SOCK_STREAM && listen(descriptor, 1024)) exit_with_error("listen");
    state->listeners[state->listener_count++] = (struct listener){descriptor, type, port};
}

static void open_port(int port) {
    open_listener(SOCK_DGRAM, port, 1 << 20);
    open_listener(SOCK_STREAM, port, get_option("socket_buffer_kib", 128) * 1024);
}

void open_listeners(void) {
    open_port(SERVICE_PORT);
    open_port(DENIED_PORT);
    open_port(RAW_ECHO_PORT);
    uint64_t flow_count = get_option("bulk_flow_count", 0);
    if (flow_count) open_listener(SOCK_STREAM, BULK_PORT, 512 << 10);
    while (state->flow_count < flow_count && state->flow_count < MAX_FLOW_COUNT)
        open_listener(SOCK_DGRAM, BULK_PORT + state->flow_count++, 4 << 20);
    if (get_option("serves_ephemeral_port", 0)) open_port(EPHEMERAL_SERVICE_PORT);
}

static void set_events(struct connection *connection, uint32_t events) {
    if (events == connection->events) return;
    int operation = !events ? EPOLL_CTL_DEL : connection->events ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
    watch_descriptor(operation, connection->descriptor, events, SOURCE_CONNECTION,
                     connection - state->connections);
    connection->events = events;
}

void watch_sockets(void) {
    for (uint32_t index = 0; index < state->listener_count; index++)
        watch_descriptor(EPOLL_CTL_ADD, state->listeners[index].descriptor, EPOLLIN,
                         SOURCE_LISTENER, index);
    for (uint32_t index = 0; index < state->connection_limit; index++) {
        struct connection *connection = &state->connections[index];
        if (connection->events)
            watch_descriptor(EPOLL_CTL_ADD, connection->descriptor, connection->events,
                             SOURCE_CONNECTION, index);
    }
}

static void close_connection(struct connection *connection) {
    set_events(connection, 0);
    close(connection->descriptor);
    connection->phase = UNUSED;
}

static void start_reply(const struct request *request, struct reply *reply, int port) {
    state->status.denied_count += port == DENIED_PORT;
    *reply = (struct reply){
        .operation = request->operation,
        .request_id = request->request_id,
        .nonce = state->nonce,
        .counter = ++state->counter,
    };
}

/* Performs a request that completes at once, and returns an errno value or 0. */
static int perform_request(const struct request *request, struct message *output) {
    uint64_t first = request->first, second = request->second;
    switch (request->operation) {
    case ECHO:
        output->reply.first = first;
        output->reply.second = second;
        return 0;
    case GET_STATUS:
        state->status.clock_ns = get_clock_ns();
        sample_clock(state->status.clock_ns); /* Includes a gap that has just ended. */
        output->reply.payload_size = sizeof state->status;
        memcpy(output->payload, &state->status, sizeof state->status);
        if (first) state->status.max_gap_ns = state->status.probe_max_round_trip_ns = 0;
        return 0;
    case WRITE_PAGE:
    case READ_PAGE:
        if (first >= state->status.page_count || second > UINT32_MAX) return ERANGE;
        if (request->operation == WRITE_PAGE) write_page(first, second);
        else read_page(first, output);
        return 0;
    case SET_DIRTY_RATE:
        if (first > UINT32_MAX || second > 1000000) return ERANGE;
        state->dirty_kib_per_s = first;
        if (second) state->working_set_ppm = second;
        return 0;
    case READ_FLOW:
        if (first >= state->flow_count) return ERANGE;
        read_flow(first, output);
        return 0;
    case SET_SAMPLING:
        set_sampling(first);
        return 0;
    case PROBE_PEER:
        if (second && second < MIN_PROBE_INTERVAL_US) return ERANGE;
        state->probe_address = first;
        state->probe_interval_ns = second * 1000;
        return 0;
    }
    return EOPNOTSUPP;
}

/* Returns false if no datagram was waiting. */
static bool serve_datagram(struct listener *listener) {
    union { struct request request; struct reply reply; char bytes[65536]; } input;
    struct message output;
    struct sockaddr_in peer;
    socklen_t peer_size = sizeof peer;
    ssize_t size = recvfrom(listener->descriptor, &input, sizeof input, 0, &peer, &peer_size);
    if (size < 0) return false;
    if (listener->port == RAW_ECHO_PORT) {
        sendto(listener->descriptor, &input, size, 0, &peer, peer_size);
    } else if (size == sizeof(struct reply)) {
        record_probe_reply(&input.reply);
    } else if (size == sizeof(struct request)) {
        start_reply(&input.request, &output.reply, listener->port);
        output.reply.error = perform_request(&input.request, &output);
        size = sizeof output.reply + output.reply.payload_size;
        sendto(listener->descriptor, &output, size, 0, &peer, peer_size);
    }
    return true;
}

/* A process serves one for each event: a second read would nearly always fail. A virtual machine
 * serves its backlog first, since after a pause each other event waits for QEMU's translation. */
static void serve_datagrams(struct listener *listener) {
    int step_limit = standalone ? MAX_STEPS_PER_EVENT : 1;
    for (int step = 0; step < step_limit && serve_datagram(listener); step++) {}
}

static void accept_connections(struct listener *listener) {
    uint64_t index = 0;
    for (int step = 0; step < MAX_STEPS_PER_EVENT; step++) {
        while (index < state->connection_limit && state->connections[index].phase != UNUSED) index++;
        /* The listener stays readable, so the guest is busy meanwhile, like an overloaded server. */
        if (index == state->connection_limit && get_option("queues_connections", 0)) return;
        int descriptor = accept4(listener->descriptor, NULL, NULL, SOCK_NONBLOCK);
        if (descriptor < 0) return;
        state->status.denied_count += listener->port == DENIED_PORT;
        if (index == state->connection_limit) {
            close(descriptor);
            continue;
        }
        struct connection *connection = &state->connections[index];
        memset(connection, 0, offsetof(struct connection, output));
        connection->phase = READING;
        connection->port = listener->port;
        connection->descriptor = descriptor;
        set_events(connection, EPOLLIN);
    }
}

void handle_listener(struct listener *listener) {
    bool is_bulk = listener->port >= BULK_PORT && listener->port < BULK_PORT + MAX_FLOW_COUNT;
    if (listener->type == SOCK_STREAM) accept_connections(listener);
    else if (is_bulk) serve_flow(listener);
    else serve_datagrams(listener);
}

/* The range is in bytes from the start of connection->output. */
static void start_output(struct connection *connection, uint32_t offset, uint32_t size) {
    connection->phase = WRITING;
    connection->output_offset = offset;
    connection->output_end = offset + size;
}

static void start_request(struct connection *connection) {
    struct request *request = &connection->request;
    struct reply *reply = &connection->output.reply;
    connection->received_size = 0;
    start_reply(request, reply, connection->port);
    if (request->operation == WRITE_BLOCK || request->operation == READ_BLOCK ||
        request->operation == WRITE_EXTENT || request->operation == READ_EXTENT) {
        connection->phase = WAITING_FOR_DISK;
        state->disk_waiting_count++;
    } else if (request->operation == CHECK_MEMORY) {
        connection->phase = CHECKING;
        connection->check_index = connection->check_mismatch_count = 0;
        state->checking_count++;
    } else {
        connection->stream_offset = 0;
        connection->stream_size = request->operation == STREAM ? request->first : 0;
        if (request->operation != STREAM) reply->error = perform_request(request, &connection->output);
        start_output(connection, 0, sizeof *reply + reply->payload_size);
    }
}

static void finish_output(struct connection *connection) {
    uint64_t remaining_size = connection->stream_size - connection->stream_offset;
    if (remaining_size) {
        uint32_t size = remaining_size < PAGE_BYTES ? remaining_size : PAGE_BYTES;
        uint64_t index = connection->stream_offset / PAGE_BYTES;
        fill_content(connection->output.payload, DOMAIN_STREAM, index, 0);
        start_output(connection, sizeof(struct reply), size);
        connection->stream_offset += size;
        return;
    }
    connection->phase = READING;
    if (connection->request.operation != STREAM) return;
    if (connection->request.second == SHUT_DOWN) {
        shutdown(connection->descriptor, SHUT_WR);
        connection->discarding = true;
    }
    if (connection->request.second == CLOSE) close_connection(connection);
}

/* Performs one read or write, and returns its result. */
static ssize_t transfer_data(struct connection *connection) {
    int descriptor = connection->descriptor;
    ssize_t size;
    if (connection->phase == WRITING) {
        size = write(descriptor, (char *)&connection->output + connection->output_offset,
                     connection->output_end - connection->output_offset);
        if (size > 0 && (connection->output_offset += size) == connection->output_end)
            finish_output(connection);
    } else if (connection->discarding) {
        size = read(descriptor, connection->output.payload, PAGE_BYTES);
        if (size > 0) state->status.discarded_byte_count += size;
    } else if (connection->port == RAW_ECHO_PORT) {
        size = read(descriptor, connection->output.payload, PAGE_BYTES);
        if (size > 0) start_output(connection, sizeof(struct reply), size);
    } else {
        size = read(descriptor, (char *)&connection->request + connection->received_size,
                    sizeof(struct request) - connection->received_size);
        if (size > 0 && (connection->received_size += size) == sizeof(struct request))
            start_request(connection);
    }
    return size;
}

/* A readable socket that moves nothing cannot be written to, and the reverse. */
static void serve_bulk_connection(struct connection *connection) {
    ssize_t size = echo_stream(connection->descriptor);
    if (size > 0) set_events(connection, EPOLLIN);
    else if (size == 0 || errno != EAGAIN) close_connection(connection);
    else set_events(connection, connection->events ^ (EPOLLIN | EPOLLOUT));
}

void serve_connection(struct connection *connection) {
    if (connection->port == BULK_PORT) return serve_bulk_connection(connection);
    for (int step = 0; step < MAX_STEPS_PER_EVENT; step++) {
        if (connection->phase != READING && connection->phase != WRITING) break;
        bool was_replying = connection->phase == WRITING && connection->port != RAW_ECHO_PORT;
        ssize_t size = transfer_data(connection);
        if (size < 0 && errno == EAGAIN) break;
        if (size <= 0) close_connection(connection);
        if (was_replying && connection->phase == READING) break; /* epoll reports the next request. */
    }
    uint32_t phase = connection->phase;
    set_events(connection, phase == READING ? EPOLLIN : phase == WRITING ? EPOLLOUT : 0);
}

void send_reply(struct connection *connection) {
    start_output(connection, 0, sizeof(struct reply) + connection->output.reply.payload_size);
    serve_connection(connection);
}
