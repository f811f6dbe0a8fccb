/* The sweep: a look ahead through every way to answer a state's questions about sends, a vector of them at a
   time. It can only show that none leads to a violation. docs/internals/checker.md gives the argument. */

#define MAX_BATCHES 1024
#define MAX_WAITING (LANES * 32)
#define STATES_PER_BATCH 4 /* a batch takes about as long as expanding this many states */

typedef struct {
    Lanes sent[MAX_WIRES], delivers[MAX_NODES];
} Reach;

typedef struct {
    Lanes fate[2][MAX_WIRES], contested[MAX_WIRES];
    Reach forged, least, most;
    Lanes suits[MAX_NODES][MAX_HELPS]; /* where each of a node's helps suits its answers */
} Batch;

/* Adds to what holds at a node all that would with a help that suits its answers. */
INLINE void add_suited(const Gate *gate, Counts counts, const Lanes *suits, Lanes *holding) {
    Lanes more[MAX_WIRES + 1];
    for (int help = 0; help < gate->helps; help++) {
        find_holding(gate, counts, &gate->help[help], 0, more);
        holding[DELIVERS] |= more[DELIVERS] & suits[help];
        EACH_WIRE (wire, gate->own)
            holding[wire] |= more[wire] & suits[help];
    }
}

/* Adds to `reach` until no rule does. Nodes outside `helped` hear only their sure senders, or with `suits`,
   also the faulty messages that it allows. */
INLINE void reach_out(const Circuit *circuit, const Choices *choices, int value, Nodes helped,
                      Lanes (*suits)[MAX_HELPS], const Lanes *barred, Reach *reach) {
    Counts counts;
    Lanes holding[MAX_WIRES + 1];
    for (Nodes stale = circuit->live; stale;)
        EACH (node, circuit->live) {
            if (!has(stale, node)) continue;
            stale &= ~only(node);
            const Gate *gate = &circuit->gate[node];
            count_mail(circuit, gate, reach->sent,
                       has(helped, node) ? circuit->live : ~unsure_at(choices, node), counts);
            find_holding(gate, counts,
                         has(helped, node) && choices->sources[value] ? &gate->lies : gate->help, value,
                         holding);
            if (suits && !has(helped, node)) add_suited(gate, counts, suits[node], holding);
            reach->delivers[node] = holding[DELIVERS];
            Wires news = 0;
            EACH_WIRE (wire, gate->own) {
                Lanes more = holding[wire] & ~barred[wire] & ~reach->sent[wire];
                reach->sent[wire] |= more;
                news |= (Wires)any_lane(&more) << wire;
            }
            EACH (receiver, news ? circuit->live : 0)
                stale |= (Nodes)((circuit->gate[receiver].hears & news) != 0) << receiver;
        }
}

INLINE void bound_batch(const Circuit *circuit, const Choices *choices, Batch *batch) {
    Lanes zero_lock[MAX_WIRES];
    for (int wire = 0; wire < circuit->wires; wire++) {
        Wires lock = circuit->sends >> wire & 1 ? circuit->same_lock[wire] : 0;
        zero_lock[wire] = ANY_OF(batch->fate[PROMISED], lock & circuit->sends);
        batch->forged.sent[wire] = batch->most.sent[wire] = (Lanes){0};
        batch->least.sent[wire] = batch->fate[PROMISED][wire];
    }
    reach_out(circuit, choices, 1, ALL_NODES, NULL, zero_lock, &batch->forged);
    for (int wire = 0; wire < circuit->wires; wire++) {
        Wires lock = circuit->sends >> wire & 1 ? circuit->same_lock[wire] : 0;
        batch->contested[wire] = ANY_OF(batch->forged.sent, lock) & ~zero_lock[wire];
    }
    reach_out(circuit, choices, 0, choices->helped, NULL, batch->contested, &batch->least);
    reach_out(circuit, choices, 0, ALL_NODES, NULL, batch->fate[NEVER], &batch->most);
}

/* A correct node ends with one set of faulty messages, which must suit all its answers. Narrows its bounds on
   delivery to such sets, and `alive` to the lanes that have one. */
INLINE void try_helps(const Circuit *circuit, const Choices *choices, uint32_t node, Batch *batch,
                      Lanes *alive) {
    const Gate *gate = &circuit->gate[node];
    Counts fewest, most;
    Lanes must[MAX_WIRES + 1], may[MAX_WIRES + 1], suited = {0}, starves = {0}, delivers = {0};
    count_mail(circuit, gate, batch->least.sent, ~unsure_at(choices, node), fewest);
    count_mail(circuit, gate, batch->most.sent, ~unsure_at(choices, node), most);
    for (const Extra *help = gate->help; help < gate->help + gate->helps; help++) {
        find_holding(gate, fewest, help, 0, must);
        find_holding(gate, most, help, 0, may);
        Lanes suits = ~(Lanes){0};
        EACH_WIRE (wire, gate->own) {
            suits &= may[wire] | ~batch->fate[PROMISED][wire];
            suits &= ~(must[wire] & batch->fate[NEVER][wire] & ~batch->contested[wire]);
        }
        suited |= batch->suits[node][help - gate->help] = suits;
        starves |= suits & ~must[DELIVERS];
        delivers |= suits & may[DELIVERS];
    }
    *alive &= suited;
    batch->least.delivers[node] |= ~starves;
    batch->most.delivers[node] &= delivers;
}

/* The lanes in which the bounds leave room for a violation. */
INLINE void judge_batch(const Circuit *circuit, const Choices *choices, Batch *batch, Lanes *alive) {
    *alive = ~(Lanes){0};
    for (int wire = 0; wire < circuit->wires; wire++) {
        *alive &= ~(batch->least.sent[wire] & batch->fate[NEVER][wire]);
        *alive &= batch->most.sent[wire] | ~batch->fate[PROMISED][wire];
    }
    EACH (node, circuit->tried)
        try_helps(circuit, choices, node, batch, alive);
    if (!(choices->correct & ORIGIN)) *alive &= ANY_OF(batch->most.delivers, choices->counted);
    Lanes left_out = {0};
    EACH (node, choices->correct)
        left_out |= ~batch->least.delivers[node];
    *alive &= choices->consistency ? ANY_OF(batch->forged.delivers, choices->counted) : left_out;
}

/* Turns a set of 64 wires for each lane into a set of lanes for each wire, or back. */
INLINE void transpose(Lanes rows[64]) {
    uint64_t low = 0xffffffff;
    for (int half = 32; half; half /= 2, low ^= low << half)
        for (int row = 0; row < 64; row = (row + half + 1) & ~half) {
            Lanes swapped = (rows[row] >> half ^ rows[row + half]) & low;
            rows[row] ^= swapped << half;
            rows[row + half] ^= swapped;
        }
}

/* Puts first the wires that can fire in the earliest round, and among those the ones that most senders hear.
   The `deferred` wires come after those, and last the ones that only forward. */
INLINE void rank_wires(const Circuit *circuit, Wires deferred, int *order) {
    Counts counts;
    Lanes sent[MAX_WIRES] = {0}, holding[MAX_WIRES + 1];
    int lateness[MAX_WIRES] = {0};
    for (bool grew = true; grew;) {
        EACH (node, circuit->live) {
            count_mail(circuit, &circuit->gate[node], sent, circuit->live, counts);
            find_holding(&circuit->gate[node], counts, &circuit->gate[node].lies, 0, holding);
        }
        grew = false;
        for (int wire = 0; wire < circuit->wires; wire++) {
            grew |= holding[wire][0] != sent[wire][0];
            sent[wire] = holding[wire];
            lateness[wire] += sent[wire][0] ? 0 : 2 * MAX_NODES;
        }
    }
    for (int wire = 0, place; wire < circuit->wires; wire++) {
        lateness[wire] +=
            (circuit->weighty >> wire & 1 ? (int)(deferred >> wire & 1) : 2) * 4 * MAX_NODES * MAX_WIRES;
        EACH (node, circuit->live)
            lateness[wire] -= circuit->gate[node].own && circuit->gate[node].hears >> wire & 1;
        for (place = wire; place && lateness[order[place - 1]] > lateness[wire]; place--)
            order[place] = order[place - 1];
        order[place] = wire;
    }
}

/* Marks the wire to ask about next in each of the lanes `alive`, and leaves in it those that have none. A
   node's second wire of one type adds few messages, if any, so it waits for a second pass, as does one that
   only forwards. */
INLINE void pick_questions(const Circuit *circuit, const Batch *batch, const int *order, Lanes *alive,
                           Lanes *asked) {
    EACH (seconds_too, BOTH)
        for (const int *wire = order; wire < order + circuit->wires; wire++) {
            if (!seconds_too && !(circuit->weighty >> *wire & 1)) continue;
            Wires rivals = seconds_too ? one_wire(*wire) : circuit->same_lock[*wire];
            Lanes open = *alive & batch->most.sent[*wire] & ~ANY_OF(batch->least.sent, rivals);
            if (circuit->helped >> *wire & 1) open &= batch->contested[*wire];
            asked[*wire] |= open;
            *alive &= ~open;
        }
}

/* Marks each lane's next question. Returns false if one has none, and yet may hold a violation. Such a lane
   often has promises that only keep each other, so `most` is first worked out again with the suited helps. */
INLINE bool settle_batch(const Circuit *circuit, const Choices *choices, const int *order, Batch *batch,
                         Lanes *asked) {
    bound_batch(circuit, choices, batch);
    for (bool again = false;; again = true) {
        Lanes alive;
        memset(asked, 0, MAX_WIRES * sizeof(Lanes));
        judge_batch(circuit, choices, batch, &alive);
        pick_questions(circuit, batch, order, &alive, asked);
        if (again || !any_lane(&alive)) return !any_lane(&alive);
        memset(batch->most.sent, 0, sizeof batch->most.sent);
        reach_out(circuit, choices, 0, ~circuit->tried, batch->suits, batch->fate[NEVER], &batch->most);
    }
}

/* Puts both answers to the question about a wire in the places from `count` on. Returns the new count. */
static inline size_t add_answers(Wires waiting[2][MAX_WAITING], size_t count, Wires promised, Wires never,
                                 Wires asked) {
    EACH (answer, BOTH) {
        waiting[PROMISED][count] = promised | (answer == PROMISED ? asked : 0);
        waiting[NEVER][count++] = never | (answer == NEVER ? asked : 0);
    }
    return count;
}

/* Whether no way to answer the open questions about sends leaves room for a violation. False if it cannot
   tell. Adds its time to `swept`. */
WIDE static bool swept_clean(const Space *space, const Choices *choices, uint64_t *swept) {
    Circuit circuit;
    Batch batch;
    Wires waiting[2][MAX_WAITING], answers[2][LANES], decided[2] = {0, 0};
    int order[MAX_WIRES];
    if (!build_circuit(space, choices, &circuit, decided) || !circuit.wires) return false;
    rank_wires(&circuit, space->order[branch_of(choices)] & RELAYS_FIRST ? circuit.sends : 0, order);
    *swept += STATES_PER_BATCH; /* for all of this so far */
    /* The first batch is filled with every way to answer the first few questions. */
    size_t count = 1;
    waiting[PROMISED][0] = decided[PROMISED];
    waiting[NEVER][0] = decided[NEVER];
    for (const int *wire = order; wire < order + circuit.wires && count < LANES; wire++) {
        if ((decided[PROMISED] | decided[NEVER]) >> *wire & 1) continue;
        for (size_t lane = count; lane--;)
            add_answers(waiting, 2 * lane, waiting[PROMISED][lane], waiting[NEVER][lane], one_wire(*wire));
        count *= 2;
    }
    for (int batches = 0; count; batches++) {
        if (batches == MAX_BATCHES || count + LANES > MAX_WAITING) return false;
        *swept += STATES_PER_BATCH;
        size_t taken = count < LANES ? count : LANES;
        count -= taken;
        EACH (fate, BOTH) {
            memset(answers[fate], 0xff, sizeof answers[fate]); /* a spare lane contradicts itself */
            memcpy(answers[fate], waiting[fate] + count, taken * sizeof(Wires));
            for (int first = 0; first < circuit.wires; first += 64) {
                for (int lane = 0; lane < LANES; lane++)
                    batch.fate[fate][first + lane / 4][lane % 4] = (uint64_t)(answers[fate][lane] >> first);
                transpose(batch.fate[fate] + first);
            }
        }
        Lanes asked[MAX_WIRES];
        if (!settle_batch(&circuit, choices, order, &batch, asked)) return false;
        for (int first = 0; first < circuit.wires; first += 64) {
            transpose(asked + first);
            for (size_t lane = 0; lane < taken; lane++)
                if (asked[first + lane / 4][lane % 4])
                    count = add_answers(waiting, count, answers[PROMISED][lane], answers[NEVER][lane],
                                        (Wires)asked[first + lane / 4][lane % 4] << first);
        }
    }
    return true;
}
