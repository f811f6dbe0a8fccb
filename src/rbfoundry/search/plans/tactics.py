"""The numbers that steer the walks on a network. They describe edits in general, and no protocol."""

from msgspec import Struct

from rbfoundry.search.nodes.tactics import Odds, Tactics, Values

_NO_VALUES = dict.fromkeys(Values.__struct_fields__, 0.0)
_SHAPE = {
    "signal_terms": 0.21,
    "delivery_terms": 0.21,
    "second_tests": 0.1,
    "inputs": 0.07,
    "relays": -0.21,
    "relay_count": 0.1,
}


class PlanTactics(Struct, frozen=True):
    """Lengths of time are in edits tried. A *unit* is the price that a walk counts as one message."""

    walk: Tactics = Tactics(
        Values(**_NO_VALUES | _SHAPE),
        Odds(swap_message=7, add_message=2, drop_message=4, detour=3, change_places=0.5),
        heat=0.12,
        audits=2,
        pool=300,
    )
    unit: float = 0.55  # of the price of a link between sites
    unit_spread: float = 0.5
    heat_spread: float = 0.3
    fine_unit: float = 0.2  # of the unit, for the end of a descent
    stall: float = 20_000
    fine_stall: float = 0.33
    persistence: float = 0.3
    hope: float = 0.3
    drift_share: float = 0.7
    drift: float = 10_000
    drift_heat: float = 1.5
    kick: float = 6
    keep: float = 1
    fresh_share: float = 0.3
    whole_share: float = 0.15
    tolerance: float = 0.1
    proof_margin: float = 0.3
