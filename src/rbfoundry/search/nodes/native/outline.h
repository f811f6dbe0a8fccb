/* Tells kinds of net apart, and reports those that a walk passes through, for nodes/archive.py. */

static inline uint64_t hashed(uint64_t number) {
    return rng_next(&(Rng){number});
}

/* A hash of how many nodes the origin tells, and of the round and least count of each signal that is sent to
   another node. It does not depend on which node has which signal, or on who reads it. */
static uint64_t outline_of(const Net *net) {
    uint64_t outline = hashed(net->wiring.fan[0]);
    Slots waiting = signals_of(net) & ~BROADCAST, fresh = BROADCAST;
    for (int round = 1; fresh; round++, waiting &= ~fresh) {
        fresh = 0;
        EACH_SLOT (slot, waiting) {
            if (!gate_holds(&net->gate[slot], ~waiting)) continue;
            int least = 2 * MOST_COUNT;
            EACH_TERM (T, &net->gate[slot])
                least = min(least, T->count[0] + T->count[1]);
            fresh |= one_slot(slot), outline += net->wiring.fan[slot] ? hashed(round << 8 | least) : 0;
        }
    }
    return outline;
}

static void describe(const Net *net, int messages, Proved *copy) {
    memcpy(copy->gate, net->gate, sizeof copy->gate);
    copy->messages = messages, copy->worth = shape_value(net), copy->outline = outline_of(net);
    copy->senders = count_of(one_of_each(net, signals_of(net)));
}

/* Keeps the cheapest outlines of a run, and for each the last of its cheapest nets. */
static void sight(const Net *net, int messages, Progress *progress) {
    uint64_t outline = outline_of(net);
    Proved *place = progress->sightings, *dearest = place, *end = place + progress->sighted;
    for (; place < end && place->outline != outline; place++)
        if (place->messages > dearest->messages) dearest = place;
    if (place == progress->sightings + SIGHTINGS) place = dearest;
    if (place < end && place->messages < messages) return;
    progress->sighted += place == end;
    describe(net, messages, place);
}
