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

#include "advice.h"
#include "flaws.h"
#include "motifs.h"

#include "pool.h"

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

static void classify(Annealer *a, int place) {
    Pool *pool = &a->pools[place / LANES];
    replay(&pool->block, &a->circuit, &a->editor.wiring, pool->fired[a->current], &pool->trial);
    Flaw flaw = flaw_in(a, pool, pool->fired[a->current], place % LANES);
    entry_at(a, place)->sort = flaw.sent & BROADCAST          ? ORIGIN_CORRECT
                               : size_of(flaw.starved) == 1   ? ONE_LEFT_OUT
                               : size_of(flaw.witnesses) == 1 ? ONE_DELIVERS
                                                              : MANY_LEFT_OUT;
    add_up_penalty(a);
}

/* Whether the search of one placement ends within these states, and finds no flaw. */
static bool passes(Annealer *a, int placement, int states) {
    a->refuter.states = states;
    bool is_refuted = refute(&a->refuter, a->network->placements[placement]);
    states -= a->refuter.states;
    a->progress->states += states, a->progress->work += STATE_WORK * states;
    if (is_refuted) classify(a, remember(a, placement));
    return !is_refuted && a->refuter.states >= 0;
}

static inline bool is_watched(const Tactics *tactics) {
    return tactics->sampling || tactics->edit_weights || tactics->audit_weights;
}

/* Whether to try what scores this far above the bar. A few of the worst are tried too, to learn from. */
static inline bool is_promising(Annealer *a, float margin) {
    return margin >= 0 || rng_chance(&a->rng, margin < -2.3f ? 0.01f : expf(2 * margin));
}

/* The next placement, or the likeliest to have a flaw of the next few. -1 if that is not worth a search. */
static int choose_audit(Annealer *a, Sample *chosen) {
    const float *weights = a->tactics->audit_weights;
    if (!is_watched(a->tactics)) return a->next_placement = (a->next_placement + 1) % a->network->hostile;
    float best = -INFINITY, odds;
    int placement = -1;
    for (int left = weights ? AUDIT_CHOICES : 1; left--;) {
        Sample sample = {0};
        a->next_placement = (a->next_placement + 1) % a->network->hostile;
        show_audit(&a->adviser, &a->circuit, a->next_placement, a->progress->flaws, &sample);
        if ((odds = weights ? score(&sample, weights) : INFINITY) > best)
            best = odds, placement = a->next_placement, *chosen = sample;
    }
    return is_promising(a, best - a->tactics->audit_bar) ? placement : -1;
}

/* A short search of one placement, unless that is known to fail. True if it finds a flaw. */
static bool audit(Annealer *a) {
    Sample sample;
    int placement = choose_audit(a, &sample);
    if (placement < 0) return false;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++)
        EACH_RUN (lane, pool->broken)
            if (pool->entry[lane].placement == placement) return false;
    prepare(&a->refuter);
    bool is_hit = !passes(a, placement, a->tactics->audit_states) && a->refuter.states >= 0;
    recall_audit(&a->adviser, a->network, placement, is_hit);
    if (a->tactics->sampling) offer(&a->adviser, &a->progress->audited, &sample, is_hit);
    return is_hit;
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

/* One of the runs that stopped the edit on trial, and that did not beat the wiring before it. */
static bool draw_new_flaw(Annealer *a, Flaw *flaw) {
    const Pool *pool = &a->pools[a->stopper / LANES];
    Lanes fresh = pool->trial & ~pool->broken;
    Rng rng = {a->progress->edits};
    unsigned words = 0;
    for (int word = 0; word < WORDS; word++)
        words |= (fresh[word] != 0) << word;
    if (!words) return false;
    int word = rng_member(&rng, words);
    *flaw = flaw_in(a, pool, pool->fired[!a->current], 64 * word + rng_member(&rng, fresh[word]));
    return true;
}

/* Derives the edited wiring's rules, and keeps them if its penalty is within the limit. The policy does not
 * filter an edit that `hastens`. */
static bool survives(Annealer *a, float limit, bool hastens) {
    const Tactics *tactics = a->tactics;
    Progress *progress = a->progress;
    float slack = (limit - a->penalty) / tactics->weight;
    Sample sample;
    bool is_far = is_watched(tactics) && show_edit(&a->adviser, &a->editor, progress, slack, &sample);
    bool is_stuck = slack < 0 && a->penalty > STUBBORN * progress->flaws * tactics->weight;
    if (tactics->edit_weights && !is_stuck && !hastens) {
        progress->work += ADVICE_WORK;
        if (!is_promising(a, score(&sample, tactics->edit_weights) - tactics->edit_bar[is_far])) return false;
    }
    Version before = a->circuit.version;
    progress->derived++, progress->work += DERIVE_WORK;
    a->stopper = -1;
    bool fits = derive(&a->circuit, &a->editor.wiring, a->editor.edited);
    limit -= tactics->step_toll * (size_of_rules(&a->circuit.version) - size_of_rules(&before));
    bool is_kept = fits && limit >= 0 && assess(a, limit) <= limit;
    if (is_watched(tactics)) {
        Flaw flaw;
        bool is_traced = !is_kept && a->stopper >= 0 && draw_new_flaw(a, &flaw);
        recall_edit(&a->adviser, &a->editor, progress, slack, is_kept, is_traced ? &flaw : NULL);
        if (tactics->sampling) offer(&a->adviser, &progress->tried, &sample, is_kept);
    }
    if (is_kept) return true;
    if (a->stopper >= LANES && rng_chance(&a->rng, tactics->promotion)) promote(a, a->stopper);
    return a->circuit.version = before, false;
}

WIDE static float gain_in_worth(Annealer *a) {
    const Wiring *old = &a->progress->now, *new = &a->editor.wiring;
    Tally empty = {a->tactics->motif_weights};
    Slots changed = 0;
    EACH (node, a->editor.edited)
        changed |= old->heard[node] ^ new->heard[node];
    a->progress->work += ADVICE_WORK;
    return tally_motifs(empty, &a->circuit, new, a->editor.edited, changed) -
           tally_motifs(empty, &a->circuit, old, a->editor.edited, changed);
}

static bool try_edit(Annealer *a) {
    const Tactics *tactics = a->tactics;
    Progress *progress = a->progress;
    Wiring *old = &progress->now, *new = &a->editor.wiring;
    Flaw *flaw = &a->adviser.flaw;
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
    if (tactics->motif_weights && limit + MOST_WORTH * tactics->heat >= least)
        limit += tactics->heat * fminf(gain_in_worth(a), MOST_WORTH);
    if (limit < least || !survives(a, limit, hastens)) return false;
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

void annealer_count_motifs(const Annealer *a, float *counts) {
    tally_motifs((Tally){.counts = counts}, &a->circuit, &a->progress->now, owners(a->circuit.all),
                 a->circuit.all);
}

const Condition *annealer_condition(const Annealer *a, int slot) {
    return a->circuit.version.derived >> slot & 1 ? &rule_at(&a->circuit, slot)->when : NULL;
}

static bool implies(const Condition *strong, const Condition *weak) {
    for (Slots heard = strong->reads; heard; heard = (heard - 1) & strong->reads)
        if (holds(strong, heard) && !holds(weak, heard)) return false;
    return true;
}

/* Keeps a stricter condition for one signal if the circuit is still right. No edit may follow, but a start.
 */
bool annealer_narrow(Annealer *a, int slot, const Condition *condition) {
    if (slot % KINDS == UNIQUE && !implies(&rule_at(&a->circuit, slot + 1)->when, condition)) return false;
    a->circuit.version.rule_side ^= one(slot);
    rule_at(&a->circuit, slot)->when = *condition;
    if (compile(rule_at(&a->circuit, slot)) && assess(a, 0) == 0 && prove(a) >= 0) return true;
    a->circuit.version.rule_side ^= one(slot);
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
    for (int node = 0; node < network->n; node++) {
        a->editor.audible[node] = slots_of(network->linked[node]) & ~own(node) & (~own(0) | BROADCAST);
        a->circuit.near[node] = slots_of(network->near[node]);
    }
    if (network->sure_of_itself) a->editor.audible[0] = 0;
    for (int index = network->hostile; index < network->placement_count && a->pinned < LANES; index++) {
        Entry entry = {
            {network->placements[index], .blocked = LOCKED}, .placement = index, .sort = ORIGIN_CORRECT};
        store(a, a->filled++, &entry, 0, false, 0), a->pinned++;
    }
    EACH_TIME (lane)
        set_clock(&a->clocks, lane, &network->silences, lane);
    return a;
}
