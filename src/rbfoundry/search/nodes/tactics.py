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
    signal_terms: float = 0.31
    second_tests: float = 0.14
    inputs: float = 0.05  # for every five
    own_inputs: float = 0.04
    delivery_terms: float = 0.34
    relays: float = -0.24  # a signal that has a relay
    sends_and_relays: float = -0.06
    only_relays: float = 0.13
    pure_echoes: float = 0.15  # a signal that reads the broadcast alone
    forwards: float = 0.23  # one that a single other signal fires
    least_count: float = 0.06
    relay_count: float = 0.24
    # Of a signal, by its readers.
    broadcast_readers: float = -0.25
    broadcast_readers_squared: float = -0.12
    signals: float = 0.16
    private_signals: float = 0.44  # read by its own node alone
    readers_squared: float = 0.18
    wide_signals: float = 0.22  # more readers than `degree`
    narrow_signals: float = 0.16  # one or two
    echoes: float = 0.18  # a signal that reads the broadcast
    echo_readers: float = 0.11
    # Of a node.
    crowded_nodes: float = 0.09  # it hears more than `degree`
    excess_squared: float = 0.17
    origin_hears: float = 0.12
    senders: float = -0.15
    doubled_links: float = 0.1


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/moves.h."""

    drop_message: float = 3.55
    add_message: float = 0.96
    swap_message: float = 12.8
    withdraw_signal: float = 0.61
    spread_signal: float = 0.72
    merge_signals: float = 0.78
    split_signal: float = 0.26
    new_signal: float = 0.47
    adopt_signal: float = 0.35
    copy_node: float = 1.09
    toggle_input: float = 0.83
    swap_input: float = 1.26
    change_count: float = 1.0
    toggle_relay: float = 0.56
    new_term: float = 1.68
    drop_term: float = 0.69
    change_second_test: float = 0.7
    borrow_term: float = 1.71
    borrow_gate: float = 0.88
    shortcut: float = 0.68


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds()

    # The native walk; native/walk.h describes each.
    heat: float = 0.23
    again: float = 0.06
    twins: float = 0.17
    weight: float = 2.03
    raise_: float = 0.83
    decay: float = 0.0026
    slack: float = 2.25
    probe_gap: float = 36
    anchor_gap: float = 172
    mutants: float = 5_000
    patience: float = 866
    calm: float = 1_600
    proof_gap: float = 4_200
    proof_rest: float = 1.0
    doubts: float = 15.4
    memory: float = 61
    drift_pull: float = 0.55
    pool: float = 250
    promotion: float = 0.05
    brief_states: float = 60
    late_price: float = 3
    late_rise: float = 0.012

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 9_700  # for a start to become right
    drift: float = 25_500
    kick: float = 10.0  # the most messages that a drift adds
    drift_heat: float = 1.8  # as multiples of the usual
    drift_weight: float = 1.5
    first_stall: float = 40_000  # without a gain, that ends a line's first descent
    stall: float = 50_000  # and its later ones
    hope: float = 0.12  # a descent that is this share above the best has 1/e of the stall
    least_stall: float = 0.3  # but no less than this share
    late_stall: float = 0.5  # the share for one that is over the limit on steps
    persistence: float = 0.3  # the stall grows with a line's idle excursions to this power
    keep: float = 0.78  # how much dearer than its line's best an excursion may end, and be gone on from

    # A line may begin among symmetric nets, with short excursions of its own.
    symmetric_share: float = 0.5  # of lines
    cycle_odds: float = 0.7  # for each node of a cycle's length
    cycle_share: float = 0.7  # of the further cycles that there is room for
    symmetric_heat: float = 0.9  # each of these three grows with the cycles' length to this power
    symmetric_weight: float = 0.45
    symmetric_slack: float = 0.7
    symmetric_stall: float = 12_000
    symmetric_drift: float = 6_000
    symmetric_kick: float = 12
    symmetric_keep: float = 2
    symmetric_rounds: float = 1.6  # idle excursions, after which the symmetry is let go

    # The other choices for a new line.
    strict_share: float = 0.35  # of lines, for which being late has its full price from the first
    told_share: float = 0.85  # whose listener is made to hear the fewest messages that it can
    imagined_share: float = 0.4  # that serve imagined listeners
    core_odds: float = 0.8  # for each node of the core
    tight_odds: float = 0.7  # for the smallest core
    whole_odds: float = 2.0  # for a core of all nodes
    outsize_odds: float = 0.15  # for one with imagined nodes
    spare_for_liars: float = 1.8  # the most nodes in a core, beyond the fewest, for each liar
    spare_for_crashes: float = 0.7  # and for each other fault

    # The choice of a line, and of a new line's start.
    trial: float = 47_900  # that a new line is given
    fresh_share: float = 0.49  # of the work, for such trials
    tolerance: float = 1.35  # a line that is this much dearer than the best gets 1/e as many excursions
    shared_idleness: float = 0.18  # what an excursion of another line of the same cost counts for

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.44  # the first odds of another line's best, at a new size or limit
    seeded: float = 1.0  # and of the ledger's, against 1 for each kind of start from the role search
    start_tolerance: float = 2.01
    layer_odds: float = 0.7  # for each signal that a node has
    large_odds: float = 1.2  # for a group that is not one of the two smallest
    late_odds: float = 0.4  # for each step over the limit, which the walk has to repair
    scout_spare: float = 0.8  # the odds that the scout climbs in a group, for each of its nodes

    # Time for the role search, and for its scout, against 1 for the walks.
    role_share: float = 0.03
    leading_role_share: float = 0.8  # in its place, while no walk has beaten the role search
    scout_share: float = 0.02
    role_start: float = 0.01  # seconds that each has before the first walk
    scout_start: float = 0.01


def tactics_for(models: Sequence[Model]) -> Tactics:
    """Without liars a line reaches its end quickly, so many short ones do better than a few long ones."""
    if any(model.liars for model in models):
        return Tactics()
    return Tactics(
        stall=25_000,
        first_stall=25_000,
        trial=40_000,
        fresh_share=0.8,
        spare_for_crashes=1,
        imagined_share=0.8,
        strict_share=0.6,
        outsize_odds=2,
        core_odds=1.3,
        symmetric_share=0.8,
        cycle_share=0.9,
        role_share=0.1,
        scout_share=0.06,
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
    late_price=math.inf,
    proof_gap=2000,
)
"""For a last walk before a net is handed over, which seeks fewer rules at the same cost."""
