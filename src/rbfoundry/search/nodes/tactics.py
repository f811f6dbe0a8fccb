"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/tuning.py`. Workers race perturbed values, and the learner moves them.
"""

from msgspec import Struct


class Values(Struct, frozen=True):
    """The messages that each trait adds to a net's price. `degree` is the fewest that a node can hear."""

    # Of a gate. The native walk takes these first twelve in this order.
    signal_terms: float = 0.25
    second_tests: float = 0.18
    inputs: float = 0.01  # for every five
    own_inputs: float = 0.04
    delivery_terms: float = 0.38
    relays: float = -0.22  # a signal that has a relay
    sends_and_relays: float = -0.08
    only_relays: float = 0.12
    pure_echoes: float = 0.13  # a signal that reads the broadcast alone
    forwards: float = 0.2  # one that a single other signal fires
    least_count: float = 0.04
    relay_count: float = 0.25
    # Of a signal, by its readers.
    broadcast_readers: float = -0.25
    broadcast_readers_squared: float = -0.08
    signals: float = 0.15
    private_signals: float = 0.46  # read by its own node alone
    readers_squared: float = 0.17
    wide_signals: float = 0.21  # more readers than `degree`
    narrow_signals: float = 0.13  # one or two
    echoes: float = 0.14  # a signal that reads the broadcast
    echo_readers: float = 0.13
    # Of a node.
    crowded_nodes: float = 0.08  # it hears more than `degree`
    excess_squared: float = 0.15
    origin_hears: float = 0.16
    senders: float = -0.12
    doubled_links: float = 0.09


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/moves.h."""

    drop_message: float = 2.49
    add_message: float = 0.87
    swap_message: float = 8.78
    withdraw_signal: float = 0.62
    spread_signal: float = 0.77
    merge_signals: float = 0.67
    split_signal: float = 0.33
    new_signal: float = 0.43
    adopt_signal: float = 0.32
    copy_node: float = 1.03
    toggle_input: float = 0.91
    swap_input: float = 1.05
    change_count: float = 1.23
    toggle_relay: float = 0.56
    new_term: float = 1.54
    drop_term: float = 0.74
    change_second_test: float = 0.62
    borrow_term: float = 1.99
    borrow_gate: float = 0.97
    shortcut: float = 0.65


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds()

    # The native walk; native/walk.h describes each.
    heat: float = 0.3
    again: float = 0.06
    twins: float = 0.2
    weight: float = 2.26
    raise_: float = 0.82
    decay: float = 0.0027
    slack: float = 2.17
    probe_gap: float = 35
    anchor_gap: float = 131
    probes: float = 16.2
    patience: float = 1_100
    calm: float = 1_700
    proof_gap: float = 3_600
    proof_rest: float = 0.76
    doubts: float = 13.5
    memory: float = 50
    drift_pull: float = 0.63
    blocks: float = 1

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 8_700  # for a start to become right
    drift: float = 24_100
    kick: float = 6.75  # the most messages that a drift adds
    stall: float = 105_000
    keep: float = 0.89  # how much dearer than its line's best an excursion may end, and be gone on from

    # The choice of a line, and of a new line's start.
    trial: float = 54_100  # that a new line is given
    fresh_share: float = 0.62  # of the work, for such trials
    tolerance: float = 1.34  # a line that is this much dearer than the best gets 1/e as many excursions
    shared_idleness: float = 0.18  # what an excursion of another line of the same cost counts for

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.44  # the first odds of another line's best, at a new size or limit
    seeded: float = 1.0  # and of the ledger's, against 1 for each kind of start from the role search
    start_tolerance: float = 2.16
    spare_nodes: float = 1.66  # in a walk, beyond the fewest and one listener, for each fault

    # Time for the role search, and for its scout, against 1 for the walks.
    role_share: float = 0.04
    scout_share: float = 0.02
    scout_start: float = 0.01  # seconds that the scout has before the first walk
