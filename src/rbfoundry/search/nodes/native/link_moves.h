/* The edits that only a network has a use for. */

/* The node, or its whole site, hears a signal through a third node that passes it on. */
static bool detour(const Spot *at) {
    Net *net = at->net;
    Rng *rng = at->rng;
    int sender = net->owner[at->heard];
    Slots signal = one_slot(at->heard), passing = 0, ends = net->own[sender] | net->own[at->node];
    Slots choices = net->deliveries & ~ends & within_reach(net, sender) & around(net, rng, at->node);
    if (!choices || sender == at->node) return false;
    Spot via = *at;
    via.node = net->owner[rng_member(rng, choices)];
    int slot = free_slot(&via);
    EACH_SLOT (other, gates_at(net, via.node) & ~net->deliveries)
        passing |= (net->gate[other].reads >> at->heard & 1) << other;
    if (passing && (!slot || rng_coin(rng)))
        slot = rng_member(rng, passing);
    else if (slot)
        *edit_gate(net, slot) = (Gate){.term = {{{signal}, {1}}}, .terms = 1};
    else
        return false;
    uint32_t nodes = 1u << at->node;
    EACH_SLOT (mate, rng_coin(rng) ? net->group.links->near[at->node] & net->deliveries : 0)
        nodes |= 1u << net->owner[mate];
    return hear_instead(at, nodes & ~(1u << via.node) & ~(1u << sender), at->heard, slot);
}

/* Two nodes take each other's rules. */
static bool change_places(const Spot *at) {
    Net *net = at->net;
    int a = at->node, b = rng_below(at->rng, net->group.size), stride = net->group.stride;
    if (!a || !b || net->group.links->near[a] & net->own[b] || net->touched) return false;
    Slots both = net->own[a] | net->own[b];
    EACH_SLOT (slot, net->wiring.live & ~BROADCAST & ~both)
        if (net->gate[slot].reads & both) *edit_gate(net, slot) = mirrored(net, net->gate[slot], a, b);
    for (int place = 0; place < stride; place++) {
        Gate *one = edit_gate(net, a * stride + place), *other = edit_gate(net, b * stride + place);
        Gate was = *one;
        *one = mirrored(net, *other, a, b), *other = mirrored(net, was, a, b);
    }
    return net->shuffled = true;
}

/* The node hears another signal from the same site as this one. */
static bool swap_nearby(const Spot *at) {
    const Net *net = at->net;
    Slots choices =
        signals_of(net) & ~net->wiring.hears[at->node] & net->group.links->near[net->owner[at->heard]];
    return choices && hear_instead(at, 1u << at->node, at->heard, rng_member(at->rng, choices));
}

/* Two nodes trade a message each, so that no signal gains or loses a reader. */
static bool trade_messages(const Spot *at) {
    const Net *net = at->net;
    Slots partners = net->deliveries & around(net, at->rng, at->node) & ~net->own[at->node] & ~net->own[0];
    if (!partners) return false;
    int partner = net->owner[rng_member(at->rng, partners)];
    Slots choices = heard_at(net, partner) & ~net->wiring.hears[at->node] & within_reach(net, at->node);
    if (!choices || net->wiring.hears[partner] >> at->heard & 1) return false;
    int other = rng_member(at->rng, choices);
    return hear_instead(at, 1u << at->node, at->heard, other) &&
           hear_instead(at, 1u << partner, other, at->heard);
}

/* A message from afar goes to another node of the site, and this one listens to that. */
static bool redirect(const Spot *at) {
    const Net *net = at->net;
    Slots near = net->group.links->near[at->node], afar = heard_at(net, at->node) & ~near;
    Slots mates = net->deliveries & near & ~net->own[at->node] & ~net->own[0];
    if (!afar || !mates) return false;
    int signal = rng_member(at->rng, afar), mate = net->owner[rng_member(at->rng, mates)];
    int beside = rng_member(at->rng, net->wiring.hears[mate]);
    Slots local =
        signals_of(net) & ~net->wiring.hears[at->node] & (rng_coin(at->rng) ? net->own[mate] : near);
    Slots in = local && rng_chance(at->rng, 0.7f) ? one_slot(rng_member(at->rng, local)) : 0;
    reread(at, 1u << at->node, signal, one_slot(signal), in, following(at->rng));
    return reread(at, 1u << mate, beside, rng_coin(at->rng) ? one_slot(beside) : 0, one_slot(signal),
                  following(at->rng));
}

/* The node drops a message from afar, for one or two from its own site. */
static bool rely_on_site(const Spot *at) {
    const Net *net = at->net;
    Slots near = net->group.links->near[at->node], afar = heard_at(net, at->node) & ~near;
    Slots local = signals_of(net) & near & ~net->wiring.hears[at->node], in = 0;
    if (!afar) return false;
    for (int more = rng_below(at->rng, 3); local && more--;)
        in |= one_slot(rng_member(at->rng, local));
    int signal = rng_member(at->rng, afar);
    return reread(at, 1u << at->node, signal, one_slot(signal), in, following(at->rng));
}
