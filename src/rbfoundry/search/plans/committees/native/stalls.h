/* The state of an annealer, and the upkeep of its one hard condition: no node delivers in a stall.

   A stall is an UNDECIDED case in which every correct member has sent just what its gates call for. There may
   be a million cases, so counts are worked out on the few that mattered lately. A scan of them all then
   confirms the counts, or adds one to those few. */

enum { RECENT_BLOCKS = 4, MOST_OWED_BLOCKS = 200 };

/* For each node, the lanes of a block in which it is at rest, and those in which it may deliver. */
typedef struct {
    Lanes resting[NODES], delivering[NODES];
} Effects;

typedef struct {
    Gate gate[FORWARD];
    bool is_free; /* it may know the value to be unique, whatever the others know */
    Slots sure;   /* all but the forwarded votes, which another value may have blocked */
} Part;

struct Annealer {
    Block recent[RECENT_BLOCKS];
    Lanes resting[2][RECENT_BLOCKS][NODES], stalls[RECENT_BLOCKS]; /* for the plan, and for the trial */
    Effects (
        *effects)[2]; /* for each UNDECIDED block; a scan writes the spare side of the nodes that changed */
    unsigned sides, exposed; /* by node: which side is the plan's, and whether it delivers on members' word */
    Plan trial;
    Sorts old_sorts, sorts; /* of the plan, and of the trial */
    Part parts[NODES];      /* likewise, for the nodes that it has changed */
    Slots gates;
    bool must_gain; /* while the plan has a lack: whether the trial must have less */
    Editor editor;
    Rng rng;
    const Network *network;
    const Committee *committee;
    Progress *progress;
    Clocks clocks;          /* the silent sets that were slowest lately */
    int64_t needed[CLOCKS]; /* and when each last was */
    int next_recent, next_block, next_owed, next_set;
};

static inline Cases table_of(const Annealer *a, int table) {
    return (Cases){a->committee->table[table], a->committee->blocks[table]};
}

/* A delivery is harmless if it does not count, and nobody is told of it. */
static inline Lanes mattering(const Annealer *a, const Block *block, int node) {
    return a->sorts.sent & one(KINDS * node + FINAL) ? ~lying_in(block, node) : block->counted[node];
}

/* The terms of a node that bear on the stalls. Unless votes are relayed, a quorum may always have been met.
 */
static inline Part part_of(const Annealer *a, const Plan *plan, const Sorts *sorts, int node) {
    bool relays = a->committee->relays_votes;
    Part part;
    part.is_free = false;
    for (int kind = VOTE; kind <= FINAL; kind++) {
        const Gate *gate = &plan->gate[node][kind];
        part.gate[kind].terms = 0;
        for (const Term *term = gate->term; term < gate->term + gate->terms; term++) {
            bool is_quorum = kind == UNIQUE && term->inputs & sorts->votes;
            if (kind == FINAL ? term->inputs & (sorts->votes | sorts->unique)
                              : relays || (kind && !is_quorum))
                part.gate[kind].term[part.gate[kind].terms++] = (Term){term->inputs, term->count};
            part.is_free |= is_quorum && !relays;
        }
    }
    part.sure = ~(sorts->votes & sorts->forwarded);
    return part;
}

static inline bool is_same_part(const Part *one, const Part *other) {
    for (int kind = VOTE; kind <= FINAL; kind++)
        if (!is_same(&one->gate[kind], &other->gate[kind])) return false;
    return one->is_free == other->is_free;
}

static inline Lanes at_rest(const Annealer *a, const Wiring *wiring, const Part *part, const Block *block,
                            int node) {
    const Gate *gate = part->gate;
    const Lanes *sent = &block->least[KINDS * node];
    Lanes wrong = ~sent[UNIQUE] & firing(&gate[UNIQUE], part->sure, block->least, wiring, false);
    if (!part->is_free) wrong |= sent[UNIQUE] & ~firing(&gate[UNIQUE], ~(Slots)0, block->most, wiring, true);
    if (a->committee->relays_votes && a->committee->voters >> node & 1) {
        wrong |= ~sent[VOTE] & ~lying_in(block, 0) & firing(gate, part->sure, block->least, wiring, false);
        wrong |= sent[VOTE] & ~sent[UNIQUE] & ~firing(gate, ~(Slots)0, block->most, wiring, true);
    }
    a->progress->work += (2 - part->is_free) * (gate[VOTE].terms + gate[UNIQUE].terms);
    return ~(wrong & correct_in(block, node));
}

static inline void raise_delivery(Annealer *a, int node, Term *term, bool is_new) {
    Lanes mask[MOST_OWED_BLOCKS];
    Cases owed = table_of(a, OWED);
    for (int index = 0; index < RECENT_BLOCKS; index++)
        mask[index] = a->stalls[index] & mattering(a, &a->recent[index], node);
    a->progress->work += raise_past(term, (Cases){a->recent, RECENT_BLOCKS, mask}, &a->trial.wiring);
    for (int index = 0; is_new && index < owed.blocks; index++)
        mask[index] = mattering(a, &owed.block[index], node);
    if (is_new)
        a->progress->work += raise_past(term, (Cases){owed.block, owed.blocks, mask}, &a->trial.wiring);
}

/* With the parts that the gate has, and `more`. */
static inline void derive_gate(Annealer *a, int node, int kind, uint64_t more) {
    const Wiring *wiring = &a->trial.wiring;
    Gate *gate = &a->trial.gate[node][kind];
    Slots level[LEVELS], tried[64];
    int count = 0;
    while (gate->terms)
        more |= one(gate->term[--gate->terms].part);
    list_levels(a->committee, wiring, &a->sorts, node, kind, a->network->limit, level);
    EACH (part, more) {
        Slots left_out = slots_of(a->network->unit[part / LEVELS]);
        Term term = {level[part % LEVELS] & ~left_out, 1, part};
        EACH (slot, left_out ? term.inputs & a->sorts.forwarded : 0)
            term.inputs ^= (left_out >> wiring->source[slot] & 1) << slot;
        int place = 0;
        for (tried[count] = term.inputs; tried[place] != term.inputs;)
            place++;
        if (place < count || !term.inputs) continue;
        if (kind == FINAL)
            raise_delivery(a, node, &term, true);
        else
            a->progress->work += raise_past(&term, table_of(a, kind == VOTE ? INVENTED : OUTVOTED), wiring);
        add_term(gate, term), count++;
    }
}

/* Finds the recent stalls once these members' gates have changed. Returns whether there are new ones. */
static inline bool find_stalls(Annealer *a, unsigned changed) {
    Lanes fresh = {0};
    EACH (node, changed)
        a->parts[node] = part_of(a, &a->trial, &a->sorts, node);
    for (int index = 0; index < RECENT_BLOCKS; index++) {
        Lanes before = ~(Lanes){0}, after = before;
        EACH (node, a->committee->members) {
            if (changed >> node & 1)
                a->resting[1][index][node] =
                    at_rest(a, &a->trial.wiring, &a->parts[node], &a->recent[index], node);
            before &= a->resting[0][index][node], after &= a->resting[changed >> node & 1][index][node];
        }
        a->stalls[index] = after, fresh |= after & ~before;
    }
    return any_lane(&fresh);
}

/* Keeps these nodes from delivering in a recent stall. Returns those whose counts had to rise. */
static inline unsigned restrain(Annealer *a, unsigned nodes) {
    unsigned raised = 0;
    EACH (node, nodes) {
        Gate *gate = &a->trial.gate[node][FINAL];
        for (int index = gate->terms; index--;) {
            Term *term = &gate->term[index];
            int count = term->count;
            if (term->inputs & (a->sorts.votes | a->sorts.unique)) raise_delivery(a, node, term, false);
            raised |= (term->count > count) << node;
            if (!can_hold(term)) *term = gate->term[--gate->terms];
        }
    }
    return raised;
}

static inline void remember(Annealer *a, const Block *block, const Lanes *lanes) {
    int lane = rng_below(&a->rng, LANES), place = a->next_recent++ % (RECENT_BLOCKS * LANES);
    while (!has_lane(lanes, lane))
        lane = (lane + 1) % LANES;
    Block *recent = &a->recent[place / LANES];
    for (size_t row = 0; row < sizeof(Block) / sizeof(Lanes); row++)
        set_lane((Lanes *)recent + row, place % LANES, has_lane((const Lanes *)block + row, lane));
    EACH (node, a->committee->members) {
        Part part = part_of(a, &a->progress->now, &a->old_sorts, node);
        a->resting[0][place / LANES][node] = at_rest(a, &a->progress->now.wiring, &part, recent, node);
    }
}

/* Whether no `exposed` node delivers in any stall of the trial. If one does, that stall is remembered. */
static inline bool scan(Annealer *a, unsigned changed, unsigned exposed) {
    Cases cases = table_of(a, UNDECIDED);
    unsigned sides = a->sides ^ changed, members = a->committee->members;
    a->progress->scans++;
    for (int left = cases.blocks; left--; a->next_block = (a->next_block + 1) % cases.blocks) {
        const Block *block = &cases.block[a->next_block];
        Effects *effects = a->effects[a->next_block];
        EACH (node, changed & members)
            effects[sides >> node & 1].resting[node] =
                at_rest(a, &a->trial.wiring, &a->parts[node], block, node);
        EACH (node, changed & exposed) {
            const Gate *gate = &a->parts[node].gate[FINAL];
            effects[sides >> node & 1].delivering[node] =
                mattering(a, block, node) & firing(gate, ~(Slots)0, block->most, &a->trial.wiring, true);
            a->progress->work += gate->terms;
        }
        Lanes flaws = {0};
        EACH (node, exposed)
            flaws |= effects[sides >> node & 1].delivering[node];
        EACH (node, members)
            flaws &= effects[sides >> node & 1].resting[node];
        a->progress->work += 2;
        if (any_lane(&flaws)) return remember(a, block, &flaws), false;
    }
    return true;
}
