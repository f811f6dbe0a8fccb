"""Known issues that were once taken for limits of any runtime. journal/controller/refuting.md argues each."""

import pytest

from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, all_vote, listed_stream, set_moods
from testbed.streams.designs import mixed
from testbed.streams.liar import payload_of
from testbed.streams.world import World

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


@known_issue
def test_a_removed_liar_does_not_hold_up_a_closing():
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.mute)
    world.change("abce")
    world.run(6 * A_WHILE)
    assert world["a"].health().closed == 2


@pytest.mark.parametrize("is_image", [False, pytest.param(True, marks=known_issue)])
def test_an_image_does_not_help_a_liar_to_split_a_group_with_no_member_to_spare(is_image):
    """Two faults of six under byzantine:1,crash:1. Only b and c have the first votes of a."""
    world = World.running("mixed-6", liars="f", source=mixed(6, 1, 1))
    set_moods(world, lies.idle)
    liar, stream = world["f"], listed_stream(world, world["f"])
    image, opening, closing = world["a"].backup(), liar.forge(stream), liar.forge(stream)
    world.split("abcf", "def")
    all_vote(world, opening, "abc", "abc", "abc")
    world.split("bcf", "adef")
    world.restore("a", image) if is_image else world.restart("a")
    world.run(1)
    all_vote(world, closing, "ade", "ade", "ade")
    assert {*"bc"} <= {*world.who_has(payload_of(opening))} and not world.who_has(payload_of(closing))
