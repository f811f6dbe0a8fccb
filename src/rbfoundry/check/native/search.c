/* Expands stored states, counts their successors and passes them on: to the same store, or by range to
 * others. */

uint32_t router_range(const Router *router, const uint8_t *state, size_t width) {
    return (uint32_t)((hash_of(state, router->key, width) >> 32) * router->ranges >> 32);
}

static inline void count_generated(Store *store, const uint8_t *state, uint32_t range) {
    uint64_t hash = hash_of(state, NULL, store->space->width);
    add_to(&store->counters.generated, hash);
    if (store->generated_for) add_to(&store->generated_for[range], hash);
}

static int post_state(Router *router, const Store *store, const uint8_t *state, uint32_t range) {
    router->posted++;
    if (router->route[range] < 0) return DONE;
    Label label = {(uint16_t)store->range, router->tenures[store->range], router->tenures[range]};
    uint8_t *record = extend(&router->outboxes[router->route[range]], sizeof label + store->space->width);
    if (!record) return NO_MEMORY;
    memcpy(record, &label, sizeof label);
    copy_state(record + sizeof label, state, store->space->width);
    return DONE;
}

/* Counts the successors of `parent`, which start at `first`. If one has another key, they all travel. */
static inline void dispatch(Store *store, const uint8_t *parent, Sink *sink, size_t first) {
    size_t width = store->space->width;
    bool stay = true;
    for (size_t at = first; sink->router && stay && at < sink->made.used; at += width)
        stay = agree(sink->made.bytes + at, parent, sink->router->key, width);
    for (size_t at = first; at < sink->made.used; at += width) {
        const uint8_t *state = sink->made.bytes + at;
        uint32_t range = stay ? store->range : router_range(sink->router, state, width);
        count_generated(store, state, range);
        if (!stay && post_state(sink->router, store, state, range) != DONE) sink->status = NO_MEMORY;
    }
    if (!stay) sink->made.used = first;
}

/* Stores a batch of labelled states from `*next` on, and leaves `*next` at one that finds no room. A state is
   ignored if its range, or the range that made it, has changed hands since. */
int router_deliver(const Router *router, const uint8_t *batch, size_t width, size_t *next, size_t end) {
    struct {
        Store *store;
        const uint8_t *state;
        uint64_t hash;
        Label label;
    } mail[BATCH];
    while (*next < end) {
        size_t taken = end - *next < BATCH ? end - *next : BATCH;
        for (size_t index = 0; index < taken; index++) {
            const uint8_t *state = batch + (*next + index) * (sizeof(Label) + width) + sizeof(Label);
            Label *label = memcpy(&mail[index].label, state - sizeof(Label), sizeof(Label));
            uint32_t range = router_range(router, state, width);
            bool current = label->source < router->ranges &&
                           label->source_tenure == router->tenures[label->source] &&
                           label->tenure == router->tenures[range];
            mail[index].store = current ? router->stores[range] : NULL;
            mail[index].state = state;
            if (mail[index].store) mail[index].hash = look_ahead(mail[index].store, state);
        }
        for (size_t index = 0; index < taken; index++) {
            Store *store = mail[index].store;
            uint32_t source = mail[index].label.source;
            int status = store ? admit(store, mail[index].state, mail[index].hash, source) : DONE;
            if (status != DONE) return status;
            ++*next;
        }
    }
    return DONE;
}

/* Generates the initial states of the store's range, into a sink that is empty. */
void store_seed(Store *store, Sink *sink) {
    size_t width = store->space->width;
    for (uint32_t index = 0; index < store->space->placement_count; index++) {
        emit_initial(store->space, index, sink);
        if (sink->status != DONE) return;
        const uint8_t *state = sink->made.bytes + sink->made.used - width;
        if (sink->router && router_range(sink->router, state, width) != store->range)
            sink->made.used -= width;
        else
            count_generated(store, state, store->range);
    }
}

static int expand(const Space *space, uint8_t *state, Choices *choices, Sink *sink) {
    if (space->stage == LITERAL) return expand_literal(space, state, choices, sink);
    return expand_decisions(space, state, is_initial(space, state), choices, sink);
}

#define STATES_BETWEEN_LOOKS 16 /* at the clock; it is also read after every sweep */

/* Expands the states from `*next` up to `end`, or until the sink pauses, and leaves `*next` at the first that
   is not expanded. After a violation, that is the state that shows it. */
int store_expand(Store *store, uint64_t *next, uint64_t end, Sink *sink) {
    INVARIANT(end <= store->count);
    const Space *space = store->space;
    uint8_t state[MAX_WIDTH];
    Choices choices;
    for (; *next < end && sink->status == DONE && !sink->paused; ++*next) {
        const uint8_t *packed = store->states.bytes + *next * space->width;
        size_t first = sink->made.used;
        if (!open_state(space, packed, state, &choices)) continue;
        uint64_t swept = sink->swept;
        int goal = expand(space, state, &choices, sink);
        if (sink->sliced) {
            sink->allowance -= (int64_t)(sink->made.used - first);
            bool looks = sink->swept != swept || *next % STATES_BETWEEN_LOOKS == 0;
            sink->paused = sink->allowance <= 0 || (looks && is_past(sink->pause_at));
        }
        dispatch(store, packed, sink, first);
        if (goal != NOTHING) return VIOLATION;
        add_to(&store->counters.expanded, hash_of(state, NULL, space->width));
        if (!is_initial(space, state)) continue;
        uint64_t product = choices.counted != choices.correct ? space->weights->uniform : 1;
        EACH (node, choices.faulty.crashers)
            product *= space->weights->crashing[node];
        EACH (node, choices.faulty.liars)
            product *= space->weights->lying[node];
        EACH (node, choices.severed)
            EACH (other, choices.cut.partners[node])
                product *= space->weights->cut[16 * node + other];
        add_to(&store->counters.placements, product);
    }
    return sink->status;
}

#define SMALL_SEARCH 100000        /* states */
#define LEAST_CAPACITY (16u << 20) /* bytes of successors that may wait, however small the store */
#define BATCH_BYTES (1u << 20)

/* Searches depth first for `quota` more states, or as long in sweeps, or until a sweep ends after `deadline`.
 * `stack` holds the positions of the frontier. */
int store_search(Store *store, Buffer *stack, uint64_t quota, double deadline, uint64_t *violating) {
    Sink sink = {.status = DONE, .capacity = (size_t)*store->room + store->states.used + LEAST_CAPACITY};
    int status = DONE;
    if (!store->count) store_seed(store, &sink);
    for (uint64_t goal = store->counters.expanded.states + quota; status == DONE;) {
        uint32_t position = (uint32_t)store->count;
        status = store_insert(store, sink.made.bytes, sink.made.used / store->space->width);
        if (sink.status != DONE) status = sink.status;
        sink.made.used = 0;
        for (; position < store->count; position++) {
            uint32_t *top = (uint32_t *)extend(stack, sizeof position);
            if (top)
                *top = position;
            else
                status = NO_MEMORY;
        }
        if (status != DONE || !stack->used) break;
        if (store->counters.expanded.states + sink.swept >= goal || (sink.swept && is_past(deadline)))
            status = MORE;
        /* A small search goes straight down to a counterexample. A large one waits on memory, so it takes
           batches. */
        for (int taken = store->count < SMALL_SEARCH || sink.swept ? 1 : BATCH;
             taken && stack->used && status == DONE && sink.made.used < BATCH_BYTES; taken--) {
            stack->used -= sizeof position;
            memcpy(&position, stack->bytes + stack->used, sizeof position);
            *violating = position;
            status = store_expand(store, violating, position + 1ull, &sink);
        }
    }
    free(sink.made.bytes);
    return status;
}
