"""Finds the drills in which a property was broken, from what each node says that it delivered."""

from collections.abc import Iterator, Sequence

from rbfoundry.core.properties import violations
from rbfoundry.live.drills.placements import Placements


def broken_drills(
    placements: Placements, delivered: Sequence[tuple[int, int]], origin: int = 0
) -> Iterator[tuple[str, str]]:
    """A property and an example, for each way in which one was broken.

    `delivered` has, for each node, the drills in which it delivered 0 and those in which it delivered 1.
    """
    nodes = range(len(delivered))
    for drill in _one_of_each_kind(placements, delivered, origin):
        liars = [node for node in nodes if placements.lying[node] >> drill & 1]
        crashers = [node for node in nodes if placements.crashing[node] >> drill & 1]
        outcome = {
            node: 0 if zero >> drill & 1 else 1 if one >> drill & 1 else None
            for node, (zero, one) in enumerate(delivered)
            if node not in liars
        }
        uniform = bool(placements.uniform >> drill & 1)
        # The properties tell only the origin from the rest, so any ranks will do that give it 0.
        ranked = {node ^ origin: value for node, value in outcome.items()}
        crashing = frozenset(node ^ origin for node in crashers)
        for violation in violations(ranked, crashing, uniform=uniform, final=True):
            seen = (
                f"nodes {having} delivered {what}"
                for value, what in ((0, "value 0"), (1, "value 1"), (None, "nothing"))
                if (having := [node for node in outcome if outcome[node] == value])
            )
            faulty = f"origin {origin}, liars {liars}, crashers {crashers}"
            if cut := [pair for pair, drills in placements.cut.items() if drills >> drill & 1]:
                faulty += f", cut {cut}"
            yield violation, f"in drill {drill} ({faulty}), {', and '.join(seen)}"


def _one_of_each_kind(placements: Placements, delivered: Sequence[tuple[int, int]], origin: int) -> list[int]:
    """The properties ask only what the origin is, and what some correct node or some crasher delivered."""
    every = (1 << placements.drills) - 1
    facts = [placements.lying[origin], placements.crashing[origin], 0, 0, 0, 0, 0, placements.uniform]
    for (zero, one), lying, crashing in zip(delivered, placements.lying, placements.crashing, strict=True):
        correct = every & ~lying & ~crashing
        did = zero & correct, one & correct, correct & ~zero & ~one, zero & crashing, one & crashing
        for number, drills in enumerate(did, 2):
            facts[number] |= drills
    kinds = [every]
    for fact in facts:
        kinds = [part for kind in kinds for part in (kind & fact, kind & ~fact) if part]
    return sorted((kind & -kind).bit_length() - 1 for kind in kinds)
