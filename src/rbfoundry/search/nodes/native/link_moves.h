/* The edits that only a network has a use for. */

/* The node, or its whole site, hears a signal through a third node that passes it on. */
static bool detour(const Spot *at) {
    Net *net = at->net;
    Dice *dice = at->dice;
    int sender = net->owner[at->heard];
    Slots signal = one_slot(at->heard), passing = 0, ends = net->own[sender] | net->own[at->node];
    Slots choices = net->deliveries & ~ends & within_reach(net, sender) & around(net, dice, at->node);
    if (!choices || sender == at->node) return false;
    Spot via = *at;
    via.node = net->owner[roll_member(dice, choices)];
    int slot = free_slot(&via);
    EACH_SLOT (other, gates_at(net, via.node) & ~net->deliveries)
        passing |= (net->gate[other].reads >> at->heard & 1) << other;
    if (passing && (!slot || roll_coin(dice)))
        slot = roll_member(dice, passing);
    else if (slot)
        *edit_gate(net, slot) = (Gate){.term = {{{signal}, {1}}}, .terms = 1};
    else
        return false;
    uint32_t nodes = 1u << at->node;
    EACH_SLOT (mate, roll_coin(dice) ? net->group.links->near[at->node] & net->deliveries : 0)
        nodes |= 1u << net->owner[mate];
    return hear_instead(at, nodes & ~(1u << via.node) & ~(1u << sender), at->heard, slot);
}

/* Two nodes take each other's rules. */
static bool change_places(const Spot *at) {
    Net *net = at->net;
    int a = at->node, b = roll_below(at->dice, net->group.size), stride = net->group.stride;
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
    return choices && hear_instead(at, 1u << at->node, at->heard, roll_member(at->dice, choices));
}

/* Two nodes trade a message each, so that no signal gains or loses a reader. */
static bool trade_messages(const Spot *at) {
    const Net *net = at->net;
    Slots partners = net->deliveries & around(net, at->dice, at->node) & ~net->own[at->node] & ~net->own[0];
    if (!partners) return false;
    int partner = net->owner[roll_member(at->dice, partners)];
    Slots choices = heard_at(net, partner) & ~net->wiring.hears[at->node] & within_reach(net, at->node);
    if (!choices || net->wiring.hears[partner] >> at->heard & 1) return false;
    int other = roll_member(at->dice, choices);
    return hear_instead(at, 1u << at->node, at->heard, other) &&
           hear_instead(at, 1u << partner, other, at->heard);
}

/* A message from afar goes to another node of the site, and this one listens to that. */
static bool redirect(const Spot *at) {
    const Net *net = at->net;
    Slots near = net->group.links->near[at->node], afar = heard_at(net, at->node) & ~near;
    Slots mates = net->deliveries & near & ~net->own[at->node] & ~net->own[0];
    if (!afar || !mates) return false;
    int signal = roll_member(at->dice, afar), mate = net->owner[roll_member(at->dice, mates)];
    int beside = roll_member(at->dice, net->wiring.hears[mate]);
    Slots local =
        signals_of(net) & ~net->wiring.hears[at->node] & (roll_coin(at->dice) ? net->own[mate] : near);
    Slots in = local && roll_chance(at->dice, 0.7f) ? one_slot(roll_member(at->dice, local)) : 0;
    reread(at, 1u << at->node, signal, one_slot(signal), in, following(at->dice));
    return reread(at, 1u << mate, beside, roll_coin(at->dice) ? one_slot(beside) : 0, one_slot(signal),
                  following(at->dice));
}

/* The node drops a message from afar, for one or two from its own site. */
static bool rely_on_site(const Spot *at) {
    const Net *net = at->net;
    Slots near = net->group.links->near[at->node], afar = heard_at(net, at->node) & ~near;
    Slots local = signals_of(net) & near & ~net->wiring.hears[at->node], in = 0;
    if (!afar) return false;
    for (int more = roll_below(at->dice, 3); local && more--;)
        in |= one_slot(roll_member(at->dice, local));
    int signal = roll_member(at->dice, afar);
    return reread(at, 1u << at->node, signal, one_slot(signal), in, following(at->dice));
}
