/* The motifs of a net. Its learned value is the sum of their prices.

   A motif is a kind of part, such as a gate, with four small numbers that describe one. The numbers are
   relative to the faults, so a motif means the same in a group of any size. Its number is a hash. */

static inline uint16_t motif(uint32_t kind, uint32_t a, uint32_t b, uint32_t c, uint32_t d) {
    uint32_t sum = kind * 0x9e3779b1u + a * 0x85ebca6bu + b * 0xc2b2ae35u + c * 0x27d4eb2fu + d * 0x165667b1u;
    return (sum ^ sum >> 15) * 0x2c1b3c6du / (UINT32_MAX / MOTIFS + 1);
}

static inline int clamped(int number, int least, int most) {
    return number < least ? least : number > most ? most : number;
}

enum { ORIGIN_ROLE, SENDER_ROLE, LISTENER_ROLE, LISTENERS_ROLE };
enum { BROADCAST_SORT, ECHO_SORT, RELAYED_ECHO_SORT, SENT_SORT, MIXED_SORT, RELAYED_SORT, SORTS };
enum { LAST_ROUND = 5 };

typedef struct {
    Slots of_sort[SORTS], by_round[LAST_ROUND + 1]; /* the gates that have fired by then, without faults */
    uint8_t sort[SLOTS], round[SLOTS];
    uint8_t acting[SLOTS],
        roomy[SLOTS]; /* a signal's readers that send on it, and that hear over the least */
} Survey;

static inline void survey_gates(const Net *net, Survey *survey) {
    EACH_SLOT (slot, signals_of(net) & ~BROADCAST) {
        const Gate *gate = &net->gate[slot];
        int relays = 0;
        EACH_TERM (T, gate)
            relays += T->relay;
        int sort = gate->reads & BROADCAST ? ECHO_SORT + (gate->reads != BROADCAST)
                                           : SENT_SORT + (relays > 0) + (relays == gate->terms);
        survey->sort[slot] = sort, survey->of_sort[sort] |= one_slot(slot);
    }
    Slots fired = survey->by_round[0] = BROADCAST;
    for (int round = 1; round <= LAST_ROUND; survey->by_round[round++] = fired)
        EACH_SLOT (slot, signals_of(net) & ~fired) {
            survey->round[slot] = round;
            fired |= (Slots)gate_holds(&net->gate[slot], survey->by_round[round - 1]) << slot;
        }
}

static inline uint16_t *node_motifs(const Net *net, Survey *survey, int node, uint16_t *next) {
    const Group *group = &net->group;
    const Gate *delivery = &net->gate[delivery_of(net, node)];
    Slots heard = heard_at(net, node), own = signals_of(net) & net->own[node] & ~BROADCAST, acted_on = 0;
    int sends = 0, sorts = 0, shared = 0, degree = group->degree, count = count_of(heard);
    EACH_SLOT (slot, own)
        acted_on |= net->gate[slot].reads, sends += net->wiring.fan[slot], sorts |= 1 << survey->sort[slot];
    for (int other = 1; other < group->size; other++)
        shared = max(shared, other == node ? 0 : count_of(heard & net->wiring.hears[other]));
    bool is_many = node == group->size - 1 && group->copies > 1;
    int role = !node ? ORIGIN_ROLE : own ? SENDER_ROLE : LISTENER_ROLE + is_many;
    int excess = clamped(node ? count - degree : count, 0, 3), told = heard & BROADCAST;
    EACH_SLOT (slot, heard)
        survey->acting[slot] += acted_on >> slot & 1, survey->roomy[slot] += excess > 0;
    int early = count_of(heard & survey->by_round[1]), late = count_of(heard & ~survey->by_round[2]);
    *next++ = motif(0, role, excess, min(count_of(own), 3), told);
    *next++ = motif(1, role, excess, min(count_of(heard & ~delivery->reads), 4), 0);
    *next++ = motif(2, role, excess, min(count_of(heard & ~acted_on), 5), 0);
    *next++ = motif(3, role, excess, min(count - count_of(one_of_each(net, heard)), 3), 0);
    *next++ = motif(4, role, excess, delivery->terms, (delivery->reads & own) > 0);
    *next++ = motif(5, role, excess, min(3 * sends / degree, 8), 0);
    *next++ = motif(6, role, excess > 0, sorts, 0);
    *next++ = motif(7, role, excess > 0, min(count - shared, 3), told);
    *next++ = motif(8, role, (3 * early + degree - 1) / degree, (3 * late + degree - 1) / degree, 0);
    return next;
}

static inline uint16_t *gate_motifs(const Net *net, const Survey *survey, int slot, uint16_t *next) {
    const Group *group = &net->group;
    int faults = group->degree - group->trusted;
    EACH_TERM (T, &net->gate[slot]) {
        Slots inputs = T->from[0] | T->from[1];
        int use = net->deliveries >> slot & 1 ? 2 : T->relay, form = T->count[1] ? 2 : T->from[1] > 0;
        int count = T->count[0] + T->count[1], spare = count_of(T->from[0]) + count_of(T->from[1]) - count;
        int margin = count == 1 ? -2 : clamped(count - group->trusted + 1, -1, 4);
        int ages = (inputs & BROADCAST) + 2 * ((inputs & survey->by_round[1] & ~BROADCAST) > 0) +
                   4 * ((inputs & ~survey->by_round[1]) > 0);
        *next++ = motif(9, use, form, margin, clamped(spare - faults, -3, 2));
        *next++ = motif(10, use, margin, ages, (inputs & net->own[net->owner[slot]]) > 0);
    }
    return next;
}

static inline uint16_t *signal_motifs(const Net *net, const Survey *survey, int slot, uint16_t *next) {
    const Gate *gate = &net->gate[slot];
    int sort = survey->sort[slot], round = survey->round[slot], degree = net->group.degree;
    int fan = net->wiring.fan[slot], acting = survey->acting[slot], roomy = survey->roomy[slot];
    int reach = fan < 3 ? fan : 5 + clamped(fan - degree, -2, 2), apart = 3, mutual = 0;
    EACH_SLOT (other, signals_of(net) & ~one_slot(slot) & ~BROADCAST) {
        Slots reads = net->gate[other].reads;
        apart = min(apart, count_of((gate->reads ^ reads) & ~one_slot(slot) & ~one_slot(other)));
        mutual += reads >> slot & gate->reads >> other & 1;
    }
    Slots before = survey->by_round[round - 1], last_hears = heard_at(net, net->group.size - 1);
    *next++ = motif(11, sort, reach, net->group.copies > 1 && last_hears >> slot & 1, !net->owner[slot]);
    *next++ = motif(12, sort, min(acting, 4), min(fan - acting, 3), 0);
    *next++ = motif(13, min(roomy, 4), min(fan - roomy, 4), round > 1, 0);
    *next++ = motif(14, sort, gate->terms, clamped(count_of(gate->reads) - degree, -4, 2), 0);
    *next++ = motif(15, sort, apart, net->wiring.hears[net->owner[slot]] >> slot & 1, 0);
    *next++ = motif(16, round, reach, 0, 0);
    *next++ = motif(17, round, min(count_of(gate->reads & ~before), 4), min(mutual, 2), 0);
    return next;
}

/* Returns how many there are. */
static inline int list_motifs(const Net *net, uint16_t *motifs) {
    Survey survey = {0};
    uint16_t *next = motifs;
    Slots signals = signals_of(net);
    int degree = net->group.degree, senders = count_of(one_of_each(net, signals)), told = net->wiring.fan[0];
    survey_gates(net, &survey);
    for (int node = 0; node < net->group.size; node++)
        next = node_motifs(net, &survey, node, next);
    EACH_SLOT (slot, net->wiring.live & ~net->wiring.forced)
        next = gate_motifs(net, &survey, slot, next);
    EACH_SLOT (slot, signals & ~BROADCAST)
        next = signal_motifs(net, &survey, slot, next);
    for (int round = 1; round < LAST_ROUND; round++) {
        int fresh = count_of(survey.by_round[round] ^ survey.by_round[round - 1]);
        *next++ = motif(18, round, min(fresh, 3), clamped(fresh - degree, -2, 4), 0);
    }
    for (int sort = ECHO_SORT; sort < SORTS; sort++) {
        int count = count_of(survey.of_sort[sort]);
        *next++ = motif(19, sort, min(count, 3), clamped(count - degree, -2, 4), 0);
    }
    *next++ = motif(20, clamped(told - degree, -2, 5), min(senders - told, 6), 0, 0);
    *next++ = motif(21, min(count_of(signals) - senders, 12), 0, 0, 0);
    return next - motifs;
}

static float value_of(const Net *net) {
    const float *prices = net->tactics->motif_prices;
    uint16_t motifs[MOST_MOTIFS];
    float value = 0;
    for (int count = prices ? list_motifs(net, motifs) : 0; count--;)
        value += prices[motifs[count]];
    return value * net->tactics->trust;
}
