"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/tuning.py`. Workers race perturbed values, and the learner moves them.
"""

from msgspec import Struct


class Values(Struct, frozen=True):
    """The messages that each trait adds to a net's price. `degree` is the fewest that a node can hear."""

    # Of a gate. The native walk takes these first twelve in this order.
    signal_terms: float = 0.36
    second_tests: float = 0.24
    inputs: float = 0.13  # for every five
    own_inputs: float = 0.12
    delivery_terms: float = 0.33
    relays: float = -0.18  # a signal that has a relay
    sends_and_relays: float = 0.0
    only_relays: float = 0.1
    pure_echoes: float = 0.14  # a signal that reads the broadcast alone
    forwards: float = 0.14  # one that a single other signal fires
    least_count: float = 0.09
    relay_count: float = 0.19
    # Of a signal, by its readers.
    broadcast_readers: float = -0.2
    broadcast_readers_squared: float = -0.09
    signals: float = 0.13
    private_signals: float = 0.41  # read by its own node alone
    readers_squared: float = 0.2
    wide_signals: float = 0.18  # more readers than `degree`
    narrow_signals: float = 0.07  # one or two
    echoes: float = 0.15  # a signal that reads the broadcast
    echo_readers: float = 0.12
    # Of a node.
    crowded_nodes: float = 0.02  # it hears more than `degree`
    excess_squared: float = 0.14
    origin_hears: float = 0.13
    senders: float = -0.09
    doubled_links: float = 0.1


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/moves.h."""

    drop_message: float = 2.43
    add_message: float = 0.77
    swap_message: float = 7.8
    withdraw_signal: float = 0.72
    spread_signal: float = 0.69
    merge_signals: float = 0.54
    split_signal: float = 0.4
    new_signal: float = 0.53
    adopt_signal: float = 0.33
    copy_node: float = 0.81
    toggle_input: float = 0.91
    swap_input: float = 1.0
    change_count: float = 1.3
    toggle_relay: float = 0.68
    new_term: float = 1.17
    drop_term: float = 0.67
    change_second_test: float = 1.0
    borrow_term: float = 1.77
    borrow_gate: float = 0.96
    shortcut: float = 0.62


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds()

    # The native walk; native/walk.h describes each.
    heat: float = 0.15
    again: float = 0.09
    twins: float = 0.23
    weight: float = 2.04
    raise_: float = 0.84
    decay: float = 0.0027
    slack: float = 2.53
    probe_gap: float = 42
    anchor_gap: float = 149
    probes: float = 13.2
    patience: float = 806
    calm: float = 2_000
    proof_gap: float = 3_800
    proof_rest: float = 0.65
    doubts: float = 11.3
    memory: float = 42
    drift_pull: float = 0.59
    blocks: float = 1

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 9_200  # for a start to become right
    drift: float = 22_600
    kick: float = 7.09  # the most messages that a drift adds
    stall: float = 133_000
    keep: float = 0.86  # how much dearer than its line's best an excursion may end, and be gone on from

    # The choice of a line, and of a new line's start.
    trial: float = 55_400  # that a new line is given
    fresh_share: float = 0.59  # of the work, for such trials
    tolerance: float = 1.23  # a line that is this much dearer than the best gets 1/e as many excursions
    shared_idleness: float = 0.22  # what an excursion of another line of the same cost counts for

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.43  # the first odds of another line's best, at a new size or limit
    seeded: float = 1.0  # and of the ledger's, against 1 for each kind of start from the role search
    start_tolerance: float = 2.54
    spare_nodes: float = 1.75  # in a walk, beyond the fewest and one listener, for each fault

    # Time for the role search, and for its scout, against 1 for the walks.
    role_share: float = 0.05
    scout_share: float = 0.02
    scout_start: float = 0.01  # seconds that the scout has before the first walk
