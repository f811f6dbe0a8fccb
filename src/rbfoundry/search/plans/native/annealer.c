/* Anneals a wiring. Its energy is its price, and the weight of the known scenarios that beat it. An exact
   search adds scenarios as it goes, and each gains weight for as long as it wins. */

#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "silences.h"

#include "network.h"

#include "annealer.h"
#include "rng.h"
#include "slots.h"

#include "rules.h"

#include "edits.h"
#include "runs.h"

#include "flaws.h"

#include "pool.h"

#include "placer.h"
#include "placing.h"

/* The trace of the run in one lane. */
static Flaw flaw_in(const Annealer *a, const Pool *pool, const Lanes *fired, int lane) {
    Placement placement = pool->entry[lane].scenario.placement;
    Slots correct = a->circuit.all & ~slots_of(placement.liars | placement.crashers), sent = BROADCAST;
    EACH (slot, a->circuit.version.derived)
        sent |= (Slots)has_lane(&fired[slot], lane) << slot;
    Slots unique = sent & of_kind(UNIQUE);
    Slots counted = correct & BROADCAST ? 0 : placement.uniform ? ~slots_of(placement.liars) : correct;
    sent |= unique >> 1 | unique >> 2;
    unsigned starved = owners(correct & ~sent & of_kind(FINAL)), witnesses = 0;
    EACH (slot, unique << 1 & counted)
        witnesses |= holds(&rule_at(&a->circuit, slot)->when, sent) << slot / KINDS;
    return (Flaw){starved & ~(unsigned)a->network->sure_of_itself, witnesses, correct & sent,
                  correct & ~sent};
}

/* Whether the search of one placement ends within these states, and finds no flaw. */
static bool passes(Annealer *a, int placement, int states) {
    a->refuter.states = states;
    bool is_refuted = refute(&a->refuter, a->network->placements[placement]);
    states -= a->refuter.states;
    a->progress->states += states, a->progress->work += STATE_WORK * states;
    if (is_refuted) remember(a, placement), add_up_penalty(a);
    return !is_refuted && a->refuter.states >= 0;
}

/* A short search of one placement, unless that is known to fail. True if it finds a flaw. */
static bool audit(Annealer *a) {
    int placement = a->next_placement = (a->next_placement + 1) % a->network->hostile;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++)
        EACH_RUN (lane, pool->broken)
            if (pool->entry[lane].placement == placement) return false;
    prepare(&a->refuter);
    return !passes(a, placement, a->tactics->audit_states) && a->refuter.states >= 0;
}

/* The delay over all silent sets. If it is over the limit, the slowest of them takes a clock. */
static int time_fully(Annealer *a) {
    const Network *network = a->network;
    int delay = 0, slowest = 0;
    for (int first = 0; first < network->silences.count; first += CLOCKS) {
        Clocks clocks;
        Times fired[SLOTS], delivered[NODES];
        EACH_TIME (lane)
            set_clock(&clocks, lane, &network->silences, first + lane);
        time_circuit(&clocks, &a->circuit, &a->editor.wiring, a->circuit.version.sent, fired, delivered);
        a->progress->work += 2 * replay_work(a);
        for (int node = 0; node < network->n; node++)
            EACH_TIME (lane)
                if (delivered[node].at[lane] > delay)
                    delay = delivered[node].at[lane], slowest = first + lane;
    }
    if (network->limit && delay > network->limit) {
        set_clock(&a->clocks, a->next_clock = (a->next_clock + 1) % CLOCKS, &network->silences, slowest);
        a->late = count_excess(a), a->timetable.is_current = false, add_up_penalty(a);
    }
    return delay;
}

/* The circuit's delay if it is right and timely under every placement, and otherwise -1. */
static int prove(Annealer *a) {
    const Network *network = a->network;
    int delay = time_fully(a);
    if (network->limit && delay > network->limit) return -1;
    a->progress->proofs++, prepare(&a->refuter);
    for (int index = network->hostile + a->pinned; index < network->placement_count; index++)
        if (!passes(a, index, 1)) return -1;
    for (int left = network->hostile; left--;)
        if (!passes(a, a->next_placement = (a->next_placement + 1) % network->hostile,
                    a->tactics->proof_states))
            return -1;
    return delay;
}

/* After an edit is kept: a full proof if it could be the best, and otherwise a look for new flaws. */
static void examine(Annealer *a) {
    Progress *progress = a->progress;
    bool is_simpler = a->tactics->tidying && size_of_rules(&a->circuit.version) < progress->best_size;
    if (progress->flaws || progress->price >= progress->best_price + is_simpler) {
        for (int left = AUDITS; a->network->hostile && left-- && audit(a);)
            continue;
        return;
    }
    int delay = prove(a);
    for (int left = a->tactics->further_audits; delay < 0 && a->network->hostile && left--;)
        audit(a);
    if (delay < 0) return;
    progress->best = progress->now, progress->best_price = progress->price;
    progress->best_delay = delay, progress->best_sends = most_sends(progress->now.heard);
    progress->best_size = size_of_rules(&a->circuit.version);
}

static void copy_nodes(Wiring *to, const Wiring *from, unsigned nodes) {
    EACH (node, nodes) {
        to->heard[node] = from->heard[node];
        memcpy(&to->flipped[KINDS * node], &from->flipped[KINDS * node], KINDS * sizeof(Slots));
    }
}

/* One of the scenarios that beat the wiring, by its weight. */
static bool draw_flaw(Annealer *a, Flaw *flaw) {
    float sum = 0;
    int place = -1;
    for (int index = 0; index < pools_in_use(a); index++)
        EACH_RUN (lane, a->pools[index].broken) {
            float weight = a->pools[index].weight[lane];
            if (rng_unit(&a->rng) * (sum += weight) <= weight) place = index * LANES + lane;
        }
    if (place < 0) return false;
    Pool *pool = &a->pools[place / LANES];
    Lanes *fired = pool->fired[a->current];
    if (has_lane(&pool->unplayed, place % LANES)) {
        replay(&pool->block, &a->circuit, &a->editor.wiring, fired, &pool->trial);
        pool->unplayed = (Lanes){0}, a->progress->work += replay_work(a);
    }
    *flaw = flaw_in(a, pool, fired, place % LANES);
    return flaw->starved;
}

static void update_timetable(Annealer *a) {
    Timetable *table = &a->timetable;
    Times delivered[NODES];
    time_circuit(&a->clocks, &a->circuit, &a->editor.wiring, a->circuit.version.derived, table->fired,
                 delivered);
    a->progress->work += replay_work(a), table->is_current = true, table->late_nodes = 0;
    for (int node = 0; node < a->network->n; node++) {
        uint32_t clocks = 0;
        EACH_TIME (lane)
            clocks |= (uint32_t)(delivered[node].at[lane] > a->network->limit) << lane;
        table->late_clocks[node] = clocks, table->late_nodes |= (clocks != 0) << node;
    }
}

/* A node on a chain of messages that makes some delivery late, and the signals that could reach it in time.
 */
static bool draw_lateness(Annealer *a, Flaw *flaw) {
    const Timetable *table = &a->timetable;
    if (!table->is_current) update_timetable(a);
    if (!table->late_nodes) return false;
    int node = rng_member(&a->rng, table->late_nodes), clock = rng_member(&a->rng, table->late_clocks[node]);
    for (int due = a->network->limit;;) {
        const int16_t *delay = a->network->delay[node];
        Slots timely = 0, tardy = 0;
        EACH (slot, a->circuit.version.derived | BROADCAST)
            timely |= (Slots)(table->fired[slot].at[clock] + delay[slot / KINDS] <= due) << slot;
        EACH (slot, a->editor.wiring.heard[node] & ~timely & ~BROADCAST)
            tardy |= (Slots)!a->clocks.silent[slot / KINDS].at[clock] << slot;
        if (!tardy || rng_coin(&a->rng))
            return *flaw = (Flaw){.starved = 1 << node, .sent = timely, .is_lateness = true}, true;
        node = rng_member(&a->rng, tardy) / KINDS, due -= delay[node];
    }
}

/* Derives the edited wiring's rules, and keeps them if its penalty is within the limit. */
static bool survives(Annealer *a, float limit) {
    const Tactics *tactics = a->tactics;
    Version before = a->circuit.version;
    a->progress->derived++, a->progress->work += DERIVE_WORK, a->stopper = -1;
    bool fits = derive(&a->circuit, &a->editor.wiring, a->editor.edited);
    limit -= tactics->step_toll * (size_of_rules(&a->circuit.version) - size_of_rules(&before));
    if (fits && limit >= 0 && assess(a, limit) <= limit) return true;
    if (a->stopper >= LANES && rng_chance(&a->rng, tactics->promotion)) promote(a, a->stopper);
    return a->circuit.version = before, false;
}

static bool try_edit(Annealer *a) {
    const Tactics *tactics = a->tactics;
    Progress *progress = a->progress;
    Wiring *old = &progress->now, *new = &a->editor.wiring;
    Flaw aim, *flaw = &aim;
    bool hastens =
        a->late && a->network->limit && rng_chance(&a->rng, tactics->haste) && draw_lateness(a, flaw);
    bool is_focused =
        !hastens && a->progress->flaws && rng_chance(&a->rng, tactics->focus) && draw_flaw(a, flaw);
    if (!edit(&a->editor, tactics, is_focused || hastens ? flaw : NULL)) return false;
    unsigned edited = a->editor.edited;
    int dearer = price_at(a->network, new->heard, edited) - price_at(a->network, old->heard, edited);
    float limit = a->penalty - dearer - tolls_at(tactics, new, edited) + tolls_at(tactics, old, edited) -
                  tactics->heat * logf(rng_unit(&a->rng));
    float least = is_focused ? 0 : (1 - tactics->hope) * (a->penalty - a->late * a->late_weight);
    if (limit < least || !survives(a, limit)) return false;
    copy_nodes(old, new, edited);
    progress->price += dearer, progress->accepted++;
    adopt(a), examine(a);
    return true;
}

WIDE static void reweigh(Annealer *a) {
    const Tactics *tactics = a->tactics;
    float usual = tactics->weight, decay = tactics->decay;
    float late_rise = tactics->late_rise * (1 + tactics->near_miss / fmaxf(a->late, 1)) +
                      tactics->growth * fminf(a->late_weight, MOST_WEIGHTS * usual);
    a->late_weight += decay * (tactics->late_weight - a->late_weight) + (a->late ? late_rise : 0);
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++) {
        for (int lane = 0; lane < LANES; lane++)
            pool->weight[lane] += decay * (usual - pool->weight[lane]);
        EACH_RUN (lane, pool->broken)
            pool->weight[lane] +=
                tactics->rise + tactics->growth * fminf(pool->weight[lane], MOST_WEIGHTS * usual);
    }
    add_up_penalty(a);
}

void annealer_run(Annealer *a, int work) {
    Progress *progress = a->progress;
    add_up_penalty(a);
    for (int64_t end = progress->work + work; progress->work < end; progress->work += EDIT_WORK) {
        if (!try_edit(a)) copy_nodes(&a->editor.wiring, &progress->now, a->editor.edited);
        progress->edits++;
        if (progress->work >= a->reweighed + a->tactics->reweigh_period)
            a->reweighed = progress->work, reweigh(a);
    }
}

/* The scenarios stay. False if a rule is too large, and then the annealer must be started again. */
bool annealer_start(Annealer *a, const Wiring *wiring, const Forgery *forgeries, int honest, int count) {
    if (count > 64 * (FORGERY_WORDS - 1)) return false;
    unsigned nodes = owners(a->circuit.all);
    a->progress->now = a->editor.wiring = *wiring,
    a->progress->price = price_at(a->network, wiring->heard, nodes);
    set_forgeries(&a->circuit, forgeries, honest, count);
    if (!derive(&a->circuit, &a->editor.wiring, nodes)) return false;
    a->late_weight = a->tactics->late_weight;
    for (Pool *pool = a->pools; pool < a->pools + BLOCKS; pool++)
        for (int lane = 0; lane < LANES; lane++)
            pool->weight[lane] = a->tactics->weight;
    assess(a, INFINITY), adopt(a), examine(a);
    return true;
}

static inline unsigned cut_nodes(const Placement *placement) {
    unsigned nodes = 0;
    for (int node = 0; node < NODES; node++)
        nodes |= placement->cut[node];
    return nodes;
}

static int by_use(const void *one, const void *other) {
    int64_t gap = (*(Entry **)other)->useful - (*(Entry **)one)->useful;
    return (gap > 0) - (gap < 0);
}

/* The scenarios with a faulty origin that have stopped edits most lately. */
int annealer_take_traces(Annealer *a, Trace *traces, int most) {
    Entry *entries[BLOCKS * LANES];
    int count = 0;
    for (int place = 0; place < a->filled; place++)
        if (entry_at(a, place)->placement < a->network->hostile) entries[count++] = entry_at(a, place);
    qsort(entries, count, sizeof *entries, by_use);
    for (int index = 0; index < min(count, most); index++) {
        const Scenario *s = &entries[index]->scenario;
        const Placement *p = &s->placement;
        Slots open = ~s->blocked & a->circuit.version.sent;
        traces[index] = (Trace){p->liars,
                                p->crashers,
                                cut_nodes(p),
                                {owners(open & of_kind(AUTHENTIC)), owners(open & of_kind(HEARD))},
                                owners(s->eager)};
        for (int node = 0; node < a->network->n; node++)
            traces[index].helps[node] = owners(s->helps[node]) & (p->liars | p->crashers | p->cut[node]);
    }
    return min(count, most);
}

/* Each goes under the nearest placement of this network, so it is a run that can happen here. */
void annealer_give_traces(Annealer *a, const Trace *traces, int count) {
    const Placement *first = a->network->placements, *end = first + a->network->hostile;
    for (const Trace *t = traces; t < traces + count && first < end && a->filled < BLOCKS * LANES; t++) {
        Entry entry = {0};
        int least = INT32_MAX;
        for (const Placement *p = first; p < end && least; p++) {
            int gap = 4 * size_of(t->liars & ~p->liars) +
                      4 * size_of(t->crashers & ~p->liars & ~p->crashers) + size_of(p->liars & ~t->liars) +
                      size_of(p->crashers & ~t->crashers);
            if (gap < least && (gap += t->cut ? size_of(t->cut ^ cut_nodes(p)) : 0) < least)
                least = gap, entry.placement = p - first;
        }
        Slots open =
            (slots_of(t->open[AUTHENTIC]) & of_kind(AUTHENTIC)) | (slots_of(t->open[HEARD]) & of_kind(HEARD));
        entry.scenario =
            (Scenario){first[entry.placement], LOCKED & ~open, slots_of(t->eager) & of_kind(FINAL)};
        for (int node = 0; node < NODES; node++)
            entry.scenario.helps[node] = slots_of(t->helps[node]);
        store(a, a->filled++, &entry, a->tactics->weight, false, 0);
    }
}

const Condition *annealer_condition(const Annealer *a, int slot) {
    return a->circuit.version.derived >> slot & 1 ? &rule_at(&a->circuit, slot)->when : NULL;
}

static bool implies(const Condition *strong, const Condition *weak) {
    for (Slots heard = strong->reads; heard; heard = (heard - 1) & strong->reads)
        if (holds(strong, heard) && !holds(weak, heard)) return false;
    return true;
}

/* Keeps a stricter condition for one signal if the known scenarios allow it. No edit may follow, but a start.
 */
bool annealer_narrow(Annealer *a, int slot, const Condition *condition) {
    if (slot % KINDS == UNIQUE && !implies(&rule_at(&a->circuit, slot + 1)->when, condition)) return false;
    a->circuit.version.rule_side ^= one(slot);
    rule_at(&a->circuit, slot)->when = *condition;
    if (compile(rule_at(&a->circuit, slot)) && assess(a, 0) == 0) return true;
    a->circuit.version.rule_side ^= one(slot);
    return false;
}

/* Whether the narrowed circuit is still right. If not, it learns of the flaws under several placements. */
bool annealer_confirm(Annealer *a) {
    if (prove(a) >= 0) return true;
    for (int left = a->network->hostile; left--;)
        audit(a);
    return false;
}

Annealer *annealer_new(const Network *network, const Tactics *tactics, Progress *progress, uint64_t seed) {
    Annealer *a = aligned_alloc(_Alignof(Annealer), sizeof *a);
    if (!a) return NULL;
    memset(a, 0, sizeof *a);
    a->network = a->circuit.network = network, a->tactics = tactics, a->progress = progress;
    a->circuit.work = &progress->work, a->rng.state = seed, a->circuit.all = slots_of((1 << network->n) - 1);
    a->editor = (Editor){&a->circuit, &a->rng};
    a->refuter = (Refuter){&a->circuit, &a->editor.wiring, &a->rng};
    Slots unsent = own(0) & ~BROADCAST & ~((Slots)network->origin_relays << UNIQUE);
    for (int node = 0; node < network->n; node++) {
        a->editor.audible[node] = slots_of(network->linked[node]) & ~own(node) & ~unsent;
        a->circuit.near[node] = slots_of(network->near[node]);
    }
    if (network->sure_of_itself && !network->origin_relays) a->editor.audible[0] = 0;
    for (int index = network->hostile; index < network->placement_count && a->pinned < LANES; index++) {
        Entry entry = {{network->placements[index], .blocked = LOCKED}, .placement = index};
        store(a, a->filled++, &entry, 0, false, 0), a->pinned++;
    }
    EACH_TIME (lane)
        set_clock(&a->clocks, lane, &network->silences, lane);
    return a;
}
