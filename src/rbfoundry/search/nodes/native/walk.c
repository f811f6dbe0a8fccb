/* Anneals one net on its messages, the value of its shape, and the weight of the pooled scenarios that beat
   it. A net that none beats is now and then put to `refute`, which proves it or adds a scenario to the pool.
   Where to start, what to aim for, for how long and with what values is decided in Python. */

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "walk.h"

#include "dice.h"
#include "net.h"

#include "moves.h"
#include "pool.h"
#include "refute.h"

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
    Replay replays[2];        /* on the first block: of the net, and of the edit on trial */
    Lanes critical[2][SLOTS]; /* lanes in which a change in what a signal sends was seen to break the net */
    Lanes changed[2][SLOTS];  /* by the edit on trial, at the signals that it touched */
    Block mutants;
    uint8_t noise[DENSITIES]
                 [NOISE_BYTES + sizeof(Lanes)]; /* random bits, a quarter, an eighth... of them set */
    Anchor anchors[ANCHORS]; /* the first is the last proved net, or the start; `depth` is the newest */
    Net net;
    Dice dice;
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
    Replay *replay = &walk->replays[walk->current];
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
    judge(block, net, replay, &broken);
    EACH_SLOT (slot, net->touched & net->deliveries)
        for (int value = 0; value < 2; value++)
            replay->fired[value][slot] = kept[value][net->owner[slot]];
    doomed |= broken & ~moved[0] & ~moved[1];
    return weigh(walk, block, &doomed, limit) > limit;
}

/* The weight of the scenarios that beat the net, or anything over `limit` once that is passed. */
WIDE static float replay_pool(Walk *walk, const uint8_t *order, bool same_signals, float limit) {
    const Net *net = &walk->net;
    float sum = 0;
    Replay scratch;
    walk->progress->replays++, walk->trial_late = 0;
    for (int index = 0; index < walk->block_count && sum <= limit; index++) {
        Block *block = &walk->blocks[walk->reached = index];
        Replay *replay = index ? &scratch : &walk->replays[!walk->current];
        if (same_signals && !index) {
            const Replay *old = &walk->replays[walk->current];
            EACH_SLOT (slot, net->wiring.live)
                replay->fired[0][slot] = old->fired[0][slot], replay->fired[1][slot] = old->fired[1][slot],
                replay->lost[slot] = old->lost[slot];
            EACH_SLOT (slot, net->touched & net->deliveries)
                for (int value = 0; value < 2; value++)
                    deliver_at(block, net, replay, slot, value);
        } else {
            replay_block(block, net, order, replay);
        }
        judge(block, net, replay, &block->trial);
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

static void load(Walk *walk, const Gate *gates) {
    Net *net = &walk->net;
    memcpy(net->gate, gates, sizeof net->gate);
    walk->trusted = net->cycled = net->wrapping = 0;
    for (int node = 1; node <= net->tactics->cycle * net->tactics->cycles; node++)
        net->cycled |= net->own[node], net->wrapping |= node % net->tactics->cycle ? 0 : net->own[node];
    net->wiring = (Wiring){0}, net->unsettled = (net->usable | net->deliveries) & ~BROADCAST;
    settle(net);
    sort_signals(net, walk->order);
}

static void store(Walk *walk, int lane, const Scenario *scenario) {
    Block *block = &walk->blocks[lane / LANES];
    store_scenario(block, lane % LANES, &walk->net, scenario);
    block->weight[lane % LANES] = walk->net.tactics->weight, block->useful[lane % LANES] = walk->clock;
    if (lane < LANES)
        EACH_SLOT (slot, walk->net.usable)
            set_lane(&walk->critical[0][slot], lane, false), set_lane(&walk->critical[1][slot], lane, false);
}

/* Of a few lanes below `end`, the one that has made no difference for longest. */
static int idle_lane(Walk *walk, int end) {
    int lane = 0;
    for (int draw = 0; draw < EVICTION_DRAWS; draw++) {
        int other = roll_below(&walk->dice, end);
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
    int place = walk->filled < LANES && walk->filled < walk->room
                    ? walk->filled++
                    : idle_lane(walk, smaller(walk->room, LANES));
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
    Slots signals = net->touched & signals_of(net) & net->wiring_before.live;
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
    Dice *dice = &walk->dice;
    const Tactics *tactics = net->tactics;
    begin_edit(net);
    bool viable = make_move(net, dice, ~(Slots)0, roll_chance(dice, tactics->twins));
    while (viable && roll_chance(dice, tactics->again)) {
        Slots nearby = net->own[net->owner[__builtin_ctzll(net->touched)]];
        viable = make_move(net, dice, roll_coin(dice) ? nearby : ~(Slots)0, false);
    }
    if (viable)
        EACH_SLOT (slot, net->touched)
            if (same_gate(&net->gate[slot], &net->before[slot])) net->touched ^= one_slot(slot);
    if (!viable || !net->touched) return undo_edit(net);

    int messages = messages_of(net);
    float price = price_of(walk, messages);
    float limit = walk->price + walk->penalty + walk->late * walk->late_price - price -
                  tactics->heat * logf(roll_unit(dice));
    if (limit < 0 || is_doomed(walk, limit)) return undo_edit(net);
    uint8_t order[SLOTS];
    if (net->wiring.live == net->wiring_before.live)
        memcpy(order, walk->order, SLOTS);
    else
        sort_signals(net, order);
    float penalty = replay_pool(walk, order, !(net->touched & signals_of(net)), limit);
    if (penalty > limit) {
        blame(walk);
        undo_edit(net);
        if (walk->reached && roll_chance(dice, tactics->promotion)) {
            Block *block = &walk->blocks[walk->reached];
            Lanes stopping = block->trial & ~block->beaten;
            if (any_lane(&stopping)) promote(walk, walk->reached * LANES + roll_lane(dice, &stopping));
        }
        return;
    }
    if (net->touched & ~net->deliveries) sort_signals(net, walk->order);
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

/* Replays mutants of one block's scenarios, each with a few faulty messages and locks changed. If one beats
   the net it joins the pool. Most flaws are found so, for a hundredth of what a proof takes. */
WIDE static bool probe(Walk *walk) {
    const Net *net = &walk->net;
    const Block *block = &walk->blocks[roll_below(&walk->dice, walk->filled) / LANES];
    Block *mutants = &walk->mutants;
    Lanes flips, broken;
    int density = roll_below(&walk->dice, DENSITIES);
    memcpy(mutants, block, offsetof(Block, kept));
    EACH_SLOT (slot, signals_of(net)) {
        memcpy(&flips, &walk->noise[density][roll(&walk->dice) % NOISE_BYTES], sizeof flips);
        mutants->kept[slot] = block->kept[slot] ^ (flips & ~block->honest);
    }
    for (int node = 0; node < net->group.size; node++)
        EACH_SLOT (slot, net->wiring.hears[node]) {
            memcpy(&flips, &walk->noise[density][roll(&walk->dice) % NOISE_BYTES], sizeof flips);
            flips &= ~block->honest & block->correct[node] & ~block->correct[net->owner[slot]];
            mutants->helps[node][slot] = block->helps[node][slot] ^ flips;
        }
    Replay *replay = &walk->replays[!walk->current];
    replay_block(mutants, net, walk->order, replay);
    judge(mutants, net, replay, &broken);
    walk->clock += PROBE_WORK, walk->progress->probes++;
    if (!any_lane(&broken)) return false;

    int lane = roll_lane(&walk->dice, &broken);
    Scenario scenario = scenario_in(block, lane, net), mutant = scenario_in(mutants, lane, net);
    scenario.kept ^= (scenario.kept ^ mutant.kept) & signals_of(net);
    for (int node = 0; node < net->group.size; node++)
        scenario.helps[node] ^= (scenario.helps[node] ^ mutant.helps[node]) & net->wiring.hears[node];
    remember(walk, &scenario);
    reassess(walk);
    memcpy(walk->progress->refuted, net->gate, sizeof net->gate);
    walk->progress->probe_hits++;
    return true;
}

static inline int rank_of(const Walk *walk) {
    return walk->messages + (walk->late ? LATE : 0);
}

static void record_proof(Walk *walk) {
    Progress *progress = walk->progress;
    Proved *last = &progress->last, *cheapest = &progress->cheapest[smaller(walk->steps, MOST_STEPS)];
    memcpy(last->gate, walk->net.gate, sizeof last->gate);
    last->messages = walk->messages, last->steps = walk->steps, last->worth = shape_value(&walk->net);
    last->senders = how_many(one_of_each(&walk->net, signals_of(&walk->net))), last->brief = walk->brief;
    if (!cheapest->messages || last->messages < cheapest->messages ||
        (last->messages == cheapest->messages &&
         (last->brief == cheapest->brief ? last->worth <= cheapest->worth : cheapest->brief)))
        *cheapest = *last;
    if (!progress->fewest || rank_of(walk) < progress->fewest) progress->fewest = rank_of(walk);
    walk->anchors[0] = walk->anchors[walk->depth], walk->depth = walk->doubts = 0, progress->proofs++;
}

static bool survives(Walk *walk, int mutants) {
    int probes = mutants / LANES + 1;
    while (walk->penalty == 0 && probes-- && !probe(walk))
        ;
    return walk->penalty == 0;
}

/* Makes the net the newest anchor. The one before is kept too if that is the first, or has led well down. */
static void drop_anchor(Walk *walk) {
    Anchor *top = &walk->anchors[walk->depth];
    if (!walk->depth || (walk->depth < ANCHORS - 1 && top->messages + ANCHOR_SPACING <= top[-1].messages))
        walk->depth++, top++;
    memcpy(top->gate, walk->net.gate, sizeof top->gate);
    top->messages = walk->messages;
}

/* To the newest anchor that has not been refuted since, or else the first. */
static void go_back(Walk *walk) {
    for (;; walk->depth--) {
        load(walk, walk->anchors[walk->depth].gate);
        reassess(walk);
        if (!walk->depth || survives(walk, 2 * walk->net.tactics->mutants)) break;
    }
    walk->anchored = walk->clock, walk->unprobed = false;
}

/* Searches one placement for an attack. One that has any moves to the front, since it is likely to have more.
 */
static bool is_refuted(Walk *walk, int index, int states) {
    Refuter *refuter = &walk->refuter;
    Placement *placements = walk->placements, placement = placements[index];
    refuter->states = states;
    bool refuted = refute(refuter, placement, walk->late ? 0 : walk->net.tactics->steps, &walk->steps);
    walk->progress->states += states - refuter->states;
    walk->clock += 1 + (states - refuter->states) / STATES_A_MOVE;
    if (!refuted) return false;
    if (index < walk->hostile)
        memmove(placements + 1, placements, index * sizeof placement), *placements = placement;
    memcpy(walk->progress->refuted, walk->net.gate, sizeof walk->net.gate);
    walk->progress->refutations++;
    remember(walk, &refuter->found);
    reassess(walk);
    return true;
}

static void continue_proof(Walk *walk) {
    const Tactics *tactics = walk->net.tactics;
    if (is_refuted(walk, walk->proving, walk->brief ? tactics->brief_states : MOST_STATES)) {
        if (++walk->doubts > tactics->doubts) walk->depth /= 2, walk->doubts = 0, go_back(walk);
    } else if (++walk->proving < walk->net.group.placement_count) {
        return;
    } else {
        record_proof(walk);
    }
    walk->proving = NOT_PROVING, walk->anchored = walk->proof_ended = walk->clock;
    if (!walk->brief)
        walk->rested = walk->clock + tactics->calm + tactics->proof_rest * (walk->clock - walk->proof_began);
}

/* An anchor is proved briefly when the descent pauses, and in full when it has stopped, since a full proof of
   a dense net takes longer than the whole descent from it. */
static void try_anchor(Walk *walk) {
    const Tactics *tactics = walk->net.tactics;
    Progress *progress = walk->progress;
    if (!survives(walk, tactics->mutants)) return;
    index_readers(&walk->refuter);
    for (int tries = tactics->audits; tries--;)
        if (is_refuted(walk, roll_below(&walk->dice, 1 + roll_below(&walk->dice, walk->hostile)),
                       tactics->audit_states))
            return;
    drop_anchor(walk);
    walk->anchored = walk->clock, walk->unprobed = false;
    walk->price = price_of(walk, walk->messages);
    if (!progress->lowest || rank_of(walk) < progress->lowest)
        progress->lowest = rank_of(walk), walk->gained = walk->clock;
    int64_t calm = walk->clock - walk->gained;
    bool is_best = !progress->fewest || rank_of(walk) < progress->fewest;
    bool full =
        rank_of(walk) <= tactics->ceiling && calm >= tactics->full_calm && walk->clock >= walk->rested;
    if (full || (calm >= tactics->calm && (is_best || walk->clock - walk->proof_ended >= tactics->proof_gap)))
        walk->proving = walk->steps = 0, walk->proof_began = walk->clock, walk->brief = !full;
}

void walk_run(Walk *walk, int work) {
    Net *net = &walk->net;
    Progress *progress = walk->progress;
    const Tactics *tactics = net->tactics;
    EACH_SLOT (slot, net->wiring.live & ~BROADCAST)
        net->gate[slot].worth = worth_of(net, slot);
    reassess(walk);
    for (int64_t end = walk->clock + work; walk->clock < end;) {
        bool hopeful = walk->unprobed && walk->penalty == 0;
        if (walk->proving != NOT_PROVING) {
            continue_proof(walk);
        } else if (hopeful && (!progress->lowest || rank_of(walk) < progress->lowest ||
                               walk->messages < walk->anchors[walk->depth].messages ||
                               walk->clock - walk->anchored > tactics->anchor_gap)) {
            try_anchor(walk);
        } else if (hopeful && walk->clock - walk->probed > tactics->probe_gap) {
            probe(walk), walk->probed = walk->clock;
        } else if ((progress->lowest || progress->proofs) &&
                   walk->clock - walk->anchored > tactics->anchor_gap + tactics->patience) {
            go_back(walk);
        } else {
            try_move(walk), walk->clock++;
            if (++progress->moves % REWEIGH_PERIOD == 0) reweigh(walk);
        }
    }
}

/* Every delivery must have a term, and every signal that is read must have one. */
void walk_start(Walk *walk, const Gate *gates) {
    load(walk, gates);
    memcpy(walk->anchors->gate, walk->net.gate, sizeof walk->net.gate);
    walk->anchors->messages = messages_of(&walk->net), walk->proving = NOT_PROVING;
    walk->late_price = fminf(walk->net.tactics->late_price / walk->pinned, walk->net.tactics->weight);
    walk->unprobed = true, walk->depth = walk->doubts = 0, walk->anchored = walk->clock;
}

/* The group, the tactics and the progress must outlive the walk. NULL if there is no memory. */
Walk *walk_new(const Group *group, const Tactics *tactics, Progress *progress, uint64_t seed) {
    int hostile = 0, count = group->placement_count;
    while (hostile < count &&
           (group->placements[hostile].liars | group->placements[hostile].crashers) & BROADCAST)
        hostile++;
    int pinned = smaller(count - hostile, MOST_PINNED),
        block_count = (pinned + group->pool + LANES - 1) / LANES;
    size_t bytes = sizeof(Walk) + block_count * sizeof(Block);
    Walk *walk =
        aligned_alloc(sizeof(Lanes), bytes + (count * sizeof(Placement) / sizeof(Lanes) + 1) * sizeof(Lanes));
    if (!walk) return NULL;
    memset(walk, 0, bytes);
    Net *net = &walk->net;
    net->group = *group, net->tactics = tactics, walk->progress = progress, walk->dice.state = seed;
    walk->refuter.net = net, walk->refuter.dice = &walk->dice, walk->refuter.order = walk->order;
    for (int node = 0; node < group->size; node++) {
        net->own[node] = (one_slot(group->stride) - 1) << node * group->stride;
        net->firsts |= one_slot(node * group->stride), net->deliveries |= one_slot(delivery_of(net, node));
        if (node < group->core) net->usable |= net->own[node] & ~net->deliveries;
        EACH_SLOT (slot, net->own[node])
            net->owner[slot] = node;
    }
    for (int density = 0; density < DENSITIES; density++)
        for (size_t byte = 0; byte < sizeof *walk->noise; byte++)
            walk->noise[density][byte] =
                (density ? walk->noise[density - 1][byte] : roll(&walk->dice)) & roll(&walk->dice);
    walk->placements = memcpy((char *)walk + bytes, group->placements, count * sizeof(Placement));
    walk->hostile = hostile, walk->pinned = pinned, walk->block_count = block_count;
    walk->room = block_count * LANES - pinned;
    for (int index = hostile; index < hostile + pinned; index++) {
        Scenario scenario = silence(group->placements[index]);
        store(walk, walk->room + index - hostile, &scenario);
    }
    /* Probes need something to mutate, so the pool starts with some scenarios drawn at random. */
    for (int drawn = 0; drawn < FIRST_SCENARIOS; drawn++) {
        Scenario scenario = silence(walk->placements[drawn % walk->hostile]);
        scenario.kept = roll(&walk->dice) | roll(&walk->dice);
        for (int node = 0; node < group->size; node++)
            scenario.helps[node] |=
                scenario.placement.crashers & net->own[node] || roll_coin(&walk->dice) ? ~(Slots)0 : 0;
        remember(walk, &scenario);
    }
    return walk;
}

void walk_free(Walk *walk) {
    free(walk);
}
