"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/tuning.py`. Workers race perturbed values, and the learner moves them.
"""

from msgspec import Struct


class Values(Struct, frozen=True):
    """The messages that each trait adds to a net's price. `degree` is the fewest that a node can hear."""

    # Of a gate. The native walk takes these first twelve in this order.
    signal_terms: float = 0.34
    second_tests: float = 0.33
    inputs: float = 0.19  # for every five
    own_inputs: float = 0.14
    delivery_terms: float = 0.27
    relays: float = -0.28  # a signal that has a relay
    sends_and_relays: float = 0.02
    only_relays: float = 0.05
    pure_echoes: float = 0.21  # a signal that reads the broadcast alone
    forwards: float = 0.1  # one that a single other signal fires
    least_count: float = 0.07
    relay_count: float = 0.09
    # Of a signal, by its readers.
    broadcast_readers: float = -0.13
    broadcast_readers_squared: float = 0.0
    signals: float = 0.12
    private_signals: float = 0.4  # read by its own node alone
    readers_squared: float = 0.1
    wide_signals: float = 0.11  # more readers than `degree`
    narrow_signals: float = 0.13  # one or two
    echoes: float = 0.17  # a signal that reads the broadcast
    echo_readers: float = 0.1
    # Of a node.
    crowded_nodes: float = 0.02  # it hears more than `degree`
    excess_squared: float = 0.18
    origin_hears: float = 0.1
    senders: float = -0.04
    doubled_links: float = 0.03


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/moves.h."""

    drop_message: float = 1.42
    add_message: float = 1.15
    swap_message: float = 1.83
    withdraw_signal: float = 0.65
    spread_signal: float = 0.78
    merge_signals: float = 0.65
    split_signal: float = 0.83
    new_signal: float = 0.91
    adopt_signal: float = 0.59
    copy_node: float = 0.73
    toggle_input: float = 1.12
    swap_input: float = 1.17
    change_count: float = 1.07
    toggle_relay: float = 0.56
    new_term: float = 1.03
    drop_term: float = 0.92
    change_second_test: float = 1.07
    borrow_term: float = 0.99
    borrow_gate: float = 0.93
    shortcut: float = 0.6


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds()

    # The native walk; native/walk.h describes each.
    heat: float = 0.18
    again: float = 0.15
    twins: float = 0.35
    weight: float = 0.7
    raise_: float = 0.98
    decay: float = 0.0044
    slack: float = 4.0
    probe_gap: float = 40
    anchor_gap: float = 300
    probes: float = 12
    patience: float = 1500
    calm: float = 3000
    proof_gap: float = 3000
    proof_rest: float = 1.0
    doubts: float = 10
    memory: float = 45
    drift_pull: float = 0.44
    blocks: float = 1

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 14_600  # for a start to become right
    drift: float = 25_000
    kick: float = 8.72  # the most messages that a drift adds
    stall: float = 50_000
    keep: float = 0.89  # how much dearer than its line's best an excursion may end, and be gone on from

    # The choice of a line, and of a new line's start.
    trial: float = 100_000  # that a new line is given
    fresh_share: float = 0.37  # of the work, for such trials
    tolerance: float = 1.29  # a line that is this much dearer than the best gets 1/e as many excursions
    shared_idleness: float = 0.3  # what an excursion of another line of the same cost counts for

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.5  # the first odds of another line's best, at a new size or limit
    seeded: float = 1.0  # and of the ledger's, against 1 for each kind of start from the role search
    start_tolerance: float = 2.0
    spare_nodes: float = 1.01  # in a walk, beyond the fewest and one listener, for each fault

    # Time for the role search, and for its scout, against 1 for the walks.
    role_share: float = 0.05
    scout_share: float = 0.03
    scout_start: float = 0.015  # seconds that the scout has before the first walk
