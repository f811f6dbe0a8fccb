"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/tuning.py`. Workers race perturbed values, and the learner moves them.
"""

from msgspec import Struct


class Values(Struct, frozen=True):
    """The messages that each trait adds to a net's price. `degree` is the fewest that a node can hear."""

    # Of a gate. The native walk takes these first twelve in this order.
    signal_terms: float = 0.3
    second_tests: float = 0.3
    inputs: float = 0.2  # for every five
    own_inputs: float = 0.1
    delivery_terms: float = 0.3
    relays: float = -0.35  # a signal that has a relay
    sends_and_relays: float = 0.0
    only_relays: float = 0.0
    pure_echoes: float = 0.25  # a signal that reads the broadcast alone
    forwards: float = 0.1  # one that a single other signal fires
    least_count: float = 0.0
    relay_count: float = 0.0
    # Of a signal, by its readers.
    broadcast_readers: float = -0.1
    broadcast_readers_squared: float = 0.0
    signals: float = 0.1
    readers_squared: float = 0.1
    wide_signals: float = 0.1  # more readers than `degree`
    narrow_signals: float = 0.1  # one or two
    echoes: float = 0.2  # a signal that reads the broadcast
    echo_readers: float = 0.1
    # Of a node.
    crowded_nodes: float = 0.0  # it hears more than `degree`
    excess_squared: float = 0.2
    origin_hears: float = 0.1
    senders: float = 0.0
    doubled_links: float = 0.0


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/moves.h."""

    drop_message: float = 1.5
    add_message: float = 1.0
    swap_message: float = 1.5
    withdraw_signal: float = 0.7
    spread_signal: float = 0.7
    merge_signals: float = 0.7
    split_signal: float = 1.0
    new_signal: float = 1.0
    adopt_signal: float = 0.7
    copy_node: float = 0.7
    toggle_input: float = 1.0
    swap_input: float = 1.0
    change_count: float = 1.0
    toggle_relay: float = 0.5
    new_term: float = 1.0
    drop_term: float = 1.0
    change_second_test: float = 1.0
    borrow_term: float = 1.0
    borrow_gate: float = 1.0
    shortcut: float = 0.7


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds()

    # The native walk; native/walk.h describes each.
    heat: float = 0.1
    again: float = 0.1
    twins: float = 0.25
    weight: float = 1.5
    raise_: float = 1.0
    decay: float = 0.005
    slack: float = 2
    proof_gap: float = 400
    patience: float = 1500
    memory: float = 50
    drift_pull: float = 0.5
    blocks: float = 1

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 15_000  # for a start to become right
    drift: float = 15_000
    kick: float = 8  # the most messages that a drift adds
    stall: float = 30_000
    keep: float = 1.0  # how much dearer than its line's best an excursion may end, and be gone on from

    # The choice of a line, and of a new line's start.
    trial: float = 150_000  # that a new line is given
    fresh_share: float = 0.4  # of the work, for such trials
    tolerance: float = 1.5  # a line that is this much dearer than the best gets 1/e as many excursions
    reuse: float = 0.25  # the share of starts that are another line's best, at a new size or limit
    seeded: float = 0.25  # and that come from the ledger
    spare_nodes: float = 1.0  # in a walk, beyond the fewest and one listener, for each fault
    role_share: float = 0.1  # of the time, for the role search
