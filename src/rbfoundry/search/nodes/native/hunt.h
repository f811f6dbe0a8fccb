/* Looks for attacks in a block of lanes at once, each with its own placement.

   On a network, most flaws that the probes miss are runs in which one node alone delivers. So a hunt draws a
   witness, and starts from the run in which the faulty nodes help nobody to value 0. It works back from the
   witness's delivery, and gives each gate help and its lock in the lanes where the attack survives that. */

enum { REPOSTED = 32 }; /* lanes in each hunt, if there are more placements than lanes */

static inline Lanes noise_of(Walk *walk, int density) {
    Lanes bits;
    memcpy(&bits, &walk->noise[density][rng_next(&walk->rng) % NOISE_BYTES], sizeof bits);
    return bits;
}

/* Gives the next lanes the next placements in which the origin is faulty. */
static void post_hunters(Walk *walk, int lanes) {
    for (; walk->hostile && lanes--; walk->posted = (walk->posted + 1) % (LANES * walk->hostile))
        store_placement(&walk->hunters, walk->posted % LANES, &walk->net,
                        walk->placements[walk->posted % walk->hostile]);
}

/* A node that has all the help that it is wired for gets any other too, so that the scenario is likely to
   beat the net's neighbours as well. */
static Scenario hunted_scenario(Walk *walk, int lane) {
    const Net *net = &walk->net;
    Scenario scenario = scenario_in(&walk->hunters, lane, net);
    Slots faulty = scenario.placement.liars | scenario.placement.crashers, signals = signals_of(net);
    scenario.kept = (scenario.kept & signals) | (rng_next(&walk->rng) & ~signals);
    for (int node = 0; node < net->group.size; node++) {
        Slots wired = net->wiring.hears[node] & faulty, given = scenario.helps[node] & wired;
        bool generous = faulty & net->own[node] || (wired ? given == wired : rng_coin(&walk->rng));
        scenario.helps[node] = generous ? ~(Slots)0 : ~faulty | given;
    }
    return scenario;
}

/* The lanes in which the attack may yet succeed: a correct node lacks 0, or one has delivered 1. */
static inline Lanes undecided(const Block *block, const Net *net, const Replay *replay) {
    Lanes open = {0};
    for (int node = 0; node < net->group.size; node++) {
        int slot = delivery_of(net, node);
        open |= (~replay->fired[0][slot] & block->correct[node]) |
                (replay->fired[1][slot] & block->counted[node]);
    }
    return open;
}

/* True if it has added a scenario to the pool. */
WIDE static bool hunt(Walk *walk) {
    const Net *net = &walk->net;
    Block *block = &walk->hunters;
    Replay *replay = block->replays;
    int size = net->group.size, witness = 1 + rng_below(&walk->rng, size - 1);
    Lanes broken, had[SLOTS];
    if (walk->hostile > LANES) post_hunters(walk, REPOSTED);
    for (int node = 0; node < size; node++)
        EACH_SLOT (slot, net->wiring.hears[node])
            block->helps[node][slot] = ~block->correct[node] | block->correct[net->owner[slot]];
    Lanes open_locks = noise_of(walk, 1);
    EACH_SLOT (slot, signals_of(net))
        block->kept[slot] = open_locks | (~block->correct[net->owner[slot]] & ~noise_of(walk, 0));
    Slots seen = BROADCAST, next = one_slot(delivery_of(net, witness)), later = 0;
    while (next || (next = later & ~seen)) {
        int gate = rng_member(&walk->rng, next), node = net->owner[gate];
        Slots reads = net->gate[gate].reads;
        next ^= one_slot(gate), seen |= one_slot(gate), later |= reads;
        Lanes partly = noise_of(walk, 0), helped = ~noise_of(walk, 1), kept = block->kept[gate];
        EACH_SLOT (slot, reads)
            had[slot] = block->helps[node][slot],
            block->helps[node][slot] |= helped & ~(partly & (noise_of(walk, 0) | noise_of(walk, 0)));
        block->kept[gate] |= helped;
        replay_block(block, net, walk->order, replay);
        judge(block, net, replay, false, &broken);
        keep_ordered(block, net, walk->order, replay, &broken);
        walk->clock += PROBE_WORK, walk->progress->probes++;
        if (any_lane(&broken)) {
            Scenario scenario = hunted_scenario(walk, rng_lane(&walk->rng, &broken));
            remember(walk, &scenario);
            reassess(walk);
            memcpy(walk->progress->refuted, net->gate, sizeof net->gate);
            walk->progress->probe_hits++;
            return true;
        }
        Lanes open = undecided(block, net, replay);
        EACH_SLOT (slot, reads)
            block->helps[node][slot] &= open | had[slot];
        block->kept[gate] &= open | kept;
    }
    return false;
}
