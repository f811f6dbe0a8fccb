/* Anneals a wiring. Its energy is its price, and the weight of the known scenarios that beat it. An exact
   search adds scenarios as it goes, and each gains weight for as long as it wins. */

#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "annealer.h"
#include "dice.h"
#include "rules.h"

#include "edits.h"
#include "runs.h"

#include "flaws.h"

enum {
    MOST_WEIGHTS = 20,
    BLOCKS = 6,
    REWEIGH_PERIOD = 8000,
    EVICTION_DRAWS = 8,
    LATE_SHARES = 16,
    MOST_LATENESS = 8
};
enum { SIGNAL_SIZE = 6, AUDITS = 8 }; /* in steps of a rule; and the most after one edit */
enum { EDIT_WORK = 1, STATE_WORK = 2, DERIVE_WORK = 4, STORE_WORK = 10 };

typedef struct {
    Scenario scenario;
    int64_t useful; /* the last edit that it beat */
    int placement;
} Entry;

/* The first has the scenarios that have stopped edits lately, so that most edits need no other. */
typedef struct {
    Block block;
    Lanes broken, trial, unplayed, fired[2][SLOTS];
    float weight[LANES];
    uint8_t lack[2][LANES];
    Entry entry[LANES];
} Pool;

struct Annealer {
    Pool pools[BLOCKS];
    Times silent[NODES];
    Circuit circuit;
    Editor editor;
    Refuter refuter;
    Dice dice;
    const Network *network;
    const Tactics *tactics;
    Progress *progress;
    int filled, pinned; /* lanes; the first `pinned` placements with a correct origin always have one */
    int stopper;        /* the lane that stopped the edit on trial */
    int current;        /* the side of `fired` that is not for the edit on trial */
    int next_placement, next_clock;
    int late, trial_late; /* as `count_excess` has them */
    int64_t reweighed;    /* the work at which that was last done */
    float late_weight, penalty;
};

#define EACH_RUN(lane, lanes)                                                                                \
    for (int word_ = 0, lane; word_ < WORDS; word_++)                                                        \
        for (uint64_t bits_ = (lanes)[word_]; bits_ && (lane = 64 * word_ + __builtin_ctzll(bits_), 1);      \
             bits_ &= bits_ - 1)

static inline int pools_in_use(const Annealer *a) {
    return (a->filled + LANES - 1) / LANES;
}

static inline int replay_work(const Annealer *a) {
    return a->network->n / 2 + a->circuit.version.steps / 16;
}

/* A measure of how long the text and its proofs will be. A locked signal has two rules. */
static inline int size_of_rules(const Version *version) {
    return version->steps + SIGNAL_SIZE * (size_of(version->sent) + size_of(version->sent & LOCKED));
}

static int price_at(const Network *network, const Wiring *wiring, unsigned nodes) {
    int price = 0;
    EACH (node, nodes)
        EACH (slot, wiring->heard[node])
            price += network->price[node][slot / KINDS];
    return price;
}

static float tolls_at(const Tactics *tactics, const Wiring *wiring, unsigned nodes) {
    float tolls = 0;
    EACH (node, nodes) {
        tolls += tactics->toll * size_of(wiring->heard[node] & ~own(node));
        EACH (slot, own(node) & ~of_kind(HEARD))
            tolls += tactics->flip_toll * size_of(wiring->flipped[slot]);
    }
    return tolls;
}

static int sends_of(const Wiring *wiring, int sender) {
    int sends = 0;
    for (int node = 0; node < NODES; node++)
        sends += node == sender ? 0 : size_of(wiring->heard[node] & own(sender));
    return sends;
}

static void set_clock(const Network *network, Times *silent, int lane, int index) {
    for (int node = 0; node < network->n; node++)
        silent[node].at[lane] =
            network->silent_sets[index % network->silent_set_count] >> node & 1 ? NEVER : 0;
}

/* How far the edited wiring is over its limits on delay and on sends. */
WIDE static int count_excess(Annealer *a) {
    const Network *network = a->network;
    int excess = 0;
    for (int node = 0; network->most_sends && node < network->n; node++)
        excess += LATE_SHARES * later(sends_of(&a->editor.wiring, node) - network->most_sends, 0);
    if (!network->limit) return excess;
    Times delivered[NODES], late = {0};
    time_circuit(a->silent, &a->circuit, &a->editor.wiring, delivered);
    a->progress->work += replay_work(a);
    int shift = 31 - __builtin_clz(network->limit / LATE_SHARES | 1);
    int16_t grace = network->limit - (1 << shift) + 1;
    for (int node = 0; node < network->n; node++)
        EACH_TIME (lane) {
            int16_t time = delivered[node].at[lane];
            late.at[lane] += sooner(later(time - grace, 0) >> shift, MOST_LATENESS);
        }
    EACH_TIME (lane)
        excess += late.at[lane];
    return excess;
}

/* The votes and deliveries that a run with a correct origin lacks. They show the way to a quorum. */
static inline int count_lack(const Annealer *a, const Pool *pool, const Lanes *fired, int lane) {
    Placement placement = pool->entry[lane].scenario.placement;
    Slots correct = a->circuit.all & ~slots_of(placement.liars | placement.crashers);
    Slots wanted = correct & ~own(0) & (~LOCKED | (slots_of(a->circuit.voters) & of_kind(AUTHENTIC)));
    if (!(correct & BROADCAST)) return 0;
    int lack = size_of(wanted);
    EACH (slot, wanted & a->circuit.version.derived)
        lack -= has_lane(&fired[slot], lane);
    return lack;
}

static inline float weight_of(const Annealer *a, const Pool *pool, int side, int lane) {
    return pool->weight[lane] * (1 + a->tactics->starving * pool->lack[side][lane]);
}

/* The penalty of the edited wiring, or anything over `limit` once that is passed. */
static float assess(Annealer *a, float limit) {
    float sum = 0;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++) {
        Lanes *fired = pool->fired[!a->current];
        replay(&pool->block, &a->circuit, &a->editor.wiring, fired, &pool->trial);
        a->progress->replays++, a->progress->work += replay_work(a);
        EACH_RUN (lane, pool->trial) {
            pool->entry[lane].useful = a->progress->edits, a->stopper = (pool - a->pools) * LANES + lane;
            pool->lack[!a->current][lane] = count_lack(a, pool, fired, lane);
            if ((sum += weight_of(a, pool, !a->current, lane)) > limit) return INFINITY;
        }
    }
    return sum + (a->trial_late = count_excess(a)) * a->late_weight;
}

static void add_up_penalty(Annealer *a) {
    a->penalty = a->late * a->late_weight, a->progress->flaws = a->late > 0;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++)
        EACH_RUN (lane, pool->broken)
            a->penalty += weight_of(a, pool, a->current, lane), a->progress->flaws++;
}

static void adopt(Annealer *a) {
    a->late = a->trial_late, a->current ^= 1;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++)
        pool->broken = pool->trial, pool->unplayed = (Lanes){0};
    add_up_penalty(a);
}

static inline Entry *entry_at(Annealer *a, int place) {
    return &a->pools[place / LANES].entry[place % LANES];
}

static void store(Annealer *a, int place, const Entry *entry, float weight, bool is_broken, int lack) {
    Pool *pool = &a->pools[place / LANES];
    int lane = place % LANES;
    store_scenario(&pool->block, lane, a->network->n, &entry->scenario);
    pool->entry[lane] = *entry, pool->weight[lane] = weight, set_lane(&pool->broken, lane, is_broken);
    pool->lack[a->current][lane] = lack, set_lane(&pool->unplayed, lane, true),
    a->progress->work += STORE_WORK;
}

/* Of a few places below `end`, the one that has made no difference for longest. */
static int idle_place(Annealer *a, int end) {
    int place = roll_below(&a->dice, end);
    for (int draw = 1; draw < EVICTION_DRAWS; draw++) {
        int other = roll_below(&a->dice, end);
        if (entry_at(a, other)->useful < entry_at(a, place)->useful) place = other;
    }
    return place;
}

static void promote(Annealer *a, int place) {
    Pool *first = a->pools, *pool = &a->pools[place / LANES];
    int idle = idle_place(a, LANES), lane = place % LANES, lack = first->lack[a->current][idle];
    Entry entry = first->entry[idle];
    float weight = first->weight[idle];
    bool is_broken = has_lane(&first->broken, idle);
    store(a, idle, &pool->entry[lane], pool->weight[lane], has_lane(&pool->broken, lane),
          pool->lack[a->current][lane]);
    store(a, place, &entry, weight, is_broken, lack);
}

static void remember(Annealer *a, int placement) {
    int room = BLOCKS * LANES, place = a->filled;
    if (a->filled < room)
        a->filled++;
    else
        do
            place = idle_place(a, a->filled);
        while ((unsigned)(entry_at(a, place)->placement - a->network->hostile) < (unsigned)a->pinned);
    store(a, place, &(Entry){a->refuter.found, a->progress->edits, placement}, a->tactics->weight, true, 0);
    a->progress->refutations++, add_up_penalty(a);
}

/* Whether the search of one placement ends within these states, and finds no flaw. */
static bool passes(Annealer *a, int placement, int states) {
    a->refuter.states = states;
    bool is_refuted = refute(&a->refuter, a->network->placements[placement]);
    states -= a->refuter.states;
    a->progress->states += states, a->progress->work += STATE_WORK * states;
    if (is_refuted) remember(a, placement);
    return !is_refuted && a->refuter.states >= 0;
}

/* A short search of the next placement, unless that is known to fail. True if it finds a flaw. */
static bool audit(Annealer *a) {
    int placement = a->next_placement = (a->next_placement + 1) % a->network->hostile;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++)
        EACH_RUN (lane, pool->broken)
            if (pool->entry[lane].placement == placement) return false;
    return !passes(a, placement, a->tactics->audit_states) && a->refuter.states >= 0;
}

/* The delay over all silent sets. If it is over the limit, the slowest of them takes a clock. */
static int time_fully(Annealer *a) {
    const Network *network = a->network;
    int delay = 0, slowest = 0;
    for (int first = 0; first < network->silent_set_count; first += CLOCKS) {
        Times silent[NODES], delivered[NODES];
        EACH_TIME (lane)
            set_clock(network, silent, lane, first + lane);
        time_circuit(silent, &a->circuit, &a->editor.wiring, delivered);
        a->progress->work += 2 * replay_work(a);
        for (int node = 0; node < network->n; node++)
            EACH_TIME (lane)
                if (delivered[node].at[lane] > delay)
                    delay = delivered[node].at[lane], slowest = first + lane;
    }
    if (network->limit && delay > network->limit) {
        set_clock(network, a->silent, a->next_clock = (a->next_clock + 1) % CLOCKS, slowest);
        a->late = count_excess(a), add_up_penalty(a);
    }
    return delay;
}

/* The circuit's delay if it is right and timely under every placement, and otherwise -1. */
static int prove(Annealer *a) {
    const Network *network = a->network;
    int delay = time_fully(a);
    if (network->limit && delay > network->limit) return -1;
    a->progress->proofs++;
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
    prepare(&a->refuter);
    bool is_simpler = a->tactics->tidying && size_of_rules(&a->circuit.version) < progress->best_size;
    if (progress->flaws || progress->price >= progress->best_price + is_simpler) {
        for (int left = AUDITS; a->network->hostile && left-- && audit(a);)
            continue;
        return;
    }
    int delay = prove(a);
    if (delay < 0) return;
    progress->best = progress->now, progress->best_price = progress->price;
    progress->best_delay = delay, progress->best_sends = 0,
    progress->best_size = size_of_rules(&a->circuit.version);
    for (int node = 0; node < a->network->n; node++)
        progress->best_sends = later(progress->best_sends, sends_of(&progress->now, node));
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
            if (roll_unit(&a->dice) * (sum += weight) <= weight) place = index * LANES + lane;
        }
    if (place < 0) return false;
    Pool *pool = &a->pools[place / LANES];
    Lanes *fired = pool->fired[a->current];
    if (has_lane(&pool->unplayed, place % LANES)) {
        replay(&pool->block, &a->circuit, &a->editor.wiring, fired, &pool->trial);
        pool->unplayed = (Lanes){0}, a->progress->work += replay_work(a);
    }
    Placement placement = entry_at(a, place)->scenario.placement;
    Slots correct = a->circuit.all & ~slots_of(placement.liars | placement.crashers), sent = BROADCAST;
    EACH (slot, a->circuit.version.derived)
        sent |= (Slots)has_lane(&fired[slot], place % LANES) << slot;
    Slots unique = sent & of_kind(UNIQUE);
    Slots counted = correct & BROADCAST ? 0 : placement.uniform ? ~slots_of(placement.liars) : correct;
    sent |= unique >> 1 | unique >> 2;
    *flaw =
        (Flaw){owners(correct & ~sent & of_kind(FINAL)),
               owners(holding(&a->refuter, unique << 1 & counted, sent)), correct & sent, correct & ~sent};
    return flaw->starved &= ~(unsigned)a->network->sure_of_itself;
}

static bool try_edit(Annealer *a) {
    const Tactics *tactics = a->tactics;
    Progress *progress = a->progress;
    Wiring *old = &progress->now, *new = &a->editor.wiring;
    Flaw flaw;
    bool is_focused = a->progress->flaws && roll_chance(&a->dice, tactics->focus) && draw_flaw(a, &flaw);
    if (!edit(&a->editor, tactics, is_focused ? &flaw : NULL)) return false;
    unsigned edited = a->editor.edited;
    int dearer = price_at(a->network, new, edited) - price_at(a->network, old, edited);
    float limit = a->penalty - dearer - tolls_at(tactics, new, edited) + tolls_at(tactics, old, edited) -
                  tactics->heat * logf(roll_unit(&a->dice));
    if (limit < (is_focused ? 0 : (1 - tactics->hope) * (a->penalty - a->late * a->late_weight)))
        return false;
    Version before = a->circuit.version;
    progress->derived++, progress->work += DERIVE_WORK;
    a->stopper = 0;
    bool fits = derive(&a->circuit, new, edited);
    limit -= tactics->step_toll * (size_of_rules(&a->circuit.version) - size_of_rules(&before));
    if (!fits || limit < 0 || assess(a, limit) > limit) {
        if (a->stopper >= LANES && roll_chance(&a->dice, tactics->promotion)) promote(a, a->stopper);
        return a->circuit.version = before, false;
    }
    copy_nodes(old, new, edited);
    progress->price += dearer, progress->accepted++;
    adopt(a), examine(a);
    return true;
}

WIDE static void reweigh(Annealer *a) {
    const Tactics *tactics = a->tactics;
    float usual = tactics->weight, decay = tactics->decay;
    a->late_weight +=
        decay * (tactics->late_weight - a->late_weight) +
        (a->late ? tactics->late_rise + tactics->growth * fminf(a->late_weight, MOST_WEIGHTS * usual) : 0);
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
        if (progress->work >= a->reweighed + REWEIGH_PERIOD) a->reweighed = progress->work, reweigh(a);
    }
}

/* The scenarios stay. False if a rule is too large, and then the annealer must be started again. */
bool annealer_start(Annealer *a, const Wiring *wiring, const Forgery *forgeries, int honest, int count) {
    if (count > 64 * (FORGERY_WORDS - 1)) return false;
    unsigned nodes = owners(a->circuit.all);
    a->progress->now = a->editor.wiring = *wiring, a->progress->price = price_at(a->network, wiring, nodes);
    set_forgeries(&a->circuit, forgeries, honest, count);
    if (!derive(&a->circuit, &a->editor.wiring, nodes)) return false;
    a->late_weight = a->tactics->late_weight;
    for (Pool *pool = a->pools; pool < a->pools + BLOCKS; pool++)
        for (int lane = 0; lane < LANES; lane++)
            pool->weight[lane] = a->tactics->weight;
    assess(a, INFINITY), adopt(a), examine(a);
    return true;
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
    if (compile(rule_at(&a->circuit, slot)) && assess(a, 0) == 0 && (prepare(&a->refuter), prove(a) >= 0))
        return true;
    a->circuit.version.rule_side ^= one(slot);
    return false;
}

Annealer *annealer_new(const Network *network, const Tactics *tactics, Progress *progress, uint64_t seed) {
    Annealer *a = aligned_alloc(_Alignof(Annealer), sizeof *a);
    if (!a) return NULL;
    memset(a, 0, sizeof *a);
    a->network = a->circuit.network = network, a->tactics = tactics, a->progress = progress;
    a->circuit.work = &progress->work, a->dice.state = seed, a->circuit.all = slots_of((1 << network->n) - 1);
    a->editor = (Editor){&a->circuit, &a->dice};
    a->refuter = (Refuter){&a->circuit, &a->editor.wiring, &a->dice};
    for (int node = 0; node < network->n; node++) {
        a->editor.audible[node] = slots_of(network->linked[node]) & ~own(node) & (~own(0) | BROADCAST);
        a->circuit.near[node] = slots_of(network->near[node]);
    }
    if (network->sure_of_itself) a->editor.audible[0] = 0;
    for (int index = network->hostile; index < network->placement_count && a->pinned < LANES; index++) {
        Entry entry = {{network->placements[index], .blocked = LOCKED}, .placement = index};
        store(a, a->filled++, &entry, 0, false, 0), a->pinned++;
    }
    EACH_TIME (lane)
        set_clock(network, a->silent, lane, lane);
    return a;
}

void annealer_free(Annealer *a) {
    free(a);
}
