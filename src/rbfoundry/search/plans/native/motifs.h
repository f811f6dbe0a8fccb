/* The patterns of a wiring that the learned policy puts a value on. None names a node or a size. */

/* It adds up the motifs' weights, or counts them. */
typedef struct {
    const float *weights;
    float *counts, worth;
} Tally;

static inline void tally(Tally *t, int trait, int value) {
    if (t->counts)
        t->counts[TRAIT_VALUES * trait + value]++;
    else
        t->worth += t->weights[TRAIT_VALUES * trait + value];
}

/* One of 8: how many votes of others the node hears, or how few it misses. */
static inline int part_in_vote(Slots votes, Slots heard, int node) {
    int missed = size_of(votes & ~heard), counted = size_of(votes & heard & ~own(node));
    return counted > 1 && missed < 3 ? 7 - missed : capped(counted, 4);
}

/* One of 4: none, a few, all but one, or all. */
static inline int extent(unsigned some, unsigned all) {
    return some & all ? 3 - capped(size_of(all & ~some), 2) : 0;
}

static inline void tally_node(Tally *t, const Circuit *circuit, Slots votes, Slots all_heard, int node) {
    Slots heard = all_heard & ~own(node), far = heard & ~circuit->near[node];
    unsigned writers = owners(heard), sites = 0;
    int role = 8 * (circuit->voters >> node & 1) + part_in_vote(votes, all_heard, node);
    EACH (slot, heard)
        tally(t, MOTIF_MESSAGE, 2 * sort_of_message(circuit, node, slot) + (circuit->near[node] & 1));
    for (Slots left = far; left; left &= ~circuit->near[__builtin_ctzll(left) / KINDS])
        sites++;
    tally(t, MOTIF_FAR, 8 * role + capped(size_of(far & ~votes), 7));
    tally(t, MOTIF_DOUBLES, 8 * role + capped(size_of(heard) - size_of(writers), 7));
    tally(t, MOTIF_KINDS,
          8 * role + !(heard & of_kind(HEARD)) + 2 * !(heard & of_kind(UNIQUE)) +
              4 * !(heard & of_kind(FINAL)));
    tally(t, MOTIF_SOURCES,
          20 * capped(size_of(owners(far)), 5) + 4 * capped(sites, 4) +
              extent(writers, circuit->network->near[node] ^ 1 << node));
}

static inline void tally_signal(Tally *t, const Circuit *circuit, const Wiring *wiring, int slot) {
    const uint16_t *near = circuit->network->near;
    unsigned readers = 0, sender = slot / KINDS, sites = 0;
    for (int node = 0; node < NODES; node++)
        readers |= (wiring->heard[node] >> slot & 1) << node;
    if (!(readers &= ~(1 << sender))) return;
    unsigned far = readers & ~near[sender], sort = sort_of(circuit, slot);
    for (unsigned left = far; left; left &= ~near[__builtin_ctz(left)])
        sites++;
    tally(t, MOTIF_FAN,
          12 * sort + 4 * capped(size_of(far), 2) + extent(readers, near[sender] ^ 1 << sender));
    tally(t, MOTIF_REPEATS, 12 * sort + 4 * capped(size_of(far) - sites, 2) + capped(sites, 3));
}

/* The motifs that depend on what these nodes hear, if only these signals' readers change. */
static inline float tally_motifs(Tally t, const Circuit *circuit, const Wiring *wiring, unsigned nodes,
                                 Slots signals) {
    Slots votes = slots_of(circuit->voters) & of_kind(AUTHENTIC), sent = 0;
    for (int node = 0; node < NODES; node++)
        sent |= wiring->heard[node];
    EACH (node, nodes)
        tally_node(&t, circuit, votes, wiring->heard[node], node);
    EACH (slot, signals)
        tally_signal(&t, circuit, wiring, slot);
    EACH (node, nodes | owners(signals))
        tally(&t, MOTIF_SENDS,
              64 * (circuit->voters >> node & 1) + 8 * part_in_vote(votes, wiring->heard[node], node) +
                  (sent >> (KINDS * node + 1) & 7));
    return t.worth;
}
