/* A protocol under one placement as a circuit, which is evaluated for many sets of answers at once. Each set
   of answers has one bit, its lane, in every vector. */

#define LANES 256
#define MAX_WIRES 128
#define MAX_TERMS 128
#define MAX_COUNTERS 128
#define MAX_HELPS 96
#define DELIVERS MAX_WIRES /* in place of a wire */

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define WIDE __attribute__((target_clones("arch=x86-64-v3", "default")))
#else
#define WIDE
#endif

typedef uint64_t Lanes __attribute__((vector_size(LANES / 8)));
typedef unsigned __int128 Wires; /* a wire is one effect that sends, at one node that does not lie */
typedef uint8_t Extra __attribute__((vector_size(MAX_COUNTERS))); /* a node's faulty messages, by counter */

/* `break` would leave only one half of the set. */
#define EACH_WIRE(wire, set)                                                                                 \
    for (uint64_t half_ = 0, left_, wire; half_ < MAX_WIRES; half_ += 64)                                    \
        for (left_ = (uint64_t)((Wires)(set) >> half_);                                                      \
             left_ && (wire = half_ + __builtin_ctzll(left_), true); left_ &= left_ - 1)

typedef struct {
    uint8_t wire, tests, counter[MAX_TESTS], count[MAX_TESTS];
} Term;

/* One node. Tests of the same messages share a counter, which has the largest of their counts. */
typedef struct {
    int terms, counters, helps;
    Term term[MAX_TERMS];
    Test counter[MAX_COUNTERS];
    Wires own, hears;
    Extra lies;            /* all that the liars can give */
    Extra help[MAX_HELPS]; /* every way to help it, if they fit. The first is always no help */
} Gate;

typedef struct {
    int wires;
    Nodes live;  /* the nodes that do not lie */
    Nodes tried; /* those whose helps are tried one by one */
    Gate gate[MAX_NODES];
    Wires of_type[MAX_TYPES], sends, helped, same_lock[MAX_WIRES];
    Wires weighty; /* those that do more than forward; only the order of the questions depends on it */
} Circuit;

typedef Lanes Counts[MAX_COUNTERS][MAX_NODES + 2]; /* for each k, the lanes in which at least k have come */

static inline Wires one_wire(int wire) {
    return (Wires)1 << wire;
}

/* Whether any one message sets the rule off, and the origin's is not among them. */
static bool only_forwards(const Rule *rule) {
    return rule->tests == 1 && rule->test[0].count == 1 && !(rule->test[0].senders & ORIGIN);
}

static bool add_term(Gate *gate, const Rule *rule, int wire) {
    if (gate->terms == MAX_TERMS) return false;
    Term *term = &gate->term[gate->terms++];
    *term = (Term){(uint8_t)wire, (uint8_t)rule->tests};
    for (int index = 0; index < rule->tests; index++) {
        const Test *test = &rule->test[index];
        Test *counter = gate->counter;
        while (counter < gate->counter + gate->counters &&
               (counter->type != test->type || counter->senders != test->senders))
            counter++;
        if (counter == gate->counter + MAX_COUNTERS) return false;
        if (counter == gate->counter + gate->counters) gate->counter[gate->counters++] = *test;
        if (counter->count < test->count) counter->count = test->count;
        term->counter[index] = (uint8_t)(counter - gate->counter);
        term->count[index] = (uint8_t)test->count;
    }
    return true;
}

static inline bool is_same(const Extra *one, const Extra *other) {
    return !memcmp(one, other, sizeof(Extra));
}

static void list_helps(const Space *space, Nodes unsure, const Circuit *circuit, Gate *gate) {
    gate->lies = gate->help[0] = (Extra){0};
    gate->helps = 1;
    for (int type = 0; type < space->types; type++)
        EACH (sender, space->everyone & unsure) {
            Extra message = {0};
            for (int index = 0; index < gate->counters; index++)
                if (gate->counter[index].type == type && has(gate->counter[index].senders, sender))
                    message[index] = 1;
            if (!has(circuit->live, sender))
                gate->lies += message;
            else if (!(gate->hears & circuit->of_type[type] & circuit->gate[sender].own))
                continue;
            for (int old = gate->helps - 1; old >= 0 && gate->helps && !is_same(&message, gate->help);
                 old--) {
                Extra more = gate->help[old] + message;
                int place = 0;
                while (place < gate->helps && !is_same(&gate->help[place], &more))
                    place++;
                if (place == MAX_HELPS)
                    gate->helps = 0;
                else if (place == gate->helps)
                    gate->help[gate->helps++] = more;
            }
        }
}

/* Returns false if it does not fit. Leaves in `decided` the wires that are promised, and never to fire. */
static bool build_circuit(const Space *space, const Choices *choices, Circuit *circuit, Wires decided[2]) {
    if (size_of(space->everyone & ~choices->correct) > 15) return false;
    int effect_of[MAX_WIRES];
    circuit->wires = 0;
    circuit->sends = circuit->weighty = circuit->helped = circuit->tried = 0;
    circuit->live = space->everyone & ~choices->faulty.liars;
    memset(circuit->of_type, 0, sizeof circuit->of_type);
    for (Gate *gate = circuit->gate; gate < circuit->gate + space->n; gate++)
        gate->own = gate->hears = gate->terms = gate->counters = 0;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++)
        EACH (node, rule->at & circuit->live) {
            Gate *gate = &circuit->gate[node];
            int wire = rule->action == DELIVER ? DELIVERS : circuit->wires;
            EACH_WIRE (known, gate->own)
                if (effect_of[known] == rule->effect) wire = (int)known;
            if (!add_term(gate, rule, wire)) return false;
            if (wire < MAX_WIRES && !only_forwards(rule)) circuit->weighty |= one_wire(wire);
            if (rule->action == DELIVER || wire < circuit->wires) continue;
            if (circuit->wires++ == MAX_WIRES) return false;
            effect_of[wire] = rule->effect;
            gate->own |= one_wire(wire);
            circuit->of_type[rule->type] |= one_wire(wire);
            if (rule->action == SEND) circuit->sends |= one_wire(wire);
            EACH (receiver, rule->targets[node])
                circuit->gate[receiver].hears |= one_wire(wire);
            EACH (fate, BOTH)
                decided[fate] |= (Wires)has(choices->fate[fate][rule->effect], node) << wire;
        }
    EACH (node, circuit->live) {
        Gate *gate = &circuit->gate[node];
        list_helps(space, unsure_at(choices, node), circuit, gate);
        if (has(choices->helped, node))
            circuit->helped |= gate->own;
        else if (gate->own && gate->helps)
            circuit->tried |= only(node);
        EACH_WIRE (wire, gate->own) {
            const Rule *effect = &space->rule[effect_of[wire]];
            circuit->same_lock[wire] = gate->own & circuit->of_type[effect->type];
            /* A state lets a wider send keep a promise. The sweep does not, so it asks about those again. */
            EACH_WIRE (other, gate->own & ~one_wire((int)wire))
                if (adds_nothing(effect, &space->rule[effect_of[other]]))
                    decided[PROMISED] &= ~one_wire((int)wire);
        }
    }
    return true;
}

#define ANY_OF(lanes, wires)                                                                                 \
    ({                                                                                                       \
        Lanes any_ = {0};                                                                                    \
        EACH_WIRE (wire_, wires)                                                                             \
            any_ |= (lanes)[wire_];                                                                          \
        any_;                                                                                                \
    })

static inline bool any_lane(const Lanes *lanes) {
    return (*lanes)[0] | (*lanes)[1] | (*lanes)[2] | (*lanes)[3];
}

/* Counts the messages that a node has been sent by the nodes in `from`. */
INLINE void count_mail(const Circuit *circuit, const Gate *gate, const Lanes *sent, Nodes from,
                       Counts counts) {
    Lanes mail[MAX_TYPES][MAX_NODES];
    Nodes opened[MAX_TYPES] = {0}; /* the senders for which `mail` has been filled in */
    for (int index = 0; index < gate->counters; index++) {
        const Test *counter = &gate->counter[index];
        Lanes *at_least = counts[index];
        int seen = 0;
        at_least[0] = ~(Lanes){0};
        for (int count = 1; count <= counter->count; count++)
            at_least[count] = (Lanes){0};
        EACH (sender, counter->senders & from & ~opened[counter->type]) {
            Wires wires = gate->hears & circuit->of_type[counter->type] & circuit->gate[sender].own;
            mail[counter->type][sender] = ANY_OF(sent, wires);
        }
        opened[counter->type] |= counter->senders;
        EACH (sender, counter->senders & from) {
            Lanes arrived = mail[counter->type][sender];
            seen += seen < counter->count;
            for (int count = seen; count > 0; count--)
                at_least[count] |= at_least[count - 1] & arrived;
        }
    }
}

/* For each of a node's wires, and its delivery: the lanes in which one of its rules holds. */
INLINE void find_holding(const Gate *gate, Counts counts, const Extra *extra, int value, Lanes *holding) {
    holding[DELIVERS] = (Lanes){0};
    EACH_WIRE (wire, gate->own)
        holding[wire] = (Lanes){0};
    for (const Term *term = gate->term; term < gate->term + gate->terms; term++) {
        Lanes holds = ~(Lanes){0};
        for (int index = 0; index < term->tests; index++) {
            int needed = term->count[index] - (*extra)[term->counter[index]];
            holds &= counts[term->counter[index]][needed > 0 ? needed : 0];
        }
        if (term->tests || value == 0) holding[term->wire] |= holds;
    }
}
