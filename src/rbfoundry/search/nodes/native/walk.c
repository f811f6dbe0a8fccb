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

#include "rng.h"

#include "net.h"

#include "moves.h"

#include "editing.h"
#include "outline.h"
#include "pool.h"
#include "refute.h"

#include "anneal.h"

/* Replays mutants of one block's scenarios, each with a few faulty messages and locks changed. If one beats
   the net it joins the pool. Most flaws are found so, for a hundredth of what a proof takes. */
WIDE static bool probe(Walk *walk) {
    const Net *net = &walk->net;
    const Block *block = &walk->blocks[rng_below(&walk->rng, walk->filled) / LANES];
    Block *mutants = &walk->mutants;
    Lanes flips, broken;
    int density = rng_below(&walk->rng, DENSITIES);
    memcpy(mutants, block, offsetof(Block, kept));
    EACH_SLOT (slot, signals_of(net)) {
        memcpy(&flips, &walk->noise[density][rng_next(&walk->rng) % NOISE_BYTES], sizeof flips);
        mutants->kept[slot] = block->kept[slot] ^ (flips & ~block->honest);
    }
    for (int node = 0; node < net->group.size; node++)
        EACH_SLOT (slot, net->wiring.hears[node]) {
            memcpy(&flips, &walk->noise[density][rng_next(&walk->rng) % NOISE_BYTES], sizeof flips);
            flips &= ~block->honest & block->correct[node] & ~block->correct[net->owner[slot]];
            mutants->helps[node][slot] = block->helps[node][slot] ^ flips;
        }
    Replay *replay = mutants->replays;
    replay_block(mutants, net, walk->order, replay);
    judge(mutants, net, replay, false, &broken);
    keep_ordered(mutants, net, walk->order, replay, &broken);
    walk->clock += PROBE_WORK, walk->progress->probes++;
    if (!any_lane(&broken)) return false;

    int lane = rng_lane(&walk->rng, &broken);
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
    const Net *net = &walk->net;
    int place = min(walk->steps, MOST_STEPS);
    Proved *last = &progress->last, *cheapest = &progress->cheapest[place];
    describe(net, walk->messages, last);
    last->steps = walk->steps, last->brief = walk->brief;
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
        if (is_refuted(walk, rng_below(&walk->rng, 1 + rng_below(&walk->rng, walk->hostile)),
                       tactics->audit_states))
            return;
    drop_anchor(walk);
    if (tactics->sighting && !walk->late) sight(&walk->net, walk->messages, progress);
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
    progress->sighted = 0;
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

void walk_prove(Walk *walk, bool brief) {
    reassess(walk);
    if (brief && walk->penalty > 0) return; /* so short a search might miss what the pool knows */
    index_readers(&walk->refuter);
    walk->proving = walk->steps = 0, walk->proof_began = walk->clock, walk->brief = brief;
}

/* The group, the tactics and the progress must outlive the walk. NULL if there is no memory. */
Walk *walk_new(const Group *group, const Tactics *tactics, Progress *progress, uint64_t seed) {
    int hostile = 0, count = group->placement_count;
    while (hostile < count &&
           (group->placements[hostile].liars | group->placements[hostile].crashers) & BROADCAST)
        hostile++;
    int pinned = min(count - hostile, MOST_PINNED), block_count = (pinned + group->pool + LANES - 1) / LANES;
    size_t bytes = sizeof(Walk) + block_count * sizeof(Block);
    Walk *walk =
        aligned_alloc(sizeof(Lanes), bytes + (count * sizeof(Placement) / sizeof(Lanes) + 1) * sizeof(Lanes));
    if (!walk) return NULL;
    memset(walk, 0, bytes);
    Net *net = &walk->net;
    net->group = *group, net->tactics = tactics, walk->progress = progress, walk->rng.state = seed;
    walk->refuter.net = net, walk->refuter.rng = &walk->rng, walk->refuter.order = walk->order;
    for (int node = 0; node < group->size; node++) {
        net->own[node] = (one_slot(group->stride) - 1) << node * group->stride;
        net->firsts |= one_slot(node * group->stride), net->deliveries |= one_slot(delivery_of(net, node));
        if (node < group->core) net->usable |= net->own[node] & ~net->deliveries;
        EACH_SLOT (slot, net->own[node])
            net->owner[slot] = node;
    }
    for (int inputs = 0; inputs <= MOST_INPUTS; inputs++)
        for (int count = 0; count <= MOST_COUNT; count++)
            net->tails[inputs][count] =
                !count || !inputs ? !count
                                  : (net->tails[inputs - 1][count] + net->tails[inputs - 1][count - 1]) / 2;
    for (int density = 0; density < DENSITIES; density++)
        for (size_t byte = 0; byte < sizeof *walk->noise; byte++)
            walk->noise[density][byte] =
                (density ? walk->noise[density - 1][byte] : rng_next(&walk->rng)) & rng_next(&walk->rng);
    walk->placements = memcpy((char *)walk + bytes, group->placements, count * sizeof(Placement));
    walk->hostile = hostile, walk->pinned = pinned, walk->block_count = block_count;
    walk->room = block_count * LANES - pinned;
    for (int index = hostile; index < hostile + pinned; index++) {
        Scenario scenario = silence(group->placements[index]);
        store(walk, walk->room + index - hostile, &scenario);
    }
    /* Probes need something to mutate, so the pool starts with some scenarios drawn at random. */
    for (int drawn = 0; drawn < FIRST_SCENARIOS; drawn++) {
        Scenario scenario = silence(walk->placements[drawn % max(hostile, 1)]);
        scenario.kept = rng_next(&walk->rng) | rng_next(&walk->rng);
        for (int node = 0; node < group->size; node++)
            scenario.helps[node] |=
                scenario.placement.crashers & net->own[node] || rng_coin(&walk->rng) ? ~(Slots)0 : 0;
        remember(walk, &scenario);
    }
    return walk;
}
