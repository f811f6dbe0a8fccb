/* Random edits of a wiring. Each begins from one message, and returns false if it does not apply. */

typedef struct {
    const Circuit *circuit;
    Rng *rng;
    Wiring wiring;
    Slots audible[NODES];
    unsigned edited; /* nodes */
    int node, slot;  /* the message: this node hears that signal */
} Editor;

typedef struct {
    unsigned starved, witnesses; /* the nodes that do not deliver, and with a faulty origin those that do */
    Slots sent, unsent;          /* by correct nodes, if anyone listened */
    bool is_lateness;            /* one node hears too late, and `sent` is what could reach it in time */
} Flaw;

static inline bool add(Editor *e, int node, int slot) {
    if (slot < 0 || !((e->audible[node] & ~e->wiring.heard[node]) >> slot & 1)) return false;
    e->wiring.heard[node] |= one(slot), e->edited |= 1 << node;
    return true;
}

static inline bool drop(Editor *e, int node, int slot) {
    e->wiring.heard[node] &= ~one(slot), e->edited |= 1 << node;
    EACH (gate, own(node))
        e->wiring.flipped[gate] &= ~one(slot);
    return node != slot / KINDS; /* a voter always knows its own vote */
}

/* A member, or -1 if there is none. */
static inline int draw(Editor *e, uint64_t set) {
    return set ? rng_member(e->rng, set) : -1;
}

/* One of these signals that the node could hear. Most often it is one that is being sent already. */
static inline int draw_signal(Editor *e, int node, Slots among) {
    among &= e->audible[node] & ~e->wiring.heard[node];
    Slots likely = among & (e->circuit->version.sent | of_kind(UNIQUE));
    return draw(e, likely && rng_below(e->rng, 3) ? likely : among);
}

static inline int draw_mate(Editor *e, int node) {
    return draw(e, e->circuit->network->near[node] & ~(1 << node));
}

static inline bool replace(Editor *e, Slots among) {
    return add(e, e->node, draw_signal(e, e->node, among)) && drop(e, e->node, e->slot);
}

static bool drop_message(Editor *e) {
    return drop(e, e->node, e->slot);
}
static bool add_message(Editor *e) {
    return add(e, e->node,
               draw_signal(e, e->node, rng_below(e->rng, 3) ? ~(Slots)0 : e->circuit->near[e->node]));
}
static bool change_sender(Editor *e) {
    return replace(e, ~(Slots)0);
}
static bool change_sender_in_site(Editor *e) {
    return replace(e, e->circuit->near[e->slot / KINDS]);
}
static bool change_kind(Editor *e) {
    return replace(e, own(e->slot / KINDS));
}
static bool rely_on_site(Editor *e) {
    return replace(e, e->circuit->near[e->node]);
}

static bool change_receiver(Editor *e) {
    int other = rng_coin(e->rng) ? draw_mate(e, e->node) : rng_below(e->rng, e->circuit->network->n);
    return other >= 0 && add(e, other, e->slot) &&
           (rng_coin(e->rng) ? drop_message(e) : replace(e, own(other)));
}

static bool trade_messages(Editor *e) {
    int other = rng_coin(e->rng) ? draw_mate(e, e->node) : rng_below(e->rng, e->circuit->network->n);
    int slot =
        other < 0 ? -1 : draw(e, e->wiring.heard[other] & e->audible[e->node] & ~e->wiring.heard[e->node]);
    return add(e, e->node, slot) && add(e, other, e->slot) && drop(e, other, slot) && drop_message(e);
}

static bool flip_input(Editor *e) {
    e->wiring.flipped[draw(e, e->circuit->version.derived & own(e->node))] ^= one(e->slot);
    e->edited |= 1 << e->node;
    return e->node != e->slot / KINDS;
}

/* All who hear the signal, or those of them in one site, hear another of its sender's instead. */
static bool change_signal(Editor *e) {
    int slot = e->slot ^ (1 + rng_below(e->rng, KINDS - 1));
    EACH (node, rng_coin(e->rng) ? e->circuit->network->near[e->node] : owners(e->circuit->all))
        if (e->wiring.heard[node] >> e->slot & 1 && e->audible[node] >> slot & 1)
            add(e, node, slot), drop(e, node, e->slot);
    return e->edited;
}

/* The sender and a node of its site exchange their messages to the receiver's site. */
static bool trade_readers(Editor *e) {
    int sender = e->slot / KINDS, mate = draw_mate(e, sender);
    EACH (node, mate < 0 ? 0 : e->circuit->network->near[e->node]) {
        Slots heard = e->wiring.heard[node];
        EACH (kind, (heard >> KINDS * sender ^ heard >> KINDS * mate) & own(0)) {
            Slots pair = one(KINDS * sender + kind) | one(KINDS * mate + kind);
            if (!add(e, node, draw(e, pair & ~heard)) || !drop(e, node, draw(e, pair & heard))) return false;
        }
    }
    return e->edited;
}

static bool reverse_message(Editor *e) {
    int sender = e->slot / KINDS;
    return add(e, sender, draw_signal(e, sender, own(e->node))) && drop_message(e);
}

/* A node of the receiver's site passes the sender's word on to it instead. */
static bool forward(Editor *e) {
    int mate = draw_mate(e, e->node), signal = KINDS * mate + HEARD;
    if (mate <= 0 || e->circuit->near[mate] >> e->slot & 1 || !drop_message(e)) return false;
    Slots *heard = &e->wiring.heard[mate], *flipped = &e->wiring.flipped[signal],
          sender = own(e->slot / KINDS);
    if (!(*heard & sender) && !add(e, mate, e->slot)) return false;
    if (!(e->circuit->version.sent >> signal & 1)) *flipped = *heard & ~e->circuit->near[mate];
    *flipped &= ~one(draw(e, *heard & sender)), e->edited |= 1 << mate;
    int old = draw(e, e->wiring.heard[e->node] & own(mate));
    return !add(e, e->node, signal) || old < 0 || rng_coin(e->rng) || drop(e, e->node, old);
}

static bool (*const EDITS[EDIT_KINDS])(Editor *) = {
    drop_message,    add_message,    change_sender, change_sender_in_site, change_kind,   rely_on_site,
    change_receiver, trade_messages, flip_input,    change_signal,         trade_readers, reverse_message,
    forward};

/* One of the nodes hears one of the `wanted` signals, perhaps in place of another, or of another node. */
static bool mend(Editor *e, unsigned nodes, Slots wanted) {
    int node = e->node = draw(e, nodes), way = rng_below(e->rng, 4);
    int slot = draw_signal(e, node, wanted), other = draw_signal(e, node, wanted);
    if (slot < 0) return false;
    const int *price = e->circuit->network->price[node];
    add(e, node, slot = price[other / KINDS] < price[slot / KINDS] ? other : slot);
    Slots spare = e->wiring.heard[node] & ~wanted, alike = spare & own(slot / KINDS);
    if (way < 2) return (other = draw(e, alike ? alike : spare)) >= 0 && drop(e, node, other);
    unsigned readers = 0;
    for (int reader = 0; way == 2 && reader < NODES; reader++)
        readers |= (reader != node && e->wiring.heard[reader] >> slot & 1) << reader;
    return !readers || drop(e, draw(e, readers), slot);
}

/* A node that the run leaves out hears more of it, or a node that delivers waits for more than it holds. */
static bool repair(Editor *e, const Tactics *tactics, const Flaw *flaw) {
    bool restrains = flaw->witnesses && rng_chance(e->rng, tactics->restraint);
    return restrains ? mend(e, flaw->witnesses, flaw->unsent) : mend(e, flaw->starved, flaw->sent);
}

/* One edit, and perhaps more in the same site. False unless every node keeps the writers that it needs. */
static bool edit(Editor *e, const Tactics *tactics, const Flaw *flaw) {
    const Network *network = e->circuit->network;
    e->edited = 0, e->node = rng_below(e->rng, network->n);
    for (;; e->node = draw(e, rng_coin(e->rng) ? e->edited : network->near[e->node])) {
        if ((e->slot = draw(e, e->wiring.heard[e->node])) < 0) return false;
        bool repairs =
            flaw && (!e->edited || (flaw->is_lateness && rng_chance(e->rng, tactics->haste_again)));
        if (!(repairs ? repair(e, tactics, flaw) : EDITS[tactics->edits[rng_below(e->rng, ODDS_TABLE)]](e)))
            return false;
        if (!rng_chance(e->rng, tactics->again)) break;
    }
    EACH (node, e->edited) {
        while (size_of(e->wiring.heard[node]) > MOST_INPUTS)
            drop(e, node, draw(e, e->wiring.heard[node] & ~own(node)));
        Slots heard = e->wiring.heard[node];
        if (node && !listed(network, network->enough, node, owners(heard & ~own(node)))) return false;
    }
    return true;
}
