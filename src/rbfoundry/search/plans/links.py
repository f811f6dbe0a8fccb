"""A network's links and limits, as both native annealers take them."""

from statistics import geometric_mean
from typing import Any

from rbfoundry.core.families import cheapest
from rbfoundry.core.protocol import ranks
from rbfoundry.language.obstacles import obstacles
from rbfoundry.search.plans.layout import Layout

DENSE_WRITERS = 6  # the faults are dense if each node needs as many
_MANY, _VERY_MANY = 350, 1500  # placements
_MOST_SENDS = 1 << 16  # a higher limit is as good as none


def fewest_writers(layout: Layout) -> float:
    """That Theorem N3 allows the last node. Many placements count as more, since they slow a search alike."""
    writers = cheapest(
        obstacles(layout.adversary, layout.signed).enough_writers(1 << layout.n - 1), [1] * layout.n
    )[0]
    placements = len(layout.adversary.placements)
    return writers + (2 if placements > _VERY_MANY else placements > _MANY and writers == DENSE_WRITERS - 1)


def usual_price(layout: Layout) -> float:
    """Of a message from another site."""
    far = [
        sorted(
            layout.prices[node][other] for other in ranks(linked & ~layout.near[node] or linked ^ 1 << node)
        )
        for node, linked in enumerate(layout.linked)
    ]
    return geometric_mean(price for prices in far for price in prices[: len(prices) // 2 + 1])


def network_fields(ffi: Any, layout: Layout, most_sends: int) -> dict[str, Any]:
    """For a native `Network`. They own the arrays that it points to, so they must live as long as it does."""
    return {
        "n": layout.n,
        "limit": layout.limit or 0,
        "most_sends": min(most_sends, _MOST_SENDS),
        "sure_of_itself": layout.sure_of_itself,
        "is_signed": layout.signed,
        "price": layout.prices,
        "delay": layout.ticks,
        "linked": layout.linked,
        "near": layout.near,
        "enough": ffi.from_buffer("uint8_t[]", layout.enough_writers),
        "silences": layout.native_silences(ffi),
    }
