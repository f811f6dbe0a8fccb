/* Replays a block of attacks on a circuit, one in each lane.

   An attack names no node and no message. It says how many of each crowd are faulty, and for each signal how
   many nodes the faulty ones bring to send value 0 if they can. Value 1 spreads as far as the other locks
   let it. So an attack fits every circuit, and adapts to an edit.

   A message that helps one gate of a node also counts in its other gates. `stranded` allows for that between
   pairs of gates only, so this adversary is a little stronger than the real one: it may beat a right circuit.
 */

/* The fields of an attack. Each number is an upper limit. */
enum {
    ALL_LIARS,
    ALL_CRASHERS,
    UNIFORM,                   /* a truth value */
    LIARS,                     /* by crowd */
    CRASHERS = LIARS + CROWDS, /* by crowd */
    KEEPERS =
        CRASHERS + CROWDS, /* by signal: correct nodes that keep its lock for 0, and are helped to send */
    RELAYERS = KEEPERS + SLOTS, /* by signal: correct nodes that send 0 if they can be helped to relay it */
    CRASHING_KEEPERS = RELAYERS + SLOTS,
    FIELDS = CRASHING_KEEPERS + SLOTS,
    PLACEMENT_FIELDS = KEEPERS,
};

typedef struct {
    int8_t field[PLACEMENT_FIELDS];
} Placement;

typedef struct {
    Row field[FIELDS];
} Block;

/* The lanes that beat a circuit, and those of them that break validity or integrity, consistency, or the
 * limit on steps. */
typedef struct {
    Set beaten, basic, split, late;
} Outcome;

typedef struct {
    Lanes any, relay;
} Firing;

typedef struct {
    Lanes liars[CROWDS], forgers[CROWDS], crashers[CROWDS], correct[CROWDS]; /* forgers can send value 1 */
    Lanes ones[SLOTS], contested[SLOTS]; /* the senders of 1, and whether it can take the signal's locks */
    Lanes sure[SLOTS], offered[SLOTS];   /* the correct senders of 0, and all of its senders */
} Run;

#define FIELD(index) (block->field[index].part[part])

static inline Lanes sum_over(Set signals, Set doubled, const Lanes *senders) {
    Lanes sum = {0};
    EACH (slot, signals)
        sum += senders[slot];
    EACH (slot, doubled)
        sum += senders[slot];
    return sum;
}

static inline Firing fire(const Gate *gate, const Lanes *senders) {
    Firing firing = {0};
    EACH_TERM (T, gate) {
        Lanes holds = splat(T->count - 1) - sum_over(T->inputs, T->doubled, senders);
        firing.any |= holds, firing.relay |= holds & splat(-T->relay);
    }
    return firing;
}

/* For value 0: where the gate must fire, and where it can. */
static inline void fire_zero(const Gate *gate, const Run *run, Firing *must, Firing *can) {
    *must = *can = (Firing){0};
    EACH_TERM (T, gate) {
        Lanes sure = splat(T->count - 1), offered = sure, relay = splat(-T->relay);
        EACH (slot, T->inputs)
            sure -= run->sure[slot], offered -= run->offered[slot];
        EACH (slot, T->doubled)
            sure -= run->sure[slot], offered -= run->offered[slot];
        must->any |= sure, must->relay |= sure & relay, can->any |= offered, can->relay |= offered & relay;
    }
}

/* Each of these two updates one signal, and returns the lanes in which it gained senders. */
static inline Lanes spread_one(const Draft *draft, const Block *block, int part, Run *run, int slot) {
    int crowd = crowd_of(slot);
    Lanes correct = run->correct[crowd], crashers = run->crashers[crowd], before = run->ones[slot];
    Lanes kept =
        least_of(FIELD(KEEPERS + slot), correct) + least_of(FIELD(CRASHING_KEEPERS + slot), crashers);
    Firing firing = fire(&draft->gate[slot], run->ones);
    run->contested[slot] = firing.any;
    run->ones[slot] =
        run->forgers[crowd] + only_if(firing.any, correct + crashers - only_if(~firing.relay, kept));
    return before - run->ones[slot];
}

static inline Lanes spread_zero(const Draft *draft, const Block *block, int part, Run *run, int slot) {
    int crowd = crowd_of(slot);
    Firing must, can;
    fire_zero(&draft->gate[slot], run, &must, &can);
    Lanes open = ~run->contested[slot], all = splat(MOST_NODES);
    Lanes helped =
        most_of(only_if(can.any, FIELD(KEEPERS + slot)), only_if(can.relay, FIELD(RELAYERS + slot)));
    Lanes sure = least_of(run->correct[crowd], helped | only_if(must.relay | (must.any & open), all));
    Lanes crashing =
        only_if(can.any, FIELD(CRASHING_KEEPERS + slot)) | only_if(can.relay | (can.any & open), all);
    Lanes offered = sure + run->liars[crowd] + least_of(run->crashers[crowd], crashing);
    Lanes gained = (run->sure[slot] - sure) | (run->offered[slot] - offered);
    run->sure[slot] = sure, run->offered[slot] = offered;
    return gained;
}

static inline __attribute__((always_inline)) void spread(const Draft *draft, const Order *order,
                                                         const Block *block, int part, Run *run,
                                                         __typeof__(spread_one) update) {
    Set news = 0;
    for (const uint8_t *slot = order->slot; *slot; slot++)
        news |= (Set)(true_lanes(update(draft, block, part, run, *slot)) != 0) << *slot;
    while (news)
        for (const uint8_t *slot = order->slot; *slot; slot++) {
            bool is_due = draft->gate[*slot].reads & news;
            news &= ~just(*slot);
            if (is_due) news |= (Set)(true_lanes(update(draft, block, part, run, *slot)) != 0) << *slot;
        }
}

/* Where a node cannot be brought to fire the gate `cause` without its gate `effect` holding in the end. */
static inline Lanes entails(const Draft *draft, const Run *run, int cause, int effect) {
    Lanes always = splat(-1), unlocked = has(DELIVERIES, effect) ? always : ~run->contested[effect];
    EACH_TERM (U, &draft->gate[cause]) {
        Lanes follows =
            sum_over(U->inputs, U->doubled, run->offered) - splat(U->count); /* if U cannot hold */
        EACH_TERM (T, &draft->gate[effect]) {
            if (!(T->inputs & U->inputs)) continue;
            Lanes lacking = splat(T->count - 1 - U->count - has(U->inputs, cause) - has(U->doubled, cause)) +
                            sum_over(U->inputs & ~T->inputs, U->doubled & ~T->doubled, run->offered) -
                            sum_over(T->inputs & ~U->inputs, T->doubled & ~U->doubled, run->sure);
            follows |= lacking & (unlocked | splat(-T->relay));
        }
        always &= follows;
    }
    return always;
}

/* Where one node delivers 0 while another never does. `witness` and `victim` say, for each crowd, where its
   delivery alone would allow that, and `delivered` is where a crasher's delivery counts. */
static inline Lanes stranded(const Draft *draft, const Run *run, const Lanes *witness, const Lanes *victim,
                             Lanes delivered) {
    Lanes starved = {0}, both = {0}, impossible = {0};
    EACH (crowd, draft->is.crowds) {
        Lanes delivers = witness[crowd], starves = victim[crowd];
        EACH (cause, gates_at(draft, crowd))
            EACH (effect, gates_at(draft, crowd) & ~just(cause)) {
                if (!(draft->gate[cause].reads & draft->gate[effect].reads)) continue;
                Lanes follows = entails(draft, run, cause, effect);
                if (has(DELIVERIES, cause))
                    delivers &= ~follows | -run->sure[effect];
                else if (has(DELIVERIES, effect))
                    starves &= ~follows | (run->sure[cause] - run->correct[crowd]);
                else
                    impossible |= follows & (run->sure[effect] - run->sure[cause]);
            }
        both |=
            (delivered & starves) | (starved & delivers) | (delivers & starves & (1 - run->correct[crowd]));
        delivered |= delivers, starved |= starves;
    }
    return both & ~impossible;
}

/* Where a correct node has not delivered after so many steps, if the origin is correct and the faulty silent.
 */
static inline Lanes overdue(const Draft *draft, const Order *order, const Run *run, int steps) {
    Lanes rounds[2][SLOTS], *sent = rounds[0], late = {0};
    for (const uint8_t *slot = order->slot; *slot; slot++)
        sent[*slot] = splat(0);
    rounds[0][0] = rounds[1][0] = splat(1);
    for (int round = 1; round < steps; sent = rounds[round++ % 2])
        for (const uint8_t *slot = order->slot; *slot; slot++)
            rounds[round % 2][*slot] =
                only_if(fire(&draft->gate[*slot], sent).any, run->correct[crowd_of(*slot)]);
    EACH (crowd, draft->is.crowds)
        late |= ~fire(&draft->gate[delivery_of(crowd)], sent).any & -run->correct[crowd];
    return late & -run->correct[0];
}

static inline void place_faults(const Draft *draft, const Block *block, int part, Run *run) {
    Lanes liars = FIELD(ALL_LIARS), crashers = FIELD(ALL_CRASHERS);
    EACH (crowd, draft->is.crowds) {
        Lanes size = splat(draft->is.size[crowd]);
        liars -= run->liars[crowd] = least_of(least_of(FIELD(LIARS + crowd), size), liars);
        size -= run->liars[crowd];
        run->forgers[crowd] = run->liars[crowd] & (draft->group.is_signed ? -run->liars[0] : splat(-1));
        crashers -= run->crashers[crowd] = least_of(least_of(FIELD(CRASHERS + crowd), size), crashers);
        run->correct[crowd] = size - run->crashers[crowd];
    }
}

/* It may stop once over `enough` lanes are beaten. */
__attribute__((flatten)) static Outcome replay(const Draft *draft, const Order *order, const Block *block,
                                               int most_steps, int enough) {
    Outcome outcome = {0};
    Run runs[PARTS];
    Lanes witness[PARTS][CROWDS], victim[PARTS][CROWDS], crashed[PARTS];
    Set doubtful = 0;
    for (int part = 0; part < PARTS; part++) {
        Run *run = &runs[part];
        place_faults(draft, block, part, run);
        EACH (slot, signals_in(draft))
            run->ones[slot] = run->forgers[crowd_of(slot)], run->offered[slot] = run->liars[crowd_of(slot)],
            run->sure[slot] = run->contested[slot] = splat(0);
        run->sure[0] = run->correct[0], run->offered[0] = splat(1);
        if (draft->group.liars) spread(draft, order, block, part, run, spread_one);
        spread(draft, order, block, part, run, spread_zero);

        Lanes one = {0}, zero = {0}, starved = crashed[part] = splat(0);
        EACH (crowd, draft->is.crowds) {
            const Gate *gate = &draft->gate[delivery_of(crowd)];
            Lanes correct = -run->correct[crowd], counted = -run->crashers[crowd] & FIELD(UNIFORM);
            Firing must, can;
            fire_zero(gate, run, &must, &can);
            one |= fire(gate, run->ones).any & (correct | counted), crashed[part] |= can.any & counted;
            zero |= witness[part][crowd] = can.any & correct;
            starved |= victim[part][crowd] = ~must.any & correct;
        }
        zero |= crashed[part];
        outcome.basic |= true_lanes((one & ~-run->liars[0]) | (starved & -run->correct[0])) << part * WIDTH;
        if (draft->group.n > 2) outcome.split |= true_lanes(one & zero) << part * WIDTH;
        outcome.beaten = outcome.basic | outcome.split;
        doubtful |= true_lanes(zero & starved) << part * WIDTH;
    }
    if (count_of(outcome.beaten) <= enough && doubtful & ~outcome.beaten)
        for (int part = 0; part < PARTS; part++)
            outcome.beaten |=
                true_lanes(stranded(draft, &runs[part], witness[part], victim[part], crashed[part]))
                << part * WIDTH;
    if (count_of(outcome.beaten) <= enough && most_steps)
        for (int part = 0; part < PARTS; part++)
            outcome.late |= true_lanes(overdue(draft, order, &runs[part], most_steps)) << part * WIDTH;
    outcome.beaten |= outcome.late;
    return outcome;
}
