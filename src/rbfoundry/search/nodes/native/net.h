/* A net of gates under edit: its normal form, its wiring, its price, and undo. Knows nothing of faults. */

typedef uint64_t Slots;

#define EACH_SLOT(slot, set)                                                                                 \
    for (Slots slot##_rest = (set), slot; slot##_rest && (slot = __builtin_ctzll(slot##_rest), 1);           \
         slot##_rest &= slot##_rest - 1)
#define EACH_TERM(T, gate)                                                                                   \
    for (__typeof__(&(gate)->term[0]) T = (gate)->term; T < (gate)->term + (gate)->terms; T++)
#define BROADCAST ((Slots)1)

enum { MOST_INPUTS = 24 };

enum {
    TESTS,
    SECOND_TESTS,
    INPUTS,
    OWN_INPUTS,
    DELIVERY_TESTS,
    RELAYS,
    SENDS_AND_RELAYS,
    ONLY_RELAYS,
    PURE_ECHO,
    FORWARDS,
    LEAST_COUNT,
    RELAY_COUNT,
    EASY_DELIVERIES,
    DOUBLING_TERMS,
    FURTHER_DOUBLED,
    FOLLOWS
};

static inline Slots one_slot(int slot) {
    return (Slots)1 << slot;
}

typedef struct {
    Slots live;              /* the gates in use */
    Slots sharing;           /* the signals whose `lock` is not 0 */
    Slots following;         /* the signals that are relayed when their node delivers */
    Slots forced;            /* the deliveries that their nodes' messages leave no choice in */
    Slots hears[MOST_NODES]; /* a node's own signals too */
    uint8_t fan[SLOTS];      /* the other nodes that read each signal */
} Wiring;

typedef struct {
    Group group;
    const Tactics *tactics;
    Slots own[MOST_NODES], firsts, deliveries, usable; /* usable: the slots that a new signal can take */
    Slots cycled, wrapping;                            /* of the nodes in cycles, and of the last of each */
    uint8_t owner[SLOTS];
    float tails[MOST_INPUTS + 1][MOST_COUNT + 1]; /* of the binomial distribution */
    Gate gate[SLOTS], before[SLOTS];              /* `before` holds the `touched` gates as they were */
    Wiring wiring, wiring_before;
    Slots touched, unsettled;
    bool shuffled; /* two nodes have changed places, so the last replay says nothing */
} Net;

static inline Slots signals_of(const Net *net) {
    return net->wiring.live & ~net->deliveries;
}
static inline Slots heard_at(const Net *net, int node) {
    return net->wiring.hears[node] & ~net->own[node];
}
static inline int delivery_of(const Net *net, int node) {
    return (node + 1) * net->group.stride - 1;
}

/* The lowest slot of each node in `set`. */
static inline Slots one_of_each(const Net *net, Slots set) {
    return set & ~((set | net->deliveries) - net->firsts);
}

/* Each node of a cycle takes the place of the next. */
static inline Slots rotated(const Net *net, Slots set) {
    int stride = net->group.stride;
    return (set & ~net->cycled) | (set & net->cycled & ~net->wrapping) << stride |
           (set & net->wrapping) >> (net->tactics->cycle - 1) * stride;
}

static inline Slots with_rotations(const Net *net, Slots set) {
    for (int turn = 1; turn < net->tactics->cycle; turn++)
        set |= rotated(net, set);
    return set;
}

static inline Slots doubled_in(const Term *T) {
    return T->count[1] ? 0 : T->from[1];
}

static inline bool term_holds(const Term *T, Slots heard) {
    int second = count_of(heard & T->from[1]), first = count_of(heard & T->from[0]) + second * !T->count[1];
    return (first >= T->count[0]) & (second >= T->count[1]);
}

static inline bool gate_holds(const Gate *gate, Slots heard) {
    bool holds = false;
    EACH_TERM (T, gate)
        holds |= term_holds(T, heard);
    return holds;
}

/* Whether it both sends and relays. Only then can a relay take a lock that a send needs. */
static inline bool is_mixed(const Gate *gate) {
    int relays = 0;
    EACH_TERM (T, gate)
        relays += T->relay;
    return relays && relays < gate->terms;
}

/* The signals, and all that share a lock with one of them. */
static inline Slots with_lock_mates(const Net *net, Slots signals) {
    EACH_SLOT (slot, signals & net->wiring.sharing)
        EACH_SLOT (other, net->wiring.sharing & net->own[net->owner[slot]])
            signals |= (Slots)(net->gate[other].lock == net->gate[slot].lock) << other;
    return signals;
}

static inline bool has_mixed_lock(const Net *net, int slot) {
    if (!(net->wiring.sharing >> slot & 1)) return is_mixed(&net->gate[slot]);
    int ways = 0;
    EACH_SLOT (mate, with_lock_mates(net, one_slot(slot)))
        EACH_TERM (T, &net->gate[mate])
            ways |= 1 << T->relay;
    return ways == 3;
}

static inline bool same_gate(const Gate *a, const Gate *b) {
    if (a->reads != b->reads || a->terms != b->terms || a->lock != b->lock || a->follows != b->follows)
        return false;
    for (const Term *T = a->term, *U = b->term; T < a->term + a->terms; T++, U++)
        if (T->from[0] != U->from[0] || T->from[1] != U->from[1] || T->count[0] != U->count[0] ||
            T->count[1] != U->count[1] || T->relay != U->relay)
            return false;
    return true;
}

static inline bool implies_test(const Term *T, Slots from, Slots doubled, int count) {
    return T->count[0] - count_of(T->from[0] & ~from) - count_of(doubled_in(T) & ~doubled) >= count ||
           T->count[1] - count_of(T->from[1] & ~from) >= count;
}

/* Whether liars alone can meet one test of a gate at `node`. */
static inline bool forgeable(const Net *net, int node, Slots from, int count) {
    if (count <= 0) return true;
    for (Slots rest = from & ~net->own[node], layer; rest && count > 0; rest ^= layer)
        count -= min(net->group.liars, count_of(layer = one_of_each(net, rest)));
    return count <= 0;
}

/* Whether the signals `forged`, and those of `liars` more of the owners of `rest`, can meet a term. */
static bool can_forge(const Net *net, const Term *T, Slots forged, Slots rest, int liars) {
    while (liars && rest) {
        Slots own = net->own[net->owner[__builtin_ctzll(rest)]];
        if (can_forge(net, T, forged | own, rest &= ~own, liars - 1)) return true;
    }
    return term_holds(T, forged);
}

/* Whether liars alone can meet a term of a gate at `node`. */
static inline bool floodable(const Net *net, int node, const Term *T) {
    int needed = T->count[0] - count_of(doubled_in(T) & ~net->own[node]);
    if (!forgeable(net, node, T->from[0], needed) || !forgeable(net, node, T->from[1], T->count[1]))
        return false;
    Slots signer = net->group.is_signed ? net->own[0] : 0, rest = (T->from[0] | T->from[1]) & ~net->own[node];
    return can_forge(net, T, signer, rest & ~signer, net->group.trusted - 1);
}

/* Drops a test that asks nothing or that the other implies. False if the term is empty or can never hold. */
static inline bool normalize_term(Term *T, Slots allowed) {
    T->from[0] &= allowed, T->from[1] &= allowed;
    if (!T->count[1]) {
        T->from[1] &= T->count[0] > 1 ? T->from[0] : 0;
        if (T->from[1] == T->from[0]) T->from[1] = 0, T->count[0] = (T->count[0] + 1) / 2;
        int votes = count_of(T->from[0]) + count_of(T->from[1]);
        return T->count[0] > 0 && T->count[0] <= min(MOST_COUNT, votes);
    }
    if (T->count[0] <= 0 || T->count[1] - count_of(T->from[1] & ~T->from[0]) >= T->count[0])
        T->from[0] = T->from[1], T->count[0] = T->count[1], T->count[1] = 0;
    if (T->count[1] <= 0 || T->count[0] - count_of(T->from[0] & ~T->from[1]) >= T->count[1])
        T->from[1] = 0, T->count[1] = 0;
    return T->count[0] > 0 && T->count[0] <= min(MOST_COUNT, count_of(T->from[0])) &&
           T->count[1] <= min(MOST_COUNT, count_of(T->from[1]));
}

/* The odds that a test holds if each of its signals comes by the toss of a coin. */
static inline float odds_of(const Net *net, Slots from, int count) {
    return net->tails[min(count_of(from), MOST_INPUTS)][count];
}

/* A delivery that is easier than it need be gains nothing, and the attacks on it are rare and slow to find.
 */
static inline float ease_of(const Net *net, const Gate *gate) {
    float odds = 0;
    EACH_TERM (T, gate)
        odds += odds_of(net, T->from[0], T->count[0]) * odds_of(net, T->from[1], T->count[1]);
    return odds > 0 ? log2f(2 * odds) : 0;
}

static inline float worth_of(const Net *net, int slot) {
    const Gate *gate = &net->gate[slot];
    const float *value = net->tactics->gate_value;
    int seconds = 0, inputs = 0, relays = 0, least = MOST_COUNT, least_relay = MOST_COUNT;
    int doubling = 0, doubled = 0;
    EACH_TERM (T, gate) {
        int count = T->count[0] + T->count[1];
        seconds += T->count[1] > 0, inputs += count_of(T->from[0]) + count_of(T->from[1]), relays += T->relay;
        doubling += doubled_in(T) != 0, doubled += count_of(doubled_in(T));
        least = min(least, count), least_relay = T->relay ? min(least_relay, count) : least_relay;
    }
    float worth = value[SECOND_TESTS] * seconds + value[INPUTS] * inputs / 5 +
                  value[OWN_INPUTS] * count_of(gate->reads & net->own[net->owner[slot]]);
    worth += value[DOUBLING_TERMS] * doubling + value[FURTHER_DOUBLED] * (doubled - doubling);
    if (net->deliveries >> slot & 1 && value[EASY_DELIVERIES])
        worth += value[EASY_DELIVERIES] * ease_of(net, gate);
    if (net->deliveries >> slot & 1) return worth + value[DELIVERY_TESTS] * gate->terms;
    if (relays)
        worth += value[RELAYS] + value[RELAY_COUNT] * (least_relay - net->group.trusted) +
                 value[relays < gate->terms ? SENDS_AND_RELAYS : ONLY_RELAYS];
    worth += value[FOLLOWS] * gate->follows;
    return worth + value[TESTS] * gate->terms + value[LEAST_COUNT] * least +
           value[PURE_ECHO] * (gate->reads == BROADCAST) +
           value[FORWARDS] * (least == 1 && !(gate->reads & BROADCAST));
}

/* Drops the terms that cannot hold or that add nothing. A relay that liars could flood becomes a send. */
static inline void normalize(Net *net, int slot) {
    Gate *gate = &net->gate[slot];
    int node = net->owner[slot];
    bool may_relay = net->group.liars && !(net->deliveries >> slot & 1);
    Slots allowed = ~one_slot(slot);
    for (Term *T = gate->term + gate->terms; T-- > gate->term;)
        if (!normalize_term(T, allowed))
            *T = gate->term[--gate->terms];
        else if (T->relay)
            T->relay = may_relay && !floodable(net, node, T);
    for (Term *T = gate->term + gate->terms; T-- > gate->term;)
        EACH_TERM (U, gate) {
            if (U == T || U->relay < T->relay) continue;
            if (!implies_test(T, U->from[0], doubled_in(U), U->count[0])) continue;
            if (U->count[1] && !implies_test(T, U->from[1], 0, U->count[1])) continue;
            *T = gate->term[--gate->terms];
            break;
        }
    bool may_follow = node && gate->terms && !(net->deliveries >> slot & 1);
    gate->follows = may_follow && (gate->follows || net->tactics->all_follow);
    net->wiring.following = (net->wiring.following & ~one_slot(slot)) | (Slots)gate->follows << slot;
    gate->reads = 0, gate->lock *= may_relay && gate->terms;
    net->wiring.sharing = (net->wiring.sharing & ~one_slot(slot)) | (Slots)(gate->lock > 0) << slot;
    EACH_TERM (T, gate)
        gate->reads |= T->from[0] | T->from[1];
    gate->worth = gate->terms ? worth_of(net, slot) : 0;
}

static inline void begin_edit(Net *net) {
    net->touched = net->unsettled = net->shuffled = 0, net->wiring_before = net->wiring;
}

/* The only way to change a gate. */
static inline Gate *edit_gate(Net *net, int slot) {
    if (!(net->touched >> slot & 1)) net->before[slot] = net->gate[slot];
    net->touched |= one_slot(slot), net->unsettled |= one_slot(slot);
    return &net->gate[slot];
}

static inline void undo_edit(Net *net) {
    EACH_SLOT (slot, net->touched)
        net->gate[slot] = net->before[slot];
    net->wiring = net->wiring_before;
}

/* Works out what one node hears. With just `degree` messages, any `trusted` of them must make it deliver
   and no fewer may, so its delivery is written for it, unless that consults a lock of its own. False if it
   has fewer writers than that. */
static inline bool wire_node(Net *net, int node) {
    Wiring *wiring = &net->wiring;
    int delivery = delivery_of(net, node);
    Slots own = net->own[node], for_signals = 0, was = heard_at(net, node);
    EACH_SLOT (slot, wiring->live & own & ~net->deliveries)
        for_signals |= net->gate[slot].reads;
    Slots heard = (for_signals | net->gate[delivery].reads) & ~own;
    wiring->forced &= ~own;
    bool has_lock = net->group.liars && wiring->live & own & ~net->deliveries;
    bool is_tight = node && heard && count_of(heard) == net->group.degree;
    if (is_tight && !(has_lock && net->gate[delivery].reads & own)) {
        Gate *gate = edit_gate(net, delivery);
        gate->term[0] = (Term){{heard}, {net->group.trusted}}, gate->terms = 1, gate->reads = heard;
        gate->worth = worth_of(net, delivery), wiring->forced |= (Slots)!has_lock << delivery;
    }
    wiring->hears[node] = for_signals | net->gate[delivery].reads;
    EACH_SLOT (slot, heard ^ was)
        wiring->fan[slot] += heard >> slot & 1 ? 1 : -1;
    return !node || count_of(one_of_each(net, heard)) >= net->group.degree;
}

/* Brings the wiring up to date with the edited gates, and clears the signals that nobody reads any more.
   False if the net cannot be right. */
static inline bool settle(Net *net) {
    Wiring *wiring = &net->wiring;
    bool viable = true;
    while (net->unsettled) {
        uint32_t nodes = 0;
        EACH_SLOT (slot, net->unsettled) {
            normalize(net, slot), nodes |= 1u << net->owner[slot];
            wiring->live = (wiring->live & ~one_slot(slot)) | (Slots)(net->gate[slot].terms > 0) << slot;
        }
        wiring->live |= net->deliveries | BROADCAST;
        EACH_SLOT (node, nodes)
            viable &= wire_node(net, node) && net->gate[delivery_of(net, node)].terms;
        Slots read = BROADCAST;
        for (int node = 0; node < net->group.size; node++)
            read |= wiring->hears[node];
        net->unsettled = 0;
        EACH_SLOT (slot, signals_of(net) & ~with_rotations(net, read))
            edit_gate(net, slot)->terms = 0;
        if (!net->unsettled) viable &= !(read & ~wiring->live);
    }
    EACH_SLOT (slot, wiring->sharing)
        for (int node = 0; node < net->group.size; node++)
            viable &= !(wiring->hears[node] >> slot & 1) ||
                      count_of(wiring->hears[node] & with_lock_mates(net, one_slot(slot))) == 1;
    return viable;
}

static inline int messages_of(const Net *net) {
    int last = net->group.size - 1, messages = (net->group.copies - 1) * count_of(heard_at(net, last));
    for (int node = 0; node <= last; node++)
        messages += count_of(heard_at(net, node));
    return messages - net->group.discount;
}

/* What the tactics make of the net's shape, in messages. */
static inline float shape_value(const Net *net) {
    const Tactics *tactics = net->tactics;
    float value = tactics->fan_value[0][net->wiring.fan[0]];
    int doubles = 0;
    EACH_SLOT (slot, signals_of(net) & ~BROADCAST)
        value += net->gate[slot].worth +
                 tactics->fan_value[2 - (net->gate[slot].reads & BROADCAST)][net->wiring.fan[slot]];
    for (int node = 0; node < net->group.size; node++) {
        Slots heard = heard_at(net, node);
        value += net->gate[delivery_of(net, node)].worth + tactics->heard_value[node > 0][count_of(heard)];
        doubles += count_of(heard ^ one_of_each(net, heard));
    }
    return value + tactics->double_value * doubles +
           tactics->sender_value * count_of(one_of_each(net, signals_of(net)));
}
