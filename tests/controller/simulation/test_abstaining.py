"""A member that has lost its folder votes only once no absent peer can hold one of its earlier votes."""

import pytest

from rbfoundry.controller.machine import wire
from testbed.controller.world import World
from tests.controller.simulation.situations import INIT, delay, is_a, liar_in, rounds


def votes_of_b(world):
    batches = (world.record.batches[vote.batch] for vote in world.record.votes if vote.sender == "b")
    return {batch.hash for batch in batches if batch.origin == "a"}


@pytest.mark.parametrize("folder", ["empty", "an old copy"])
@pytest.mark.parametrize("restarts", [0, 1])
def test_it_casts_no_second_vote_in_a_slot_that_only_an_absent_peer_knows_of(folder, restarts):
    world = World.running("two-liars-7")
    world.restores_copies = True
    liar, copy = liar_in(world, "a", quiet=False), world["b"].backup()
    world.send("b", gap=4)
    world.cut("b", "cdef")
    world.hold("b", "a")
    liar.broadcast("b", first := liar.sign(), types=[INIT])
    world.run(1)
    world.lose_folder("b", None if folder == "empty" else copy)
    world.mend()
    world.cut("g")
    world.hold("b", trap=is_a(wire.Ask))
    world.start("b")
    world.run(15)
    for _ in range(restarts):
        world.crash("b")
        world.start("b")
        world.run(15)
    liar.broadcast("b", liar.sign(None, (1, 0)), types=[INIT])
    world.run(4)
    assert votes_of_b(world) == {first.ref.hash}


@pytest.mark.parametrize("design", ["liar-4", "two-liars-7", "two-crashes-5"])
@pytest.mark.parametrize("dead", ["", "c"])
def test_one_round_lets_it_vote_beside_a_dead_peer_and_a_restart_takes_no_other(design, dead):
    world = World.running(design)
    world.send("b", gap=4)
    world.crash(dead)
    world.lose_folder("b")
    for _ in range(2):
        world.start("b")
        world.run(15)
        assert delay(world, "a", urgent=True) < 0.05
        assert rounds(world) == (bool(dead) and design != "two-crashes-5")
        world.stop("b")
