"""The numbers that steer the walks on a network. They describe shapes and edits, and no protocol."""

from msgspec import Struct

from rbfoundry.search.nodes.tactics import Odds, Tactics, Values

_NO_VALUES = dict.fromkeys(Values.__struct_fields__, 0.0)
_SHAPE = {
    "signals": 1.0,
    "signal_terms": 0.6,
    "delivery_terms": 0.6,
    "second_tests": 1,
    "inputs": 0.3,
    "relays": -0.21,
    "relay_count": 0.1,
    "easy_deliveries": 0.6,
}
_NEVER = 1 << 30
_WALK = Tactics(
    Values(**_NO_VALUES | _SHAPE),
    Odds(
        drop_message=3.5,
        add_message=2,
        swap_message=5,
        withdraw_signal=1.5,
        merge_signals=3,
        toggle_relay=0.3,
        borrow_gate=2,
        detour=0.8,
        change_places=0.5,
        swap_nearby=2,
        trade_messages=1.5,
        redirect=2,
        rely_on_site=4,
    ),
    heat=0.25,
    focus=0.4,
    weight=1.4,
    pool=300,
    anchor_gap=300,
    patience=600,
    mutants=2000,
    hunts=2,
    audits=5,
    audit_states=300,
    doubts=8,
    calm=_NEVER,  # A line asks for a proof when its descent has ended.
    full_calm=_NEVER,
    late_price=8,
    late_rise=0.003,
)


class EditOdds(Struct, frozen=True):
    """In the order of native/edits.h."""

    drop_message: float = 1.5
    add_message: float = 3
    change_sender: float = 2.5
    change_sender_in_site: float = 2
    change_kind: float = 1.5
    rely_on_site: float = 0.8
    change_receiver: float = 2
    trade_messages: float = 2.5
    flip_input: float = 0.5
    change_signal: float = 1.2
    trade_readers: float = 0.4
    reverse_message: float = 0.3
    forward: float = 1


class Stakes(Struct, frozen=True):
    """How much a scenario counts, by what its trace showed. In the order of native/annealer.h."""

    one_left_out: float = 1
    many_left_out: float = 1
    one_delivers: float = 1
    origin_correct: float = 1


class Cooling(Struct, frozen=True):
    """Of one run of the annealer. Heats and weights are in *units*: the price of a message between sites."""

    odds: EditOdds = EditOdds()
    stakes: Stakes = Stakes()
    again: float = 0.35
    spread: float = 0.15  # of a run's unit
    first_heat: float = 0.23
    last_heat: float = 0.035
    toll: float = 3  # times the heat, for each message, or cheap ones would crowd in
    flip_toll: float = 1.8
    step_toll: float = 0.7
    warmth: float = 0.5  # the share of the cooling that a run from an old wiring goes through
    warmth_spread: float = 0.4
    overtaking: float = 0.04  # such a run is dropped in its first half if the best price falls by this share

    # A trained policy seldom tries an edit with lower odds of being accepted, or an audit of finding a flaw.
    near_edit_odds: float = 0.04
    far_edit_odds: float = 0.015
    audit_odds: float = 0.01

    # native/annealer.h explains these.
    weight: float = 0.35
    rise: float = 0.045
    late_weight: float = 0.03
    late_rise: float = 0.01
    near_miss: float = 120
    growth: float = 0.015
    decay: float = 0.0007
    starving: float = 0.3
    promotion: float = 0.3
    focus: float = 0.15
    restraint: float = 0.4
    haste: float = 0.2
    haste_again: float = 0.7
    hope: float = 0.3
    reweigh_period: float = 8000
    audit_states: float = 200
    proof_states: int = 10_000

    # After the cooling, flaws cost ever more until one wiring is proved. That one is then quenched.
    ending: float = 0.12  # as a share of the cooling
    least_ending: float = 7  # slices more
    overtime: float = 8  # the most endings
    pressure: float = 3  # by which the weights have grown after one
    quench: float = 0.15
    quench_patience: int = 8  # slices, for which it goes on after a gain
    quench_heat: float = 0.01
    quench_toll: float = 4  # times the usual toll on the steps of rules
    most_flaws: float = 30  # of a wiring that is worth an ending
    flaw_price: float = 0.5  # where wirings are ranked
    doubt: float = 1.06  # a wiring that was not proved counts as this many times its price


class CommitteeTactics(Struct, frozen=True):
    """Heats and weights are in the units of `Cooling`."""

    # Its runs grow longer. Each is for a new committee, for one like the best, or for a good one again.
    first_slices: float = 25
    lengthening: float = 1.06
    most_slices: float = 300
    fresh_share: float = 0.3
    alike_share: float = 0.45  # of the others
    repeat: float = 2.5  # times as long
    tolerance: float = 0.05  # a committee that is dearer than the best by this share gets 1/e as many runs
    relaying_share: float = 0.6  # of the repeats, with relayed votes
    mending: float = 3  # slices that gain little, after which a start that lacks links is given up
    most_late: float = 1.2  # times the limit on delay, for a start

    first_heat: float = 1.2
    last_heat: float = 0.1
    quench_heat: float = 0.01
    toll: float = 0.6  # times the heat, for each message
    late_weight: float = 0.5  # at first, and it grows in each round that ends over a limit
    late_growth: float = 1.15
    patience: float = 6  # such rounds, after which it goes back to its best plan


class PlanTactics(Struct, frozen=True):
    """Lengths of time are in edits tried. A *unit* is the price that a walk counts as one message."""

    walk: Tactics = _WALK
    cooling: Cooling = Cooling()
    committee: CommitteeTactics = CommitteeTactics()

    # The committees' share of all the time while their plan is the best, under dense faults and under others.
    dense_share: float = 0.85
    sparse_share: float = 0.25
    committee_tolerance: float = 0.15  # it is 1/e of that once their plan is dearer by this share
    committee_patience: float = 400  # the slices without a gain that halve it
    least_committee_share: float = 0.02

    # The annealer and the walks share the time. The annealer has less once it has gained nothing for a while.
    # With `anneals_first`, a run comes before any start is built, which saves easy requests the build. It is
    # off since only a short run is quicker. The policy turns it on: journal/search/policy-on-networks.md.
    anneals_first: bool = False
    annealed_share: float = 0.88
    idle_share: float = 0.5
    patience: float = 300  # slices
    failing_share: float = 0.2
    failures: float = 5  # runs, with none proved

    # The annealer's runs grow longer. Each is from a new start, or from one of the best wirings so far.
    first_slices: float = 55
    lengthening: float = 1.1
    most_slices: float = 600
    votes: int = 2  # new starts, before any other
    ballots: float = 8  # votes that are drawn for a new start, if a trained policy can choose among them
    fresh_share: float = 0.2
    guessed_share: float = 0.5  # of the new starts, from a seed that needs repair
    revote_share: float = 0.2  # of the others, with one voter replaced
    lineage_tolerance: float = 0.04  # as `tolerance` below

    # A wiring that has just gained has slack, which a brief run takes out in less time than a check needs.
    brief_slices: int = 15  # doubled for each run from it that has gained nothing
    brief_warmth: float = 0.4
    brief_gain: float = 0.03  # the share by which a run must have gained, for another to go before the check

    # Each excursion draws its own unit and heat.
    unit: float = 0.35  # of the price of some link between sites
    unit_spread: float = 0.5
    heat_spread: float = 0.3
    hurry: float = 10  # the unit is this many times greater until the line keeps the limits

    # It drifts at a higher price, or with a toll on some messages, and then descends until it stalls.
    drift: float = 6_000
    drift_heat: float = 1.5
    kick: float = 6  # the most units that a drift adds
    toll_share: float = 0.5
    tolls: float = 1.5  # the mean number, beyond the first
    toll: float = 10
    keep: float = 3  # how many units dearer than its line's best an excursion may end, and be gone on from
    boldness: float = 0.25  # that and the kick grow with a line's idle excursions to this power
    repair: float = 40_000  # for a start to become right
    stall: float = 8_000
    fine_unit: float = 0.2  # of the unit, for a last descent that tidies the cheap messages
    fine_stall: float = 0.33

    # The choice of a line, and of a new line's start.
    tolerance: float = 0.1  # a line that is dearer than the best by this share gets 1/e as many excursions
    built_share: float = 0.1  # of the time, for the first excursions from built nets
    stuck_share: float = 0.5  # in its place, once the best line has been idle for `stale` excursions
    stale: float = 20
    adapted_share: float = 0.05  # and from seeds that need repair
    hasty_share: float = 0.25
    drafts: float = 6  # the most nets that are built for one start
    thinning: float = 50
