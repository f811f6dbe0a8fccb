"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/tuning.py`. Workers race perturbed values, and the learner moves them.
"""

from msgspec import Struct


class Values(Struct, frozen=True):
    """The messages that each trait adds to a net's price. `degree` is the fewest that a node can hear."""

    # Of a gate. The native walk takes these first twelve in this order.
    signal_terms: float = 0.35
    second_tests: float = 0.28
    inputs: float = 0.17  # for every five
    own_inputs: float = 0.09
    delivery_terms: float = 0.26
    relays: float = -0.22  # a signal that has a relay
    sends_and_relays: float = 0.0
    only_relays: float = 0.07
    pure_echoes: float = 0.21  # a signal that reads the broadcast alone
    forwards: float = 0.15  # one that a single other signal fires
    least_count: float = 0.12
    relay_count: float = 0.14
    # Of a signal, by its readers.
    broadcast_readers: float = -0.13
    broadcast_readers_squared: float = -0.09
    signals: float = 0.08
    private_signals: float = 0.47  # read by its own node alone
    readers_squared: float = 0.16
    wide_signals: float = 0.15  # more readers than `degree`
    narrow_signals: float = 0.13  # one or two
    echoes: float = 0.18  # a signal that reads the broadcast
    echo_readers: float = 0.08
    # Of a node.
    crowded_nodes: float = 0.05  # it hears more than `degree`
    excess_squared: float = 0.17
    origin_hears: float = 0.12
    senders: float = -0.07
    doubled_links: float = 0.05


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/moves.h."""

    drop_message: float = 1.55
    add_message: float = 1.18
    swap_message: float = 3.05
    withdraw_signal: float = 0.61
    spread_signal: float = 0.8
    merge_signals: float = 0.64
    split_signal: float = 0.66
    new_signal: float = 0.64
    adopt_signal: float = 0.38
    copy_node: float = 0.76
    toggle_input: float = 1.04
    swap_input: float = 1.17
    change_count: float = 0.94
    toggle_relay: float = 0.61
    new_term: float = 0.99
    drop_term: float = 0.79
    change_second_test: float = 1.06
    borrow_term: float = 1.2
    borrow_gate: float = 0.82
    shortcut: float = 0.82


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds()

    # The native walk; native/walk.h describes each.
    heat: float = 0.21
    again: float = 0.1
    twins: float = 0.28
    weight: float = 0.93
    raise_: float = 0.89
    decay: float = 0.0028
    slack: float = 4.07
    probe_gap: float = 35
    anchor_gap: float = 294
    probes: float = 18.4
    patience: float = 731
    calm: float = 2_400
    proof_gap: float = 3_100
    proof_rest: float = 0.8
    doubts: float = 8.91
    memory: float = 43
    drift_pull: float = 0.4
    blocks: float = 1

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 11_900  # for a start to become right
    drift: float = 21_700
    kick: float = 8.91  # the most messages that a drift adds
    stall: float = 91_000
    keep: float = 0.86  # how much dearer than its line's best an excursion may end, and be gone on from

    # The choice of a line, and of a new line's start.
    trial: float = 67_800  # that a new line is given
    fresh_share: float = 0.46  # of the work, for such trials
    tolerance: float = 1.36  # a line that is this much dearer than the best gets 1/e as many excursions
    shared_idleness: float = 0.35  # what an excursion of another line of the same cost counts for

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.42  # the first odds of another line's best, at a new size or limit
    seeded: float = 1.0  # and of the ledger's, against 1 for each kind of start from the role search
    start_tolerance: float = 2.33
    spare_nodes: float = 1.44  # in a walk, beyond the fewest and one listener, for each fault

    # Time for the role search, and for its scout, against 1 for the walks.
    role_share: float = 0.04
    scout_share: float = 0.02
    scout_start: float = 0.01  # seconds that the scout has before the first walk
