"""Orders of events in which a replaced process could count again. Each loses saved entries if it does."""
# ruff: noqa: F811

import itertools
from collections import Counter

import pytest

from rbfoundry.ledger.claims import NO_CLAIMS, Claim, Register
from rbfoundry.ledger.disk import Meta
from rbfoundry.ledger.messages import Append, Elect, Report, Status
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.twins import simulate_twins
from testbed.ledger.world import Process
from tests.ledger.steered import (
    Steered,
    cut,
    goes_on,
    world,  # noqa: F401
)

TWIN, WRITERS, BEHIND = 4, [0, 1], [2, 3]


def wake_beside_two_that_are_behind(world: Steered, absent: Process) -> None:
    assert goes_on(world)
    cut(world, BEHIND)
    assert goes_on(world)
    world.pause(TWIN), cut(world, WRITERS)
    world.run(5)
    world.cut.clear(), cut(world, WRITERS), world.wake(absent)


def assert_waits_for_the_others(world: Steered) -> None:
    assert not goes_on(world)
    world.cut.clear()
    assert goes_on(world)


@pytest.mark.parametrize("old_one_votes", [True, False])
def test_a_process_that_missed_a_cold_start_counts_for_nothing(world, old_one_votes):
    """The others have forgotten its claim, which is the higher: it is the later, or its clock was ahead."""
    if not old_one_votes:
        world.set_clock_ahead(TWIN)
    world.run(30)
    old = world.pause(TWIN)
    world.replace_machine(TWIN, set())
    world.run(40)
    absent = world.pause(TWIN) if old_one_votes else old
    world.reboot(*WRITERS, *BEHIND, *[TWIN] * (not old_one_votes))
    if old_one_votes:
        world.wake(old)
    wake_beside_two_that_are_behind(world, absent)
    assert_waits_for_the_others(world)


def test_nor_does_one_that_voted_in_a_failed_cold_start_with_the_same_view(world):
    world.set_clock_ahead(TWIN)
    world.run(30)
    world.reboot(*WRITERS, *BEHIND)
    copies = [disk.after_power_loss(world.chance) for disk in world.disks]
    world.holds = lambda receiver, message: isinstance(message, Elect) and receiver != TWIN
    world.run(40)
    old, candidate = world.pause(TWIN), world.held[0].header.sender
    world.crash(candidate)
    world.disks[candidate] = copies[candidate]
    world.reboot(*WRITERS, *BEHIND), world.replace_machine(TWIN, set()), world.hold_no_more()
    wake_beside_two_that_are_behind(world, old)
    assert_waits_for_the_others(world)


def test_no_replica_recovers_from_a_process_that_missed_a_cold_start(world):
    world.set_clock_ahead(TWIN)
    world.run(30)
    old = world.pause(TWIN)
    world.reboot(*WRITERS, *BEHIND), world.replace_machine(TWIN, set())
    assert goes_on(world)
    *deposed, wiped, writer = sorted(range(TWIN), key=lambda i: not world.processes[i].machine.leadership)
    cut(world, deposed)
    for index in deposed:
        world.processes[index].paused_until = world.now + 258
    assert goes_on(world)

    world.pause(TWIN), world.crash(wiped), world.bad.add(wiped)
    world.disks[wiped] = MemoryDisk(Meta())
    cut(world, [writer]), world.reboot(wiped), world.wake(old)
    world.run(3)
    for link in itertools.permutations([*deposed, wiped], 2):
        del world.cut[link]
    assert_waits_for_the_others(world)


def test_two_that_missed_a_cold_start_make_no_quorum_with_a_voter_that_never_heard_who_won(world):
    voter, twins = 2, [3, 4]
    world.run(30)
    cut(world, [voter])
    for index in twins:
        assert goes_on(world)
        world.reboot(index), world.set_clock_ahead(index)
    assert goes_on(world)
    old = [world.pause(index) for index in twins]
    world.reboot(*WRITERS), world.cut.clear()
    for index in twins:  # On copies, since empty disks would get no seats without the voter.
        world.replace_machine(index, set(), world.disks[index].after_power_loss(world.chance))
    known = world.processes[voter].machine._register.cold_start
    world.holds = lambda receiver, message: receiver == voter and message.header.cold_start > known
    assert goes_on(world)

    world.pause(twins[0]), world.pause(twins[1]), cut(world, WRITERS)
    world.run(5)
    world.wake(old[0]), world.wake(old[1]), world.hold_no_more()
    assert_waits_for_the_others(world)


def test_a_process_that_had_made_no_claim_cannot_make_one_later_and_count_at_once(world):
    world.holds = lambda receiver, message: receiver == TWIN and isinstance(message, Report)
    world.run(30)
    old = world.pause(TWIN)
    world.replace_machine(TWIN, set()), world.hold_no_more()
    wake_beside_two_that_are_behind(world, old)
    assert_waits_for_the_others(world)


def test_a_process_that_takes_its_number_back_does_not_recover_by_what_it_was_sent_before(world):
    world.holds = lambda receiver, message: receiver == TWIN and message.header.cold_start > 0
    world.run(30)
    old = world.pause(TWIN)
    world.replace_machine(TWIN, set()), world.hold_no_more()
    wake_beside_two_that_are_behind(world, old)
    world.run(30)
    world.deliver(TWIN, next(message for message in world.held if isinstance(message, Append)))
    assert_waits_for_the_others(world)


def test_a_cold_start_that_outdated_reports_began_takes_no_status_from_three_that_have_it(world):
    world.run(30)
    world.holds = lambda receiver, message: isinstance(message, Append) and message.header.sender == TWIN
    candidate = world.processes[TWIN]
    world.give(candidate, lambda: candidate.machine._stand([], cold=True))
    world.run(1)
    world.crash(TWIN), world.crash(0)
    assert all(process.machine.status is Status.RECOVERED for process in world.processes)
    assert goes_on(world)


def test_a_starting_process_carries_no_claim_from_before_a_cold_start_into_it():
    register = Register(0, 0)
    register.merge((*NO_CLAIMS[:4], Claim(99, 1)))
    register.hear_of_cold_start(5, (None, 2, 3, 4, 5), is_doubtful=True)
    assert register.claims == NO_CLAIMS


def test_seeds_pass_with_replaced_processes_that_wake_at_any_time():
    counts = sum(map(simulate_twins, range(25)), Counter())
    assert counts["superseded incarnations"] > 50 and counts["answers"] > 1000
