"""The numbers that steer the search on a network. They describe shapes and edits, and no protocol."""

from msgspec import Struct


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


class Cooling(Struct, frozen=True):
    """Of one run of the annealer. Heats and weights are in *units*: the price of a message between sites."""

    odds: EditOdds = EditOdds()
    again: float = 0.35
    spread: float = 0.15  # of a run's unit
    first_heat: float = 0.23
    last_heat: float = 0.035
    toll: float = 3  # times the heat, for each message, or cheap ones would crowd in
    flip_toll: float = 1.8
    step_toll: float = 0.7
    keeps_start: bool = True  # or else only a wiring that is proved after the cooling counts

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
    further_audits: int = 12
    proof_states: int = 10_000

    # After the cooling, flaws cost ever more until one wiring is proved. That one is then quenched.
    ending: float = 0.12  # as a share of the cooling
    least_ending: float = 7  # slices more
    overtime: float = 16  # the most endings
    patience: float = 4  # endings in which the flaws get no fewer, and no wiring is free of known ones
    pressure: float = 2.6  # by which the weights have grown after one
    ending_focus: float = 0.75  # takes the place of `focus`
    firmness: float = 0.6  # a new scenario's first weight grows by this power of that
    quench: float = 0.15
    quench_patience: int = 8  # slices, for which it goes on after a gain
    quench_heat: float = 0.01
    quench_toll: float = 4  # times the usual toll on the steps of rules
    most_flaws: float = 30  # of a wiring that is worth an ending
    flaw_price: float = 0.5  # where wirings are ranked
    doubt: float = 1.06  # a wiring that was not proved counts as this many times its price


class CommitteeTactics(Struct, frozen=True):
    """Heats and weights are in the units of `Cooling`."""

    mending: float = 3  # slices that gain little, after which a start that lacks links is given up
    most_late: float = 1.2  # times the limit on delay, for a start

    warming: float = 1.5  # its runs are this many times as warm as those of wirings
    first_heat: float = 1.2
    last_heat: float = 0.1
    quench_heat: float = 0.01
    toll: float = 0.8  # times the heat, for each message
    late_weight: float = 0.5  # at first, and it grows in each round that ends over a limit
    late_growth: float = 1.15
    patience: float = 6  # such rounds, after which it goes back to its best plan


_STUBBORN = Cooling(
    again=0.22,
    first_heat=0.3,
    last_heat=0.07,
    flip_toll=2.5,
    step_toll=0.9,
    weight=2.5,
    rise=0.12,
    starving=0.45,
    focus=0.7,
    restraint=0.8,
    most_flaws=200,
)
_BRISK = Cooling(
    EditOdds(1.4, 3.7, 3.7, 1.4, 0.9, 0.85, 1.35, 3.6, 0.42, 1.45, 0.38, 0.2, 1.0),
    again=0.29,
    first_heat=0.27,
    last_heat=0.03,
    toll=2.7,
    flip_toll=2.4,
    step_toll=0.5,
    weight=0.33,
    rise=0.04,
    starving=0.22,
    focus=0.18,
    restraint=0.75,
    audit_states=80,
    least_ending=3,
    most_flaws=40,
    quench=0.12,
    quench_patience=3,
)


class PlanTactics(Struct, frozen=True):
    """Lengths of time are in steps of about three milliseconds."""

    cooling: Cooling = _BRISK
    stubborn: Cooling = _STUBBORN  # for a line that its first run has left with flaws
    plainness: float = 6  # times the toll on the steps of rules, for each plan of a line that was refused
    committee: CommitteeTactics = CommitteeTactics()
    moves_traces: bool = True  # off only to measure what they give: journal/search/shapes.md

    # The placer's tournament: how many shapes go into each round, and their edits.
    rounds: tuple[tuple[int, int], ...] = ((80, 150), (16, 900))
    scattered_rounds: tuple[tuple[int, int], ...] = ((120, 300), (16, 2000))  # if units cut across the sites
    kin: int = 4  # plans of the network's other origins, which are shapes too
    kin_bias: float = 0.95  # a factor in their forecasts
    likeness: int = 5  # a placed shape is left out unless its traffic differs from each earlier one's by more
    enough_shapes: int = 400  # with fewer, it also takes those of like faults

    # The search opens with the repair of a few shapes. Its later runs grow longer.
    opening: int = 3
    repair_steps: float = 36
    repair_warmth: float = 0.22
    first_steps: float = 50
    lengthening: float = 0.05  # of its age
    most_steps: float = 400
    warmth: float = 0.55
    gaining_warmth: float = 0.35
    eager_runs: int = 3  # that the best line gets in a row, for as long as each gains
    warmth_spread: float = 0.4
    youth: float = 0.04  # a line that has just gained counts as cheaper by this share
    tolerance: float = 0.03  # a line that is dearer than the best by this share gets 1/e as many runs

    usual_steps: float = 470  # of a search that still gains, at twice the lower bound: stopping.py

    # The odds of what is done next, against 1 for another run of a good line that has just gained.
    shape_odds: float = 2
    shape_tolerance: float = 0.06  # they are 1/e of that if its forecast is dearer by this share
    souring: float = 0.4  # they are divided by 1 plus this for each repair that has failed
    few_flaws: float = 8  # with which a first run is followed at once by a stubborn one
    committee_share: float = 0.8  # of the new starts under dense faults, if committees do start
    fresh_odds: float = 0.25
    variant_odds: float = 0.2
    rescue_odds: float = 0.7  # of a new start, while there is no plan or no shape
    head_start: float = 350  # steps without a plan, of which the sidelines wait for two
    building: float = 0.2  # of the most share, for a sideline that has the only plan


_ANNEALING = PlanTactics(head_start=1000, building=0.05)
TEAM = PlanTactics(), PlanTactics(head_start=60, building=1), _ANNEALING, _ANNEALING
"""For the searches of one origin, in turn. On a sparse network only the construction is sure of a plan, but
an annealed one costs far less. So the second search builds early, and the next two need not."""
BUILDERS = 2
