/* What the learned policy sees of an edit and of a placement. No feature names a node or a size.

   A feature is a value of a trait, and a score is the sum of the weights of a few features. */

enum { TRACES = 4, MEMO_SIZE = 1 << 14, MOST_PLACEMENTS = 1 << 12 };

/* What has come of the edits that took one message away, or added it. */
typedef struct {
    Slots remedies[TRACES]; /* for the last runs that beat its loss, the signals that could stand in for it */
    uint8_t starving;       /* a bit for each: whether the run left out the message's receiver */
    uint8_t traces, next_trace;
} History;

/* What came of one edit when it was last tried. */
typedef struct {
    uint16_t check, refusals;
    int tried;
    float slack;
} Memo;

typedef struct {
    History history[NODES][SLOTS];
    Memo memo[MEMO_SIZE];
    struct {
        int misses, hits;
    } audits[MOST_PLACEMENTS];
    int misses;                                /* the audits since one found a flaw */
    Flaw flaw;                                 /* the last that an edit was aimed at */
    Flaw exposed;                              /* the last that refuted an edit */
    unsigned culprits;                         /* the faulty nodes of the last audit that found a flaw */
    uint64_t hash;                             /* of the edit on trial */
    unsigned losers, old_senders, new_senders; /* and the nodes whose messages it changes */
    Rng rng;                                   /* only for choosing samples */
} Adviser;

static inline int capped(int number, int most) {
    return number < 0 ? 0 : number < most ? number : most;
}

/* 0, 1, 2 for 2 and 3, 3 for 4 to 7, and so on. */
static inline int magnitude(unsigned number, int most) {
    return capped(63 - __builtin_clzll(2 * (uint64_t)number + 1), most);
}

static inline void show(Sample *sample, int trait, int value) {
    sample->feature[sample->size] = TRAIT_VALUES * trait + value;
    sample->size += sample->size < MOST_FEATURES - 1;
}

static inline float score(const Sample *sample, const float *weights) {
    float sum = 0;
    for (int index = 0; index < sample->size; index++)
        sum += weights[sample->feature[index]];
    return sum;
}

/* Each sample is as likely as any other to be kept. */
static inline void offer(Adviser *adviser, Samples *samples, const Sample *sample, bool success) {
    int place = samples->seen < SAMPLES ? samples->seen : rng_below(&adviser->rng, samples->seen + 1);
    if (place < SAMPLES) samples->kept[place] = *sample, samples->kept[place].success = success;
    samples->seen++;
}

/* One of 9: the broadcast, or a kind from a voter or from another node. */
static inline int sort_of(const Circuit *circuit, int slot) {
    return slot ? 1 + slot % KINDS + KINDS * (circuit->voters >> slot / KINDS & 1) : 0;
}

/* One of 36. */
static inline int sort_of_message(const Circuit *circuit, int node, int slot) {
    return 4 * sort_of(circuit, slot) + 2 * (circuit->near[node] >> slot & 1) + (circuit->voters >> node & 1);
}

/* `room` is 0 if the edit must mend a flaw, 1 if it may make none, and 2 or 3 if it may. */
static inline void show_loss(const Adviser *adviser, const Circuit *circuit, int node, int slot, Slots added,
                             int room, Sample *sample) {
    const History *history = &adviser->history[node][slot];
    int amends = !added ? 0 : added & own(slot / KINDS) ? 1 : 2, unmet[2] = {0, 0};
    for (int trace = 0; trace < history->traces; trace++)
        unmet[history->starving >> trace & 1] += !(added & history->remedies[trace]);
    show(sample, LOSS_SORT, 3 * sort_of_message(circuit, node, slot) + amends);
    show(sample, LOSS_TRACES, 25 * room + 5 * unmet[0] + unmet[1]);
    show(sample, LOSS_REMEDIES, 12 * (history->traces - unmet[0] - unmet[1]) + 4 * amends + room);
    if (!added) return;
    int other = __builtin_ctzll(amends == 1 ? added & own(slot / KINDS) : added);
    show(sample, amends == 1 ? CHANGE_OF_KIND : CHANGE_OF_SENDER,
         9 * sort_of(circuit, slot) + sort_of(circuit, other));
}

static inline void show_gain(const Adviser *adviser, const Circuit *circuit, int node, int slot, Slots kept,
                             bool replaces, int room, Sample *sample) {
    const Flaw *flaw = &adviser->flaw;
    int novelty = 2 * (circuit->version.sent >> slot & 1) + !(kept & own(slot / KINDS));
    int fate = (flaw->starved >> node & 1) + 2 * (flaw->witnesses >> node & 1);
    int use = (flaw->sent >> slot & 1) + 2 * (flaw->unsent >> slot & 1);
    show(sample, GAIN_SORT, 2 * sort_of_message(circuit, node, slot) + replaces);
    show(sample, GAIN_NOVELTY, 8 * sort_of(circuit, slot) + 2 * novelty + replaces);
    if (!room) show(sample, GAIN_FLAW, 8 * fate + 2 * use + replaces);
}

/* `slack` is the number of new flaws that the edit could pay for. True if it changes a message between sites.
 */
static bool show_edit(Adviser *adviser, const Editor *e, const Progress *progress, float slack,
                      Sample *sample) {
    int now = progress->accepted, room = (slack >= 0) + (slack >= 1) + (slack >= 2);
    int poorer = 0, richer = 0, fewer_writers = 0;
    Slots far = 0, lost = 0, gained = 0;
    Rng hash = {0};
    sample->size = adviser->losers = 0;
    EACH (node, e->edited) {
        Slots old = progress->now.heard[node], new = e->wiring.heard[node];
        EACH (slot, old & ~new)
            show_loss(adviser, e->circuit, node, slot, new & ~old, room, sample);
        EACH (slot, new & ~old)
            show_gain(adviser, e->circuit, node, slot, old & new, old & ~new, room, sample);
        poorer += size_of(new)<size_of(old), richer += size_of(new)> size_of(old);
        fewer_writers += size_of(owners(new)) < size_of(owners(old));
        far |= (old ^ new) & ~e->circuit->near[node], lost |= old & ~new, gained |= new & ~old;
        adviser->losers |= ((old & ~new) != 0) << node;
        Slots flips = 0;
        EACH (slot, own(node))
            flips = 3 * flips + (progress->now.flipped[slot] ^ e->wiring.flipped[slot]);
        hash.state += node, hash.state = rng_next(&hash) + (new - old) + 0x2545f4914f6cdd1d * flips;
    }
    adviser->hash = rng_next(&hash), adviser->old_senders = owners(lost),
    adviser->new_senders = owners(gained);
    int shape = !lost ? 0 : !poorer ? 1 : 2 + !!fewer_writers, flaws = magnitude(progress->flaws, 7);
    int level = slack < 0 ? 7 - magnitude(fminf(-4 * slack, 999), 7) : 8 + magnitude(fminf(slack, 999), 7);
    const Memo *memo = &adviser->memo[adviser->hash % MEMO_SIZE];
    show(sample, EDIT_KIND, 8 * e->kind + 2 * capped(e->edits - 1, 3) + !far);
    show(sample, EDIT_ROOM, 8 * e->kind + 2 * room + !flaws);
    show(sample, EDIT_SLACK, 8 * level + 2 * shape + !richer);
    show(sample, EDIT_FLAWS, 8 * level + flaws);
    if (memo->check == adviser->hash >> 48)
        show(sample, EDIT_MEMO,
             8 * magnitude(now - memo->tried, 15) + 2 * capped(memo->refusals, 3) +
                 (floorf(slack) > floorf(memo->slack)));
    return far;
}

/* After the trial of the edit that was last shown. The `flaw` is a run that beat it, or NULL. */
static void recall_edit(Adviser *adviser, const Editor *e, const Progress *progress, float slack,
                        bool accepted, const Flaw *flaw) {
    Memo *memo = &adviser->memo[adviser->hash % MEMO_SIZE];
    int refusals = accepted ? 0 : memo->check == adviser->hash >> 48 ? capped(memo->refusals + 1, 3) : 1;
    *memo = (Memo){adviser->hash >> 48, refusals, progress->accepted, slack};
    if (flaw) adviser->exposed = *flaw;
    EACH (node, e->edited)
        EACH (slot, progress->now.heard[node] ^ e->wiring.heard[node]) {
            History *history = &adviser->history[node][slot];
            if (accepted) *history = (History){0};
            if (!flaw) continue;
            int trace = history->next_trace++ % TRACES, is_starved = flaw->starved >> node & 1;
            history->remedies[trace] = is_starved ? flaw->sent : flaw->unsent;
            history->starving = (history->starving & ~(1 << trace)) | is_starved << trace;
            history->traces += history->traces < TRACES;
        }
}

static inline int part_in(Placement placement, unsigned nodes) {
    return placement.liars & nodes ? 2 : (placement.crashers & nodes) != 0;
}

/* A placement with a faulty origin, as a place to look for a flaw in the edit that was last accepted. */
static void show_audit(const Adviser *adviser, const Circuit *circuit, int index, int flaws, Sample *sample) {
    Placement placement = circuit->network->placements[index];
    unsigned faulty = (placement.liars | placement.crashers) & ~1u;
    int origin_lies = placement.liars & 1,
        loss = adviser->losers ? 1 + part_in(placement, adviser->losers) : 0;
    int senders = 3 * part_in(placement, adviser->old_senders) + part_in(placement, adviser->new_senders);
    sample->size = 0;
    show(sample, AUDIT_FAULTS,
         16 * capped(size_of(faulty), 7) + 8 * placement.uniform + 2 * part_in(placement, circuit->voters) +
             origin_lies);
    show(sample, AUDIT_EDIT, 9 * loss + senders);
    show(sample, AUDIT_CALM, 4 * magnitude(adviser->misses, 16) + magnitude(flaws, 3));
    show(sample, AUDIT_RECORD,
         8 * magnitude(adviser->audits[index % MOST_PLACEMENTS].misses, 15) +
             magnitude(adviser->audits[index % MOST_PLACEMENTS].hits, 7));
    show(sample, AUDIT_TRACE,
         16 * magnitude(adviser->misses / 2, 7) + 4 * capped(size_of(faulty & adviser->culprits), 3) +
             2 * !(faulty & adviser->exposed.starved) + !(faulty & adviser->exposed.witnesses));
}

static void recall_audit(Adviser *adviser, const Network *network, int index, bool is_hit) {
    int *misses = &adviser->audits[index % MOST_PLACEMENTS].misses;
    *misses = is_hit ? 0 : capped(*misses + 1, 1 << 20);
    adviser->misses = is_hit ? 0 : capped(adviser->misses + 1, 1 << 20);
    adviser->audits[index % MOST_PLACEMENTS].hits += is_hit;
    if (is_hit) adviser->culprits = network->placements[index].liars | network->placements[index].crashers;
}
