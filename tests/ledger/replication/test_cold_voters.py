"""What a recovered replica loses by voting in a cold start, and when it has that back."""

import contextlib
from collections import Counter

import pytest
from msgspec.structs import replace

from rbfoundry.ledger.disk import DiskDiffers, Position
from rbfoundry.ledger.election import may_vote
from rbfoundry.ledger.messages import Ack, Append, Header, Status
from testbed.ledger.cold_starts import simulate_cold_starts, simulate_cold_twins
from testbed.ledger.promises import Violation
from tests.ledger import plants
from tests.ledger.steered import Steered, cut, goes_on, world

__all__ = ["world"]

REBOOTED, BEHIND = [0, 1, 2], [3, 4]


def start_cold_beside_two_that_are_behind(world: Steered) -> None:
    world.run(30)
    cut(world, BEHIND)
    assert goes_on(world)
    world.reboot(*REBOOTED), world.cut.clear()


def run_until_a_write_is_saved(world: Steered) -> None:
    saved, deadline = len(world.promises.tickets), world.now + 200
    while len(world.promises.tickets) == saved:
        if world.now >= deadline:
            pytest.fail("the cold start saved nothing")
        world.run(0.01)


def lose_the_leader_and_another_that_rebooted(world: Steered) -> None:
    for index in sorted(REBOOTED, key=lambda i: not world.processes[i].machine.leadership)[:2]:
        world.crash(index)


def test_two_machines_may_be_lost_as_soon_as_a_cold_start_has_saved_a_write(world):
    start_cold_beside_two_that_are_behind(world)
    world.holds = lambda receiver, message: isinstance(message, Ack) and message.header.sender in BEHIND
    run_until_a_write_is_saved(world)
    lose_the_leader_and_another_that_rebooted(world)
    world.hold_no_more()
    assert goes_on(world)


def test_voters_that_are_behind_have_no_vote_while_the_winner_has_saved_nothing(world):
    start_cold_beside_two_that_are_behind(world)
    world.holds = lambda receiver, message: isinstance(message, Ack)
    deadline = world.now + 200
    while not world.held:
        assert world.now < deadline
        world.run(1)
    world.run(5)
    assert all(world.processes[index].machine.status is Status.CATCHING_UP for index in BEHIND)


def test_two_machines_may_be_lost_before_the_voters_have_heard_who_won(world):
    world.run(30)
    world.reboot(*REBOOTED)
    world.holds = lambda receiver, message: isinstance(message, Append) and receiver in BEHIND
    run_until_a_write_is_saved(world)
    lose_the_leader_and_another_that_rebooted(world)
    world.run(1)
    world.held.clear(), world.hold_no_more()
    assert goes_on(world)


@pytest.mark.parametrize("rebooted", [REBOOTED, REBOOTED + BEHIND])
def test_one_survivor_that_holds_the_winners_first_entry_is_enough(world, rebooted):
    start_cold_beside_two_that_are_behind(world)
    known = world.processes[BEHIND[0]].machine.view
    world.reboot(*rebooted)
    world.holds = lambda receiver, message: (
        isinstance(message, Ack) or (receiver in BEHIND and message.header.cold_start > known)
    )
    while any(world.processes[index].machine.status is not Status.RECOVERED for index in REBOOTED):
        assert world.now < 1000
        world.run(0.1)
    assert all(world.processes[index].machine.status is Status.DOUBTFUL for index in BEHIND)
    lose_the_leader_and_another_that_rebooted(world)
    world.run(1), world.hold_no_more()
    assert goes_on(world)


def test_an_elector_votes_early_only_as_itself_and_for_a_log_since_its_cold_start():
    elector = Header(0, 1, None, 9, Status.CATCHING_UP, cold_start=7, electors=(1, 2, 3, 4, 5))
    assert may_vote(elector, Position(7, 1)) and may_vote(elector, Position(8, 1))
    assert not may_vote(elector, Position(6, 99))
    assert not may_vote(replace(elector, incarnation=2), Position(7, 1))
    assert not may_vote(replace(elector, status=Status.DOUBTFUL), Position(7, 1))


@pytest.mark.parametrize("simulate", [simulate_cold_starts, simulate_cold_twins])
def test_seeds_pass_with_winners_that_are_lost(simulate):
    assert sum(map(simulate, range(20)), Counter())["votes of electors"] > 50


def test_an_early_vote_of_a_later_incarnation_is_caught(monkeypatch):
    plants.any_incarnation_is_an_elector(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(500):
            with contextlib.suppress(DiskDiffers):  # In some seeds, a replica sees it before the judge.
                simulate_cold_starts(seed)
