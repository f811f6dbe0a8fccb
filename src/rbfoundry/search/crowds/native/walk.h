/* Anneals one circuit. An edit must pass the pool of attacks, or pay for those that beat it.

   Now and then the circuit is audited: mutants of the pool's attacks, and short searches, look for new ones.
   A circuit that survives is the anchor, to which the walk goes back if it stays wrong. Some anchors, and all
   that are the cheapest yet, get a proof: a whole search under every placement.

   A circuit whose proof is too long is abandoned like a wrong one. The checker's time follows that length. */

enum { STATES_AN_EDIT = 6, PROBE_WORK = 3 };

struct Walk {
    Pool pool;
    Refuter refuter;
    Draft draft;
    Circuit anchor, proved;
    Order order;
    Rng rng;
    Panel *panel;
    int messages, steps, lateness;
    float shape, penalty;
    int64_t anchored, wronged; /* when it last was at an anchor, and when it last was not known to be wrong */
    int64_t rested;            /* when the next proof is due */
    bool has_moved;
    Placements unproved;
};

static inline bool is_grounded(const Walk *walk) {
    return walk->anchor.senders;
}

/* What the pool's attacks add to the price, or infinity if that is over `allowance`. */
static float penalty_for(Walk *walk, const Order *order, float allowance) {
    Panel *panel = walk->panel;
    const Tactics *tactics = &panel->tactics;
    Pool *pool = &walk->pool;
    float flaws = 0,
          most_flaws = allowance > tactics->wrong ? (allowance - tactics->wrong) / tactics->flaw : 0;
    for (int first = 0; first < max(pool->filled, 1); first += LANES) {
        int enough = most_flaws - flaws < LANES ? most_flaws - flaws : LANES;
        Outcome outcome =
            replay(&walk->draft, order, &pool->blocks[first / LANES], panel->most_steps, enough);
        panel->replays++, panel->clock++;
        if (!outcome.beaten) continue;
        flaws += count_of(outcome.beaten) + tactics->basic_flaw * (outcome.basic != 0) +
                 tactics->split_flaw * (outcome.split != 0) + tactics->late_flaw * (outcome.late != 0);
        int place = first + __builtin_ctzll(outcome.beaten);
        if (count_of(outcome.beaten) <= 2) pool->needed[place] = panel->clock;
        if (flaws <= most_flaws) continue;
        if (first && !walk->penalty && rng_chance(&walk->rng, tactics->promotion))
            promote(pool, &walk->rng, place, panel->clock);
        return INFINITY;
    }
    return flaws ? tactics->wrong + tactics->flaw * flaws : 0;
}

/* A saving counts only up to the slack, or a circuit with nothing left of it would be worth its flaws. */
static inline float price_messages(const Walk *walk, int messages) {
    const Panel *panel = walk->panel;
    if (panel->drift_to || panel->hurry_to || !is_grounded(walk))
        return panel->tactics.pull * abs(messages - panel->drift_to);
    return max(messages, walk->anchor.messages - (int)panel->tactics.slack);
}

/* Of 64 runs, with from none to all of the faults silent, those that take more steps than the walk seeks. So
   a fast path counts for more, the more faults it survives. */
static int lateness_of(const Walk *walk, const Order *order) {
    const Draft *draft = &walk->draft;
    int lateness = 0;
    Row silent;
    for (int lane = 0; lane < LANES; lane++)
        silent.lane[lane] = lane * (draft->group.faults + 1) / LANES;
    for (int part = 0; part < PARTS; part++) {
        Run run;
        Lanes left = silent.part[part];
        EACH (crowd, draft->is.crowds)
            run.correct[crowd] = splat(draft->is.size[crowd]);
        for (int is_last = 0; is_last < 2; is_last++)
            EACH (crowd, sending_crowds(draft) & ~just(0)) {
                Lanes chosen = draw_noise(&walk->pool, &(Rng){crowd}, part) | splat(-is_last);
                Lanes faulty = only_if(chosen, least_of(left, run.correct[crowd]));
                run.correct[crowd] -= faulty, left -= faulty;
            }
        lateness += count_of(true_lanes(overdue(draft, order, &run, walk->panel->hurry_to)));
    }
    return lateness;
}

static void assess(Walk *walk) {
    sort_signals(&walk->draft, &walk->order);
    walk->shape = price_shape(&walk->draft, &walk->messages);
    walk->lateness = walk->panel->hurry_to ? lateness_of(walk, &walk->order) : 0;
    walk->penalty = penalty_for(walk, &walk->order, INFINITY);
}

/* One edit, or several. A further one is in a crowd that the last one changed or made, or is about its
 * signals. */
static inline bool draw_edits(Walk *walk) {
    Draft *draft = &walk->draft;
    Rng *rng = &walk->rng;
    Set anywhere = draft->is.hears[0] == BROADCAST ? ~slots_of(0) : ~(Set)0;
    for (Set region = anywhere, favoured = 0;;) {
        Set crowds = draft->is.crowds;
        if (!apply_edit(draft, rng, walk->panel->edits[rng_next(rng) % ODDS_TABLE], region, favoured))
            return false;
        Set born = draft->is.crowds & ~crowds;
        if (!rng_chance(rng, born ? draft->tactics->again_if_split : draft->tactics->again))
            return is_changed(draft);
        Set last = slots_of(born ? __builtin_ctzll(born) : crowd_of(pick(rng, draft->touched)));
        bool is_inside = rng_coin(rng);
        region = is_inside ? last : anywhere, favoured = is_inside ? 0 : last;
    }
}

static inline bool accepts_edits(Walk *walk) {
    Draft *draft = &walk->draft;
    int messages;
    float shape = price_shape(draft, &messages);
    float allowance = price_messages(walk, walk->messages) - price_messages(walk, messages) + walk->shape -
                      shape + walk->penalty - draft->tactics->heat * logf(rng_unit(&walk->rng));
    if (allowance < 0) return false;
    EACH (child, draft->is.crowds & ~draft->was.crowds)
        EACH (parent, draft->was.crowds)
            if (draft->is.size[parent] < draft->was.size[parent]) inherit(&walk->pool, draft, parent, child);
    Order order = walk->order;
    if (draft->is.live != draft->was.live) sort_signals(draft, &order);
    float penalty = penalty_for(walk, &order, allowance);
    if (penalty > allowance) return false;
    int lateness = walk->panel->hurry_to ? lateness_of(walk, &order) : 0;
    if (penalty + draft->tactics->lateness * (lateness - walk->lateness) > allowance) return false;
    sort_signals(draft, &walk->order), walk->lateness = lateness;
    walk->messages = messages, walk->shape = shape, walk->penalty = penalty;
    return true;
}

static void try_edit(Walk *walk) {
    walk->panel->tried++, walk->panel->clock++;
    begin_edit(&walk->draft);
    if (draw_edits(walk) && accepts_edits(walk))
        walk->has_moved = true, walk->panel->accepted++;
    else
        undo_edit(&walk->draft);
}

static void learn(Walk *walk, const Block *block, int lane) {
    remember(&walk->pool, &walk->rng, block, lane, walk->panel->clock);
    walk->penalty = penalty_for(walk, &walk->order, INFINITY), walk->panel->attacks++;
}

static bool is_refuted(Walk *walk, const Placement *placement, int states) {
    Refuter *refuter = &walk->refuter;
    Panel *panel = walk->panel;
    refuter->states = states;
    bool refuted = refute(refuter, placement, panel->most_steps, &walk->steps);
    states -= refuter->states;
    panel->states += states, panel->clock += 1 + states / STATES_AN_EDIT;
    if (refuted) learn(walk, &refuter->leaves, refuter->found);
    return refuted;
}

static bool survives_audit(Walk *walk) {
    const Draft *draft = &walk->draft;
    const Tactics *tactics = draft->tactics;
    Rng *rng = &walk->rng;
    for (int probe = 0; probe < tactics->probes; probe++) {
        mutate(&walk->pool, draft, rng), walk->panel->clock += PROBE_WORK;
        Set beaten = replay(draft, &walk->order, &walk->pool.mutants, walk->panel->most_steps, 0).beaten;
        if (beaten) return learn(walk, &walk->pool.mutants, pick(rng, beaten)), false;
    }
    index_circuit(&walk->refuter);
    for (int turn = 0; turn < 2 * tactics->audits; turn++) {
        bool at_origin = turn % 2;
        Placement at = at_origin && rng_chance(rng, tactics->suspects)
                           ? recall_placement(&walk->pool, draft, rng)
                           : no_faults(&draft->group.models[rng_below(rng, draft->group.model_count)]);
        complete_placement(&at, draft, rng, at_origin);
        if (is_refuted(walk, &at, tactics->audit_states)) return false;
    }
    return true;
}

static inline int rank_of(const Walk *walk) {
    if (walk->panel->hurry_to) return walk->lateness;
    return walk->panel->drift_to ? UNRANKED + 1 : walk->messages + (int)toll_for_senders(&walk->draft);
}

typedef enum { REFUTED, TOO_LONG, PROVED } Proof;

static Proof attempt_proof(Walk *walk) {
    Placements *unproved = &walk->unproved;
    int states = walk->panel->tactics.proof_states;
    int liars = walk->draft.group.liars, fee = 1 + 3 * liars * liars / 2; /* the checker's, for a placement */
    list_placements(unproved, &walk->draft, min(states / fee, MOST_PLACEMENTS));
    states -= fee * unproved->count;
    walk->steps = 0, walk->panel->clock += unproved->count / STATES_AN_EDIT;
    if (unproved->count == unproved->most) return TOO_LONG;
    for (index_circuit(&walk->refuter); unproved->count;) {
        Placement *next = &unproved->list[rng_below(&walk->rng, unproved->count)];
        if (is_refuted(walk, next, states)) return REFUTED;
        if ((states = walk->refuter.states) < 0) return TOO_LONG;
        *next = unproved->list[--unproved->count];
    }
    return PROVED;
}

static void go_to(Walk *walk, const Circuit *circuit) {
    load(&walk->draft, circuit), assess(walk);
    walk->anchored = walk->wronged = walk->panel->clock, walk->has_moved = false;
}

static void drop_anchor(Walk *walk) {
    save(&walk->draft, &walk->anchor), walk->anchored = walk->panel->clock, walk->has_moved = false;
}

/* Whether the circuit at which the walk stands is right. If so it is the anchor, and perhaps the best. */
static bool prove(Walk *walk) {
    Panel *panel = walk->panel;
    int64_t began = panel->clock;
    Proof proof = walk->penalty ? REFUTED : attempt_proof(walk);
    if (proof == TOO_LONG) walk->has_moved = false, walk->rested = panel->clock;
    if (proof == TOO_LONG && is_grounded(walk)) go_to(walk, &walk->proved), drop_anchor(walk);
    if (proof == REFUTED && rank_of(walk) < panel->rank) save(&walk->draft, &panel->near_miss);
    if (proof != PROVED) return false;
    walk->rested = panel->clock + (int)(panel->tactics.proof_rest * (panel->clock - began));
    drop_anchor(walk), walk->proved = walk->anchor, walk->proved.steps = walk->steps;
    int rank = rank_of(walk);
    if (rank < panel->rank) panel->gained = panel->clock;
    if (rank <= panel->rank) panel->best = walk->proved, panel->rank = rank;
    return true;
}

static void audit(Walk *walk) {
    if (!survives_audit(walk)) return;
    if (rank_of(walk) < walk->panel->rank || walk->panel->clock >= walk->rested || !is_grounded(walk))
        prove(walk);
    else
        drop_anchor(walk);
}

static void retreat(Walk *walk) {
    go_to(walk, &walk->anchor);
    if (walk->penalty) go_to(walk, &walk->proved), drop_anchor(walk);
}

/* From the draft, which may be wrong. */
static void begin(Walk *walk) {
    save(&walk->draft, &walk->panel->best), walk->panel->rank = UNRANKED;
    walk->anchor.senders = 0, walk->has_moved = true;
}

static bool start(Walk *walk, const Circuit *circuit) {
    if (!load(&walk->draft, circuit)) return false;
    return begin(walk), assess(walk), true;
}

static void run(Walk *walk, int work) {
    Panel *panel = walk->panel;
    const Tactics *tactics = &panel->tactics;
    EACH (slot, gates_in(&walk->draft))
        walk->draft.gate[slot].price = price_gate(&walk->draft, slot);
    assess(walk);
    for (int64_t end = panel->clock + work; panel->clock < end; try_edit(walk))
        if (!walk->penalty) {
            bool is_due = walk->has_moved && (panel->clock - walk->anchored > tactics->anchor_gap ||
                                              !is_grounded(walk) || rank_of(walk) < panel->rank);
            if (is_due) audit(walk);
            walk->wronged = panel->clock;
        } else if (is_grounded(walk) && panel->clock - walk->wronged > tactics->patience) {
            retreat(walk);
        }
}

static Walk *create(const Group *group, Panel *panel, uint64_t seed) {
    Walk *walk = aligned_alloc(_Alignof(Walk), sizeof(Walk));
    if (!walk) return NULL;
    memset(walk, 0, (char *)&walk->unproved - (char *)walk); /* most of that list is never touched */
    walk->panel = panel, walk->rng = (Rng){seed}, panel->rank = UNRANKED;
    walk->draft.group = *group, walk->draft.tactics = &panel->tactics;
    walk->refuter.draft = &walk->draft, walk->refuter.order = &walk->order, walk->refuter.rng = &walk->rng;
    for (int index = 0; index < NOISE + LANES; index++)
        walk->pool.noise[index] = rng_next(&walk->rng);
    return walk;
}

static void destroy(Walk *walk) {
    free(walk);
}
