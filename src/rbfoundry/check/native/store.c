/* The visited set. Whole states are stored and compared, so a hash collision costs time and nothing else. */

#define BATCH 64 /* states whose slots are fetched from memory together */

/* Each word is stirred in by a bijection, so states that differ in one word never share a hash. */
static inline uint64_t stir(uint64_t hash) {
    hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93;
    hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93;
    return hash ^ hash >> 32;
}

static inline uint64_t key_word(const uint8_t *key, size_t at) {
    return key ? word_at(key + at) : ~0ull;
}

/* The hash of a state's bits under `key`, or of all of them. */
static inline uint64_t hash_of(const uint8_t *state, const uint8_t *key, size_t width) {
    uint64_t hash = 0x9e3779b97f4a7c15;
    for (size_t at = 0; at + 8 < width; at += 8)
        hash = stir(hash ^ (word_at(state + at) & key_word(key, at)));
    return stir(hash ^ (word_at(state + width - 8) & key_word(key, width - 8)));
}

static inline bool agree(const uint8_t *state, const uint8_t *other, const uint8_t *key, size_t width) {
    uint64_t differences =
        (word_at(state + width - 8) ^ word_at(other + width - 8)) & key_word(key, width - 8);
    for (size_t at = 0; at + 8 < width; at += 8)
        differences |= (word_at(state + at) ^ word_at(other + at)) & key_word(key, at);
    return !differences;
}

static inline void add_to(Tally *tally, uint64_t checksum) {
    tally->states++;
    tally->checksum += checksum;
}

/* A slot is 0, or holds a state's position plus 1 under `slot_mask` and more of its hash above that. */
static inline uint32_t tag_of(const Store *store, uint64_t hash) {
    return (uint32_t)hash & ~store->slot_mask;
}

static inline uint32_t *find_slot(const Store *store, const uint8_t *state, uint64_t hash) {
    size_t width = store->space->width;
    for (uint32_t at = (uint32_t)hash;; at++) {
        uint32_t *slot = &store->slots[at & store->slot_mask];
        uint32_t position = *slot & store->slot_mask;
        if (!*slot) return slot;
        if (*slot - position != tag_of(store, hash)) continue;
        if (agree(store->states.bytes + (position - 1) * width, state, NULL, width)) return slot;
    }
}

/* Returns the hash, and starts to fetch its slot. */
static inline uint64_t look_ahead(const Store *store, const uint8_t *state) {
    uint64_t hash = hash_of(state, NULL, store->space->width);
    if (store->slots) __builtin_prefetch(&store->slots[hash & store->slot_mask]);
    return hash;
}

/* Where most states are duplicates, starts to fetch the one that this will be compared with. */
static inline void look_further(const Store *store, uint64_t hash) {
    if (store->counters.duplicates.states <= store->count || !store->slots) return;
    for (uint32_t at = (uint32_t)hash;; at++) {
        uint32_t slot = store->slots[at & store->slot_mask];
        if (!slot) return;
        if ((slot & ~store->slot_mask) == tag_of(store, hash)) {
            const uint8_t *end = store->states.bytes + (slot & store->slot_mask) * store->space->width;
            __builtin_prefetch(end - store->space->width);
            __builtin_prefetch(end - 1);
            return;
        }
    }
}

static void release(const Store *store, void *block) {
    if (!store->resize)
        free(block);
    else if (block)
        store->resize(block, 0);
}

void store_free(Store *store) {
    release(store, store->states.bytes);
    release(store, store->slots);
}

/* Doubles the index. The old one goes before the new is used. */
static bool grow_index(Store *store) {
    size_t width = store->space->width;
    uint64_t slots = store->slots ? store->slot_mask + 1ull : 0;
    uint64_t wanted = slots ? 2 * slots : 64;
    int64_t more = (int64_t)((wanted - slots) * sizeof(uint32_t));
    if (wanted > 1ull << 32 || more > *store->room) return false;
    size_t size = wanted * sizeof(uint32_t);
    uint32_t *fresh = store->resize ? store->resize(NULL, size) : calloc(size, 1);
    if (!fresh) return false;
    release(store, store->slots);
    store->slots = fresh;
    store->slot_mask = (uint32_t)(wanted - 1);
    *store->room -= more;
    uint64_t hashes[BATCH];
    for (uint64_t start = 0; start < store->count; start += BATCH) {
        size_t count = store->count - start < BATCH ? store->count - start : BATCH;
        const uint8_t *batch = store->states.bytes + start * width;
        for (size_t index = 0; index < count; index++)
            hashes[index] = look_ahead(store, batch + index * width);
        for (size_t index = 0; index < count; index++)
            *find_slot(store, batch + index * width, hashes[index]) =
                tag_of(store, hashes[index]) | (uint32_t)(start + index + 1);
    }
    return true;
}

/* Counts a state that came from the range `source`, unless there is no room for it. */
static inline int admit(Store *store, const uint8_t *state, uint64_t hash, uint32_t source) {
    size_t width = store->space->width;
    if (store->count >= (store->slot_mask + 1ull) * 3 / 4 && !grow_index(store)) return NO_MEMORY;
    uint32_t *slot = find_slot(store, state, hash);
    if (*slot) {
        add_to(&store->counters.duplicates, hash);
    } else {
        if (store->count >= store->max_states) return STATE_LIMIT;
        uint8_t *place =
            *store->room < (int64_t)width ? NULL : extend_with(store->resize, &store->states, width);
        if (!place) return NO_MEMORY;
        copy_state(place, state, width);
        store->count++;
        INVARIANT(store->count <= store->slot_mask);
        *slot = tag_of(store, hash) | (uint32_t)store->count;
        *store->room -= (int64_t)width;
        add_to(&store->counters.stored, hash);
    }
    add_to(store->received_from ? &store->received_from[source] : &store->counters.received, hash);
    return DONE;
}

int store_insert(Store *store, const uint8_t *batch, size_t count) {
    size_t width = store->space->width;
    uint64_t hashes[BATCH];
    while (count) {
        size_t taken = count < BATCH ? count : BATCH;
        for (size_t index = 0; index < taken; index++)
            hashes[index] = look_ahead(store, batch + index * width);
        for (size_t index = 0; index < taken; index++)
            look_further(store, hashes[index]);
        for (size_t index = 0; index < taken; index++) {
            int status = admit(store, batch + index * width, hashes[index], store->range);
            if (status != DONE) return status;
        }
        batch += taken * width;
        count -= taken;
    }
    return DONE;
}
