"""How many workers a check that has filled its shards waits for, and how the operator lowers that."""

import pytest
from msgspec.structs import replace

from rbfoundry.catalog.commands import Join
from rbfoundry.catalog.records import Staff, decode, encode
from rbfoundry.cluster.messages import Lead, Poll
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.roster import MOST_REPORTED
from tests.coordinator.for_sizes import Lending

LONG = timing.AWAY + 2 * timing.LEASE


class Machines(Lending):
    """Workers are named as the `worker` command names them."""

    def __init__(self, **counts):
        self.wanted = {}
        super().__init__(0)
        for machine, count in counts.items():
            self.start(machine, count)

    def start(self, machine, count, *, drained=False):
        self.wanted[machine] = 0 if drained else count
        for name in (f"{machine}-{number}" for number in range(1, count + 1)):
            self.silent.discard(name)
            self.stamps[name] = self.do(Join(name, "life"))
        self.run(3)

    def stop(self, machine):
        self.silent |= {name for name in self.stamps if name.rpartition("-")[0] == machine}
        self.run(2 * timing.LEASE)

    def poll(self, name, cpu_seconds=0):
        wanted = self.wanted[name.rpartition("-")[0]]
        poll = Poll(self.stamps[name], ("build",), f"{name}:1", 0, lead=Lead(self.identity, self.epoch))
        return replace(poll, wanted=wanted, draining=not wanted)

    def awaited_in_the_end(self):
        self.run(LONG), self.fail_over(), self.run(1)
        return self.scheduler.awaited_hosts


def test_absent_workers_count_after_any_time_and_a_takeover_with_no_check_open():
    world = Machines(a=1, b=2 * MOST_REPORTED)
    world.stop("b")
    assert world.awaited_in_the_end() == 1 + 2 * MOST_REPORTED


@pytest.mark.parametrize(("added", "awaited"), [(1, 4), (2, 4), (3, 5)])
def test_new_workers_take_the_places_of_absent_ones(added, awaited):
    world = Machines(a=2, b=2)
    world.stop("b"), world.start("c", added)
    assert world.awaited_in_the_end() == awaited
    world.start("b", 2)
    assert world.scheduler.awaited_hosts == 4 + added


def test_a_machine_that_is_gone_is_named_and_can_be_drained_from_another():
    world = Machines(**{"a": 1, "b": 3, "b-2": 1})
    world.stop("b"), world.stop("b-2")
    assert not any("waits for" in warning for warning in world.overview().warnings)
    world.check("ada"), world.run(1), world.borrow("ada", least=5)
    assert any("waits for the workers b-1, b-2" in warning for warning in world.overview().warnings)
    for _ in range(2):
        world.start("b", 1, drained=True), world.stop("b")
        assert world.awaited_in_the_end() == 2


def test_a_command_that_starts_again_with_fewer_workers_gives_up_only_its_own():
    world = Machines(a=4, b=2)
    world.stop("b")
    world.silent |= {"a-2", "a-3", "a-4"}
    world.start("a", 1)
    assert world.awaited_in_the_end() == 3


def test_a_row_that_holds_counts_for_each_check_still_opens():
    assert decode(encode((4, 3, {"ada": 4}, ("w3",))), Staff) == Staff(4, 3)


@pytest.mark.parametrize("successor", ["a", "c"])
def test_workers_that_follow_drained_ones_take_no_absent_ones_place(successor):
    world = Machines(a=2, b=2)
    world.stop("b"), world.start("a", 2, drained=True), world.stop("a")
    world.fail_over(), world.start(successor, 2)
    assert world.awaited_in_the_end() == 4


def test_a_worker_that_is_replaced_before_it_is_missed_is_not_awaited():
    world = Machines(a=1, b=1)
    world.silent.add("b-1"), world.start("c", 1)
    assert world.awaited_in_the_end() == 2


def test_a_worker_that_was_heard_beside_a_new_one_keeps_its_place():
    world = Machines(a=1, b=1)
    world.start("c", 1), world.silent.add("b-1")
    assert world.awaited_in_the_end() == 3


def test_a_worker_whose_place_was_given_away_in_a_pause_is_hoped_for_and_gets_another():
    world = Machines(a=1, b=1)
    world.silent.add("b-1"), world.start("c", 1), world.run(timing.AWAY / 2)
    assert (len(world.scheduler.roster), world.scheduler.awaited_hosts) == (2, 3)
    world.start("b", 1), world.run(timing.LEASE), world.stop("b")
    assert world.awaited_in_the_end() == 3
