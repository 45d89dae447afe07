/* The lab's guest. protocol.py describes its client protocol, and protocol/guest.py its contract
 * with the hypervisor. Everything that must survive a migration is in `struct state`, at the start
 * of the RAM, and holds no pointer. */
#pragma once
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define PAGE_BYTES 4096
#define PAGE_WORDS (PAGE_BYTES / 8)
#define MILLISECOND_NS 1000000ULL
#define SECOND_NS 1000000000ULL
#define NEVER UINT64_MAX
#define PROBE_SLOT_COUNT 512
#define EXTENT_PAGES 64
#define MAX_FLOW_COUNT 8
#define FIRST_FLOW_LISTENER 7 /* After three ports with UDP and TCP, and the bulk TCP port. */

enum { MEMORY_FD = 3, CONTROL_FD, VOLUME_FD, USERFAULT_FD, EPOLL_FD, DISK_EVENT_FD, TIMER_FD };
enum { SERVICE_PORT = 7000, DENIED_PORT = 7001, RAW_ECHO_PORT = 7007, BULK_PORT = 7100 };
enum { EPHEMERAL_SERVICE_PORT = 40000 };
/* An epoll tag is a source in the high half and an index in the low half. */
enum source { SOURCE_CONTROL, SOURCE_DISK, SOURCE_TIMER, SOURCE_LISTENER, SOURCE_CONNECTION };
enum domain { DOMAIN_PAGE, DOMAIN_BLOCK, DOMAIN_STREAM, DOMAIN_PADDING };
enum operation {
    ECHO = 1, GET_STATUS, WRITE_PAGE, READ_PAGE, CHECK_MEMORY, WRITE_BLOCK, READ_BLOCK,
    SET_DIRTY_RATE, SET_SAMPLING, PROBE_PEER, STREAM, READ_FLOW, WRITE_EXTENT, READ_EXTENT,
};
enum stream_ending { KEEP_OPEN, SHUT_DOWN, CLOSE };
enum phase { UNUSED, READING, WRITING, WAITING_FOR_DISK, CHECKING };

struct request {
    uint64_t operation, request_id, first, second;
};

struct reply {
    uint16_t operation, error;
    uint32_t payload_size;
    uint64_t request_id, nonce, counter, first, second;
};

struct message {
    struct reply reply;
    uint64_t payload[PAGE_WORDS];
};

struct status {
    uint64_t clock_ns, page_count, dirtied_page_count, work_count, max_gap_ns, stall_total_ns;
    uint64_t disk_error_count, denied_count, discarded_byte_count;
    uint64_t probe_sent_count, probe_received_count, probe_lost_count, probe_max_round_trip_ns;
};

struct connection {
    uint32_t phase, port, discarding;
    int32_t descriptor;
    uint32_t events, received_size, output_offset, output_end;
    uint64_t stream_offset, stream_size;
    uint64_t check_index, check_mismatch_count;
    struct request request;
    struct message output;
};

struct page_version {
    uint32_t sequence;   /* Of the last client write. */
    uint32_t generation; /* The number of background writes. */
};

struct listener {
    int32_t descriptor, type, port;
};

struct flow {
    uint64_t next_sequence, received_count, reordered_count, corrupt_count, overflow_count;
};

struct state {
    uint64_t seed, nonce, counter, connection_limit, versions_offset, pages_offset;
    uint64_t clock_offset_ns, parked_clock_ns, parked_real_ns, started_ns;
    struct status status;
    uint64_t dirty_kib_per_s, idle_kib_per_s, busy_ms, idle_ms, working_set_ppm;
    uint64_t memory_size, writes_randomly, word_group_count;
    uint64_t dirty_cursor, dirty_credit, dirtied_ns, overwritten_mismatch_count;
    uint64_t sampling_interval_ns, sampled_ns, work_credit_ns;
    uint64_t probe_address, probe_interval_ns, probe_due_ns, probe_settled_count;
    uint64_t probe_sent_ns[PROBE_SLOT_COUNT]; /* 0 once answered. */
    uint64_t checking_count, disk_waiting_count, disk_cursor;
    uint64_t listener_count, flow_count;
    struct flow flows[MAX_FLOW_COUNT];
    struct listener listeners[FIRST_FLOW_LISTENER + MAX_FLOW_COUNT + 2];
    struct connection connections[];
};

extern struct state *state;
extern uint64_t wake_due_ns; /* When the event loop next has work of its own. */
extern bool standalone;

/* main.c */
_Noreturn void exit_with_error(const char *operation);
uint64_t get_clock_ns(void);
uint64_t get_option(const char *name, uint64_t default_value);
void move_descriptor(int descriptor, int target, const char *operation);
void watch_descriptor(int operation, int descriptor, uint32_t events, enum source, uint32_t index);

/* memory.c */
void fill_content(uint64_t *words, enum domain, uint64_t index, uint64_t version);
void initialize_memory(size_t memory_size);
void write_page(uint64_t index, uint32_t sequence);
void read_page(uint64_t index, struct message *output);
bool continue_check(struct connection *);
uint64_t dirty_pages(uint64_t now_ns);

/* disk.c */
void initialize_disk(void);
bool is_disk_busy(void);
void start_disk_request(void);
void handle_disk_event(void);

/* probes.c */
void set_sampling(uint64_t interval_us);
void sample_clock(uint64_t now_ns);
uint64_t get_sample_due_ns(bool after_request);
uint64_t send_probes(uint64_t now_ns);
void record_probe_reply(const struct reply *);

/* network.c */
void open_listeners(void);
void watch_sockets(void);
void handle_listener(struct listener *);
void serve_connection(struct connection *);
void send_reply(struct connection *);

/* bulk.c */
long echo_stream(int descriptor);
void serve_flow(struct listener *);
void read_flow(uint64_t index, struct message *output);

/* checkpoint.c */
extern bool park_requested;
void enable_write_tracking(void);
void read_control_message(void);
void park(void);
void wait_for_state(void);
