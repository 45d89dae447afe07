/* What the guest measures itself: gaps in its own execution, and datagrams to another guest. */
#include "guest.h"
#include <netinet/in.h>
#include <sys/socket.h>

#define STALL_THRESHOLD_NS (5 * MILLISECOND_NS)

void set_sampling(uint64_t interval_us) {
    if (!state->sampling_interval_ns) state->sampled_ns = get_clock_ns();
    state->sampling_interval_ns = interval_us * 1000;
}

/* Timers on this grid expire together with those of other guests, in one interrupt. */
static uint64_t get_next_multiple(uint64_t now_ns, uint64_t interval_ns) {
    return (now_ns / interval_ns + 1) * interval_ns;
}

/* Takes a sample at every wake-up. The time since the previous one counts as work, up to one
 * interval. */
void sample_clock(uint64_t now_ns) {
    uint64_t interval_ns = state->sampling_interval_ns, gap_ns = now_ns - state->sampled_ns;
    if (!interval_ns) return;
    struct status *status = &state->status;
    uint64_t credit_ns = gap_ns < interval_ns ? gap_ns : interval_ns;
    if (gap_ns > interval_ns + STALL_THRESHOLD_NS) {
        /* Of a stall, only the intended sleep counts, and it at most completes the interval. */
        uint64_t sleep_ns = wake_due_ns > state->sampled_ns ? wake_due_ns - state->sampled_ns : 0;
        credit_ns = state->work_credit_ns < interval_ns ? interval_ns - state->work_credit_ns : 0;
        if (sleep_ns < credit_ns) credit_ns = sleep_ns;
    }
    state->work_credit_ns += credit_ns;
    status->work_count += state->work_credit_ns / interval_ns;
    state->work_credit_ns %= interval_ns;
    if (gap_ns > status->max_gap_ns) status->max_gap_ns = gap_ns;
    if (gap_ns > interval_ns + STALL_THRESHOLD_NS) status->stall_total_ns += gap_ns - interval_ns;
    state->sampled_ns = now_ns;
}

/* Pings at the sampling interval provide the samples, if the timer allows for their jitter. */
uint64_t get_sample_due_ns(bool after_request) {
    uint64_t interval_ns = state->sampling_interval_ns;
    if (!interval_ns) return NEVER;
    if (after_request) return state->sampled_ns + interval_ns + interval_ns / 4;
    return get_next_multiple(state->sampled_ns, interval_ns);
}

/* Counts the probes without a reply after a second. Returns when the next one expires. */
static uint64_t expire_probes(uint64_t now_ns) {
    for (; state->probe_settled_count < state->status.probe_sent_count; state->probe_settled_count++) {
        uint64_t sent_ns = state->probe_sent_ns[state->probe_settled_count % PROBE_SLOT_COUNT];
        if (sent_ns && now_ns - sent_ns < SECOND_NS) return sent_ns + SECOND_NS;
        state->status.probe_lost_count += sent_ns != 0;
    }
    return NEVER;
}

uint64_t send_probes(uint64_t now_ns) {
    uint64_t expiry_ns = expire_probes(now_ns);
    if (!state->probe_interval_ns) return expiry_ns;
    if (now_ns >= state->probe_due_ns) {
        struct request request = {.operation = ECHO, .request_id = state->status.probe_sent_count++};
        struct sockaddr_in peer = {AF_INET, htons(SERVICE_PORT), {htonl(state->probe_address)}, {0}};
        state->probe_sent_ns[request.request_id % PROBE_SLOT_COUNT] = now_ns;
        /* From the service port, so that the rule that admits requests admits the reply. */
        sendto(state->listeners[0].descriptor, &request, sizeof request, 0, &peer, sizeof peer);
        state->probe_due_ns = get_next_multiple(now_ns, state->probe_interval_ns);
    }
    return state->probe_due_ns;
}

void record_probe_reply(const struct reply *reply) {
    struct status *status = &state->status;
    uint64_t sequence = reply->request_id, now_ns = get_clock_ns();
    uint64_t *sent_ns = &state->probe_sent_ns[sequence % PROBE_SLOT_COUNT];
    expire_probes(now_ns);
    if (sequence < state->probe_settled_count || sequence >= status->probe_sent_count || !*sent_ns)
        return;
    if (now_ns - *sent_ns > status->probe_max_round_trip_ns)
        status->probe_max_round_trip_ns = now_ns - *sent_ns;
    status->probe_received_count++;
    *sent_ns = 0;
}
