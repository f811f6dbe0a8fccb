"""A member that has lost its folder votes only once no absent peer can hold one of its earlier votes."""

import pytest

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.health import ABSTAINS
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


def lose_b_again(world, is_moved=False):
    world.stop("b")
    world.lose_folder("b", world["b"].backup() if is_moved else None)
    world.start("b")
    world.run(35)


def out_of_rounds(is_moved):
    """Of seven, g is dead, and b has come back on another folder once more than it has rounds for."""
    world = World.running("two-liars-7")
    world.restores_copies = True
    world.send("b", gap=4)
    world.crash("g")
    for _ in range(5 if is_moved else 9):
        assert world.shows("a", "b") == "up"
        lose_b_again(world, is_moved)
    return world


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("way_out", ["the peer returns", "it is attested", "an epoch begins", "a day passes"])
def test_it_counts_as_a_fault_and_names_the_absent_peer_until_it_votes(is_moved, way_out):
    world = out_of_rounds(is_moved)
    for label in "ab":
        health = world[label].machine.health()
        assert (health.members["b"], health.faults_left) == ("recovering", 0)
    assert ABSTAINS + "g" in world["b"].machine.health().warnings
    assert delay(world, "a", urgent=True) < 3.1  # b itself follows the vouches, which come with a heartbeat
    if way_out == "the peer returns":
        world.start("g")
    elif way_out == "it is attested":
        world["b"].machine.attest()
    elif way_out == "an epoch begins":
        world.change()
    else:
        for label in "abcdef":
            world[label].machine.epochs._earned_at -= 86_400
    world.run(15)
    assert world.shows("a", "b") == world.shows("b", "b") == "up"
    assert not world["b"].machine.health().warnings
    world.crash("f")
    assert delay(world, "a", urgent=True) < 0.05


@pytest.mark.xfail(strict=True, reason="journal/bugs/abstainer-shows-as-up.md")
def test_it_votes_at_once_however_often_its_folder_has_moved_beside_a_dead_peer():
    assert out_of_rounds(is_moved=True).shows("a", "b") == "up"
