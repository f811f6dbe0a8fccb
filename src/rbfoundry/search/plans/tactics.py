"""The numbers that steer the walks on a network. They describe edits in general, and no protocol."""

from msgspec import Struct

from rbfoundry.search.nodes.tactics import Odds, Tactics, Values

_NO_VALUES = dict.fromkeys(Values.__struct_fields__, 0.0)
_SHAPE = {
    "signals": 1.2,
    "signal_terms": 0.6,
    "delivery_terms": 0.6,
    "second_tests": 1,
    "easy_deliveries": 0.6,
    "inputs": 0.3,
    "relays": -0.21,
    "relay_count": 0.1,
}
_WALK = Tactics(
        Values(**_NO_VALUES | _SHAPE),
        Odds(swap_message=5, add_message=2, drop_message=3, detour=0.5, merge_signals=3, withdraw_signal=1.5, change_places=0.5,
        swap_nearby=2, trade_messages=2, redirect=2, rely_on_site=4, borrow_gate=2),
        heat=0.18,
        focus=0.4, late_price=30,
        audits=5, audit_states=300, calm=500, full_calm=2000, proof_rest=2, brief_rest=1.5, brief_states=1000, doubts=8,
        pool=300, hunts=1.5, mutants=2000, weight=1.4,
        proof_gap=6000,
        anchor_gap=300,
        patience=600,
    )

class PlanTactics(Struct, frozen=True):
    """Lengths of time are in edits tried. A *unit* is the price that a walk counts as one message."""

    walk: Tactics = _WALK
    first: Tactics = _WALK
    unit: float = 0.35  # of the price of a link between sites
    unit_spread: float = 0.5
    heat_spread: float = 0.3
    fine_unit: float = 0.2  # of the unit, for the end of a descent
    fine_margin: float = 1
    stall: float = 8_000
    fine_stall: float = 0.33
    persistence: float = 0.1
    hope: float = 0.3
    shun_share: float = 0.5
    shuns: float = 1.5
    toll: float = 10
    drift: float = 6_000
    drift_heat: float = 1.5
    drift_weight: float = 1
    kick: float = 6
    keep: float = 2
    repair: float = 8000
    built_share: float = 0.1
    adapted_share: float = 0.05
    thinning: float = 30
    stale: float = 20
    stuck_share: float = 0.5
    boldness: float = 0.25
    hurried_share: float = 0.6
    hasty_share: float = 0.15
    tolerance: float = 0.1
    proof_margin: float = 0.3
