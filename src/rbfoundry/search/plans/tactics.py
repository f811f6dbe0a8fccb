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


class PlanTactics(Struct, frozen=True):
    """Lengths of time are in edits tried. A *unit* is the price that a walk counts as one message."""

    walk: Tactics = _WALK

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
