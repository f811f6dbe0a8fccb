"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/tuning.py`. Workers race perturbed values, and the learner moves them.
"""

import math
from collections.abc import Sequence

from msgspec import Struct

from rbfoundry.core.model import Model


class Values(Struct, frozen=True):
    """The messages that each trait adds to a net's price. `degree` is the fewest that a node can hear."""

    # Of a gate. The native walk takes these first twelve in this order.
    signal_terms: float = 0.4
    second_tests: float = 0.11
    inputs: float = 0.13  # for every five
    own_inputs: float = 0.044
    delivery_terms: float = 0.34
    relays: float = -0.22  # a signal that has a relay
    sends_and_relays: float = 0.034
    only_relays: float = 0.11
    pure_echoes: float = 0.11  # a signal that reads the broadcast alone
    forwards: float = 0.2  # one that a single other signal fires
    least_count: float = 0.1
    relay_count: float = 0.28
    # Of a signal, by its readers.
    broadcast_readers: float = -0.24
    broadcast_readers_squared: float = -0.14
    signals: float = 0.19
    private_signals: float = 0.47  # read by its own node alone
    readers_squared: float = 0.1
    wide_signals: float = 0.22  # more readers than `degree`
    narrow_signals: float = 0.18  # one or two
    echoes: float = 0.2  # a signal that reads the broadcast
    echo_readers: float = 0.091
    # Of a node.
    crowded_nodes: float = 0.15  # it hears more than `degree`
    excess_squared: float = 0.17
    origin_hears: float = 0.12
    senders: float = -0.15
    doubled_links: float = 0.16


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/moves.h."""

    drop_message: float = 3.39
    add_message: float = 0.99
    swap_message: float = 11.8
    withdraw_signal: float = 0.61
    spread_signal: float = 0.68
    merge_signals: float = 1.39
    split_signal: float = 0.19
    new_signal: float = 0.46
    adopt_signal: float = 0.36
    copy_node: float = 1.54
    toggle_input: float = 0.81
    swap_input: float = 1.02
    change_count: float = 0.87
    toggle_relay: float = 0.56
    new_term: float = 1.68
    drop_term: float = 0.74
    change_second_test: float = 0.75
    borrow_term: float = 1.44
    borrow_gate: float = 1.12
    shortcut: float = 0.62


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds()

    # The native walk; native/walk.h describes each.
    heat: float = 0.13
    again: float = 0.058
    twins: float = 0.18
    weight: float = 2.64
    raise_: float = 0.83
    decay: float = 0.0026
    slack: float = 2.24
    probe_gap: float = 36.1
    anchor_gap: float = 188
    mutants: float = 4_010
    patience: float = 422
    calm: float = 1_390
    proof_gap: float = 4_240
    proof_rest: float = 0.7
    doubts: float = 15.3
    memory: float = 60.8
    drift_pull: float = 0.55
    pool: float = 164
    promotion: float = 0.05
    brief_states: float = 200
    full_calm: float = 3_780
    audits: float = 3.53
    audit_states: float = 30.3
    late_price: float = 3.33
    late_rise: float = 0.015

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 9_350  # for a start to become right
    drift: float = 26_300
    kick: float = 12.3  # the most messages that a drift adds
    drift_heat: float = 1.72  # as multiples of the usual
    drift_weight: float = 1.5
    first_stall: float = 36_000  # without a gain, that ends a line's first descent
    stall: float = 50_000  # and its later ones
    hope: float = 0.12  # a descent that is this share above the best has 1/e of the stall
    least_stall: float = 0.3  # but no less than this share
    late_stall: float = 40_000  # for one that is over the limit on steps
    persistence: float = 0.3  # the stall grows with a line's idle excursions to this power
    keep: float = 0.78  # how much dearer than its line's best an excursion may end, and be gone on from

    # A line may begin among symmetric nets, with short excursions of its own.
    symmetric_share: float = 0.6  # of lines
    cycle_length: float = 3.5  # the likeliest
    cycle_odds: float = 0.5  # for each node more or fewer
    cycle_share: float = 0.3  # of the further cycles that there is room for
    symmetric_heat: float = 0.49  # each of these three grows with the cycles' length to this power
    symmetric_weight: float = 0.45
    symmetric_slack: float = 0.7
    symmetric_stall: float = 8_760
    symmetric_drift: float = 6_000
    symmetric_kick: float = 13.8
    symmetric_keep: float = 1.92
    symmetric_rounds: float = 1.26  # idle excursions, after which the symmetry is let go

    # The other choices for a new line.
    strict_share: float = 0.3  # of lines, for which being late has its full price from the first
    told_share: float = 0.95  # whose listener is made to hear the fewest messages that it can
    imagined_share: float = 0.45  # that serve imagined listeners
    limited_share: float = 0.3  # what is left of those two shares under a limit on steps
    core_odds: float = 0.8  # for each node of the core
    tight_odds: float = 1  # for the smallest core
    whole_odds: float = 2  # for a core of all nodes
    outsize_odds: float = 0.05  # for one with imagined nodes
    outsize_price: float = 0.5  # what each sender then costs more
    spare_for_liars: float = 2.05  # the most nodes in a core, beyond the fewest, for each liar
    spare_for_crashes: float = 0.35  # and for each other fault

    # The choice of a line, and of a new line's start.
    trial: float = 47_900  # that a new line is given
    fresh_share: float = 0.55  # of the work, for such trials
    tolerance: float = 1.23  # a line that is this much dearer than the best gets 1/e as many excursions
    shared_idleness: float = 0.19  # what an excursion of another line of the same cost counts for

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.35  # the first odds of another line's best, at a new size or limit
    seeded: float = 1.0  # and of the ledger's, against 1 for each kind of start from the role search
    start_tolerance: float = 2.01
    layer_odds: float = 0.6  # for each signal that a node has
    large_odds: float = 1  # for a group that is not one of the two smallest
    outsize_start_odds: float = 0.35  # for each sender too many
    outsize_scout_odds: float = 0.4
    late_odds: float = 0.5  # for each step over the limit, which the walk has to repair
    scout_spare: float = 1.05  # the odds that the scout climbs in a group, for each of its nodes

    # Time for the role search, and for its scout, against 1 for the walks.
    role_share: float = 0.029
    leading_role_share: float = 0.79  # in its place, while no walk has beaten the role search
    scout_share: float = 0.03
    role_start: float = 0.01  # seconds that each has before the first walk
    scout_start: float = 0.006


def tactics_for(models: Sequence[Model]) -> Tactics:
    """Without liars a line reaches its end quickly, so many short ones do better than a few long ones."""
    if any(model.liars for model in models):
        return Tactics()
    return Tactics(
        heat=0.24,
        weight=1.5,
        first_stall=17_400,
        stall=24_800,
        late_stall=12_000,
        symmetric_share=0.9,
        cycle_length=2,
        cycle_odds=0.65,
        cycle_share=0.89,
        symmetric_heat=1.02,
        symmetric_stall=14_700,
        strict_share=0.7,
        limited_share=1,
        imagined_share=0.87,
        core_odds=1.3,
        whole_odds=3,
        outsize_odds=1,
        spare_for_crashes=1,
        fresh_share=0.85,
        outsize_start_odds=0.6,
        outsize_scout_odds=0.6,
        role_share=0.098,
        leading_role_share=0.3,
        scout_share=0.04,
    )


_NO_VALUES = dict.fromkeys(Values.__struct_fields__, 0.0)
_BREVITY = {
    "signal_terms": 0.2,
    "delivery_terms": 0.2,
    "second_tests": 0.3,
    "inputs": 0.1,
    "own_inputs": 0.15,
    "doubled_links": 0.1,
}
SHORTENING = Tactics(
    Values(**_NO_VALUES | _BREVITY),
    Odds(swap_message=2, drop_term=3),
    heat=0.03,
    weight=5,
    calm=0,
    full_calm=0,
    late_price=math.inf,
    proof_gap=2000,
)
"""For a last walk before a net is handed over, which seeks fewer rules at the same cost."""
