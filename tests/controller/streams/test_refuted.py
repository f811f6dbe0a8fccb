"""Known issues that were once taken for limits of any runtime. journal/controller/refuting.md argues each."""

import pytest

from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, INIT, all_vote, listed_stream, set_moods
from testbed.streams.designs import Design, mixed
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_data
from testbed.streams.world import World

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


@pytest.mark.parametrize("is_image", [False, pytest.param(True, marks=known_issue)])
def test_an_image_does_not_help_a_liar_to_split_a_large_group(is_image):
    """Two faults under byzantine:1,crash:1. Only b and c have the first votes of a."""
    world = World()
    world.design = Design(8, ("byzantine:1,crash:1",), (mixed(8, 1, 1),))
    world.certify("abcdefgh")
    liar = world.corrupt("h")
    world.rest()
    set_moods(world, lies.idle)
    stream = listed_stream(world, liar)
    image, opening, closing = world["a"].backup(), liar.forge(stream), liar.forge(stream)
    world.split("abcdh", "defgh")
    world.drop(lambda sender, receiver, message: sender in "abc" and receiver == "d" and is_data(message))
    liar.vote("d", opening, INIT)
    all_vote(world, opening, "abc", "abc", "abc")
    world.split("bch", "adefgh")
    if is_image:
        world.restore("a", image)
    else:
        world.restart("a")
    world.run(1)
    all_vote(world, closing, "aefg", "aefg", "aefg")
    assert {*"bc"} <= {*world.who_has(payload_of(opening))} and not world.who_has(payload_of(closing))


@known_issue
def test_a_removed_liar_does_not_hold_up_a_closing():
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.mute)
    world.change("abce")
    world.run(6 * A_WHILE)
    assert world["a"].health().closed == 2
