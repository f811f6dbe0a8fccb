/* Looks for a run under one placement in which a node is left out. Like every screen, it is untrusted.

   With a faulty origin it searches depth first over the signals that are sent in the end. It works backwards,
   from a delivery to the signals that it needs and then to theirs, and either promises that one is sent or
   rules that out. A branch ends when the least that follows has every node deliver, or the most has none. */

enum { LEAF_TRIES = 8 };

typedef struct {
    const Circuit *circuit;
    const Wiring *wiring;
    Rng *rng;
    const Condition *when[SLOTS];
    Slots readers[SLOTS], gates; /* gates: all that are derived, but for deliveries that nobody hears of */
    Slots correct, counted, contested;
    Slots sure[NODES]; /* the signals that reach each node once sent. A crasher may as well hear all */
    int states;        /* that it may still visit */
    Scenario found;
} Refuter;

typedef struct {
    Slots least, most, never;
    Slots founded; /* the part of `least` that can be sent on its strength alone */
    Slots starved; /* no other delivery can fail in the least run */
} Branch;

static void prepare(Refuter *r) {
    Version version = r->circuit->version;
    r->gates = version.derived & (version.sent | ~of_kind(FINAL));
    memset(r->readers, 0, sizeof r->readers);
    EACH (slot, version.derived) {
        r->when[slot] = &rule_at(r->circuit, slot)->when;
        EACH (input, r->when[slot]->reads)
            r->readers[input] |= one(slot) & r->gates;
    }
}

/* With the locked signals that are relayed on them. */
static inline Slots with_relays(const Refuter *r, Slots slots) {
    Slots unique = slots & of_kind(UNIQUE);
    return slots | ((unique >> 1 | unique >> 2) & r->gates);
}

static inline Slots holding(const Refuter *r, Slots gates, Slots heard) {
    Slots held = 0;
    EACH (slot, gates)
        held |= (Slots)holds(r->when[slot], heard) << slot;
    return held;
}

static inline Slots readers_of(const Refuter *r, Slots signals) {
    Slots readers = 0;
    EACH (slot, signals)
        readers |= r->readers[slot];
    return readers;
}

/* Adds these signals and all that must follow. False if one was ruled out, or if every node delivers. */
static inline bool promise(const Refuter *r, Branch *branch, Slots fresh) {
    while ((fresh = with_relays(r, fresh) & ~branch->least)) {
        if (fresh & branch->never) return false;
        Slots least = branch->least |= fresh, due = readers_of(r, fresh) & ~least;
        fresh = 0;
        EACH (slot, due & ~(r->correct & r->contested))
            fresh |= (Slots)holds(r->when[slot], least & r->sure[slot / KINDS]) << slot;
    }
    EACH (slot, branch->starved &= ~branch->least) {
        if (!holds(r->when[slot], branch->least & r->sure[slot / KINDS])) return true;
        branch->starved ^= one(slot);
    }
    return false;
}

/* All of the `allowed` signals that can follow from these, if every message arrives. */
static inline Slots closure(const Refuter *r, Slots sent, Slots allowed) {
    for (Slots due = allowed, fresh; (fresh = holding(r, due & allowed & ~sent, sent));
         due = readers_of(r, fresh))
        sent |= fresh = with_relays(r, fresh);
    return sent;
}

/* False if no node can deliver without these signals. */
static inline bool rule_out(const Refuter *r, Branch *branch, Slots slots) {
    Slots unique = (slots | slots << 1 | slots << 2) & of_kind(UNIQUE);
    branch->never |= slots | unique | unique << 1;
    Slots most = closure(r, branch->founded, branch->most & ~branch->never);
    if (branch->least & ~(branch->most = most)) return false;
    EACH (slot, (most & of_kind(UNIQUE)) << 1 & r->counted & ~branch->never)
        if (holds(r->when[slot], most)) return true;
    return false;
}

/* Draws faulty messages on which a node sends just its locked signals in `sent`, but for those that another
   value can block. Larger sets come first, since a signal may need help before it can support itself. */
static bool choose_help(Refuter *r, Slots sent, int node) {
    Slots heard = r->wiring->heard[node], offered = heard & sent & ~r->sure[node], help = offered, chosen = 0;
    Slots signals = sent & own(node), watched = signals | (r->gates & own(node) & ~r->contested);
    int fitting = 0;
    do {
        if ((!fitting || help & ~chosen) && holding(r, watched, (sent & r->sure[node]) | help) == signals &&
            !rng_below(r->rng, ++fitting))
            chosen = help;
    } while ((help = (help - 1) & offered) != offered);
    r->found.helps[node] = chosen | (slots_of(owners(chosen)) & ~heard);
    return fitting;
}

/* Whether the chosen help gets all of `sent` going. */
static bool can_start(const Refuter *r, Slots sent) {
    Slots started = BROADCAST | slots_of(r->found.placement.liars);
    for (Slots before = 0; started != before;)
        EACH (slot, sent & ~(before = started))
            if (holds(r->when[slot], started & (r->sure[slot / KINDS] | r->found.helps[slot / KINDS])))
                started |= with_relays(r, one(slot));
    return started == sent;
}

/* All is decided but the faulty messages. A node that knows the value to be unique may as well get them all.
 */
static bool conclude(Refuter *r, Slots sent) {
    unsigned knowing = owners((sent & of_kind(UNIQUE)) | ~r->correct), tries = LEAF_TRIES;
    for (int node = 0; node < NODES; node++)
        r->found.helps[node] = -(Slots)(knowing >> node & 1);
    do {
        if (!tries--) return false;
        EACH (node, owners(sent) & ~knowing)
            if (!choose_help(r, sent, node)) return false;
    } while (!can_start(r, sent));
    Slots unique = sent & of_kind(UNIQUE);
    r->found.blocked = ~(sent | unique >> 1 | unique >> 2) & r->correct,
    r->found.eager = sent & of_kind(FINAL);
    return true;
}

/* The one with the most readers, if there is any. A correct node's goes first, since more must follow from
 * it. */
static inline Slots busiest(const Refuter *r, Slots slots) {
    int best = 0;
    EACH (slot, slots & r->correct ? slots & r->correct : slots) {
        int score = size_of(readers_of(r, with_relays(r, one(slot)))) * SLOTS + slot;
        best = score > best ? score : best;
    }
    return slots & one(best % SLOTS);
}

/* The undecided inputs of the gate that has fewest. A node's UNIQUE signal counts as an input of its others.
 */
static inline Slots scarcest_inputs(const Refuter *r, const Branch *branch, Slots gates) {
    Slots open = branch->most & ~branch->least, fewest = open;
    EACH (slot, gates) {
        Slots inputs = (r->when[slot]->reads | (own(slot / KINDS) & of_kind(UNIQUE))) & open;
        if (inputs && size_of(inputs) < size_of(fewest)) fewest = inputs;
    }
    return fewest;
}

static bool explore(Refuter *r, Branch *branch) {
    if (--r->states < 0) return false;
    Slots least = branch->least,
          witnesses = (branch->most & of_kind(UNIQUE)) << 1 & r->counted & ~branch->never;
    Slots unfounded = least & ~(branch->founded = closure(r, branch->founded, least)), wanting;
    if (!holding(r, witnesses & least << 1, least))
        wanting = holding(r, witnesses, branch->most);
    else if (unfounded || !conclude(r, least))
        wanting = unfounded & ~holding(r, unfounded, least) & ~(with_relays(r, least & ~LOCKED) & LOCKED);
    else
        return true;
    Slots choice = busiest(r, scarcest_inputs(r, branch, wanting));
    for (int turn = 0, fires = rng_coin(r->rng); choice && turn < 2; turn++, fires ^= 1) {
        Branch next = *branch;
        if ((fires ? promise(r, &next, choice) : rule_out(r, &next, choice)) && explore(r, &next))
            return true;
    }
    return false;
}

/* True if `r->found` beats the circuit. */
static bool refute(Refuter *r, Placement placement) {
    Slots all = r->circuit->all, liars = slots_of(placement.liars);
    r->correct = all & ~slots_of(placement.liars | placement.crashers);
    r->counted = placement.uniform ? all & ~liars : r->correct;
    for (int node = 0; node < NODES; node++)
        r->sure[node] = r->correct & own(node) ? r->correct & ~slots_of(placement.cut[node]) : all;
    r->contested = 0, r->found = (Scenario){placement, .blocked = LOCKED}, r->states--;
    Slots alone = r->circuit->network->is_signed ? 0 : liars; /* what liars can forge without the origin */
    for (Slots fresh = liars & BROADCAST ? liars | of_kind(AUTHENTIC) : alone; fresh;)
        r->contested |= fresh, fresh = readers_of(r, fresh) & of_kind(HEARD) & ~r->contested;
    Slots judged = r->circuit->network->sure_of_itself ? r->correct & ~own(0) : r->correct;
    Branch root = {.most = r->gates, .founded = BROADCAST | liars, .starved = judged & of_kind(FINAL)};
    if (!promise(r, &root, BROADCAST | liars)) return false;
    return r->correct & BROADCAST || (rule_out(r, &root, 0) && explore(r, &root));
}
