/* Random edits of a wiring. Each begins from one message, and returns false if it does not apply. */

typedef struct {
    const Network *network;
    Rng *rng;
    Wiring *wiring;
    Slots signals, forwarders; /* the slots that always carry something, and those that can forward */
    Slots sent;
    unsigned edited; /* nodes */
    int node, slot;  /* the message: this node hears that signal */
} Editor;

/* A member, or -1 if there is none. */
static inline int draw(Editor *e, uint64_t set) {
    return set ? rng_member(e->rng, set) : -1;
}

static inline int draw_mate(Editor *e, int node) {
    return draw(e, e->network->near[node] & ~(1 << node));
}

static inline Slots unheard(const Editor *e, int node) {
    return (e->signals | e->sent) & slots_of(e->network->linked[node] ^ 1 << node) & ~e->wiring->heard[node];
}

static inline bool add(Editor *e, int node, int slot) {
    if (node < 0 || slot < 0 || !(unheard(e, node) >> slot & 1)) return false;
    return e->wiring->heard[node] |= one(slot), e->edited |= 1 << node;
}

static inline bool drop(Editor *e, int node, int slot) {
    return e->wiring->heard[node] &= ~one(slot), e->edited |= 1 << node;
}

static inline bool add_one_of(Editor *e, Slots among) {
    return add(e, e->node, draw(e, among & unheard(e, e->node)));
}

static inline Slots site_of(const Editor *e, int node) {
    return slots_of(e->network->near[node]);
}

/* Most often the signals of the same kind as the message's. */
static inline Slots alike(Editor *e) {
    return rng_below(e->rng, 3) ? of_kind(e->wiring->source[e->slot] % KINDS) | e->forwarders : ~(Slots)0;
}

static bool drop_message(Editor *e) {
    return drop(e, e->node, e->slot);
}
static bool add_message(Editor *e) {
    return add_one_of(e, rng_coin(e->rng) ? ~(Slots)0 : site_of(e, e->node));
}
static bool change_sender(Editor *e) {
    return add_one_of(e, alike(e)) && drop_message(e);
}
static bool change_kind(Editor *e) {
    return add_one_of(e, own(e->wiring->source[e->slot] / KINDS)) && drop_message(e);
}
static bool rely_on_site(Editor *e) {
    return add_one_of(e, site_of(e, e->node)) && drop_message(e);
}

/* A node of the receiver's site gets the message instead, and perhaps gives up one of its own in return. */
static bool change_receiver(Editor *e) {
    int mate = draw_mate(e, e->node);
    if (!add(e, mate, e->slot)) return false;
    int slot = rng_coin(e->rng) ? draw(e, e->wiring->heard[mate] & unheard(e, e->node) & alike(e)) : -1;
    if (slot >= 0) add(e, e->node, slot), drop(e, mate, slot);
    return (slot >= 0 || add_one_of(e, own(mate))) && drop_message(e);
}

static bool reverse_message(Editor *e) {
    int receiver = e->node;
    return drop_message(e), e->node = e->slot / KINDS, add_one_of(e, own(receiver) & alike(e));
}

/* Another node forwards the signal: to the receiver alone, or to all in its site that hear it. */
static bool forward(Editor *e) {
    const Network *network = e->network;
    unsigned site = network->near[e->node];
    int source = e->wiring->source[e->slot];
    int proxy = draw(e, (rng_below(e->rng, 4) ? site : network->linked[e->node]) & ~(1 << source / KINDS));
    int slot = proxy < 0 ? -1 : draw(e, own(proxy) & e->forwarders & ~e->sent);
    if (slot < 0 || !(e->wiring->heard[proxy] >> source & 1 || add(e, proxy, source))) return false;
    e->wiring->source[slot] = source, e->sent |= one(slot);
    if (e->slot != source) drop(e, proxy, e->slot);
    int way = rng_below(e->rng, 4);
    EACH (node, (way ? way > 1 ? site : (1u << network->n) - 1 : 1u << e->node) & ~(1 << proxy)) {
        Slots old = e->wiring->heard[node] & (one(e->slot) | one(source));
        bool gains = way != 1 || network->price[node][proxy] < network->price[node][source / KINDS];
        if (old && gains && add(e, node, slot)) e->wiring->heard[node] ^= old;
    }
    return e->edited;
}

/* The receiver passes the message on within its site, where it replaces one from outside. */
static bool share(Editor *e) {
    int slot = draw(e, own(e->node) & e->forwarders & ~e->sent);
    if (slot < 0 || e->forwarders >> e->slot & 1) return false;
    e->wiring->source[slot] = e->slot, e->sent |= one(slot);
    EACH (mate, e->network->near[e->node] & (rng_coin(e->rng) ? rng_next(e->rng) : ~0u)) {
        Slots heard = e->wiring->heard[mate], same = heard & (own(e->node) | own(e->slot / KINDS));
        int old = draw(e, same ? same : heard & ~site_of(e, mate));
        if (old >= 0 && add(e, mate, slot)) drop(e, mate, old);
    }
    return e->edited;
}

/* A neighbour forwards a signal that has no link to come by: to the receiver, or to all that are so placed.
 */
static bool bridge(Editor *e) {
    const uint16_t *linked = e->network->linked;
    int source = draw(e, e->signals & ~slots_of(linked[e->node]));
    int slot = source < 0 ? -1 : draw(e, e->forwarders & slots_of(linked[e->node] & linked[source / KINDS]));
    if (slot < 0) return false;
    int proxy = slot / KINDS;
    for (int node = 0; node < e->network->n; node++)
        if (e->wiring->heard[node] >> slot & 1) drop(e, node, slot);
    add(e, proxy, source), e->wiring->source[slot] = source, e->sent |= one(slot);
    bool is_instead = rng_coin(e->rng); /* of the proxy's own word, which would count twice if it lied */
    EACH (node, rng_coin(e->rng) ? 1u << e->node : ~(unsigned)linked[source / KINDS] & linked[proxy])
        if (add(e, node, slot) && is_instead) drop(e, node, KINDS * proxy + FINAL);
    return e->edited;
}

/* These signals, with those of two nodes exchanged where both have one of that kind. */
static inline Slots exchanged(const Editor *e, Slots signals, int node, int other) {
    int here = KINDS * node, there = KINDS * other;
    Slots differing =
        (signals >> here ^ signals >> there) & e->signals >> here & e->signals >> there & own(0);
    return signals ^ differing << here ^ differing << there;
}

static inline void hear_instead(Editor *e, int node, Slots signals) {
    if (signals == e->wiring->heard[node]) return;
    e->wiring->heard[node] = 0, e->edited |= 1 << node;
    e->wiring->heard[node] = signals & unheard(e, node);
}

/* The receiver hears what another node does. That one may take over its messages in return, and its readers.
 */
static bool imitate(Editor *e) {
    int node = e->node, other = 1 + rng_below(e->rng, e->network->n - 1), way = rng_below(e->rng, 3);
    Slots *heard = e->wiring->heard, before = heard[node];
    if (!node || other == node) return false;
    hear_instead(e, node, exchanged(e, heard[other], node, other));
    if (way) hear_instead(e, other, exchanged(e, before, node, other));
    EACH (reader, way > 1 ? (1 << e->network->n) - 1 - (1 << node) - (1 << other) : 0)
        hear_instead(e, reader, exchanged(e, heard[reader], node, other));
    return e->edited;
}

/* Each is listed as often as it is to be drawn. */
static bool (*const EDITS[])(Editor *) = {drop_message,    drop_message,    drop_message,    add_message,
                                          add_message,     change_sender,   change_sender,   change_sender,
                                          change_sender,   change_kind,     rely_on_site,    rely_on_site,
                                          change_receiver, change_receiver, reverse_message, forward,
                                          forward,         share,           imitate,         imitate};

/* A forwarder whose source its node no longer hears takes a signal that is new there. */
static inline bool mend_forwarders(Editor *e, const Wiring *old) {
    EACH (slot, slots_of(e->edited) & e->forwarders & e->sent) {
        Slots heard = e->wiring->heard[slot / KINDS];
        if (heard >> e->wiring->source[slot] & 1) continue;
        int source = draw(e, heard & ~old->heard[slot / KINDS] & ~e->forwarders);
        for (int node = 0; node < e->network->n; node++) {
            if (!(e->wiring->heard[node] >> slot & 1)) continue;
            if (source < 0) return false;
            e->wiring->source[slot] = source, e->edited |= 1 << node;
        }
    }
    return true;
}

/* One edit, and perhaps more in the same site. False unless every node keeps the writers that it needs. */
static inline bool edit(Editor *e, const Wiring *old, bool is_bridging) {
    const Network *network = e->network;
    e->edited = 0, e->node = rng_below(e->rng, network->n);
    do {
        if ((e->slot = draw(e, e->wiring->heard[e->node])) < 0) return false;
        if (!(is_bridging ? bridge : EDITS[rng_below(e->rng, sizeof EDITS / sizeof *EDITS)])(e)) return false;
        e->node = draw(e, rng_coin(e->rng) ? e->edited : network->near[e->node]);
    } while (!rng_below(e->rng, 4));
    EACH (node, e->edited & ~1u) {
        unsigned bit = node << network->n | owners(e->wiring->heard[node]);
        if (!(network->enough[bit / 8] >> bit % 8 & 1)) return false;
    }
    return mend_forwarders(e, old);
}
