"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/tuning.py`. Workers race perturbed values, and the learner moves them.
"""

from msgspec import Struct


class Values(Struct, frozen=True):
    """The messages that each trait adds to a net's price. `degree` is the fewest that a node can hear."""

    # Of a gate. The native walk takes these first twelve in this order.
    signal_terms: float = 0.34
    second_tests: float = 0.22
    inputs: float = 0.12  # for every five
    own_inputs: float = 0.14
    delivery_terms: float = 0.28
    relays: float = -0.24  # a signal that has a relay
    sends_and_relays: float = -0.02
    only_relays: float = 0.13
    pure_echoes: float = 0.18  # a signal that reads the broadcast alone
    forwards: float = 0.09  # one that a single other signal fires
    least_count: float = 0.1
    relay_count: float = 0.16
    # Of a signal, by its readers.
    broadcast_readers: float = -0.19
    broadcast_readers_squared: float = -0.08
    signals: float = 0.08
    private_signals: float = 0.48  # read by its own node alone
    readers_squared: float = 0.17
    wide_signals: float = 0.12  # more readers than `degree`
    narrow_signals: float = 0.13  # one or two
    echoes: float = 0.17  # a signal that reads the broadcast
    echo_readers: float = 0.09
    # Of a node.
    crowded_nodes: float = 0.03  # it hears more than `degree`
    excess_squared: float = 0.12
    origin_hears: float = 0.08
    senders: float = -0.07
    doubled_links: float = 0.1


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/moves.h."""

    drop_message: float = 1.78
    add_message: float = 0.89
    swap_message: float = 4.76
    withdraw_signal: float = 0.57
    spread_signal: float = 0.77
    merge_signals: float = 0.56
    split_signal: float = 0.48
    new_signal: float = 0.64
    adopt_signal: float = 0.36
    copy_node: float = 0.89
    toggle_input: float = 0.96
    swap_input: float = 0.88
    change_count: float = 1.1
    toggle_relay: float = 0.62
    new_term: float = 0.97
    drop_term: float = 0.68
    change_second_test: float = 1.14
    borrow_term: float = 1.39
    borrow_gate: float = 0.79
    shortcut: float = 0.81


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds()

    # The native walk; native/walk.h describes each.
    heat: float = 0.28
    again: float = 0.1
    twins: float = 0.21
    weight: float = 1.39
    raise_: float = 0.99
    decay: float = 0.0031
    slack: float = 3.39
    probe_gap: float = 44
    anchor_gap: float = 138
    probes: float = 17.9
    patience: float = 1_600
    calm: float = 1_700
    proof_gap: float = 4_000
    proof_rest: float = 0.71
    doubts: float = 10.7
    memory: float = 43
    drift_pull: float = 0.5
    blocks: float = 1

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 11_300  # for a start to become right
    drift: float = 24_300
    kick: float = 8.62  # the most messages that a drift adds
    stall: float = 92_200
    keep: float = 1.07  # how much dearer than its line's best an excursion may end, and be gone on from

    # The choice of a line, and of a new line's start.
    trial: float = 56_800  # that a new line is given
    fresh_share: float = 0.65  # of the work, for such trials
    tolerance: float = 1.09  # a line that is this much dearer than the best gets 1/e as many excursions
    shared_idleness: float = 0.29  # what an excursion of another line of the same cost counts for

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.42  # the first odds of another line's best, at a new size or limit
    seeded: float = 1.0  # and of the ledger's, against 1 for each kind of start from the role search
    start_tolerance: float = 2.35
    spare_nodes: float = 1.89  # in a walk, beyond the fewest and one listener, for each fault

    # Time for the role search, and for its scout, against 1 for the walks.
    role_share: float = 0.04
    scout_share: float = 0.02
    scout_start: float = 0.01  # seconds that the scout has before the first walk
