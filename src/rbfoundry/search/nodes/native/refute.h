/* Looks for a scenario that beats a net, under one placement. Like every screen, it is untrusted.

   With a faulty origin it searches depth first over which signals are sent with value 0. It picks a gate that
   faulty messages or a lock could make fire, and either promises that it does or rules that out. A branch
   ends when the least that follows has every node deliver, or the most has none. Only at a leaf are the
   faulty messages chosen, node by node, and the two values put in an order that the locks allow. */

enum { BY_SEND = 1, BY_RELAY = 2, LEAF_TRIES = 6, MOST_FAULTY_INPUTS = 10 };

typedef struct {
    const Net *net;
    Rng *rng;
    const uint8_t *order;
    Slots readers[SLOTS]; /* of each signal, among signals */
    Placement placement;
    Slots correct, counted;
    Slots sure[MOST_NODES]; /* the signals that reach each node once sent. A crasher may as well hear all */
    int states;             /* that it may still visit */
    Scenario found;
} Refuter;

/* Arrays are indexed by whether the term is a relay. */
typedef struct {
    Slots promised[2], never[2];
    Slots contested;   /* the locks that value 1 reaches, and takes unless they are promised */
    Slots least, most; /* the signals sent with 0 */
    Slots starved;     /* of correct nodes: no other delivery can fail in the least run */
    bool forged;       /* value 1 is delivered */
} Branch;

/* The signals that must reach a correct node once they are sent. */
static inline Slots sure_of(Placement placement) {
    return ~(placement.liars | placement.crashers);
}

static inline void index_readers(Refuter *r) {
    memset(r->readers, 0, sizeof r->readers);
    const Net *net = r->net;
    EACH_SLOT (slot, signals_of(net)) {
        const Gate *gate = &net->gate[slot], *delivery = &net->gate[delivery_of(net, net->owner[slot])];
        EACH_SLOT (signal, gate->reads | (gate->follows ? delivery->reads : 0))
            r->readers[signal] |= one_slot(slot);
    }
}

static inline int holding(const Gate *gate, Slots heard) {
    int ways = 0;
    EACH_TERM (T, gate)
        ways |= term_holds(T, heard) << T->relay;
    return ways;
}

/* The ways in which a signal is sent with value 0. */
static inline int sending(const Net *net, int slot, Slots heard) {
    const Gate *gate = &net->gate[slot];
    bool follows = gate->follows && gate_holds(&net->gate[delivery_of(net, net->owner[slot])], heard);
    return holding(gate, heard) | follows * BY_RELAY;
}

static inline int ways_in(const Slots sets[2], int slot) {
    return (sets[0] >> slot & 1) | (sets[1] >> slot & 1) << 1;
}

/* The deliveries among `judged` that hold. With no `helps`, all that is sent arrives. */
static inline Slots delivered_by(const Net *net, Slots judged, Slots sent, const Slots *helps) {
    Slots done = 0;
    EACH_SLOT (slot, judged & net->deliveries)
        done |= (Slots)gate_holds(&net->gate[slot], helps ? sent & helps[net->owner[slot]] : sent) << slot;
    return done;
}

/* Closes `sent` under all rules but the barred ones. Only `pending` gates may hold at first. */
static inline Slots close_run(const Refuter *r, int value, Slots sent, Slots pending, const Slots *helps,
                              Slots no_send, Slots no_relay) {
    const Slots barred[2] = {no_send, no_relay};
    for (Slots later = 0; pending &= ~sent; pending = later, later = 0)
        for (; pending; pending &= pending - 1) {
            int slot = __builtin_ctzll(pending);
            Slots heard = helps ? sent & helps[r->net->owner[slot]] : sent;
            int ways = value ? holding(&r->net->gate[slot], heard) : sending(r->net, slot, heard);
            Slots fires = -(Slots)((ways & ~ways_in(barred, slot)) > 0);
            sent |= one_slot(slot) & fires, later |= r->readers[slot] & fires & ~pending;
        }
    return sent;
}

/* Works out what value 1 can do. Returns the locks that it has lost since the last call. */
static inline Slots forge(const Refuter *r, Branch *branch) {
    Slots before = branch->contested, kept = with_lock_mates(r->net, branch->promised[0]);
    Slots sent = close_run(r, 1, r->placement.liars, before | (before ? kept : 0), NULL, kept, 0);
    branch->contested = with_lock_mates(r->net, sent) & ~kept;
    branch->forged = branch->forged && delivered_by(r->net, r->counted, sent, NULL);
    return before & ~branch->contested;
}

/* After a promise, which may let the `pending` gates fire. False if the branch is over. */
static inline bool raise_least(const Refuter *r, Branch *branch, Slots pending) {
    const Net *net = r->net;
    Slots before = branch->least, forbidden[2] = {branch->never[0] & ~branch->contested, branch->never[1]};
    branch->least = close_run(r, 0, before, pending, r->sure, branch->contested, 0);
    EACH_SLOT (slot, branch->least & ~before & (forbidden[0] | forbidden[1]))
        if (sending(net, slot, branch->least & r->sure[net->owner[slot]]) & ways_in(forbidden, slot))
            return false;
    EACH_SLOT (slot, branch->starved) {
        if (!gate_holds(&net->gate[slot], branch->least & r->sure[net->owner[slot]])) return true;
        branch->starved ^= one_slot(slot);
    }
    return branch->forged;
}

/* After a gate is ruled out. */
static inline bool lower_most(const Refuter *r, Branch *branch) {
    branch->most = close_run(r, 0, branch->least, branch->most, NULL, branch->never[0], branch->never[1]);
    EACH_SLOT (slot, r->counted & r->net->deliveries)
        if (gate_holds(&r->net->gate[slot], branch->most)) return true;
    return false;
}

/* Faulty messages with which a correct node sends just what the branch says, and delivers or does not, as far
   as `deliveries` (bit 0: it may starve; bit 1: it may deliver) allows. False if there are none. */
static inline bool choose_help(Refuter *r, const Branch *branch, int node, int deliveries, Slots *chosen) {
    const Net *net = r->net;
    Slots faulty = net->wiring.hears[node] & branch->least & ~r->sure[node], help = faulty;
    Slots forbidden[2] = {~branch->least & ~branch->contested, ~branch->least};
    int fitting = 0;
    for (int tries = 1 << MOST_FAULTY_INPUTS; tries--; help = (help - 1) & faulty) {
        Slots heard = (branch->least & r->sure[node]) | help;
        bool fits = deliveries >> gate_holds(&net->gate[delivery_of(net, node)], heard) & 1;
        EACH_SLOT (slot, fits ? gates_at(net, node) & ~net->deliveries : 0) {
            int ways = sending(net, slot, heard);
            fits &= !(ways & ways_in(forbidden, slot)) && !(ways_in(branch->promised, slot) & ~ways);
        }
        /* Supersets come first, and more help makes it likelier that the run can start at all. */
        if (fits && (!fitting || help & ~*chosen) && !rng_below(r->rng, ++fitting)) *chosen = help;
        if (!help || (fits && help == faulty)) break;
    }
    return fitting;
}

/* A relay takes an empty lock, so it must wait while that is meant for the other value. False if relays wait
   for each other before value 0 has reached all of `sent`. */
static bool has_order(const Refuter *r, const Branch *branch, const Slots *helps, Slots sent) {
    const Net *net = r->net;
    Slots signals = signals_of(net), kept = with_lock_mates(net, branch->promised[0]), waiting = 0;
    EACH_SLOT (slot, with_lock_mates(net, sent) & signals)
        waiting |= (Slots)has_mixed_lock(net, slot) << slot;
    if (!(waiting & kept) || !(waiting & branch->contested)) return true;
    Slots one = r->placement.liars, zero = BROADCAST | one;
    for (Slots before = 0; zero != before;) {
        one = close_run(r, 1, one, signals, NULL, kept, waiting & kept & ~with_lock_mates(net, zero));
        before = zero;
        zero = close_run(r, 0, zero, signals, helps, branch->contested,
                         waiting & branch->contested & ~with_lock_mates(net, one));
    }
    return zero == sent;
}

/* All is decided but the faulty messages. Those that this net does not have are filled in too, so that the
   scenario is likely to beat its neighbours as well. */
static bool conclude(Refuter *r, const Branch *branch) {
    const Net *net = r->net;
    Slots *helps = r->found.helps, victims = 0,
          witnesses = delivered_by(net, r->counted, branch->least, NULL), unused;
    EACH_SLOT (slot, witnesses & r->correct)
        if (!choose_help(r, branch, net->owner[slot], 2, &unused)) witnesses ^= one_slot(slot);
    EACH_SLOT (slot, witnesses ? branch->starved : 0)
        if (witnesses != one_slot(slot) && choose_help(r, branch, net->owner[slot], 1, &unused))
            victims |= one_slot(slot);
    if (!witnesses || !(victims || branch->forged)) return false;
    r->found.placement = r->placement, r->found.kept = branch->promised[0];
    for (int attempt = 0; attempt < LEAF_TRIES; attempt++) {
        Slots victim = branch->forged ? 0 : one_slot(rng_member(r->rng, victims));
        Slots witness = one_slot(rng_member(r->rng, witnesses & ~victim));
        for (int node = 0; node < net->group.size; node++) {
            Slots own = net->own[node], wired = net->wiring.hears[node], help = ~(Slots)0;
            if (r->correct & own && !choose_help(r, branch, node,
                                                 victim & own    ? 1
                                                 : witness & own ? 2
                                                                 : 3,
                                                 &help))
                return false;
            Slots offered = wired & branch->least & ~sure_of(r->placement);
            bool generous = !(victim & own) && (offered ? !(offered & ~help) || (help && rng_coin(r->rng))
                                                        : witness & own || rng_coin(r->rng));
            helps[node] = r->sure[node] | help | (generous ? ~offered : 0);
        }
        Slots sent =
            close_run(r, 0, BROADCAST | r->placement.liars, signals_of(net), helps, branch->contested, 0);
        Slots done = delivered_by(net, r->counted, sent, helps);
        bool broken = done && (branch->forged || r->correct & net->deliveries & ~done);
        if (broken && has_order(r, branch, helps, sent)) return true;
    }
    return false;
}

static bool explore(Refuter *r, const Branch *branch) {
    if (--r->states < 0) return false;
    int slot, ways = 0;
    for (const uint8_t *next = r->order; !ways && (slot = *next); next++)
        if ((branch->most & ~branch->least) >> slot & 1)
            ways = sending(r->net, slot, branch->least) & ~ways_in(branch->never, slot);
    if (!ways) return conclude(r, branch);

    Slots gate = one_slot(slot);
    bool relay = ways & BY_RELAY;
    for (int turn = 0, promise = rng_coin(r->rng); turn < 2; turn++, promise ^= 1) {
        Branch next = *branch;
        Slots pending = r->readers[slot];
        if (promise)
            next.promised[relay] |= gate, next.least |= gate;
        else
            next.never[relay] |= gate;
        if (promise && !relay && gate & branch->contested) pending |= forge(r, &next);
        if ((promise ? raise_least(r, &next, pending) : lower_most(r, &next)) && explore(r, &next))
            return true;
    }
    return false;
}

/* The only scenario that matters with a correct origin: liars push value 1, and only sure messages help 0. */
static inline Scenario silence(Placement placement) {
    Scenario scenario = {placement};
    for (int node = 0; node < MOST_NODES; node++)
        scenario.helps[node] = sure_of(placement);
    return scenario;
}

/* The rounds until all correct nodes deliver, when the faulty are silent. They must deliver in the end. */
static inline int count_steps(const Refuter *r) {
    Slots sent = BROADCAST, waiting = r->correct & r->net->deliveries;
    int steps = 1;
    for (; waiting &= ~delivered_by(r->net, waiting, sent, NULL); steps++) {
        Slots arrived = sent;
        EACH_SLOT (slot, signals_of(r->net) & r->correct & ~sent)
            sent |= (Slots)(sending(r->net, slot, arrived) > 0) << slot;
    }
    return steps;
}

/* True if `r->found` beats the net. With a correct origin, it raises `steps` to what this placement takes. */
static bool refute(Refuter *r, Placement placement, int limit, int *steps) {
    const Net *net = r->net;
    r->placement = placement, r->correct = ~(placement.liars | placement.crashers);
    r->counted = placement.uniform ? ~placement.liars : r->correct;
    for (int node = 0; node < net->group.size; node++)
        r->sure[node] = r->correct & net->own[node] ? sure_of(placement) : ~(Slots)0;
    Slots signals = signals_of(net);
    bool can_forge = placement.liars & (net->group.is_signed ? BROADCAST : ~(Slots)0);
    Branch root = {.contested = can_forge ? signals : 0,
                   .least = BROADCAST | placement.liars,
                   .most = signals,
                   .starved = r->correct & net->deliveries,
                   .forged = can_forge};
    forge(r, &root);
    bool open = raise_least(r, &root, signals);
    if (!(r->correct & BROADCAST)) return open && lower_most(r, &root) && explore(r, &root);

    r->states -= 2;
    int taken = open ? 0 : count_steps(r);
    *steps = taken > *steps ? taken : *steps;
    if (open || (limit && taken > limit)) return r->found = silence(placement), true;
    return false;
}
