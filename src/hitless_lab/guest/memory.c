/* The RAM: the state, the connections, a version for each data page, then the data pages. */
#include "guest.h"
#include <errno.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>

#define GAMMA 0x9E3779B97F4A7C15ULL
#define CHECK_SLICE_PAGES 64
#define DIRTY_BATCH_KIB 128
#define DIRTY_SLACK_NS (4 * SECOND_NS)
#define PAGE_CREDIT (PAGE_BYTES / 1024 * 1000000ULL) /* In KiB/s times microseconds. */

/* The output function of SplitMix64. */
static uint64_t mix_word(uint64_t word) {
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9ULL;
    word = (word ^ word >> 27) * 0x94D049BB133111EBULL;
    return word ^ word >> 31;
}

static uint64_t get_key(enum domain domain, uint64_t index, uint64_t version) {
    return mix_word(mix_word(mix_word(state->seed + domain * GAMMA) + index) + version);
}

void fill_content(uint64_t *words, enum domain domain, uint64_t index, uint64_t version) {
    uint64_t key = get_key(domain, index, version);
    for (size_t word = 0; word < PAGE_WORDS; word++) words[word] = mix_word(key + word * GAMMA);
}

static struct page_version *get_version(uint64_t index) {
    return (struct page_version *)((char *)state + state->versions_offset) + index;
}

static uint64_t *get_page(uint64_t index) {
    return (uint64_t *)((char *)state + state->pages_offset) + index * PAGE_WORDS;
}

static uint64_t get_version_number(uint64_t index) {
    return (uint64_t)get_version(index)->generation << 32 | get_version(index)->sequence;
}

static void fill_page(uint64_t *words, uint64_t index) {
    fill_content(words, DOMAIN_PAGE, index, get_version_number(index));
}

/* A write would hide a stale or torn page from the next check, so its ends are compared first. */
static void check_before_overwrite(uint64_t index) {
    uint64_t key = get_key(DOMAIN_PAGE, index, get_version_number(index));
    uint64_t *page = get_page(index), last = PAGE_WORDS - 1;
    if (page[0] != mix_word(key) || page[last] != mix_word(key + last * GAMMA))
        state->overwritten_mismatch_count++;
}

void initialize_memory(size_t memory_size) {
    uint64_t connection_limit = get_option("connection_limit", 16);
    uint64_t versions_offset = sizeof *state + connection_limit * sizeof(struct connection);
    uint64_t versions_end = versions_offset + memory_size / PAGE_BYTES * sizeof *get_version(0);
    uint64_t pages_offset = (versions_end / PAGE_BYTES + 1) * PAGE_BYTES;
    if (connection_limit > memory_size || pages_offset >= memory_size) {
        errno = ENOMEM;
        exit_with_error("connection_limit does not fit the RAM");
    }
    madvise(state, memory_size, MADV_POPULATE_WRITE);
    *state = (struct state){
        .seed = get_option("seed", 0),
        .connection_limit = connection_limit,
        .versions_offset = versions_offset,
        .pages_offset = pages_offset,
        .status.page_count = (memory_size - pages_offset) / PAGE_BYTES,
        .dirty_kib_per_s = get_option("dirty_kib_per_s", 0),
        .idle_kib_per_s = get_option("idle_kib_per_s", 0),
        .busy_ms = get_option("busy_ms", 0),
        .idle_ms = get_option("idle_ms", 0),
        .working_set_ppm = get_option("working_set_ppm", 0),
    };
    if (getrandom(&state->nonce, sizeof state->nonce, GRND_INSECURE) < 0)
        exit_with_error("getrandom");
    for (uint64_t index = 0; index < connection_limit; index++)
        fill_content(state->connections[index].output.payload, DOMAIN_PADDING, index, 0);
    for (uint64_t index = 0; index < state->status.page_count; index++)
        fill_page(get_page(index), index);
    state->started_ns = state->dirtied_ns = get_clock_ns();
}

void write_page(uint64_t index, uint32_t sequence) {
    check_before_overwrite(index);
    get_version(index)->sequence = sequence;
    fill_page(get_page(index), index);
}

void read_page(uint64_t index, struct message *output) {
    output->reply.first = get_version(index)->sequence;
    output->reply.second = get_version(index)->generation;
    output->reply.payload_size = PAGE_BYTES;
    memcpy(output->payload, get_page(index), PAGE_BYTES);
}

static bool is_page_intact(uint64_t index) {
    uint64_t expected[PAGE_WORDS];
    fill_page(expected, index);
    return !memcmp(expected, get_page(index), PAGE_BYTES);
}

/* Checks a slice of the pages. After the last one, fills in the reply and returns true. */
bool continue_check(struct connection *connection) {
    uint64_t page_count = state->status.page_count;
    for (int count = 0; count < CHECK_SLICE_PAGES && connection->check_index < page_count; count++)
        connection->check_mismatch_count += !is_page_intact(connection->check_index++);
    if (connection->check_index < page_count) return false;
    uint64_t generation_sum = 0, sequence_sum = 0;
    for (uint64_t index = 0; index < page_count; index++) {
        generation_sum += get_version(index)->generation;
        sequence_sum += get_version(index)->sequence * (index + 1);
    }
    connection->output.reply.first = connection->check_mismatch_count +
                                     state->overwritten_mismatch_count +
                                     (generation_sum != state->status.dirtied_page_count);
    connection->output.reply.second = sequence_sum;
    return true;
}

static uint64_t get_dirty_rate(uint64_t now_ns) {
    uint64_t period_ms = state->busy_ms + state->idle_ms;
    uint64_t uptime_ms = (now_ns - state->started_ns) / MILLISECOND_NS;
    bool idle = period_ms && uptime_ms % period_ms >= state->busy_ms;
    return idle ? state->idle_kib_per_s : state->dirty_kib_per_s;
}

/* Rewrites the working set cyclically. Returns the latest time of the next batch.
 * A guest that writes less than DIRTY_BATCH_KIB in DIRTY_SLACK_NS does so when a request has woken
 * it anyway, and needs its timer only without requests. */
uint64_t dirty_pages(uint64_t now_ns) {
    uint64_t rate = get_dirty_rate(now_ns);
    if (!rate) {
        state->dirtied_ns = now_ns;
        return state->idle_ms ? now_ns + 100 * MILLISECOND_NS : NEVER;
    }
    uint64_t interval_ns = DIRTY_BATCH_KIB * SECOND_NS / rate;
    uint64_t slack_ns = !state->idle_ms && interval_ns > DIRTY_SLACK_NS ? DIRTY_SLACK_NS : 0;
    uint64_t max_interval_ns = state->idle_ms ? 100 * MILLISECOND_NS : SECOND_NS;
    if (interval_ns > max_interval_ns) interval_ns = max_interval_ns;
    if (interval_ns < MILLISECOND_NS) interval_ns = MILLISECOND_NS;
    uint64_t elapsed_ns = now_ns - state->dirtied_ns;
    if (elapsed_ns < interval_ns) return state->dirtied_ns + interval_ns + slack_ns;
    /* A real workload does not make up for time in which it was stopped. */
    uint64_t max_elapsed_ns = interval_ns + slack_ns + 3 * MILLISECOND_NS;
    if (elapsed_ns > max_elapsed_ns) elapsed_ns = max_elapsed_ns;
    uint64_t working_set = state->status.page_count * state->working_set_ppm / 1000000;
    if (!working_set) working_set = 1;
    if (working_set > state->status.page_count) working_set = state->status.page_count;
    state->dirty_credit += rate * (elapsed_ns / 1000);
    for (; state->dirty_credit >= PAGE_CREDIT; state->dirty_credit -= PAGE_CREDIT) {
        uint64_t index = state->dirty_cursor++ % working_set;
        check_before_overwrite(index);
        get_version(index)->generation++;
        fill_page(get_page(index), index);
        state->status.dirtied_page_count++;
    }
    state->dirtied_ns = now_ns;
    return now_ns + interval_ns + slack_ns;
}
