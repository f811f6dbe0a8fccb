"""Lasting sets and enough answers, against their definitions."""

from itertools import combinations

import pytest

from rbfoundry.controller.quorums import Quorums
from rbfoundry.core.protocol import mask
from testbed.controller.designs import DESIGNS
from testbed.controller.world import World


def placements(design):
    """Every largest one, as masks of the liars and of all the faulty."""
    if design.placements:
        return [(mask(lying), mask({*lying, *down})) for lying, down in design.placements]
    return [
        (mask(lying), mask(faulty))
        for model in (DESIGNS["pair"] if design.n == 2 else design).models
        for faulty in combinations(range(design.n), model.f)
        for lying in combinations(faulty, model.liars)
    ]


@pytest.mark.parametrize("name", [name for name, design in DESIGNS.items() if design.n <= 6])
def test_enough_answers_hold_a_sound_member_of_every_quorum(name):
    world, design = World(), DESIGNS[name]
    world.certify(name, "abcdef"[: design.n])
    quorums, faults = Quorums(world.operator.chain.latest), placements(design)
    sets = range(1 << design.n)
    least = [quorums.everyone & ~faulty for _, faulty in faults]
    for members in sets:
        survives = all(members & ~faulty for _, faulty in faults)
        assert quorums.is_lasting(members) == (survives and quorums.is_quorum(members))
        for witnesses in (each for each in sets if each & members == each):
            sound = [members & ~lying & ~(faulty & ~witnesses) for lying, faulty in faults]
            meets = all(quorum & each for quorum in least for each in sound)
            assert quorums.is_enough(members, witnesses) == (meets or members == quorums.everyone)
