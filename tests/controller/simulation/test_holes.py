"""A batch that nobody serves holds up only what descends from it, and only while it may be owed."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from testbed.controller import fate, hardship, outages, relapses
from testbed.controller.world import World
from tests.controller.simulation.situations import SHARE, payloads, short
from tests.controller.simulation.test_skipping import asks_for_headers, lane_of, past_liar
from tests.controller.simulation.test_starts import fate as verdict


def hide_the_first(world, liar, length=6):
    hidden, *chain = liar.chain(length, None, (1, 0))
    return hidden, world.tap.bodies.pop(hidden.ref.hash), chain


@pytest.mark.parametrize("length", [1, 3, 8])
def test_a_hole_holds_up_no_other_branch(length):
    world = World.running("mixed-6", share=4 * SHARE)
    liar = past_liar(world, "f")
    world.crash("e")
    world.stop("d")
    branch = liar.chain(length, None, (1, 0))
    liar.name("abc", branch[-1])
    world.start("e")
    world.run(5)
    world.crash("e")
    liar.manners.refuses = ()
    hidden, body, chain = hide_the_first(world, liar, 18)
    liar.name("abc", chain[-1])
    world.run(5)
    world.start("d")
    world.run(60)
    assert lane_of(world, "d", "f").awaited
    assert [world.got(label) for label in "abcd"] == [payloads(world, *branch)] * 4
    world.tap.bodies[hidden.ref.hash] = body
    world.run(60)
    assert (world.got("d"), world.missed("d")) == (payloads(world, *branch, hidden, *chain), [])


def test_no_lane_waits_for_a_member_that_has_been_caught_lying():
    world = World.running("mixed-6", share=SHARE)
    liar = past_liar(world, "f")
    world.crash("e")
    liar.manners.refuses = ()
    *_, chain = hide_the_first(world, liar)
    liar.name("abcd", chain[-1])
    world.run(30)
    assert not world.got("a")
    liar.say("abcd", wire.Vote(world.tap.lane("f"), 0, 99, bytes(32)))
    world.run(30)
    assert [world.got(label) for label in "abcd"] == [payloads(world, *chain)] * 4


@pytest.mark.parametrize("history", [1, Limits().history_bytes])
def test_one_members_word_ends_a_wait_only_for_what_is_beyond_the_history(history):
    world = short("pair", keepers="a")
    lines = world.send("a", 20)
    world.change("liar-4", "acef")
    world.rest()
    world.crash("ef")
    world.limits = Limits(history_bytes=history)
    world.hold("dg", "a", trap=asks_for_headers)
    world.change("liar-4", "acdg")
    world.run(60)
    assert world.got("d") == (lines[-4:] if history == 1 else [])
    world.rest()
    assert world.got("d") == (lines[-4:] if history == 1 else lines)


def test_a_line_that_a_member_delivered_before_a_skip_is_still_confirmed():
    world = short("three-crashes-4", keepers="a")
    world.stop("d")
    [line] = world.send("a", confirm=True)
    world.stop("b")
    world.send("a", 20)
    world.run(5)
    world.cut("a")
    world.start("b")
    world.run_until(lambda: world.missed("b"))
    world.mend()
    world.run(5)
    world.rest()
    assert verdict(world, line) == "confirmed"


ONCE_FAILED = {
    "a removed member's word did not count beyond the history": (hardship, 600326670),
    "silent removed members were asked again at each hole": (outages, 600335059),
    "two jobs took turns in keeping a search from asking": (outages, 600316092),
    "a new member took itself for one that had lost its folder": (outages, 610000627),
    "a silent member was asked again at each hole": (hardship, 610001138),
    "a held batch hid its old ancestors": (relapses, 600407237),
    "nobody named what it had delivered before a hole": (relapses, 600359283),
    "nobody served the headers that it had traced": (hardship, 600387227),
    "the same, at a hole with a skip before it": (outages, 600396180),
    "only a handover could name what it had delivered before a hole": (fate, 600408384),
    "what it had delivered there had lost its window": (outages, 600317101),
    "a removed liar that served only headers was asked again at each hole": (fate, 620001226),
    "a new member lacked what lay before a hole": (hardship, 600350651),
    "two gaps with one ancestor waited for each other": (hardship, 700040586),
    "the holders of the old history left unread": (relapses, 960),
}


@pytest.mark.parametrize("fault", ONCE_FAILED)
def test_a_seed_in_which_a_member_once_lacked_history(fault):
    kind, seed = ONCE_FAILED[fault]
    assert kind.simulate(seed)
