/* Plays many runs of a circuit at once, one in each lane of a vector: for who delivers, or for when. */

/* The adversary's choices in a run of the one value that can be delivered. They fit any wiring. */
typedef struct {
    Placement placement;
    Slots blocked;      /* the locks that another value takes, if it can reach them */
    Slots eager;        /* the FINAL signals that hear every unsure sender */
    Slots helps[NODES]; /* the unsure signals that a node's other rules hear */
} Scenario;

typedef struct {
    Lanes lying[NODES], correct[NODES], counted[NODES], blocked[SLOTS];
    Lanes heeds[NODES][NODES];       /* whom each node's FINAL signal hears */
    Lanes arrives[NODES][SLOTS + 1]; /* the spare one keeps the rows out of each other's cache sets */
} Block;

static void store_scenario(Block *block, int lane, int n, const Scenario *scenario) {
    Placement placement = scenario->placement;
    Slots correct = ~slots_of(placement.liars | placement.crashers);
    for (int node = 0; node < n; node++) {
        bool lies = placement.liars >> node & 1, is_correct = correct & own(node);
        Slots sure = is_correct ? correct & ~slots_of(placement.cut[node]) : ~(Slots)0;
        set_lane(&block->lying[node], lane, lies), set_lane(&block->correct[node], lane, is_correct);
        set_lane(&block->counted[node], lane, placement.uniform ? !lies : is_correct);
        for (int sender = 0; sender < n; sender++)
            set_lane(&block->heeds[node][sender], lane, sure & own(sender) || scenario->eager & own(node));
        for (int slot = 0; slot < KINDS * n; slot++)
            set_lane(&block->arrives[node][slot], lane, (sure | scenario->helps[node]) >> slot & 1);
    }
    EACH (slot, LOCKED)
        set_lane(&block->blocked[slot], lane, scenario->blocked >> slot & 1);
}

/* Where another value can take each lock. A lying origin is taken to reach every AUTHENTIC signal. */
static inline void contest(const Block *block, const Circuit *circuit, Lanes *contested) {
    Slots sent = circuit->version.sent;
    Lanes forgeable = circuit->network->is_signed ? block->lying[0] : ~(Lanes){0};
    EACH (slot, sent)
        contested[slot] = (forgeable & block->lying[slot / KINDS]) |
                          (slot % KINDS == AUTHENTIC ? block->lying[0] : (Lanes){0});
    EACH (slot, sent & of_kind(HEARD)) {
        Slots sources = rule_at(circuit, slot)->when.reads;
        for (Slots seen = 0, fresh; (fresh = sources & of_kind(HEARD) & ~seen); seen |= fresh)
            EACH (source, fresh)
                sources |= rule_at(circuit, source)->when.reads;
        EACH (source, sources)
            contested[slot] |= contested[source];
    }
}

static inline void deliver(const Block *block, const Circuit *circuit, const Lanes *fired, int node,
                           Lanes *result) {
    const Rule *rule = rule_at(circuit, KINDS * node + FINAL);
    Lanes inputs[SLOTS];
    EACH (slot, rule->when.reads)
        inputs[slot] = fired[slot] & block->heeds[node][slot / KINDS];
    apply(rule, inputs, result);
    *result &= fired[KINDS * node + UNIQUE];
}

/* Finds the signals that are sent in each lane, and the lanes in which validity or totality is `broken`. */
WIDE static void replay(const Block *block, const Circuit *circuit, const Wiring *wiring, Lanes *fired,
                        Lanes *broken) {
    int n = circuit->network->n;
    Slots sent = circuit->version.sent & ~BROADCAST;
    Lanes contested[SLOTS], inputs[SLOTS], now, change;
    contest(block, circuit, contested);
    EACH (slot, circuit->version.derived)
        fired[slot] = block->lying[slot / KINDS];
    fired[0] = ~(Lanes){0};
    for (Slots news = 0, first = ~(Slots)0; news | first; first = 0)
        for (int node = 0; node < n; node++) {
            bool is_due = wiring->heard[node] & (news | first);
            news &= ~own(node); /* every node has seen their last change by now */
            if (!is_due) continue;
            Lanes unique;
            EACH (slot, wiring->heard[node])
                inputs[slot] = fired[slot] & block->arrives[node][slot];
            apply(rule_at(circuit, KINDS * node + UNIQUE), inputs, &unique);
            change = unique & ~fired[KINDS * node + UNIQUE], fired[KINDS * node + UNIQUE] |= unique;
            EACH (slot, sent & own(node) & ~of_kind(UNIQUE)) {
                if (slot % KINDS == FINAL) {
                    deliver(block, circuit, fired, node, &now);
                } else {
                    apply(rule_at(circuit, slot), inputs, &now);
                    now = unique | (now & ~(contested[slot] & block->blocked[slot]));
                }
                change |= now & ~fired[slot], fired[slot] |= now;
            }
            news |= any_lane(&change) ? own(node) & sent : 0;
        }
    Lanes starved = {0}, witnessed = block->correct[0];
    for (int node = circuit->network->sure_of_itself; node < n; node++) {
        deliver(block, circuit, fired, node, &now);
        starved |= block->correct[node] & ~now, fired[KINDS * node + FINAL] |= now;
    }
    change = starved & ~witnessed;
    for (int node = any_lane(&change) ? 0 : n; node < n; node++) {
        apply(rule_at(circuit, KINDS * node + FINAL), fired, &now);
        witnessed |= now & fired[KINDS * node + UNIQUE] & block->counted[node];
    }
    *broken = starved & witnessed;
}

/* Returns one of the `value`s. Without AVX-512, a copy of it would be made in parts that stall its reader. */
static inline const Times *time_rule(const Rule *rule, const Times *arrivals, Times *value) {
    EACH_TIME (lane)
        value[0].at[lane] = NEVER, value[1].at[lane] = 0;
    for (int i = 0; i < rule->steps; i++)
        for (size_t part = 0; part < sizeof(Times) / sizeof(SomeTimes); part++) {
            SomeTimes low = value[rule->step[i].low].parts[part],
                      high = value[rule->step[i].high].parts[part];
            SomeTimes input = arrivals[rule->step[i].input].parts[part],
                      both = high ^ ((high ^ input) & (input > high));
            value[i + 2].parts[part] = low ^ ((low ^ both) & (both < low));
        }
    return &value[rule->root];
}

/* When the `timed` signals are sent, which must include all that are heard. Also when each node delivers, or
 * 0 where it is silent. */
WIDE static void time_circuit(const Clocks *clocks, const Circuit *circuit, const Wiring *wiring, Slots timed,
                              Times *restrict fired, Times *restrict delivered) {
    const Network *network = circuit->network;
    Slots sent = timed & ~BROADCAST;
    Times arrivals[SLOTS], values[2][MOST_STEPS + 2];
    EACH (slot, sent | BROADCAST)
        EACH_TIME (lane)
            fired[slot].at[lane] = slot ? NEVER : 0;
    for (Slots news = 0, first = BROADCAST; news | first; first = 0)
        for (int node = 0; node < network->n; node++) {
            bool is_due = wiring->heard[node] & (news | first) && sent & own(node);
            news &= ~own(node);
            if (!is_due) continue;
            EACH (slot, wiring->heard[node])
                arrive(clocks, node, slot / KINDS, fired + slot, network->delay[node][slot / KINDS],
                       arrivals + slot);
            const Times *unique = time_rule(rule_at(circuit, KINDS * node + UNIQUE), arrivals, values[0]);
            int16_t change = 0;
            Times changes = {0};
            EACH (slot, sent & own(node)) {
                int kind = slot % KINDS;
                const Times *now =
                    kind == UNIQUE ? unique : time_rule(rule_at(circuit, slot), arrivals, values[1]);
                const Times *relay = kind < UNIQUE ? unique : now, *silent = &clocks->silent[node];
                EACH_TIME (lane) {
                    int16_t time = later(sooner(now->at[lane], relay->at[lane]), silent->at[lane]);
                    changes.at[lane] |= time ^ fired[slot].at[lane], fired[slot].at[lane] = time;
                }
            }
            EACH_TIME (lane)
                change |= changes.at[lane];
            news |= change ? own(node) & sent : 0;
        }
    for (int node = 0; node < network->n; node++) {
        EACH (slot, wiring->heard[node])
            arrive(clocks, node, slot / KINDS, fired + slot, network->delay[node][slot / KINDS],
                   arrivals + slot);
        const Times *now = time_rule(rule_at(circuit, KINDS * node + FINAL), arrivals, values[0]);
        int16_t counts = node || !network->sure_of_itself ? -1 : 0;
        EACH_TIME (lane)
            delivered[node].at[lane] = now->at[lane] & counts & -!clocks->silent[node].at[lane];
    }
}
