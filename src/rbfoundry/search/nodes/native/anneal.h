/* The state of a walk, and its inner step: one edit, priced and tried on the pool of scenarios. */

enum {
    REWEIGH_PERIOD = 200, /* moves */
    MOST_STATES = 20000,  /* for one placement. Past that it is taken to pass, and the checker will tell */
    STATES_A_MOVE = 2,    /* that take as long, so that work is a measure of time */
    MOST_PINNED = 256,
    FIRST_SCENARIOS = 128,
    ANCHORS = 12,
    ANCHOR_SPACING = 4, /* messages */
    PROBE_WORK = WORDS - 1,
    DENSITIES = 3,
    NOISE_BYTES = 1024,
    EVICTION_DRAWS = 8,
    NOT_PROVING = -1,
};

/* A net that survived many probes, and so is likely to be right. */
typedef struct {
    Gate gate[SLOTS];
    int messages;
} Anchor;

struct Walk {
    Lanes critical[2][SLOTS]; /* lanes in which a change in what a signal sends was seen to break the net */
    Lanes changed[2][SLOTS];  /* by the edit on trial, at the signals that it touched */
    Block mutants;
    uint8_t noise[DENSITIES]
                 [NOISE_BYTES + sizeof(Lanes)]; /* random bits, a quarter, an eighth... of them set */
    Anchor anchors[ANCHORS]; /* the first is the last proved net, or the start; `depth` is the newest */
    Net net;
    Rng rng;
    Refuter refuter;
    Progress *progress;
    Placement *placements; /* those with a faulty origin come first */
    int hostile, current;
    int block_count, reached; /* the last block that the edit on trial was replayed on */
    int room, filled, pinned; /* lanes; after the `room` come `pinned` ones, which have a correct origin */
    uint8_t order[SLOTS];     /* the signals as they fire without faults, which makes fixed points quick */
    int messages, depth;
    float price, penalty; /* penalty: the weight of the scenarios that beat the net */
    float late_price;
    int late, trial_late; /* as `count_late` has them: of the net, and of the edit on trial */
    int64_t clock, probed, proof_began, proof_ended, rested, anchored, gained,
        trusted;        /* the clock counts work */
    int proving, steps; /* the next placement, and the most steps so far */
    int doubts;         /* refutations since the last proof */
    bool brief;         /* the proof under way */
    bool unprobed;
    Block blocks[];
};

static inline void sort_signals(const Net *net, uint8_t *order) {
    Slots waiting = signals_of(net) & ~BROADCAST;
    for (Slots fresh = BROADCAST; fresh; waiting &= ~fresh) {
        fresh = 0;
        EACH_SLOT (slot, waiting)
            fresh |= (Slots)gate_holds(&net->gate[slot], ~waiting) << slot;
        EACH_SLOT (slot, fresh)
            *order++ = slot;
    }
    EACH_SLOT (slot, waiting)
        *order++ = slot;
    *order = 0;
}

/* The weight of these scenarios, or anything over `limit` once that is passed. */
static inline float weigh(const Walk *walk, Block *block, const Lanes *lanes, float limit) {
    int count = count_lanes(lanes);
    float sum = count * walk->net.tactics->weight;
    if (!count || (sum > limit && count > 2)) return sum;
    sum = 0;
    EACH_LANE (lane, *lanes)
        sum += block->weight[lane], block->useful[lane] = walk->clock;
    return sum;
}

/* Judges an edit by the touched gates alone, on the replay of the net before it. Most edits end here. */
WIDE static bool is_doomed(Walk *walk, float limit) {
    const Net *net = &walk->net;
    Block *block = walk->blocks;
    Replay *replay = &block->replays[walk->current];
    Slots signals = net->touched & signals_of(net), fresh = signals & ~net->wiring_before.live;
    Lanes doomed = {0}, moved[2] = {{0}, {0}}, kept[2][MOST_NODES], broken;
    EACH_SLOT (slot, fresh) /* the replay has no use for these slots, so they can be filled in */
        for (int value = 1; value >= 0; value--)
            send_signal(block, net, replay, slot, value, &replay->fired[value][slot], &replay->lost[slot]);
    EACH_SLOT (slot, signals & ~fresh) {
        Lanes lost = {0}, sent;
        for (int value = 1; value >= 0; value--) {
            send_signal(block, net, replay, slot, value, &sent, &lost);
            Lanes change = walk->changed[value][slot] = sent ^ replay->fired[value][slot];
            moved[value] |= change, doomed |= change & walk->critical[value][slot];
        }
    }
    EACH_SLOT (slot, net->touched & net->deliveries)
        for (int value = 0; value < 2; value++)
            kept[value][net->owner[slot]] = replay->fired[value][slot],
            deliver_at(block, net, replay, slot, value);
    judge(block, net, replay, true, &broken);
    EACH_SLOT (slot, net->touched & net->deliveries)
        for (int value = 0; value < 2; value++) {
            walk->changed[value][slot] = replay->fired[value][slot] ^ kept[value][net->owner[slot]];
            doomed |= walk->changed[value][slot] & walk->critical[value][slot];
            replay->fired[value][slot] = kept[value][net->owner[slot]];
        }
    doomed |= broken & ~moved[0] & ~moved[1] & ~replay->crossed;
    return weigh(walk, block, &doomed, limit) > limit;
}

/* The weight of the scenarios that beat the net, or anything over `limit` once that is passed. */
WIDE static float replay_pool(Walk *walk, const uint8_t *order, bool same_signals, float limit) {
    const Net *net = &walk->net;
    float sum = 0;
    walk->progress->replays++, walk->trial_late = 0;
    for (int index = 0; index < walk->block_count && sum <= limit; index++) {
        Block *block = &walk->blocks[walk->reached = index];
        Replay *replay = &block->replays[!walk->current];
        if (same_signals) {
            const Replay *old = &block->replays[walk->current];
            EACH_SLOT (slot, net->wiring.live)
                replay->fired[0][slot] = old->fired[0][slot], replay->fired[1][slot] = old->fired[1][slot],
                replay->lost[slot] = old->lost[slot];
            replay->crossed = old->crossed;
            EACH_SLOT (slot, net->touched & net->deliveries)
                for (int value = 0; value < 2; value++)
                    deliver_at(block, net, replay, slot, value);
        } else {
            replay_block(block, net, order, replay);
        }
        judge(block, net, replay, false, &block->trial);
        keep_ordered(block, net, order, replay, &block->trial);
        sum += weigh(walk, block, &block->trial, limit - sum);
        if (net->tactics->steps && sum <= limit && any_lane(&block->honest)) {
            int late = count_late(block, net, order, net->tactics->steps);
            walk->trial_late += late, limit -= late * walk->late_price;
        }
    }
    return sum > limit ? INFINITY : sum;
}

static inline float price_of(const Walk *walk, int messages) {
    const Tactics *tactics = walk->net.tactics;
    int floor = walk->anchors[walk->depth].messages - tactics->slack;
    float cost = tactics->drift_to  ? tactics->drift_pull * abs(messages - tactics->drift_to)
                 : messages > floor ? messages
                                    : floor;
    return cost + shape_value(&walk->net);
}

/* Makes the net that was last replayed the walk's own. */
static inline void adopt(Walk *walk, int messages, float price, float penalty) {
    walk->messages = messages, walk->price = price, walk->penalty = penalty, walk->current ^= 1;
    walk->late = walk->trial_late;
    for (int index = 0; index < walk->block_count; index++)
        walk->blocks[index].beaten = walk->blocks[index].trial;
    if (--walk->trusted > 0) return;
    memset(walk->critical, 0, sizeof walk->critical);
    walk->trusted = walk->net.tactics->memory;
}

static void reassess(Walk *walk) {
    int messages = messages_of(&walk->net);
    adopt(walk, messages, price_of(walk, messages), replay_pool(walk, walk->order, false, INFINITY));
}

static void set_gates(Net *net, const Gate *gates) {
    memcpy(net->gate, gates, sizeof net->gate);
    net->wiring = (Wiring){0}, net->unsettled = (net->usable | net->deliveries) & ~BROADCAST;
    settle(net);
}

static void load(Walk *walk, const Gate *gates) {
    Net *net = &walk->net;
    walk->trusted = net->cycled = net->wrapping = 0;
    for (int node = 1; node <= net->tactics->cycle * net->tactics->cycles; node++)
        net->cycled |= net->own[node], net->wrapping |= node % net->tactics->cycle ? 0 : net->own[node];
    set_gates(net, gates);
    sort_signals(net, walk->order);
}

static void store(Walk *walk, int lane, const Scenario *scenario) {
    Block *block = &walk->blocks[lane / LANES];
    store_scenario(block, lane % LANES, &walk->net, scenario);
    block->weight[lane % LANES] = walk->net.tactics->weight, block->useful[lane % LANES] = walk->clock;
    if (lane < LANES)
        EACH_SLOT (slot, walk->net.usable | walk->net.deliveries)
            set_lane(&walk->critical[0][slot], lane, false), set_lane(&walk->critical[1][slot], lane, false);
}

/* Of a few lanes below `end`, the one that has made no difference for longest. */
static int idle_lane(Walk *walk, int end) {
    int lane = 0;
    for (int draw = 0; draw < EVICTION_DRAWS; draw++) {
        int other = rng_below(&walk->rng, end);
        if (!draw || walk->blocks[other / LANES].useful[other % LANES] <
                         walk->blocks[lane / LANES].useful[lane % LANES])
            lane = other;
    }
    return lane;
}

static void remember(Walk *walk, const Scenario *scenario) {
    store(walk, walk->filled < walk->room ? walk->filled++ : idle_lane(walk, walk->room), scenario);
}

/* Brings a scenario that stopped an edit into the first block, where it can stop the next one sooner. */
static void promote(Walk *walk, int lane) {
    Scenario scenario = scenario_in(&walk->blocks[lane / LANES], lane % LANES, &walk->net);
    int place = walk->filled < LANES && walk->filled < walk->room ? walk->filled++
                                                                  : idle_lane(walk, min(walk->room, LANES));
    if (lane < walk->room) {
        Scenario displaced = scenario_in(walk->blocks, place, &walk->net);
        store(walk, lane, &displaced);
    }
    store(walk, place, &scenario);
    reassess(walk);
}

/* A lane that the edit broke is critical to a signal if nothing else was changed in it. */
WIDE static void blame(Walk *walk) {
    const Net *net = &walk->net;
    Slots passed_on = net->wiring.following ? net->wiring.live : signals_of(net);
    Slots signals = net->touched & passed_on & net->wiring_before.live;
    Lanes once = {0}, twice = {0};
    EACH_SLOT (slot, signals) {
        Lanes change = walk->changed[0][slot] | walk->changed[1][slot];
        twice |= once & change, once |= change;
    }
    Lanes broken = walk->blocks->trial & ~walk->blocks->beaten & ~twice;
    EACH_SLOT (slot, signals)
        for (int value = 0; value < 2; value++)
            walk->critical[value][slot] |= broken & walk->changed[value][slot];
}

static inline void try_move(Walk *walk) {
    Net *net = &walk->net;
    Rng *rng = &walk->rng;
    const Tactics *tactics = net->tactics;
    begin_edit(net);
    bool viable = make_move(net, rng, ~(Slots)0, rng_chance(rng, tactics->twins));
    while (viable && !net->shuffled && rng_chance(rng, tactics->again)) {
        Slots nearby = net->own[net->owner[__builtin_ctzll(net->touched)]];
        viable = make_move(net, rng, rng_coin(rng) ? nearby : ~(Slots)0, false);
    }
    if (viable)
        EACH_SLOT (slot, net->touched)
            if (same_gate(&net->gate[slot], &net->before[slot])) net->touched ^= one_slot(slot);
    if (!viable || !net->touched) return undo_edit(net);

    int messages = messages_of(net);
    if (net->shuffled && messages >= walk->messages) return undo_edit(net); /* it would only spoil the pool */
    float price = price_of(walk, messages);
    float limit = walk->price + walk->penalty + walk->late * walk->late_price - price -
                  tactics->heat * logf(rng_unit(rng));
    if (limit < 0 || (!net->shuffled && is_doomed(walk, limit))) return undo_edit(net);
    uint8_t order[SLOTS];
    if (net->wiring.live == net->wiring_before.live && !net->shuffled)
        memcpy(order, walk->order, SLOTS);
    else
        sort_signals(net, order);
    float penalty = replay_pool(walk, order, !(net->touched & signals_of(net)), limit);
    if (penalty > limit) {
        if (!net->shuffled) blame(walk);
        undo_edit(net);
        if (walk->reached && rng_chance(rng, tactics->promotion)) {
            Block *block = &walk->blocks[walk->reached];
            Lanes stopping = block->trial & ~block->beaten;
            if (any_lane(&stopping)) promote(walk, walk->reached * LANES + rng_lane(rng, &stopping));
        }
        return;
    }
    if (net->touched & ~net->deliveries) sort_signals(net, walk->order);
    if (net->shuffled) walk->trusted = 0;
    adopt(walk, messages, price, penalty);
    walk->unprobed = true, walk->progress->accepted++;
}

/* Scenarios gain weight while they beat the net, so that it must answer them in the end. */
WIDE static void reweigh(Walk *walk) {
    const Tactics *tactics = walk->net.tactics;
    float usual = tactics->weight, decay = tactics->decay;
    walk->penalty = 0;
    if (walk->late) walk->late_price = fminf(walk->late_price * (1 + tactics->late_rise), usual);
    for (Block *block = walk->blocks; block < walk->blocks + walk->block_count; block++) {
        for (int lane = 0; lane < LANES; lane++)
            block->weight[lane] += decay * (usual - block->weight[lane]);
        EACH_LANE (lane, block->beaten)
            walk->penalty += block->weight[lane] += tactics->raise;
    }
}
