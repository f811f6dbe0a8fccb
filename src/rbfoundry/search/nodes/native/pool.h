/* Replays a block of scenarios on a net at once, one in each bit (a lane) of a vector. */

/* A vector wider than the machine's is kept in memory, and is four times as slow. One of 512 bits gained
 * nothing. */
#ifdef __x86_64__
enum { WORDS = 4 };
#else
enum { WORDS = 2 };
#endif

#include "lanes.h"

#define EACH_LANE(lane, lanes)                                                                               \
    for (int word = 0, lane; word < WORDS; word++)                                                           \
        EACH_SLOT (place, (lanes)[word])                                                                     \
            if (lane = 64 * word + place, 1)

/* Where each gate fires with each value, and where value 1 has its lock. */
typedef struct {
    Lanes fired[2][SLOTS], lost[SLOTS];
    Lanes crossed; /* each value is relayed where the other needs the lock, so no run may match the lane */
} Replay;

typedef struct {
    Lanes used, honest; /* honest: the origin is correct */
    Lanes liar[MOST_NODES], correct[MOST_NODES], counted[MOST_NODES], kept[SLOTS], helps[MOST_NODES][SLOTS];
    Lanes beaten, trial; /* the scenarios that beat the walk's net, and the edit on trial */
    Replay replays[2];   /* of those two, in turn */
    float weight[LANES];
    int64_t useful[LANES]; /* when each last made a difference */
} Block;

static inline int count_lanes(const Lanes *lanes) {
    int count = 0;
    for (int word = 0; word < WORDS; word++)
        count += count_of((*lanes)[word]);
    return count;
}

/* One of some lanes. */
static inline int rng_lane(Rng *rng, const Lanes *lanes) {
    int chosen = 0, seen = 0;
    EACH_LANE (lane, *lanes)
        if (!rng_below(rng, ++seen)) chosen = lane;
    return chosen;
}

static inline void store_placement(Block *block, int lane, const Net *net, Placement at) {
    set_lane(&block->used, lane, true);
    set_lane(&block->honest, lane, !((at.liars | at.crashers) & BROADCAST));
    for (int node = 0; node < net->group.size; node++) {
        bool lies = at.liars & net->own[node], crashes = at.crashers & net->own[node];
        set_lane(&block->liar[node], lane, lies);
        set_lane(&block->correct[node], lane, !lies && !crashes);
        set_lane(&block->counted[node], lane, !lies && (!crashes || at.uniform));
    }
}

static void store_scenario(Block *block, int lane, const Net *net, const Scenario *scenario) {
    int slots = net->group.size * net->group.stride;
    store_placement(block, lane, net, scenario->placement);
    for (int slot = 0; slot < slots; slot++)
        set_lane(&block->kept[slot], lane, scenario->kept >> slot & 1);
    for (int node = 0; node < net->group.size; node++)
        for (int slot = 0; slot < slots; slot++)
            set_lane(&block->helps[node][slot], lane, scenario->helps[node] >> slot & 1);
}

static Scenario scenario_in(const Block *block, int lane, const Net *net) {
    Scenario scenario = {0};
    Placement *at = &scenario.placement;
    int slots = net->group.size * net->group.stride;
    for (int slot = 0; slot < slots; slot++)
        scenario.kept |= has_lane(&block->kept[slot], lane) << slot;
    for (int node = 0; node < net->group.size; node++) {
        if (has_lane(&block->liar[node], lane))
            at->liars |= net->own[node];
        else if (!has_lane(&block->correct[node], lane))
            at->crashers |= net->own[node], at->uniform = has_lane(&block->counted[node], lane);
        for (int slot = 0; slot < slots; slot++)
            scenario.helps[node] |= has_lane(&block->helps[node][slot], lane) << slot;
    }
    return scenario;
}

/* Keeps in `holds` the lanes in which `count` of `from` arrive. With no `helps`, all that is sent arrives.
   Each lane has a counter of four bits, which starts at 16 - count and so overflows at count. */
static inline void count_arrivals(Lanes *holds, int count, Slots from, Slots doubled, const Lanes *fired,
                                  const Lanes *helps) {
    Lanes bit[4], overflow = {0};
    for (int place = 0; place < 4; place++)
        bit[place] = overflow - (uint64_t)(-count >> place & 1);
    for (; from; from = doubled, doubled = 0)
        EACH_SLOT (slot, from) {
            Lanes one = helps ? fired[slot] & helps[slot] : fired[slot], two = one & bit[0],
                  eight = two & bit[1] & bit[2];
            overflow |= eight & bit[3], bit[3] |= eight, bit[2] ^= two & bit[1], bit[1] ^= two, bit[0] ^= one;
        }
    *holds &= overflow;
}

/* The lanes in which any term of a gate holds, and those in which a relay does. */
static inline void fire(const Gate *gate, const Lanes *fired, const Lanes *helps, Lanes *any,
                        Lanes *relayed) {
    *any = *relayed = (Lanes){0};
    EACH_TERM (T, gate) {
        Lanes holds = ~(Lanes){0};
        count_arrivals(&holds, T->count[0], T->from[0], doubled_in(T), fired, helps);
        if (T->count[1]) count_arrivals(&holds, T->count[1], T->from[1], 0, fired, helps);
        *any |= holds, *relayed |= holds & -(uint64_t)T->relay;
    }
}

/* The lanes in which any signal with this one's lock has its bit set. */
static inline Lanes by_lock(const Net *net, const Lanes *lanes, int slot) {
    Lanes any = lanes[slot];
    if (net->wiring.sharing >> slot & 1)
        EACH_SLOT (mate, with_lock_mates(net, one_slot(slot)))
            any |= lanes[mate];
    return any;
}

/* Where a node sends a value by lying. If values are signed, only a lying origin has signed value 1. */
static inline Lanes lying(const Block *block, const Net *net, int node, int value) {
    return block->liar[node] & block->liar[value && net->group.is_signed ? 0 : node];
}

/* What one signal does with `value`, given the rest of the replay. For value 1 it also finds `lost`. */
static inline void send_signal(const Block *block, const Net *net, const Replay *replay, int slot, int value,
                               Lanes *sent, Lanes *lost) {
    int node = net->owner[slot];
    Lanes any, relayed;
    fire(&net->gate[slot], replay->fired[value], value ? NULL : block->helps[node], &any, &relayed);
    if (value) *lost = any & ~by_lock(net, block->kept, slot);
    Lanes barred = net->wiring.sharing >> slot & 1 ? *lost | by_lock(net, replay->lost, slot) : *lost;
    *sent = lying(block, net, node, value) | relayed | (value ? *lost : any & ~barred);
}

static inline void deliver_at(const Block *block, const Net *net, Replay *replay, int slot, int value) {
    Lanes unused;
    fire(&net->gate[slot], replay->fired[value], value ? NULL : block->helps[net->owner[slot]],
         &replay->fired[value][slot], &unused);
}

/* Runs one value to its end. `order` lists the signals but the broadcast, and ends with 0. */
static inline void spread_value(const Block *block, const Net *net, const uint8_t *order, Replay *replay,
                                int value) {
    Lanes *fired = replay->fired[value];
    for (const uint8_t *slot = order; *slot; slot++)
        fired[*slot] = lying(block, net, net->owner[*slot], value);
    fired[0] = value ? block->liar[0] : ~(Lanes){0};
    for (Slots news = ~(Slots)0, first = news; news; first = 0) {
        for (const uint8_t *slot = order; *slot; slot++) {
            news &= ~one_slot(*slot); /* every gate has seen its last change by now */
            if (!((net->gate[*slot].reads & news) | first)) continue;
            Lanes sent;
            send_signal(block, net, replay, *slot, value, &sent, &replay->lost[*slot]);
            Lanes change = sent ^ fired[*slot];
            fired[*slot] = sent, news |= (Slots)any_lane(&change) << *slot;
        }
        news &= signals_of(net) & ~BROADCAST;
    }
    EACH_SLOT (slot, net->deliveries)
        deliver_at(block, net, replay, slot, value);
}

static inline void replay_block(const Block *block, const Net *net, const uint8_t *order, Replay *replay) {
    if (net->group.liars)
        spread_value(block, net, order, replay, 1);
    else
        EACH_SLOT (slot, net->wiring.live)
            replay->fired[1][slot] = replay->lost[slot] = (Lanes){0};
    spread_value(block, net, order, replay, 0);
    Lanes over_zero = {0}, over_one = {0};
    for (const uint8_t *slot = order; net->group.liars && *slot; slot++) {
        if (!has_mixed_lock(net, *slot)) continue;
        Lanes both = by_lock(net, replay->fired[0], *slot) & by_lock(net, replay->fired[1], *slot) &
                     ~block->liar[net->owner[*slot]];
        Lanes kept = by_lock(net, block->kept, *slot);
        over_zero |= both & kept, over_one |= both & ~kept;
    }
    replay->crossed = over_zero & over_one;
}

/* Carries value 0 on from the replay, as the nodes that have delivered relay it. Value 1 need not be: once
   it is delivered, a delivery of 0 breaks a property without any such relay. */
static inline void follow_deliveries(const Block *block, const Net *net, const Replay *replay, Lanes open,
                                     Lanes *zero, Lanes *starved) {
    Lanes fired[SLOTS];
    EACH_SLOT (slot, net->wiring.live)
        fired[slot] = replay->fired[0][slot];
    Slots news = 0;
    EACH_SLOT (slot, net->wiring.following) {
        Lanes fresh = fired[delivery_of(net, net->owner[slot])] & ~fired[slot] & open;
        fired[slot] |= fresh, news |= (Slots)any_lane(&fresh) << slot;
    }
    while (news) {
        *starved = (Lanes){0};
        for (int node = 0; node < net->group.size; node++) {
            int delivery = delivery_of(net, node);
            Slots unseen = news;
            Lanes any, relayed;
            news &= ~net->own[node];
            if (net->wiring.hears[node] & unseen) {
                fire(&net->gate[delivery], fired, block->helps[node], &fired[delivery], &relayed);
                EACH_SLOT (slot, signals_of(net) & net->own[node] & ~BROADCAST) {
                    Lanes sent = fired[delivery] & -(uint64_t)net->gate[slot].follows;
                    if (net->gate[slot].reads & unseen) {
                        fire(&net->gate[slot], fired, block->helps[node], &any, &relayed);
                        sent |= relayed | (any & ~by_lock(net, replay->lost, slot));
                    }
                    sent &= ~fired[slot] & open;
                    fired[slot] |= sent, news |= (Slots)any_lane(&sent) << slot;
                }
            }
            *zero |= fired[delivery] & block->counted[node],
                *starved |= ~fired[delivery] & block->correct[node];
        }
        open &= *starved;
        if (!any_lane(&open)) break;
    }
}

/* The lanes whose deliveries break a property. A `hasty` judge assumes that following signals would leave
   no node starved. */
static inline void judge(const Block *block, const Net *net, const Replay *replay, bool hasty,
                         Lanes *broken) {
    Lanes zero = {0}, one = {0}, starved = {0};
    for (int node = 0; node < net->group.size; node++) {
        int slot = delivery_of(net, node);
        zero |= replay->fired[0][slot] & block->counted[node],
            one |= replay->fired[1][slot] & block->counted[node];
        starved |= ~replay->fired[0][slot] & block->correct[node];
    }
    if (net->wiring.following && hasty)
        starved = (Lanes){0};
    else if (net->wiring.following)
        follow_deliveries(block, net, replay, starved & block->used, &zero, &starved);
    *broken = block->used & ((one & (zero | ~block->liar[0])) | (starved & (zero | block->honest)));
}

/* A relay takes an empty lock, so it must wait while that is meant for the other value. Clears the lanes of
   `broken` in which relays wait for each other before value 0 has got as far as in the replay. */
static inline void keep_ordered(const Block *block, const Net *net, const uint8_t *order,
                                const Replay *replay, Lanes *broken) {
    Lanes open = *broken & replay->crossed, fired[2][SLOTS];
    if (!any_lane(&open)) return;
    fired[0][0] = replay->fired[0][0], fired[1][0] = replay->fired[1][0];
    for (const uint8_t *slot = order; *slot; slot++)
        fired[0][*slot] = fired[1][*slot] = block->liar[net->owner[*slot]];
    for (Lanes grown = open; any_lane(&grown); grown &= open) {
        Lanes behind = grown = (Lanes){0};
        for (const uint8_t *slot = order; *slot; slot++) {
            const Gate *gate = &net->gate[*slot];
            for (int value = 1; value >= 0; value--) {
                Lanes due = replay->fired[value][*slot] & ~fired[value][*slot] & open, any, relayed;
                if (!any_lane(&due)) continue;
                fire(gate, fired[value], value ? NULL : block->helps[net->owner[*slot]], &any, &relayed);
                Lanes barred = by_lock(net, value ? block->kept : replay->lost, *slot);
                Lanes waits = by_lock(net, replay->fired[!value], *slot) &
                              ~by_lock(net, fired[!value], *slot) & -(uint64_t)has_mixed_lock(net, *slot);
                Lanes fresh = due & ((any & ~barred) | (relayed & ~waits));
                fired[value][*slot] |= fresh, grown |= fresh;
            }
            behind |= replay->fired[0][*slot] & ~fired[0][*slot];
        }
        open &= behind;
    }
    *broken &= ~open;
}

/* The nodes that have not delivered after `steps` rounds, summed over the lanes with a correct origin. */
static inline int count_late(const Block *block, const Net *net, const uint8_t *order, int steps) {
    int late = 0;
    Lanes rounds[2][SLOTS], *fired = rounds[0], any, unused;
    for (const uint8_t *slot = order; *slot; slot++)
        fired[*slot] = (Lanes){0};
    rounds[0][0] = rounds[1][0] = ~(Lanes){0};
    for (int round = 1; round < steps; fired = rounds[round++ % 2]) {
        for (const uint8_t *slot = order; *slot; slot++)
            fire(&net->gate[*slot], fired, block->helps[net->owner[*slot]], &rounds[round % 2][*slot],
                 &unused);
        EACH_SLOT (first, round > 1 ? one_of_each(net, net->wiring.following) : 0) {
            int node = net->owner[first];
            fire(&net->gate[delivery_of(net, node)], fired, block->helps[node], &any, &unused);
            EACH_SLOT (slot, net->wiring.following & net->own[node])
                rounds[round % 2][slot] |= any;
        }
    }
    for (int node = 0; node < net->group.size; node++) {
        fire(&net->gate[delivery_of(net, node)], fired, block->helps[node], &any, &unused);
        Lanes waiting = ~any & block->correct[node] & block->honest;
        late += count_lanes(&waiting);
    }
    return late;
}
