/* Estimates how many states a branch has under its present order, by following a sample of them down. It uses
   integers and a fixed seed, so every machine gets the same number. No verdict depends on it. */

/* A state of the sample stands for `weight` states at its depth. One with many open questions may lead to far
   more states than the others, so it has the greater `appeal`, and is the likelier to be followed. */
typedef struct {
    uint64_t weight, appeal;
} Share;

typedef struct {
    Sink sink;
    Share share[2 * MAX_BEAM];
    uint64_t count;
} Sample;

static void add_shares(const Space *space, Sample *sample, Share share) {
    while (sample->count < sample->sink.made.used / space->width) {
        INVARIANT(sample->count < 2 * MAX_BEAM);
        sample->share[sample->count++] = share;
    }
}

/* With a correct origin, a right protocol is settled in one state, so those placements are left out. */
static bool is_sampled(Placement faulty, int branch) {
    return (branch == HONEST_ORIGIN ? faulty.crashers : faulty.liars) & ORIGIN;
}

static void sample_roots(const Space *space, int branch, uint64_t beam, Sample *sample) {
    uint8_t state[MAX_WIDTH];
    memset(state, 0, space->width + 8);
    flip(state, space->consistency, 0, branch == TWO_VALUES);
    uint64_t roots = 0;
    for (uint32_t index = 0; index < space->placement_count; index++)
        roots += is_sampled(space->placements[index], branch);
    uint64_t stride = 1 + roots / (2 * beam);
    for (uint32_t index = 0, root = 0; index < space->placement_count; index++)
        if (is_sampled(space->placements[index], branch) && root++ % stride == 0)
            emit_flipped(space, &sample->sink, state, space->placement, 0, index);
    add_shares(space, sample, (Share){stride, 1});
}

static uint64_t appeal_of(const Outlook *look) {
    uint64_t open = 0;
    for (int effect = 0; effect < look->space->rules; effect++)
        open += (uint64_t)size_of(look->most.fired[effect] & ~look->least.fired[effect]);
    if (open > 100) open = 100;
    return 1 + open * open;
}

/* Adds the successors of about `beam` of one sample's states to the next, and takes the cost of their sweeps
   from `allowance`. Returns false on meeting a violation. */
static bool follow(const Space *space, const Sample *sample, uint64_t beam, uint64_t rng, Sample *next,
                   int64_t *allowance, double deadline) {
    uint8_t state[MAX_WIDTH];
    Choices choices;
    Outlook look = {.space = space, .state = state, .choices = &choices};
    uint64_t total = 0;
    for (const Share *share = sample->share; share < sample->share + sample->count; share++)
        total += share->weight * share->appeal;
    uint64_t step = sample->count <= beam ? 1 : total / beam + 1;
    uint64_t passed = rng % step;
    for (uint64_t index = 0; index<sample->count && * allowance> 0; index++) {
        if (next->sink.swept && is_past(deadline)) break;
        Share share = sample->share[index];
        passed += share.weight * share.appeal;
        uint64_t picks = passed / step;
        passed %= step;
        if (!picks || !open_state(space, sample->sink.made.bytes + index * space->width, state, &choices))
            continue;
        if (!find_bounds(&look, true)) continue;
        uint64_t weight = (picks * step + share.appeal / 2) / share.appeal;
        next->sink.swept = 0;
        if (!follow_up(&look, &next->sink) && settle_run(&look)) return false;
        *allowance -= (int64_t)(weight * next->sink.swept);
        add_shares(space, next, (Share){weight, appeal_of(&look)});
    }
    return true;
}

/* Returns 0 on meeting a violation, or a NoEstimate. It stops once it has counted `enough`. */
int64_t space_estimate(const Space *space, int branch, uint32_t beam, uint64_t enough, double deadline) {
    INVARIANT(space->stage == FULL && beam > 0 && beam <= MAX_BEAM && enough <= 1ull << 32);
    Sample samples[2];
    EACH (side, BOTH) {
        samples[side].sink = (Sink){.status = DONE};
        samples[side].count = 0;
    }
    sample_roots(space, branch, beam, &samples[0]);
    int64_t allowance = (int64_t)enough;
    uint64_t rng = beam;
    /* Each answer sets a bit, which bounds the depth. */
    for (size_t depth = 0; depth <= 8 * space->width; depth++) {
        int side = depth % 2;
        if (!samples[side].count || samples[side].sink.status != DONE) break;
        for (uint64_t index = 0; index < samples[side].count; index++)
            allowance -= (int64_t)samples[side].share[index].weight;
        if (allowance <= 0 || is_past(deadline)) break;
        samples[!side].sink.made.used = 0;
        samples[!side].count = 0;
        rng = rng * 6364136223846793005 + 1442695040888963407;
        if (follow(space, &samples[side], beam, rng >> 8, &samples[!side], &allowance, deadline)) continue;
        allowance = (int64_t)enough;
        break;
    }
    EACH (side, BOTH)
        free(samples[side].sink.made.bytes);
    if (samples[0].sink.status != DONE || samples[1].sink.status != DONE) return OUT_OF_MEMORY;
    return is_past(deadline) ? OUT_OF_TIME : (int64_t)enough - allowance;
}
