"""The heads of the search on networks. plans/steering.py gives them their contexts and samples."""

from rbfoundry.search.policy.head import Fit, Head

TRAIT_VALUES = 128  # as in plans/native/annealer.h


def _dials(*spreads: tuple[float, str]) -> dict[str, float]:
    return {name: spread for spread, names in spreads for name in names.split()}


# A dial is a constant of plans/tactics.py. A weight of 1 moves its logarithm, or that of its odds, this far.
RUN_DIALS = _dials(
    (0.15, "first_heat last_heat"),
    (0.25, "toll weight rise again"),
    (0.35, "flip_toll step_toll late_weight late_rise growth decay starving focus restraint hope"),
    (0.35, "reweigh_period audit_states pressure quench warmth least_ending ending overtime"),
    (0.3, "stakes.one_left_out stakes.many_left_out stakes.one_delivers stakes.origin_correct"),
    (0.45, "near_edit_odds far_edit_odds audit_odds"),
    (0.45, "odds.drop_message odds.add_message odds.change_sender odds.change_sender_in_site"),
    (0.45, "odds.change_kind odds.rely_on_site odds.change_receiver odds.trade_messages odds.flip_input"),
    (0.45, "odds.change_signal odds.trade_readers odds.reverse_message odds.forward"),
)
SEARCH_DIALS = _dials(
    (0.5, "first_slices anneals_first ballots failures fresh_share revote_share"),
    (0.7, "annealed_share idle_share failing_share patience built_share stuck_share thinning"),
    (0.7, "dense_share sparse_share committee.fresh_share committee.relaying_share"),
    (0.4, "drift stall committee.first_slices committee.repeat"),
    (0.25, "unit walk.heat committee.first_heat committee.last_heat committee.toll"),
)

EDITS = Head(
    "plan-edits",
    13 * TRAIT_VALUES,
    Fit.ODDS,
    contexts=3,
    round_size=16_000,
    damping=25,
    mature=80,
    keep=0.995,
    about="which edits of a plan are worth trying",
)
AUDITS = Head(
    "plan-audits",
    5 * TRAIT_VALUES,
    Fit.ODDS,
    contexts=3,
    round_size=24_000,
    damping=10,
    mature=60,
    keep=0.995,
    about="which placements of the faults to attack a plan with",
)
MOTIFS = Head(
    "plan-motifs",
    8 * TRAIT_VALUES,
    Fit.GAIN,
    contexts=4,
    centred=True,
    least_spread=0.1,
    round_size=400,
    damping=1500,
    step=4.5,
    settling=30,
    mature=40,
    keep=0.99,
    limit=4,
    about="which patterns of messages lead to cheap plans",
)
VOTES = Head(
    "plan-votes",
    27,
    Fit.VALUE,
    contexts=3,
    centred=True,
    least_spread=0.1,
    round_size=400,
    damping=30,
    mature=26,
    keep=0.99,
    about="which nodes should vote",
)
RUNS = Head(
    "plan-runs",
    len(RUN_DIALS),
    Fit.GAIN,
    contexts=6,
    centred=True,
    least_spread=0.1,
    round_size=800,
    damping=300,
    step=6,
    settling=16,
    mature=30,
    keep=0.99,
    limit=6,
    about="how to cool a plan, and the odds of its edits",
)
SEARCHES = Head(
    "plan-searches",
    len(SEARCH_DIALS),
    Fit.GAIN,
    contexts=6,
    centred=True,
    least_spread=0.02,
    round_size=360,
    damping=200,
    step=5,
    settling=14,
    mature=26,
    keep=0.99,
    limit=6,
    about="which starts to try on a network, and for how long",
)
HEADS = (EDITS, AUDITS, MOTIFS, VOTES, RUNS, SEARCHES)
