/* Plays the runs in which every correct node must deliver: for whether it does, and for when. */

/* The gates that matter: each delivery, and all of a member's. */
static inline Slots gates_of(const Network *network, const Committee *committee) {
    unsigned nodes = (1 << network->n) - 1;
    return (slots_of(nodes) & of_kind(FINAL)) | (slots_of(committee->members) & of_kind(UNIQUE)) |
           votes_of(committee);
}

static inline const Gate *gate_at(const Plan *plan, int slot) {
    return &plan->gate[slot / KINDS][slot % KINDS];
}

/* 0 if every correct node delivers in each case of the block, while the faulty ones are silent. Otherwise it
   counts the gates that do not fire, once for each case. */
static inline int lack_in(const Plan *plan, const Sorts *sorts, Slots gates, bool relays_votes,
                          const Block *block, int64_t *work) {
    Lanes sent[SLOTS];
    memcpy(sent, block->least, sizeof sent);
    EACH (slot, sorts->votes & sorts->forwarded) /* a vote for another value may have taken its lock */
        sent[slot] &= ~lying_in(block, 0);
    for (bool has_grown = true; has_grown && gates & of_kind(FINAL);) {
        Lanes news = {0};
        for (int kind = VOTE; kind <= FINAL; kind++)
            EACH (slot, gates & of_kind(kind)) {
                Lanes lacking = correct_in(block, slot / KINDS) & ~sent[slot];
                Lanes fresh = lacking & firing(gate_at(plan, slot), ~(Slots)0, sent, &plan->wiring, false);
                sent[slot] |= fresh, news |= fresh, lacking ^= fresh, *work += gate_at(plan, slot)->terms;
                if (kind == UNIQUE && relays_votes) sent[slot - UNIQUE + VOTE] |= fresh;
                if (kind == VOTE) lacking &= sent[0];
                gates ^= (Slots)!any_lane(&lacking) << slot;
            }
        has_grown = any_lane(&news);
    }
    int lack = 0;
    EACH (slot, gates & of_kind(FINAL) ? gates : 0) {
        Lanes lacking = correct_in(block, slot / KINDS) & ~sent[slot];
        if (slot % KINDS == VOTE) lacking &= sent[0];
        for (int word = 0; word < WORDS; word++)
            lack += size_of(lacking[word]);
    }
    return lack;
}

/* Lowers `soonest` to when the term's count of inputs has reached the node. */
static inline void time_term(const Network *network, const Clocks *clocks, const Wiring *wiring,
                             const Term *term, int node, const Times *fired, Times *soonest) {
    Times first[MOST_COUNT];
    int known = 0;
    EACH (slot, term->inputs) {
        int from = wiring->source[slot], by = slot / KINDS;
        Times time;
        arrive(clocks, by, from / KINDS, &fired[from], network->delay[by][from / KINDS], &time);
        EACH_TIME (lane)
            time.at[lane] = later(sooner(time.at[lane], NEVER), fired[slot].at[lane]);
        arrive(clocks, node, by, &time, network->delay[node][by], &time);
        for (int place = 0; place < known; place++)
            EACH_TIME (lane) {
                int16_t kept = first[place].at[lane], other = time.at[lane];
                first[place].at[lane] = sooner(kept, other), time.at[lane] = later(kept, other);
            }
        if (known < term->count) first[known++] = time;
    }
    EACH_TIME (lane)
        soonest->at[lane] = sooner(soonest->at[lane], first[known - 1].at[lane]);
}

/* When each node delivers under each of the silent sets, or 0 where it is silent. */
static inline void time_plan(const Network *network, const Committee *committee, const Plan *plan,
                             const Clocks *clocks, Times *delivered, int64_t *work) {
    Slots gates = gates_of(network, committee), sources[SLOTS];
    const Times *silent = clocks->silent;
    Times fired[SLOTS];
    for (int slot = 0; slot < KINDS * network->n; slot++)
        EACH_TIME (lane)
            fired[slot].at[lane] = gates >> slot & 1 ? NEVER : silent[slot / KINDS].at[lane];
    EACH (slot, gates) {
        sources[slot] = slot % KINDS == VOTE ? one(slot - VOTE + UNIQUE) : 0;
        EACH (input, inputs_of(gate_at(plan, slot)))
            sources[slot] |= one(plan->wiring.source[input]);
    }
    for (Slots news = BROADCAST; news; news &= ~BROADCAST)
        for (int kind = VOTE; kind <= FINAL; kind++)
            EACH (slot, gates & of_kind(kind)) {
                if (!(sources[slot] & (news &= ~one(slot)))) continue;
                const Gate *gate = gate_at(plan, slot);
                Times now = fired[kind == VOTE && committee->relays_votes ? slot - VOTE + UNIQUE : slot];
                for (int index = 0; index < gate->terms; index++, *work += 3)
                    time_term(network, clocks, &plan->wiring, &gate->term[index], slot / KINDS, fired, &now);
                int16_t change = 0;
                EACH_TIME (lane) {
                    now.at[lane] = later(now.at[lane], silent[slot / KINDS].at[lane]);
                    change |= now.at[lane] ^ fired[slot].at[lane];
                }
                fired[slot] = now, news |= (Slots)(change != 0) << slot;
            }
    for (int node = 0; node < network->n; node++)
        EACH_TIME (lane)
            delivered[node].at[lane] = silent[node].at[lane] ? 0 : fired[KINDS * node + FINAL].at[lane];
    if (network->sure_of_itself) delivered[0] = (Times){0};
}
