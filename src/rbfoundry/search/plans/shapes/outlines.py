"""Lays a shape out as the native placer reads it, with the figures that do not depend on its places."""

import numpy as np

from rbfoundry.core.network import MAX_NETWORK_NODES as NODES
from rbfoundry.core.protocol import mask
from rbfoundry.search.plans.shapes.shape import Shape

# The `Outline` of native/placer.h.
OUTLINE = np.dtype(
    [
        ("heard", "<u8", NODES),
        ("mates", "<u2", NODES),
        ("fellows", "<u2", NODES),
        ("core", "<u2"),
        ("voters", "<u2"),
        ("n", "u1"),
        ("site", "u1", NODES),
        ("busiest", "u1", NODES),
        ("engine", "u1"),
        ("most_sends", "u1"),
        ("slowness", "u1"),
    ],
    align=True,
)
SLOWNESS_STEPS = 16  # to a slowness of 1


def outline_of(shape: Shape) -> bytes:
    nodes = range(n := len(shape.heard))
    sends = [sum((shape.heard[to] >> 4 * one & 15).bit_count() for to in nodes if to != one) for one in nodes]
    outline = np.zeros((), OUTLINE)
    outline["heard"][:n], outline["fellows"][:n], outline["site"][:n] = shape.heard, shape.fellows, shape.site
    outline["mates"][:n] = [mask(one for one in nodes if shape.site[one] == site) for site in shape.site]
    outline["busiest"][:n] = sorted(nodes, key=lambda node: -sends[node])
    outline["core"], outline["voters"], outline["n"] = shape.core, mask(set(shape.voters)), n
    outline["engine"], outline["most_sends"] = shape.engine, max(sends)
    outline["slowness"] = min(max(round(SLOWNESS_STEPS * shape.slowness), 0), 255)
    return outline.tobytes()
