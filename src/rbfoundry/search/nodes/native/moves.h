/* The edits that a walk can make. None knows what a right protocol looks like. */

/* Where an edit applies: a gate that is free to change, one of its tests, and a signal that its node hears.
 */
typedef struct {
    Net *net;
    Rng *rng;
    int node, slot, term, test, heard;
} Spot;

static inline Slots gates_at(const Net *net, int node) {
    return net->wiring.live & net->own[node] & ~BROADCAST;
}
static inline Slots at_hand(const Net *net, int node) {
    return net->wiring.hears[node] | (signals_of(net) & net->own[node]);
}
static inline Term *edit_term(const Spot *at) {
    return &edit_gate(at->net, at->slot)->term[at->term];
}
static inline int plus_or_minus(Rng *rng) {
    return 2 * rng_coin(rng) - 1;
}

/* The odds that a count follows its set: never, always, or by a coin for each test. */
static inline float following(Rng *rng) {
    return 0.5f * rng_below(rng, 3);
}

static inline bool add_term(Net *net, int slot, Term term) {
    Gate *gate = edit_gate(net, slot);
    if (gate->terms >= EDITED_TERMS) return false;
    gate->term[gate->terms++] = term;
    return true;
}

static inline bool add_or_replace(const Spot *at, Term term) {
    if (rng_coin(at->rng)) return add_term(at->net, at->slot, term);
    *edit_term(at) = term;
    return true;
}

static inline uint32_t readers_of(const Net *net, int signal) {
    uint32_t nodes = 0;
    for (int node = 0; node < net->group.size; node++)
        nodes |= (net->wiring.hears[node] >> signal & 1) << node;
    return nodes;
}

/* In each test of `nodes` that reads `signal`, takes `out` away and puts `in`. Counts follow with `odds`. */
static inline bool reread(const Spot *at, uint32_t nodes, int signal, Slots out, Slots in, float odds) {
    Net *net = at->net;
    EACH_SLOT (node, nodes)
        EACH_SLOT (slot, gates_at(net, node)) {
            if (!(net->gate[slot].reads >> signal & 1)) continue;
            Gate *gate = edit_gate(net, slot);
            EACH_TERM (T, gate)
                for (int test = 0; test < 2; test++) {
                    Slots old = T->from[test];
                    if (!(old >> signal & 1)) continue;
                    T->from[test] = (old & ~out) | in;
                    if (odds == 0 || !rng_chance(at->rng, odds)) continue;
                    bool second = test && T->count[1];
                    T->count[second] += count_of(T->from[test]) - count_of(old);
                    if (second && !T->count[1]) T->from[1] = 0;
                }
        }
    return true;
}

static inline bool hear_instead(const Spot *at, uint32_t nodes, int signal, int other) {
    return reread(at, nodes, signal, one_slot(signal), one_slot(other), 0);
}

static inline Slots exchanged(const Net *net, Slots set, int a, int b) {
    int stride = net->group.stride;
    Slots differ = (set >> a * stride ^ set >> b * stride) & net->own[0];
    return set ^ differ << a * stride ^ differ << b * stride;
}

/* A gate of node `a` as node `b` would have it: what `a` heard from `b`, `b` hears from `a`. */
static inline Gate mirrored(const Net *net, Gate gate, int a, int b) {
    if (!a || !b) return gate;
    EACH_TERM (T, &gate)
        for (int test = 0; test < 2; test++)
            T->from[test] = exchanged(net, T->from[test], a, b);
    gate.reads = exchanged(net, gate.reads, a, b);
    return gate;
}

/* Some gate of `choices`, as it is or mirrored to the spot's node. */
static inline Gate borrowed(const Spot *at, Slots choices) {
    const Net *net = at->net;
    int slot = rng_member(at->rng, choices);
    if (rng_chance(at->rng, 0.4f)) return net->gate[slot];
    Gate gate = mirrored(net, net->gate[slot], net->owner[slot], at->node);
    EACH_TERM (T, &gate)
        T->from[0] &= net->wiring.live, T->from[1] &= net->wiring.live;
    return gate;
}

/* A test over what the node has at hand: all of it, most, half, one, or what one of its tests does or omits.
 */
static inline void draw_test(const Spot *at, Term *T, int test) {
    Rng *rng = at->rng;
    const Gate *gate = &at->net->gate[rng_member(rng, gates_at(at->net, at->node))];
    Slots have = at_hand(at->net, at->node), used = gate->term[rng_below(rng, gate->terms)].from[0];
    Slots half = have & rng_next(rng), most = half | (have & (rng_next(rng) | rng_next(rng)));
    Slots choices[] = {heard_at(at->net, at->node),     most,         half,
                       one_slot(rng_member(rng, have)), have & ~used, used};
    T->from[test] = choices[rng_below(rng, 6)];
    T->count[test] = 1 + rng_below(rng, count_of(T->from[test]));
}

static inline int free_slot(const Spot *at) {
    Slots unused = at->net->usable & at->net->own[at->node] & ~at->net->wiring.live;
    return unused ? __builtin_ctzll(unused) : 0;
}

static inline Slots unheard_at(const Spot *at) {
    return signals_of(at->net) & ~at->net->wiring.hears[at->node];
}

static inline bool can_drop(const Spot *at) {
    return !at->node || count_of(heard_at(at->net, at->node)) != at->net->group.degree ||
           at->net->own[at->node] >> at->heard & 1;
}

static bool drop_message(const Spot *at) {
    return can_drop(at) && reread(at, 1u << at->node, at->heard, one_slot(at->heard), 0, following(at->rng));
}

static bool add_message(const Spot *at) {
    Slots unheard = unheard_at(at);
    return unheard && reread(at, 1u << at->node, at->heard, 0, one_slot(rng_member(at->rng, unheard)),
                             following(at->rng));
}

static bool swap_message(const Spot *at) {
    const Net *net = at->net;
    Slots kin = signals_of(net) & net->own[net->owner[at->heard]] & ~one_slot(at->heard);
    Slots choices = kin && rng_chance(at->rng, 0.3f) ? kin : unheard_at(at);
    return choices && hear_instead(at, 1u << at->node, at->heard, rng_member(at->rng, choices));
}

/* The node does without a message, and counts another that it has in its place, if need be twice. */
static bool double_message(const Spot *at) {
    Net *net = at->net;
    Slots out = one_slot(at->heard), choices = at_hand(net, at->node) & ~out;
    if (!choices || !can_drop(at)) return false;
    int other = rng_member(at->rng, choices);
    Slots in = one_slot(other);
    EACH_SLOT (slot, gates_at(net, at->node))
        EACH_TERM (T, &net->gate[slot])
            if (!T->count[1] && T->from[0] & out && T->from[0] & in) edit_gate(net, slot), T->from[1] |= in;
    return hear_instead(at, 1u << at->node, at->heard, other);
}

/* A further message takes the place of a signal's second vote. */
static bool undouble_message(const Spot *at) {
    Net *net = at->net;
    Slots doubled = 0, unheard = unheard_at(at);
    EACH_SLOT (slot, gates_at(net, at->node))
        EACH_TERM (T, &net->gate[slot])
            doubled |= doubled_in(T);
    if (!doubled || !unheard) return false;
    Slots out = one_slot(rng_member(at->rng, doubled)), in = one_slot(rng_member(at->rng, unheard));
    EACH_SLOT (slot, gates_at(net, at->node))
        EACH_TERM (T, &net->gate[slot])
            if (doubled_in(T) & out) edit_gate(net, slot), T->from[1] ^= out, T->from[0] |= in;
    return true;
}

/* All or half of a signal's readers drop it, or count another beside it. */
static bool withdraw_signal(const Spot *at) {
    uint32_t nodes = readers_of(at->net, at->heard) & (rng_coin(at->rng) ? ~0u : rng_next(at->rng));
    return reread(at, nodes, at->heard, one_slot(at->heard), 0, following(at->rng));
}

static bool spread_signal(const Spot *at) {
    uint32_t nodes = readers_of(at->net, at->heard) & (rng_coin(at->rng) ? ~0u : rng_next(at->rng));
    return reread(at, nodes, at->heard, 0, one_slot(rng_member(at->rng, signals_of(at->net))),
                  following(at->rng));
}

/* The readers of a signal move to another, which takes over its terms if both are of one node. */
static bool merge_signals(const Spot *at) {
    Net *net = at->net;
    Slots others = signals_of(net) & ~one_slot(at->heard),
          kin = others & net->own[net->owner[at->heard]] & ~BROADCAST;
    if (!others) return false;
    int other = rng_member(at->rng, kin && rng_chance(at->rng, 0.7f) ? kin : others);
    if (kin >> other & 1 && rng_coin(at->rng))
        EACH_TERM (T, &net->gate[at->heard])
            add_term(net, other, *T);
    return hear_instead(at, readers_of(net, at->heard), at->heard, other);
}

/* One or some readers of a signal move to a copy that differs a little. */
static bool split_signal(const Spot *at) {
    Spot owner = *at;
    owner.node = at->net->owner[at->heard];
    int slot = free_slot(&owner);
    if (!slot || !at->heard) return false;
    Gate *copy = edit_gate(at->net, slot);
    *copy = at->net->gate[at->heard];
    Term *T = &copy->term[rng_below(at->rng, copy->terms)];
    if (copy->terms > 1 && rng_coin(at->rng))
        *T = copy->term[--copy->terms];
    else
        T->count[0] += rng_below(at->rng, 3) - 1;
    uint32_t more = rng_coin(at->rng) ? 0 : readers_of(at->net, at->heard) & rng_next(at->rng);
    return hear_instead(at, 1u << at->node | more, at->heard, slot);
}

/* The node gets a new signal, and some readers of another count it instead of that one, or beside it. */
static bool new_signal(const Spot *at) {
    Net *net = at->net;
    Rng *rng = at->rng;
    int slot = free_slot(at), other = rng_member(rng, signals_of(net)), way = rng_below(rng, 4);
    uint32_t readers = readers_of(net, other);
    if (!slot || !readers) return false;
    Gate gate = way == 0            ? net->gate[rng_member(rng, gates_at(net, at->node))]
                : way == 1 && other ? net->gate[other]
                                    : (Gate){.terms = 1};
    if (!gate.reads) draw_test(at, gate.term, 0);
    if (way != 1)
        EACH_TERM (T, &gate)
            T->relay = rng_coin(rng);
    if (rng_chance(rng, 0.3f)) gate.term[0].count[0] += plus_or_minus(rng);
    *edit_gate(net, slot) = gate;
    uint32_t nodes = 1u << rng_member(rng, readers) | (rng_coin(rng) ? 0 : readers & rng_next(rng));
    if (rng_chance(rng, 0.6f)) return hear_instead(at, nodes, other, slot);
    return reread(at, nodes, other, 0, one_slot(slot), following(rng));
}

/* A signal of another node moves to this one, with all its readers. */
static bool adopt_signal(const Spot *at) {
    Net *net = at->net;
    int slot = free_slot(at), old = rng_member(at->rng, signals_of(net));
    if (!slot || !old) return false;
    *edit_gate(net, slot) = rng_coin(at->rng) ? borrowed(at, one_slot(old))
                                              : net->gate[rng_member(at->rng, gates_at(net, at->node))];
    return hear_instead(at, readers_of(net, old), old, slot);
}

static bool copy_node(const Spot *at) {
    Net *net = at->net;
    int model = rng_below(at->rng, net->group.size), shift = (at->node - model) * net->group.stride;
    if (!model || !at->node || !shift) return false;
    Slots shared = (net->usable | net->deliveries) >> at->node * net->group.stride
                                                          << model * net->group.stride;
    bool mirror = rng_chance(at->rng, 0.6f);
    EACH_SLOT (slot, gates_at(net, model) & shared)
        *edit_gate(net, slot + shift) =
            mirror ? mirrored(net, net->gate[slot], model, at->node) : net->gate[slot];
    return true;
}

static bool toggle_double(const Spot *at) {
    Term *T = edit_term(at);
    if (T->count[1]) return false;
    Slots input = one_slot(rng_member(at->rng, T->from[0]));
    T->from[1] ^= input;
    if (rng_coin(at->rng)) T->count[0] += T->from[1] & input ? 1 : -1;
    return true;
}

static bool toggle_input(const Spot *at) {
    Term *T = edit_term(at);
    Slots input = one_slot(rng_member(at->rng, at_hand(at->net, at->node)));
    T->from[at->test] ^= input;
    if (rng_chance(at->rng, 0.35f)) T->count[at->test] += T->from[at->test] & input ? 1 : -1;
    return true;
}

static bool swap_input(const Spot *at) {
    Slots *from = &edit_term(at)->from[at->test];
    Slots choices = (rng_chance(at->rng, 0.7f) ? at_hand(at->net, at->node) : signals_of(at->net)) & ~*from;
    if (choices) *from ^= one_slot(rng_member(at->rng, choices)) | one_slot(rng_member(at->rng, *from));
    return choices;
}

static bool change_count(const Spot *at) {
    return edit_term(at)->count[at->test] += plus_or_minus(at->rng), true;
}
static bool toggle_relay(const Spot *at) {
    if (at->net->gate[at->slot].follows && !at->net->tactics->all_follow && rng_coin(at->rng))
        return edit_gate(at->net, at->slot)->follows = false, true;
    return edit_term(at)->relay ^= 1, true;
}

/* A drawn term, or this one with a count of one less and another test to make up for it. */
static bool new_term(const Spot *at) {
    Term old = at->net->gate[at->slot].term[at->term],
         term = {{old.from[0]}, {old.count[0] - 1}, rng_coin(at->rng)};
    bool variant = rng_chance(at->rng, 0.4f);
    if (!variant) draw_test(at, &term, 0);
    if (variant || rng_chance(at->rng, 0.25f)) draw_test(at, &term, 1);
    return add_term(at->net, at->slot, term);
}

static bool drop_term(const Spot *at) {
    Gate *gate = edit_gate(at->net, at->slot);
    gate->term[at->term] = gate->term[--gate->terms];
    return gate->terms;
}

static bool change_second_test(const Spot *at) {
    Term *T = edit_term(at);
    if (T->count[1] && rng_coin(at->rng)) return T->from[at->test] = T->count[at->test] = 0, true;
    draw_test(at, T, 1);
    T->count[0] -= rng_chance(at->rng, 0.3f);
    return true;
}

static bool borrow_term(const Spot *at) {
    Gate gate = borrowed(at, rng_chance(at->rng, 0.4f) ? gates_at(at->net, at->node)
                                                       : at->net->wiring.live & ~BROADCAST);
    Term term = gate.term[rng_below(at->rng, gate.terms)];
    term.relay |= rng_coin(at->rng);
    if (rng_chance(at->rng, 0.3f)) term.count[0] += plus_or_minus(at->rng);
    return add_or_replace(at, term);
}

static bool borrow_gate(const Spot *at) {
    const Net *net = at->net;
    Gate gate =
        borrowed(at, net->deliveries >> at->slot & 1 ? net->deliveries : signals_of(net) & ~BROADCAST);
    *edit_gate(at->net, at->slot) = gate;
    return true;
}

/* A term that waits for a single signal. */
static bool shortcut(const Spot *at) {
    Slots choices = rng_coin(at->rng) ? signals_of(at->net) : at_hand(at->net, at->node);
    return add_or_replace(at, (Term){{one_slot(rng_member(at->rng, choices))}, {1}});
}
