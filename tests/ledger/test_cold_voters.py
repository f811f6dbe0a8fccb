"""What a recovered replica loses by voting in a cold start, and when it has that back."""

import pytest

from rbfoundry.ledger.messages import Ack, Append, Status
from tests.ledger.test_open_limits import cut, goes_on
from tests.ledger.test_replaced import Steered, world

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the winner gives a voter its vote back")
def test_two_machines_may_be_lost_before_the_voters_have_heard_who_won(world):
    world.run(30)
    world.reboot(*REBOOTED)
    world.holds = lambda receiver, message: isinstance(message, Append) and receiver in BEHIND
    run_until_a_write_is_saved(world)
    lose_the_leader_and_another_that_rebooted(world)
    world.run(1)
    world.held.clear(), world.hold_no_more()
    assert goes_on(world)
