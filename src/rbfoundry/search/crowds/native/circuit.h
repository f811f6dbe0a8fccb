/* A threshold circuit of crowds while it is edited: its normal form, its messages, its price, and undo. */

typedef uint64_t Set; /* of slots, of crowds or of lanes */

#define EACH(member, set)                                                                                    \
    for (Set member##_left = (set), member; member##_left && (member = __builtin_ctzll(member##_left), 1);   \
         member##_left &= member##_left - 1)
#define EACH_TERM(T, gate)                                                                                   \
    for (__typeof__(&(gate)->term[0]) T = (gate)->term; T < (gate)->term + (gate)->terms; T++)
#define BROADCAST ((Set)1)
#define FIRST_SLOTS ((Set)0x1111111111111111)
#define DELIVERIES (FIRST_SLOTS << (STRIDE - 1))

enum { SIZE_BITS = 5, MOST_MASS = 120 }; /* so that every sum of messages fits a lane */

typedef struct {
    Set live, crowds, hears[CROWDS];
    Set derived;             /* the deliveries that follow from what their crowd hears */
    Set size_bit[SIZE_BITS]; /* the slots whose crowd's size has this bit */
    uint8_t size[CROWDS];
} Wiring;

typedef struct {
    Gate gate[SLOTS], old_gate[SLOTS];
    Wiring is, was;
    Set touched, unsettled;
    Group group;
    const Tactics *tactics;
} Draft;

static inline Set just(int member) {
    return (Set)1 << member;
}
static inline bool has(Set set, int member) {
    return set >> member & 1;
}

/* 0 if the set is empty. */
static inline int pick(Rng *rng, Set set) {
    set |= !set;
#if WIDTH == 64 /* Some machines with only AVX2 take hundreds of cycles for this instruction. */
    return __builtin_ctzll(_pdep_u64(just(rng_below(rng, count_of(set))), set));
#else
    return rng_member(rng, set);
#endif
}

static inline Set slots_of(int crowd) {
    return (just(STRIDE) - 1) << crowd * STRIDE;
}
static inline int crowd_of(unsigned slot) {
    return slot / STRIDE;
}
static inline int delivery_of(int crowd) {
    return crowd * STRIDE + STRIDE - 1;
}
static inline Set first_of_each_crowd(Set signals) {
    return signals & ~((signals | DELIVERIES) - FIRST_SLOTS);
}
static inline Set signals_in(const Draft *draft) {
    return draft->is.live & ~DELIVERIES;
}
static inline Set gates_in(const Draft *draft) {
    return draft->is.live & ~BROADCAST;
}
static inline Set gates_at(const Draft *draft, int crowd) {
    return gates_in(draft) & slots_of(crowd);
}

/* How many messages these signals stand for at one reader. */
static inline int mass(const Draft *draft, Set signals) {
    int sum = 0;
    for (int bit = 0; bit < SIZE_BITS; bit++)
        sum += count_of(signals & draft->is.size_bit[bit]) << bit;
    return sum;
}
static inline int weight(const Draft *draft, Set inputs, Set doubled) {
    return mass(draft, inputs) + (doubled ? mass(draft, doubled) : 0);
}
static inline int mass_from_others(const Draft *draft, int crowd, Set signals) {
    return mass(draft, signals) - count_of(signals & slots_of(crowd));
}
static inline int senders_in(const Draft *draft) {
    return mass(draft, first_of_each_crowd(signals_in(draft)));
}

static inline Set sending_crowds(const Draft *draft) {
    Set crowds = 0;
    EACH (slot, signals_in(draft))
        crowds |= just(crowd_of(slot));
    return crowds;
}

static inline Set readers_of(const Draft *draft, int signal) {
    Set crowds = 0;
    for (int crowd = 0; crowd < CROWDS; crowd++)
        crowds |= (draft->is.hears[crowd] >> signal & 1) << crowd;
    return crowds;
}

static inline void resize(Draft *draft, int crowd, int size) {
    Wiring *is = &draft->is;
    is->size[crowd] = size;
    is->crowds = (is->crowds & ~just(crowd)) | (Set)(size > 0) << crowd;
    for (int bit = 0; bit < SIZE_BITS; bit++)
        is->size_bit[bit] = (is->size_bit[bit] & ~slots_of(crowd)) | slots_of(crowd) * has(size, bit);
}

static inline void begin_edit(Draft *draft) {
    draft->touched = draft->unsettled = 0;
    draft->was = draft->is;
}

static inline Gate *edit_gate(Draft *draft, int slot) {
    if (!has(draft->touched, slot)) draft->old_gate[slot] = draft->gate[slot];
    draft->touched |= just(slot), draft->unsettled |= just(slot);
    return &draft->gate[slot];
}

static inline void undo_edit(Draft *draft) {
    EACH (slot, draft->touched)
        draft->gate[slot] = draft->old_gate[slot];
    draft->is = draft->was;
}

static inline bool is_changed(const Draft *draft) {
    EACH (slot, draft->touched) {
        const Gate *gate = &draft->gate[slot], *old = &draft->old_gate[slot];
        if (gate->reads != old->reads || gate->terms != old->terms) return true;
        for (const Term *T = gate->term, *U = old->term; T < gate->term + gate->terms; T++, U++)
            if (T->inputs != U->inputs || T->doubled != U->doubled || T->count != U->count ||
                T->relay != U->relay)
                return true;
    }
    return memcmp(draft->is.size, draft->was.size, CROWDS);
}

static inline int most_forged(const Draft *draft, int crowd, Set signals) {
    Set signers = draft->group.is_signed ? signals & slots_of(0) : 0;
    int forged = count_of(signers), others = draft->group.trusted - 1;
    for (Set rest = signals ^ signers, layer; rest; rest ^= layer)
        forged += min(others, mass_from_others(draft, crowd, layer = first_of_each_crowd(rest)));
    return forged;
}

static inline bool liars_suffice(const Draft *draft, int crowd, const Term *T) {
    return most_forged(draft, crowd, T->inputs) + most_forged(draft, crowd, T->doubled) >= T->count;
}

/* For each node that has the gate. */
static inline float price_gate(const Draft *draft, int slot) {
    const Tactics *tactics = draft->tactics;
    const Gate *gate = &draft->gate[slot];
    int inputs = 0, doubled = 0, lowest = MOST_MASS, lowest_relay = MOST_MASS;
    EACH_TERM (T, gate) {
        inputs += count_of(T->inputs), doubled += count_of(T->doubled), lowest = min(lowest, T->count);
        lowest_relay = min(lowest_relay, T->relay ? T->count : MOST_MASS);
    }
    float price = tactics->input * inputs + tactics->doubled * doubled;
    if (has(DELIVERIES, slot)) return price + tactics->delivery_term * gate->terms;
    if (lowest_relay < MOST_MASS)
        price += tactics->relay + tactics->relay_count * abs(lowest_relay - draft->group.trusted);
    return price + tactics->signal + tactics->signal_term * gate->terms + tactics->low_count * lowest +
           tactics->forward * (lowest == 1);
}

/* Drops the terms that can never hold, that another implies or that repeat the broadcast, and makes no relay
 * floodable. */
static inline void normalize(Draft *draft, int slot, Set present) {
    Gate *gate = &draft->gate[slot];
    int crowd = crowd_of(slot), size = draft->is.size[crowd];
    if (size < 2) present = size ? present & ~just(slot) : 0;
    for (int index = gate->terms; index--;) {
        Term *T = &gate->term[index];
        T->inputs &= present, T->doubled &= T->count > 1 ? T->inputs : 0;
        if (T->doubled == T->inputs) T->doubled = 0, T->count = (T->count + 1) / 2;
        int all = weight(draft, T->inputs, T->doubled);
        bool is_broadcast = slot < delivery_of(0) && T->count == 1 && T->inputs & BROADCAST;
        if (T->count < 1 || T->count > all || all > MOST_MASS || is_broadcast)
            *T = gate->term[--gate->terms];
        else if (T->relay)
            T->relay = draft->group.liars && !has(DELIVERIES, slot) && !liars_suffice(draft, crowd, T);
    }
    for (int index = gate->terms; gate->terms > 1 && index--;) {
        Term *T = &gate->term[index];
        EACH_TERM (U, gate) /* Terms that need one message each are one term. */
            if (T->count == 1 && U->count == 1 && T->relay == U->relay) U->inputs |= T->inputs;
        EACH_TERM (U, gate)
            if (U != T && U->relay >= T->relay &&
                T->count - weight(draft, T->inputs & ~U->inputs, T->doubled & ~U->doubled) >= U->count) {
                *T = gate->term[--gate->terms];
                break;
            }
    }
    gate->reads = 0;
    EACH_TERM (T, gate)
        gate->reads |= T->inputs;
    gate->price = gate->terms ? price_gate(draft, slot) : 0;
    draft->is.live = (draft->is.live & ~just(slot)) | (Set)(gate->terms > 0) << slot;
}

/* False if the crowd has too few writers (docs/bounds.md, Theorem 1), or if faulty ones can plainly forge or
   withhold its delivery. With just enough messages, any that
   outnumber the liars must make it deliver, so its delivery is written for it. */
static inline bool wire(Draft *draft, int crowd) {
    const Group *group = &draft->group;
    Wiring *is = &draft->is;
    int delivery = delivery_of(crowd);
    Set own = slots_of(crowd), for_signals = 0, for_delivery = draft->gate[delivery].reads;
    is->derived &= ~own, is->hears[crowd] = 0;
    if (!is->size[crowd]) return true;
    for (int slot = crowd * STRIDE; slot < delivery; slot++)
        for_signals |= draft->gate[slot].reads;
    Set heard = (for_signals | for_delivery) & ~(is->size[crowd] == 1 ? own : 0);
    if (crowd && !((heard | for_delivery) & own) && mass(draft, heard) == group->trusted + group->faults) {
        Gate *gate = edit_gate(draft, delivery);
        gate->term[0] = (Term){heard, .count = group->trusted}, gate->terms = 1,
        gate->reads = for_delivery = heard;
        gate->price = price_gate(draft, delivery);
        is->live |= just(delivery), is->derived |= (Set)!for_signals << delivery;
    }
    is->hears[crowd] = for_signals | for_delivery;
    if (crowd && group->n > 2) {
        const Gate *gate = &draft->gate[delivery];
        EACH_TERM (T, gate)
            if (T->count <= group->liars && liars_suffice(draft, crowd, T)) return false;
        int silent = min(group->faults, mass_from_others(draft, crowd, for_delivery & ~slots_of(0)));
        if (gate->terms == 1 &&
            gate->term[0].count > weight(draft, for_delivery, gate->term[0].doubled) - silent)
            return false;
    }
    return for_delivery &&
           (!crowd || mass_from_others(draft, crowd, first_of_each_crowd(heard)) >= group->degree);
}

/* Brings the edited gates to normal form, and drops unread signals. False if the result cannot be right. */
static inline bool settle(Draft *draft) {
    Set present = 0, read = BROADCAST;
    for (int bit = 0; bit < SIZE_BITS; bit++)
        present |= draft->is.size_bit[bit] & ~DELIVERIES;
    while (draft->unsettled) {
        Set crowds = 0;
        EACH (slot, draft->unsettled)
            normalize(draft, slot, present), crowds |= just(crowd_of(slot));
        EACH (crowd, crowds)
            if (!wire(draft, crowd)) return false;
        draft->unsettled = 0, read = BROADCAST;
        for (int crowd = 0; crowd < CROWDS; crowd++)
            read |= draft->is.hears[crowd];
        EACH (slot, signals_in(draft) & ~read)
            edit_gate(draft, slot)->terms = 0;
    }
    return !(read & ~draft->is.live) && mass(draft, signals_in(draft)) <= MOST_MASS &&
           senders_in(draft) >= draft->group.least_senders;
}

static bool load(Draft *draft, const Circuit *circuit) {
    memcpy(draft->gate, circuit->gate, sizeof draft->gate);
    draft->is = (Wiring){.live = BROADCAST}, draft->unsettled = 0;
    for (int crowd = 0; crowd < CROWDS; crowd++)
        if (circuit->size[crowd])
            resize(draft, crowd, circuit->size[crowd]), draft->unsettled |= slots_of(crowd) & ~BROADCAST;
    return settle(draft);
}

/* The messages that one node of the crowd gets. circuit.py says when a signal goes round a ring. */
static inline int messages_to(const Draft *draft, int crowd) {
    int messages = mass_from_others(draft, crowd, draft->is.hears[crowd]);
    if (!draft->group.rings) return messages;
    Set floods = 0, counted = 0;
    EACH (slot, gates_at(draft, crowd)) {
        floods |= draft->gate[slot].reads & just(slot);
        EACH_TERM (T, &draft->gate[slot])
            counted |= T->count == 1 && T->inputs & BROADCAST ? 0 : T->inputs;
    }
    return messages - count_of(floods & ~counted) * max(draft->is.size[crowd] - 1 - draft->group.faults, 0);
}

static inline float toll_for_senders(const Draft *draft) {
    return draft->tactics->outsize * max(senders_in(draft) - draft->group.n, 0);
}

/* Counts the messages, and returns what the circuit's shape adds to its price. */
static inline float price_shape(const Draft *draft, int *messages) {
    const Tactics *tactics = draft->tactics;
    float price = tactics->sender * senders_in(draft) + toll_for_senders(draft);
    float squared = tactics->excess_squared / max(draft->group.degree, 1);
    Set echoes = 0;
    EACH (slot, signals_in(draft))
        echoes |= (draft->gate[slot].reads & BROADCAST) << slot;
    *messages = 0;
    EACH (crowd, draft->is.crowds) {
        const Gate *gate = &draft->gate[crowd * STRIDE];
        Set hears = draft->is.hears[crowd];
        int heard = messages_to(draft, crowd), excess = crowd ? heard - draft->group.degree : 0;
        float each = (gate[0].price + gate[1].price) + (gate[2].price + gate[3].price) +
                     (tactics->excess * (excess > 0) + squared * (excess * excess)) +
                     (tactics->broadcast_reader * (crowd && hears & BROADCAST) +
                      tactics->echo_reader * mass(draft, hears & echoes));
        price += tactics->crowd + each * draft->is.size[crowd];
        *messages += heard * draft->is.size[crowd];
    }
    return price;
}

static void save(const Draft *draft, Circuit *circuit) {
    memcpy(circuit->gate, draft->gate, sizeof circuit->gate);
    memcpy(circuit->size, draft->is.size, sizeof circuit->size);
    circuit->senders = senders_in(draft), circuit->messages = circuit->traffic = 0;
    EACH (crowd, draft->is.crowds) {
        int heard = messages_to(draft, crowd);
        circuit->messages += heard * circuit->size[crowd];
        if (signals_in(draft) & slots_of(crowd))
            circuit->traffic +=
                (rng_next(&(Rng){heard}) + (draft->is.hears[crowd] & BROADCAST)) * circuit->size[crowd];
    }
}

/* The signals but the broadcast, as they first fire in a run without faults, and then a 0. */
typedef struct {
    uint8_t slot[SLOTS];
} Order;

static inline void sort_signals(const Draft *draft, Order *order) {
    uint8_t *next = order->slot;
    Set waiting = signals_in(draft) & ~BROADCAST;
    for (Set fired = BROADCAST; fired; waiting &= ~fired) {
        fired = 0;
        EACH (slot, waiting)
            EACH_TERM (T, &draft->gate[slot])
                fired |= (Set)(weight(draft, T->inputs & ~waiting, T->doubled & ~waiting) >= T->count)
                         << slot;
        EACH (slot, fired ? fired : waiting)
            *next++ = slot;
    }
    *next = 0;
}
