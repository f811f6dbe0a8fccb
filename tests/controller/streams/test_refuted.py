"""Known issues that were once taken for limits of any runtime. journal/controller/refuting.md argues each."""

import pytest

from rbfoundry.controller.certificates.changes import UnsafeChange
from rbfoundry.controller.group import Member, make_group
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
def test_a_pair_takes_what_a_returning_folder_had_signed_with_a_replaced_key():
    """The present key runs on that folder, and could vouch for the batch."""
    world = World.running("lying-pair")
    world.cut("b")
    call = world.send("b", wait=1)
    image = world["b"].backup()
    world.restore("b")
    world.rest()
    world.renew("b")
    world.rest()
    world.restore("b2", image)
    world.rest()
    assert world.who_has(call.payload) == "ab"


@known_issue
def test_a_removed_liar_does_not_hold_up_a_closing():
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.mute)
    world.change("abce")
    world.run(6 * A_WHILE)
    assert world["a"].health().closed == 2


@pytest.mark.xfail(strict=True, raises=UnsafeChange, reason="docs/known-issues.md")
def test_a_pair_grows_to_four_without_giving_up_byzantine_faults():
    members = [Member(name, f"127.0.0.1:{port}") for port, name in enumerate("abcd", 7001)]
    pair, _ = make_group("test", members[:2], ["byzantine:1"])
    group, _ = make_group("test", members, ["byzantine:1"], after=pair)
    assert group.certificate.n == 4
