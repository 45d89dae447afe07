/* The RAM: the state, the connections, a version for each data page, then the data pages.
 * With resident_ppm, the rest is never touched. */
#include "guest.h"
#include <errno.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>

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

/* Word i of a page is in group i % word_group_count, and each background write changes the next
 * group. Returns the key of the latest write to `group`. */
static uint64_t get_group_key(uint64_t index, uint64_t group) {
    struct page_version *version = get_version(index);
    uint64_t age = (version->generation - group) % state->word_group_count;
    uint64_t generation = age > version->generation ? 0 : version->generation - age;
    return get_key(DOMAIN_PAGE, index, generation << 32 | version->sequence);
}

static void fill_group(uint64_t *words, uint64_t index, uint64_t group) {
    uint64_t key = get_group_key(index, group), step = state->word_group_count;
    if (step == 1) /* A constant step is faster. */
        for (size_t word = 0; word < PAGE_WORDS; word++) words[word] = mix_word(key + word * GAMMA);
    else
        for (size_t word = group; word < PAGE_WORDS; word += step)
            words[word] = mix_word(key + word * GAMMA);
}

static void fill_page(uint64_t *words, uint64_t index) {
    if (!get_version(index)->generation)
        fill_content(words, DOMAIN_PAGE, index, get_version(index)->sequence);
    else
        for (uint64_t group = 0; group < state->word_group_count; group++)
            fill_group(words, index, group);
}

/* A write would hide a stale or torn group from the next check, so its ends are compared first. */
static void check_before_overwrite(uint64_t index, uint64_t group) {
    uint64_t key = get_group_key(index, group), *page = get_page(index);
    uint64_t last = PAGE_WORDS - state->word_group_count + group;
    if (page[group] != mix_word(key + group * GAMMA) || page[last] != mix_word(key + last * GAMMA))
        state->overwritten_mismatch_count++;
}

void initialize_memory(size_t total_size) {
    size_t memory_size =
        total_size / PAGE_BYTES * get_option("resident_ppm", 1000000) / 1000000 * PAGE_BYTES;
    uint64_t changed_word_count = get_option("changed_word_count", PAGE_WORDS);
    if (!changed_word_count || PAGE_WORDS % changed_word_count || memory_size > total_size) {
        errno = EINVAL;
        exit_with_error("changed_word_count must divide 512, and resident_ppm be at most 1000000");
    }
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
        .memory_size = memory_size,
        .writes_randomly = get_option("writes_randomly", 0),
        .word_group_count = PAGE_WORDS / changed_word_count,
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
    for (uint64_t group = 0; group < state->word_group_count; group++)
        check_before_overwrite(index, group);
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

/* Counts the pages beyond the resident ones that are not zero. A seek allocates no hole. */
static uint64_t count_stray_pages(void) {
    static const char zero_page[PAGE_BYTES];
    uint64_t count = 0;
    for (off_t offset = state->memory_size; (offset = lseek(MEMORY_FD, offset, SEEK_DATA)) >= 0;
         offset += PAGE_BYTES)
        count += memcmp((char *)state + offset, zero_page, PAGE_BYTES) != 0;
    return count;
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
                                     state->overwritten_mismatch_count + count_stray_pages() +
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

/* Rewrites the working set, cyclically or at random. Returns the latest time of the next batch.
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
        uint64_t number = state->dirty_cursor++;
        uint64_t index = (state->writes_randomly ? mix_word(number * GAMMA) : number) % working_set;
        uint64_t group = (get_version(index)->generation + 1ULL) % state->word_group_count;
        check_before_overwrite(index, group);
        get_version(index)->generation++;
        fill_group(get_page(index), index, group);
        state->status.dirtied_page_count++;
    }
    state->dirtied_ns = now_ns;
    return now_ns + interval_ns + slack_ns;
}
