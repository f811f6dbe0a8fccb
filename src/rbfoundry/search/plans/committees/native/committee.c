/* Anneals the wiring of one committee. An edit is kept only if the plan stays right, so only the limits on
   delay and on sends are ever broken. A unit of work is about one term on one block of cases. */

#include <limits.h>
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "silences.h"

#include "network.h"

#include "committee.h"
#include "rng.h"
#include "slots.h"

#include "counts.h"
#include "moves.h"
#include "progress.h"
#include "stalls.h"

enum { EDIT_WORK = 6, RESHAPE_ODDS = 16 }; /* one edit in so many tries every part of a gate */
enum { LEVEL_ODDS = 8 };                   /* and one in so many need not lessen a lack */

static inline int messages_at(const Wiring *wiring, unsigned nodes) {
    int messages = 0;
    EACH (node, nodes)
        messages += size_of(wiring->heard[node]);
    return messages;
}

/* Under the silent sets that have a clock. */
WIDE static int excess_delay(Annealer *a) {
    const Network *network = a->network;
    if (!network->limit) return 0;
    Times delivered[NODES] = {0};
    time_plan(network, a->committee, &a->trial, &a->clocks, delivered, &a->progress->work);
    int excess = 0;
    for (int node = 0; node < network->n; node++) {
        int16_t last = 0, late = 0, slowest = 0;
        EACH_TIME (lane)
            last = later(last, delivered[node].at[lane]), late += delivered[node].at[lane] > network->limit;
        if (!late) continue;
        while (delivered[node].at[slowest] != last)
            slowest++;
        a->needed[slowest] = a->progress->work;
        excess += 1 + late / 4 + (last - network->limit) * LATE_SHARES / network->limit;
    }
    return excess;
}

/* The delay under the next few silent sets. If it is over the limit, the slowest of them takes a clock. */
WIDE static int time_some(Annealer *a) {
    const Network *network = a->network;
    Clocks clocks;
    int first = a->next_set + 1;
    Times delivered[NODES] = {0};
    EACH_TIME (lane)
        set_clock(&clocks, lane, &network->silences, first + lane);
    a->next_set = (a->next_set + CLOCKS) % network->silences.count;
    time_plan(network, a->committee, &a->trial, &clocks, delivered, &a->progress->work);
    for (int node = 1; node < network->n; node++)
        EACH_TIME (lane)
            delivered->at[lane] = later(delivered->at[lane], delivered[node].at[lane]);
    int slowest = 0, idlest = 0;
    EACH_TIME (lane) {
        slowest = delivered->at[lane] > delivered->at[slowest] ? lane : slowest;
        idlest = a->needed[lane] < a->needed[idlest] ? lane : idlest;
    }
    if (network->limit && delivered->at[slowest] > network->limit)
        set_clock(&a->clocks, idlest, &network->silences, first + slowest),
            a->needed[idlest] = a->progress->work;
    return delivered->at[slowest];
}

/* The delay over all silent sets, or the first that is found to be over the limit. */
static int time_fully(Annealer *a) {
    int delay = 0, limit = a->network->limit ? a->network->limit : NEVER;
    for (int timed = 0; timed < a->network->silences.count && delay <= limit; timed += CLOCKS)
        delay = later(delay, time_some(a));
    return delay;
}

static bool is_timely(Annealer *a) {
    return !a->network->limit || time_fully(a) <= a->network->limit;
}

/* The trial's lack, or anything over `allowed` once that is passed. */
WIDE static int lack_of(Annealer *a, int allowed) {
    Cases owed = table_of(a, OWED);
    int lack = 0;
    for (int left = owed.blocks; left--; a->next_owed = (a->next_owed + 1) % owed.blocks) {
        lack += lack_in(&a->trial, &a->sorts, a->gates, a->committee->relays_votes, &owed.block[a->next_owed],
                        &a->progress->work);
        if (lack > allowed) break;
    }
    return lack;
}

/* A quick test: whether these nodes would deliver if every correct node sent all its signals. */
static inline bool could_deliver(Annealer *a, unsigned nodes) {
    const Block *block = &table_of(a, OWED).block[a->next_owed];
    Lanes sent[SLOTS], starved = {0};
    for (int slot = 0; slot < SLOTS; slot++)
        sent[slot] = correct_in(block, slot / KINDS);
    EACH (node, nodes)
        starved |= correct_in(block, node) &
                   ~firing(&a->trial.gate[node][FINAL], ~(Slots)0, sent, &a->trial.wiring, false);
    return !any_lane(&starved);
}

static inline void copy_nodes(Plan *to, const Plan *from, unsigned nodes) {
    to->wiring = from->wiring;
    EACH (node, nodes)
        memcpy(to->gate[node], from->gate[node], sizeof to->gate[node]);
}

/* The nodes that have begun to tell others of their delivery, or have ceased to. */
static inline unsigned newly_told(const Annealer *a) {
    return owners((a->sorts.sent ^ a->old_sorts.sent) & of_kind(FINAL));
}

/* Of these nodes, those whose part in the stalls has changed. It brings `exposed` up to date. */
static inline unsigned affected(Annealer *a, unsigned nodes, unsigned *exposed) {
    const Plan *now = &a->progress->now;
    unsigned changed = newly_told(a);
    Slots redirected = 0;
    EACH (slot, a->sorts.forwarded)
        redirected |= (Slots)(now->wiring.source[slot] != a->trial.wiring.source[slot]) << slot;
    EACH (node, nodes) {
        Part old = part_of(a, now, &a->old_sorts, node);
        a->parts[node] = part_of(a, &a->trial, &a->sorts, node);
        *exposed = (*exposed & ~(1 << node)) | (a->parts[node].gate[FINAL].terms > 0) << node;
        changed |= (!is_same_part(&old, &a->parts[node]) || redirected & a->trial.wiring.heard[node]) << node;
    }
    return (a->old_sorts.sent ? changed : nodes) & (*exposed | a->committee->members);
}

/* Makes the trial the plan, if it is right and its excess is at most `allowed`. To that end it may raise the
   counts of the `unsafe` nodes' deliveries, and of others'. It adds those that it has touched to `edited`. */
WIDE static bool adopt(Annealer *a, unsigned *edited, unsigned unsafe, float allowed) {
    unsigned members = *edited & a->committee->members, exposed = a->exposed, changed;
    int excess, lack, most_lack = a->progress->lack;
    for (bool is_first = true;; is_first = false, find_stalls(a, members), unsafe = exposed) {
        unsigned raised = restrain(a, unsafe);
        *edited |= raised;
        if (raised ? !most_lack && !could_deliver(a, raised) : !is_first) return false;
        if ((lack = lack_of(a, most_lack)) > most_lack - (most_lack && a->must_gain)) return false;
        excess = lack ? 0 : MOST_LATENESS * excess_sends(a->network, a->trial.wiring.heard) + excess_delay(a);
        if (excess > allowed) return false;
        if (!(changed = affected(a, *edited, &exposed)) || scan(a, changed, exposed)) break;
    }
    for (int index = 0; index < RECENT_BLOCKS; index++)
        EACH (node, members)
            a->resting[0][index][node] = a->resting[1][index][node];
    a->sides ^= changed, a->exposed = exposed, a->old_sorts = a->sorts;
    a->progress->excess = excess, a->progress->lack = lack;
    return copy_nodes(&a->progress->now, &a->trial, *edited), true;
}

/* As `adopt`, after working out the gates of the edited nodes. */
WIDE static bool adopt_wiring(Annealer *a, unsigned *edited, uint64_t parts, float allowed) {
    if (MOST_LATENESS * excess_sends(a->network, a->trial.wiring.heard) > allowed) return false;
    a->sorts = sorts_of(a->committee, &a->trial.wiring), a->progress->derived++;
    *edited = (*edited | newly_told(a)) & owners(a->gates);
    EACH (node, *edited & a->committee->voters)
        derive_gate(a, node, VOTE, parts);
    EACH (node, *edited & a->committee->members)
        derive_gate(a, node, UNIQUE, parts);
    unsigned unsafe = find_stalls(a, *edited & a->committee->members) ? a->exposed & ~*edited : 0;
    EACH (node, *edited)
        derive_gate(a, node, FINAL, parts);
    return (a->progress->lack || could_deliver(a, *edited)) && adopt(a, edited, unsafe, allowed);
}

static inline uint64_t every_part(const Network *network) {
    return ~(uint64_t)0 >> (64 - LEVELS * network->units);
}

static void try_edit(Annealer *a, const Tactics *tactics) {
    Progress *progress = a->progress;
    const Wiring *old = &progress->now.wiring, *new = &a->trial.wiring;
    unsigned touched = 0;
    bool is_kept = false;
    a->editor.sent = a->old_sorts.sent;
    if (edit(&a->editor, old, false)) {
        unsigned edited = a->editor.edited;
        int dearer = price_at(a->network, new->heard, edited) - price_at(a->network, old->heard, edited);
        int more = messages_at(new, edited) - messages_at(old, edited);
        float slack = -tactics->heat * logf(rng_unit(&a->rng)) - dearer - tactics->toll * more;
        float allowed = progress->excess + slack / tactics->late_weight;
        uint64_t parts = rng_below(&a->rng, RESHAPE_ODDS) ? one(LEVELS) - 1 : every_part(a->network);
        is_kept = allowed >= 0 && (touched = edited, adopt_wiring(a, &touched, parts, allowed));
        if (is_kept) progress->price += dearer, progress->accepted++, touched = 0;
    }
    copy_nodes(&a->trial, &progress->now, touched);
    if (is_kept && a->network->limit && !progress->excess && time_some(a) > a->network->limit)
        progress->excess = excess_delay(a);
}

static void keep_if_best(Annealer *a) {
    Progress *progress = a->progress;
    if (progress->excess || (progress->price >= progress->best_price && !a->network->limit)) return;
    int delay = time_fully(a);
    if ((progress->excess = excess_delay(a)) || progress->price >= progress->best_price) return;
    progress->best = progress->now, progress->best_price = progress->price;
    progress->best_delay = delay, progress->best_sends = most_sends(progress->now.wiring.heard);
}

void annealer_run(Annealer *a, Tactics tactics, int work) {
    Progress *progress = a->progress;
    if (!progress->edits) keep_if_best(a);
    for (int64_t end = progress->work + work; progress->work < end; progress->work += EDIT_WORK)
        try_edit(a, &tactics), progress->edits++;
    keep_if_best(a);
}

/* The wiring may be one that no counts make right. It then has a lack. */
void annealer_start(Annealer *a, const Wiring *wiring) {
    Progress *progress = a->progress;
    unsigned nodes = (1 << a->network->n) - 1;
    progress->now = a->trial = (Plan){*wiring}, progress->price = price_at(a->network, wiring->heard, nodes);
    a->old_sorts = (Sorts){0}, a->exposed = 0, progress->lack = INT_MAX;
    adopt_wiring(a, &nodes, every_part(a->network), INFINITY);
}

/* Makes edits that lessen the lack, whatever their price, and a few that lose nothing. */
void annealer_mend(Annealer *a, int work) {
    Progress *progress = a->progress;
    const Wiring *old = &progress->now.wiring, *new = &a->trial.wiring;
    for (int64_t end = progress->work + work; progress->lack && progress->work < end;) {
        a->editor.sent = a->old_sorts.sent, progress->work += EDIT_WORK;
        unsigned touched = edit(&a->editor, old, rng_coin(&a->rng)) ? a->editor.edited : 0;
        a->must_gain =
            messages_at(new, touched) != messages_at(old, touched) || rng_below(&a->rng, LEVEL_ODDS);
        if (touched) adopt_wiring(a, &touched, every_part(a->network), INFINITY);
        copy_nodes(&a->trial, &progress->now, touched);
    }
    progress->price = price_at(a->network, old->heard, (1 << a->network->n) - 1);
}

int annealer_delay(Annealer *a) {
    return time_fully(a);
}

/* Takes these inputs from a term, unless the plan would be wrong or late. */
static bool narrow(Annealer *a, int slot, int index, Slots inputs) {
    Progress *progress = a->progress;
    Gate *gate = &a->trial.gate[slot / KINDS][slot % KINDS];
    unsigned edited = 1 << slot / KINDS;
    gate->term[index].inputs &= ~inputs;
    if (!can_hold(&gate->term[index])) gate->term[index] = gate->term[--gate->terms];
    find_stalls(a, edited & a->committee->members);
    bool is_right = !lack_of(a, 0) && !excess_delay(a) && is_timely(a);
    unsigned exposed = a->exposed, changed = affected(a, edited, &exposed);
    is_right = is_right && (!changed || scan(a, changed, exposed)) && adopt(a, &edited, 0, 0);
    return copy_nodes(&a->trial, &progress->now, edited), is_right;
}

/* Drops the terms of one gate that the plan can do without, those with the most kinds of input first. */
void annealer_tidy(Annealer *a, int slot) {
    const Gate *gate = gate_at(&a->progress->now, slot);
    a->sorts = a->old_sorts;
    Slots votes = a->sorts.votes, unique = a->sorts.unique;
    Slots sorts[] = {BROADCAST, ~(BROADCAST | votes | unique), unique, votes};
    for (int index = gate->terms; index--;)
        for (int sort = 0, terms = gate->terms; sort < 4 && terms == gate->terms; sort++)
            if (gate->term[index].inputs & sorts[sort] && gate->term[index].inputs & ~sorts[sort])
                narrow(a, slot, index, sorts[sort]);
    for (int index = gate->terms; index--;)
        narrow(a, slot, index, ~(Slots)0);
}

/* Goes back to the best plan. */
void annealer_resume(Annealer *a) {
    Progress *progress = a->progress;
    unsigned nodes = owners(a->gates);
    a->trial = progress->best, a->sorts = sorts_of(a->committee, &a->trial.wiring);
    find_stalls(a, a->committee->members), adopt(a, &nodes, 0, INFINITY);
    progress->price = progress->best_price;
}

Annealer *annealer_new(const Network *network, const Committee *committee, Progress *progress,
                       uint64_t seed) {
    size_t effects = committee->blocks[UNDECIDED] * sizeof(Effects[2]);
    Annealer *a = aligned_alloc(_Alignof(Annealer), sizeof *a + effects);
    if (!a) return NULL;
    memset(a, 0, sizeof *a);
    a->network = network, a->committee = committee, a->progress = progress, a->rng.state = seed;
    a->effects = (void *)(a + 1), a->gates = gates_of(network, committee);
    a->editor =
        (Editor){network, &a->rng, &a->trial.wiring, a->gates | BROADCAST, forwarding_slots(committee)};
    EACH_TIME (lane)
        set_clock(&a->clocks, lane, &network->silences, lane);
    return a;
}
