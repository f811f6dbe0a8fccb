"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/tuning.py`. Workers race perturbed values, and the learner moves them.
"""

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
    proof_rest: float = 0.53
    doubts: float = 15.4
    memory: float = 61
    drift_pull: float = 0.55
    pool: float = 384

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 9_700  # for a start to become right
    drift: float = 25_500
    kick: float = 10.0  # the most messages that a drift adds
    stall: float = 122_000
    persistence: float = 0.3  # the stall grows with a line's idle excursions to this power
    keep: float = 0.78  # how much dearer than its line's best an excursion may end, and be gone on from

    # The choice of a line, and of a new line's start.
    trial: float = 47_900  # that a new line is given
    fresh_share: float = 0.49  # of the work, for such trials
    tolerance: float = 1.35  # a line that is this much dearer than the best gets 1/e as many excursions
    shared_idleness: float = 0.18  # what an excursion of another line of the same cost counts for

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.44  # the first odds of another line's best, at a new size or limit
    seeded: float = 1.0  # and of the ledger's, against 1 for each kind of start from the role search
    start_tolerance: float = 2.01
    spare_nodes: float = 2.6  # the most in a core, beyond the fewest, for each fault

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
        stall=25_000, trial=40_000, fresh_share=0.8, spare_nodes=1.5, role_share=0.1, scout_share=0.06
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
    proof_gap=2000,
)
"""For a last walk before a net is handed over, which seeks fewer rules at the same cost."""
