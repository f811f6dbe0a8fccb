/* Times a net on a network's links, with one set of silent nodes and one cut in each lane. */

enum { SEND_LATENESS = 16 }; /* what a message over the limit on sends counts as */

typedef struct {
    int delay, silence;
} Slowest;

static inline void set_times(Times *times, int16_t time) {
    EACH_TIME(lane)
    times->at[lane] = time;
}

static inline void set_clocks(Clocks *clocks, const Net *net, int first) {
    EACH_TIME(lane)
    set_clock(clocks, lane, &net->group.links->silences, first + lane);
}

/* A test holds at the count-th arrival, a term at its last test, and a gate at its first term. */
static inline void time_gate(const Clocks *clocks, const Net *net, int slot, const Times *fired,
                             Times *first) {
    const int16_t *delay = net->group.links->delay[net->owner[slot]];
    set_times(first, NEVER);
    EACH_TERM (T, &net->gate[slot]) {
        Times holds = {0}, arrives, soonest[MOST_COUNT];
        for (int test = 0, count; test < 2 && (count = T->count[test]); test++) {
            for (int place = 0; place < count; place++)
                set_times(&soonest[place], NEVER);
            EACH_SLOT (signal, T->from[test]) {
                int sender = net->owner[signal];
                arrive(clocks, net->owner[slot], sender, &fired[signal], delay[sender], &arrives);
                for (int place = 0; place < count; place++)
                    EACH_TIME(lane) {
                        int16_t was = soonest[place].at[lane];
                        soonest[place].at[lane] = sooner(was, arrives.at[lane]);
                        arrives.at[lane] = later(was, arrives.at[lane]);
                    }
            }
            EACH_TIME(lane)
            holds.at[lane] = later(holds.at[lane], soonest[count - 1].at[lane]);
        }
        EACH_TIME(lane)
        first->at[lane] = sooner(first->at[lane], holds.at[lane]);
    }
}

/* When each node delivers. It is 0 where the node is silent. */
static inline void time_net(const Clocks *clocks, const Net *net, const uint8_t *order, Times *delivered) {
    Times fired[SLOTS], when;
    set_times(&fired[0], 0);
    for (const uint8_t *slot = order; *slot; slot++)
        set_times(&fired[*slot], NEVER);
    for (Slots news = BROADCAST; news; news &= ~BROADCAST)
        for (const uint8_t *slot = order; *slot; slot++) {
            news &= ~one_slot(*slot); /* every gate has seen its last change by now */
            if (!(net->gate[*slot].reads & news)) continue;
            time_gate(clocks, net, *slot, fired, &when);
            int16_t change = 0;
            EACH_TIME(lane) {
                when.at[lane] = later(when.at[lane], clocks->silent[net->owner[*slot]].at[lane]);
                change |= when.at[lane] ^ fired[*slot].at[lane];
            }
            fired[*slot] = when, news |= (Slots)(change != 0) << *slot;
        }
    for (int node = 0; node < net->group.size; node++) {
        time_gate(clocks, net, delivery_of(net, node), fired, &when);
        EACH_TIME(lane)
        delivered[node].at[lane] = clocks->silent[node].at[lane] ? 0 : when.at[lane];
    }
}

/* How far the net is over its limits on delay and on sends. */
static inline int count_excess(const Clocks *clocks, const Net *net, const uint8_t *order) {
    int excess = 0, limit = net->tactics->steps, most_sends = net->tactics->most_sends;
    for (int node = 0; most_sends && node < net->group.size; node++)
        excess += SEND_LATENESS * max(sends_of(net, node) - most_sends, 0);
    if (!limit) return excess;
    Times delivered[MOST_NODES];
    time_net(clocks, net, order, delivered);
    return excess + count_lateness(delivered, net->group.size, limit);
}

/* Over all the network's silent sets. */
WIDE static Slowest slowest_run(const Net *net, const uint8_t *order) {
    Slowest slowest = {0};
    for (int first = 0; first < net->group.links->silences.count; first += CLOCKS) {
        Clocks clocks;
        Times delivered[MOST_NODES], last = {0};
        set_clocks(&clocks, net, first);
        time_net(&clocks, net, order, delivered);
        for (int node = 0; node < net->group.size; node++)
            EACH_TIME(lane)
        last.at[lane] = later(last.at[lane], delivered[node].at[lane]);
        EACH_TIME(lane)
        if (last.at[lane] > slowest.delay) slowest = (Slowest){last.at[lane], first + lane};
    }
    return slowest;
}
