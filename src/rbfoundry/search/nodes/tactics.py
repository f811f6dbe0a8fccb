"""The numbers that steer a walk. They describe shapes and edits in general, and no protocol.

The defaults were fitted by `benchmarks/search/tuning.py`.
"""

import math
from collections.abc import Sequence
from random import Random

from msgspec import Struct
from msgspec.structs import replace

from rbfoundry.core.model import Model
from rbfoundry.search.goal import Goal

_NEVER = 1 << 30


class Values(Struct, frozen=True):
    """The messages that each trait adds to a net's price. `degree` is the fewest that a node can hear."""

    # Of a gate. The native walk takes these first sixteen in this order.
    signal_terms: float = 0.33
    second_tests: float = 0.14
    inputs: float = 0.14  # for every five
    own_inputs: float = 0.04
    delivery_terms: float = 0.35
    relays: float = -0.24  # a signal that has a relay
    sends_and_relays: float = -0.064
    only_relays: float = 0.12
    pure_echoes: float = 0.15  # a signal that reads the broadcast alone
    forwards: float = 0.23  # one that a single other signal fires
    least_count: float = 0.06
    relay_count: float = 0.24
    easy_deliveries: float = 0  # for each doubling of the odds that half of the signals fire it
    doubling_terms: float = 0  # a term in which a signal counts twice
    further_doubled: float = 0.15  # each further signal that does
    follows: float = 0  # a signal that is relayed when its node delivers
    # Of a signal, by its readers.
    broadcast_readers: float = -0.34
    broadcast_readers_squared: float = -0.12
    signals: float = 0.16
    private_signals: float = 0.44  # read by its own node alone
    readers_squared: float = 0.18
    wide_signals: float = 0.21  # more readers than `degree`
    narrow_signals: float = 0.16  # one or two
    echoes: float = 0.15  # a signal that reads the broadcast
    echo_readers: float = 0.11
    # Of a node.
    crowded_nodes: float = 0.09  # it hears more than `degree`
    excess_squared: float = 0.19
    origin_hears: float = 0.12
    senders: float = -0.18
    doubled_links: float = 0.11


class Odds(Struct, frozen=True):
    """Of the edits, in the order of native/editing.h."""

    drop_message: float = 3.5
    add_message: float = 0.96
    swap_message: float = 13
    double_message: float = 0
    undouble_message: float = 0
    withdraw_signal: float = 0.61
    spread_signal: float = 0.72
    merge_signals: float = 0.89
    split_signal: float = 0.24
    new_signal: float = 0.48
    adopt_signal: float = 0.37
    copy_node: float = 1.1
    toggle_double: float = 0
    toggle_input: float = 0.67
    swap_input: float = 1.4
    change_count: float = 1
    toggle_relay: float = 0.59
    new_term: float = 1.8
    drop_term: float = 0.65
    change_second_test: float = 0.69
    borrow_term: float = 1.7
    borrow_gate: float = 0.85
    shortcut: float = 0.68


class Tactics(Struct, frozen=True):
    """Lengths of time are in work, of which one unit is one edit tried."""

    values: Values = Values()
    odds: Odds = Odds(double_message=4, undouble_message=1, toggle_double=1.5)

    # The native walk; native/walk.h describes each.
    heat: float = 0.23
    again: float = 0.054
    twins: float = 0.16
    weight: float = 2.4
    raise_: float = 1.1
    decay: float = 0.0026
    slack: float = 2.3
    probe_gap: float = 36
    anchor_gap: float = 170
    mutants: float = 5_000
    patience: float = 560
    calm: float = 1_800
    proof_gap: float = 4_200
    proof_rest: float = 0.91
    doubts: float = 16
    memory: float = 65
    drift_pull: float = 0.64
    pool: float = 230
    promotion: float = 0.05
    brief_states: float = 200
    full_calm: float = 3_800
    audits: float = 1
    audit_states: float = 30
    late_price: float = 3.1
    late_rise: float = 0.01

    # An excursion drifts at a higher cost, and then descends until it stalls.
    repair: float = 9_700  # for a start to become right
    drift: float = 35_000
    kick: float = 16  # the most messages that a drift adds
    drift_heat: float = 2.2  # as multiples of the usual
    drift_weight: float = 1.5
    first_stall: float = 44_000  # without a gain, that ends a line's first descent
    stall: float = 50_000  # and its later ones
    hope: float = 0.12  # a descent that is this share above the best has 1/e of the stall
    least_stall: float = 0.3  # but no less than this share
    late_stall: float = 40_000  # for one that is over the limit on steps
    keep: float = 0.78  # how much dearer than its line's best an excursion may end, and be gone on from

    # A line may begin among symmetric nets, with short excursions of its own.
    symmetric_share: float = 0.6  # of lines
    cycle_length: float = 3  # the likeliest
    cycle_odds: float = 0.5  # for each node more or fewer
    cycle_share: float = 0.3  # of the further cycles that there is room for
    symmetric_heat: float = 0.96  # each of these three grows with the cycles' length to this power
    symmetric_weight: float = 0.4
    symmetric_slack: float = 0.7
    symmetric_stall: float = 11_000
    symmetric_drift: float = 6_000
    symmetric_kick: float = 11
    symmetric_keep: float = 1.9
    symmetric_rounds: float = 1.5  # idle excursions, after which the symmetry is let go

    # The other choices for a new line.
    strict_share: float = 0.2  # of lines, for which being late has its full price from the first
    told_share: float = 0.95  # whose listener is made to hear the fewest messages that it can
    imagined_share: float = 0.45  # that serve imagined listeners
    limited_share: float = 0.6  # what is left of those two shares under a limit on steps
    core_odds: float = 0.8  # for each node of the core
    tight_odds: float = 1  # for the smallest core
    whole_odds: float = 2  # for a core of all nodes
    outsize_odds: float = 0.01  # for one with imagined nodes
    outsize_price: float = 0.5  # what each sender then costs more
    spare_for_liars: float = 2  # the most nodes in a core, beyond the fewest, for each liar
    spare_for_crashes: float = 0.35  # and for each other fault

    # New lines, and the archive that takes over from them.
    trial: float = 48_000  # that a new line is given
    fresh_share: float = 0.42  # of the work, for such trials
    visit: float = 8_000  # to an entry
    visit_heat: float = 0.35
    tolerance: float = 1  # an entry that is this much dearer than the cheapest is drawn 1/e as often
    novelty: float = 1  # its odds fall with its visits to this power
    renewal: float = 0.3  # how much higher a net's price may be than that of the like one which it replaces
    follow_share: float = 0.85  # of lineages, whose signals are all relayed when their nodes deliver

    # The sources of starts, whose odds fall with their tries and with how much dearer their lines ended.
    reuse: float = 0.7  # the first odds of another line's best, at a new size or limit
    seeded: float = 1  # and of the ledger's, against 1 for each kind of start from a scout
    aloof_share: float = 0  # of searches, which while young take no start from the others' finds
    start_tolerance: float = 2
    layer_odds: float = 0.8  # for each signal that a node has
    large_odds: float = 1  # for a group that is not one of the two smallest
    outsize_start_odds: float = 0.05  # for each sender too many
    outsize_scout_odds: float = 0.05
    late_odds: float = 0.5  # for each step over the limit, which the walk has to repair
    scout_spare: float = 1.1  # the odds that the scout climbs in a group, for each of its nodes

    # The crowds start from the team's best find, so they always seem to be ahead of an aloof search.
    lead_seconds: float = 0  # of work, in which they get no more time than if the two were level


_THREE_FAULTS = Tactics(
    Values(
        signal_terms=0.41,
        sends_and_relays=0.064,
        pure_echoes=0.1,
        relays=0,
        relay_count=0,
        broadcast_readers=-0.23,
        private_signals=0.52,
        readers_squared=0.14,
        echoes=0.2,
        crowded_nodes=0.15,
        doubled_links=0.16,
    ),
    Odds(
        swap_message=9,
        merge_signals=2,
        split_signal=0.19,
        copy_node=1.5,
        swap_input=0.9,
        drop_term=0.94,
        borrow_gate=1.2,
        double_message=4,
        undouble_message=1,
        toggle_double=1.5,
    ),
    heat=0.1,
    raise_=0.73,
    mutants=3_500,
    patience=330,
    calm=1_400,
    proof_gap=5_500,
    proof_rest=0.68,
    pool=130,
    promotion=0.035,
    audits=3.5,
    late_rise=0.015,
    drift=26_000,
    drift_heat=1.7,
    drift_weight=1.9,
    first_stall=24_000,
    follow_share=0.5,
    visit_heat=0.3,
    symmetric_share=0.8,
    symmetric_heat=0.45,
    symmetric_weight=0.52,
    symmetric_slack=0.92,
    symmetric_kick=14,
    symmetric_rounds=1.2,
    strict_share=0.29,
    imagined_share=0.2,
    limited_share=0.3,
    core_odds=0.38,
    outsize_odds=0.056,
    trial=28_000,
    fresh_share=0.72,
    reuse=0.35,
    aloof_share=0.75,
    start_tolerance=3.5,
    layer_odds=0.12,
    outsize_start_odds=0.33,
    outsize_scout_odds=0.3,
)
"""Or more, with a liar among them. An edit is slow and a descent long, so the walk is colder."""

_FEW_RELAYS = replace(
    _THREE_FAULTS,
    values=replace(_THREE_FAULTS.values, relays=2, pure_echoes=0.5, doubling_terms=-0.1),
    follow_share=0,
    symmetric_share=0.9,
    imagined_share=0,
    outsize_odds=0.001,
    outsize_scout_odds=0.001,
    fresh_share=0.35,
    tolerance=2,
    aloof_share=1,
    lead_seconds=5,
)
"""For groups with few spare nodes. A relay is the easiest answer to most attacks, so a walk that has cheap
relays seldom reaches the nets that need none. See journal/search/search-few-relays.md."""

_NO_LIARS = Tactics(
    Values(
        signal_terms=0.28,
        inputs=0.0017,
        forwards=0.28,
        least_count=-0.049,
        broadcast_readers=-0.24,
        readers_squared=0.23,
    ),
    Odds(drop_message=4.3, change_second_test=0.56),
    raise_=0.81,
    patience=800,
    full_calm=5_000,
    late_rise=0.012,
    drift=24_000,
    kick=10,
    first_stall=23_000,
    stall=23_000,
    least_stall=0.21,
    late_stall=12_000,
    follow_share=0,
    symmetric_share=0.95,
    cycle_odds=0.7,
    cycle_share=0.8,
    symmetric_stall=14_000,
    symmetric_drift=8_300,
    symmetric_rounds=2.4,
    strict_share=0.85,
    imagined_share=0.87,
    limited_share=1,
    core_odds=1.6,
    tight_odds=0.69,
    outsize_odds=1,
    spare_for_crashes=1,
    trial=36_000,
    fresh_share=0.9,
    reuse=0.15,
    start_tolerance=1.6,
    layer_odds=0.6,
    large_odds=0.77,
    outsize_start_odds=0.6,
    outsize_scout_odds=0.6,
    scout_spare=0.78,
)
"""A line reaches its end quickly, so many short ones do better than a few long ones."""


_PATIENT = Tactics(
    Values(inputs=0.05, broadcast_readers=-0.25),
    patience=870,
    raise_=0.83,
    memory=20,
    pool=380,
    drift=25_000,
    kick=10,
    drift_heat=1,
    drift_weight=1,
    first_stall=110_000,
    stall=120_000,
    least_stall=1,
    symmetric_share=0.15,
    told_share=0.4,
    imagined_share=0.01,
    core_odds=1.1,
    tight_odds=0.3,
    fresh_share=0.49,
    layer_odds=1,
)
"""For the nets that have no symmetry, which long plain descents find sooner."""


def for_roaming(tactics: Tactics, *, following: bool) -> Tactics:
    """For the archive's walks, which prove nothing unasked."""
    values = tactics.values
    if following:  # Such signals need few relays of their own, so a bonus for them would only be farmed.
        values = replace(values, relays=0, relay_count=0, sends_and_relays=0, pure_echoes=0)
    return replace(
        tactics,
        values=values,
        heat=tactics.visit_heat,
        calm=_NEVER,
        full_calm=_NEVER,
    )


def tactics_for(models: Sequence[Model]) -> Tactics:
    if not any(model.liars for model in models):
        return _NO_LIARS
    return _THREE_FAULTS if any(model.f >= 3 for model in models) else Tactics()


def draw_tactics(goal: Goal, random: Random) -> Tactics:
    """Some workers take another set, where that finds nets which the usual one seldom does."""
    usual, liars = tactics_for(goal.models), max(model.liars for model in goal.models)
    if usual is _THREE_FAULTS:
        if liars <= 2 and random.random() < 0.5 ** (1 + goal.n - goal.smallest_group()):
            return _FEW_RELAYS
        return Tactics() if liars == 1 and random.random() < 0.5 else usual
    return _PATIENT if usual is not _NO_LIARS and random.random() < 0.4 else usual


_NO_VALUES = dict.fromkeys(Values.__struct_fields__, 0.0)
_BREVITY = {
    "signal_terms": 0.2,
    "delivery_terms": 0.2,
    "second_tests": 0.3,
    "inputs": 0.1,
    "own_inputs": 0.15,
    "doubled_links": 0.1,
    "doubling_terms": 0.4,
    "further_doubled": 0.4,
    "follows": 0.3,
}
SHORTENING = Tactics(
    Values(**_NO_VALUES | _BREVITY),
    Odds(swap_message=2, drop_term=3, toggle_relay=2, toggle_double=1),
    heat=0.03,
    weight=5,
    calm=0,
    full_calm=0,
    late_price=math.inf,
    proof_gap=2000,
)
"""For a last walk before a net is handed over, which seeks fewer rules at the same cost."""
