"""What has made a place old reaches every member, and only a full history lets a liar end a wait."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from testbed.controller import relapses
from testbed.controller.world import World
from tests.controller.simulation.situations import SHARE, liar_in, short
from tests.controller.simulation.test_joins import fork
from tests.controller.simulation.test_skipping import asks_for_headers


@pytest.mark.parametrize(("design", "roster"), [("crash-4", "abcd"), ("crash-3", "def")])
@pytest.mark.parametrize("close", [False, True])
def test_a_new_member_gets_a_batch_whose_parent_only_a_joined_branch_has_made_old(design, roster, close):
    world = short("crash-3")
    fork(world)
    world.send("a", 12, urgent=True)
    world.rest()
    [last] = world.send("a", urgent=True, confirm=True)
    world.rest()
    world.change(close=close)
    world.rest()
    world.change(design, roster)
    world.rest()
    assert world.got("d")[-1:] == [last]


@pytest.mark.parametrize("seed", [910000273, 630000457])
def test_a_seed_in_which_a_joined_branch_had_made_a_window_old(seed):
    assert relapses.simulate(seed)


def test_a_liar_cannot_make_members_skip_confirmed_lines_for_which_every_history_has_room():
    """The origin has used more than its equal part, and the two that still hold the lines are slow."""
    world = World.running("mixed-6", share=SHARE, limits=Limits(history_bytes=30 * 512))
    world.stop("ce")
    lines = world.send("a", 20, confirm=True)
    world.run(5)
    liar = liar_in(world, "f", quiet=False)
    liar.manners.serves, liar.denial = (), wire.Answer.GONE
    world.crash("d")
    world.lose_folder("d")
    world.hold("cde", "ab", trap=asks_for_headers)
    world.start("cde")
    world.run(60)
    world.rest()
    assert [(world.got(label)[-20:], world.missed(label)) for label in "cde"] == [(lines, [])] * 3
