"""Which workers a sharded check gets, and what becomes of one that kills them."""

import random

import pytest
from msgspec.structs import replace

from rbfoundry.api import Engineer
from rbfoundry.catalog.commands import CancelCheck
from rbfoundry.catalog.records import CheckJob
from rbfoundry.cluster.messages import BorrowHosts
from rbfoundry.coordinator import retries, timing
from rbfoundry.coordinator.backlog import Want
from tests.catalog.bench import LIAR, proof_job
from tests.coordinator.for_sizes import Lending, die


def lending(workers, *checks):
    world = Lending(workers)
    for job in checks:
        world.check(job, engineer=job.rstrip("0123456789"))
    world.run(1)
    return world


def test_each_engineer_gets_a_share_of_the_hosts():
    world = lending(8, "ada1", "ada2", "bob")
    assert len(world.borrow("ada1")) == 8
    world.borrow("ada2")
    reservations = [world.borrow(job) for job in ("bob", "ada1", "ada2")]
    assert [len(hosts) for hosts in reservations] == [4, 2, 2]
    assert len(set.union(*reservations)) == 8


def test_a_long_search_takes_half_back_and_always_the_same_half():
    world = lending(4, "ada")
    world.borrow("ada")
    world.submit("r", seconds=99)
    assert len(world.hold("ada", timing.RECALL - 2)) == 4
    kept = world.hold("ada", 4)
    assert len(kept) == 2
    assert world.hold("ada", 3) == kept
    assert len(world.borrow("ada", least=1)) == 4


def test_checks_that_have_filled_their_shards_get_all_hosts_one_after_the_other():
    world = lending(4, "ada", "bob")
    world.borrow("ada"), world.borrow("bob")
    world.shards.clear()
    world.borrow("bob", least=1), world.borrow("ada", least=1)
    assert [len(world.borrow(job, least=1)) for job in ("ada", "bob")] == [0, 4]
    world.fail_over()
    world.run(0)
    world.scheduler.lend(BorrowHosts("w0", 100, "ada", "ada", 1), world.now)
    assert len(world.borrow("bob", least=1)) == 4
    world.shards.clear()
    assert len(world.hold("ada", timing.RESERVATION + 1, least=1)) == 4


@pytest.mark.parametrize("proof_is_firm", [False, True])
@pytest.mark.parametrize("awaited", [False, True])
def test_a_proof_that_nobody_waits_for_keeps_no_host_from_a_check_that_has_filled_its_shards(
    proof_is_firm, awaited
):
    world = lending(3, "ada")
    scheduler, proof = world.scheduler, proof_job("p", "", LIAR)
    scheduler.backlog.want("search", [Want(proof, "bob" if awaited else None)])
    ask = BorrowHosts("w1", 100, "p", "p", proof_is_firm)
    assert len(scheduler.lend(ask, world.now)) == 3
    lent = scheduler.lend(BorrowHosts("w0", 100, "ada", "ada", 1), world.now)
    assert (len(lent) == 3) == (scheduler.lend(ask, world.now) == []) == (not awaited)


def ask_in_turn(world, asks):
    """Each check asks for that `least`. Returns how many hosts each then has."""
    world.run(1)
    for _ in range(2):
        hosts = {job: world.borrow(job, least=least) for job, least in asks.items()}
    world.shards = {host: job for job in asks for host in hosts[job]}
    return {job: len(hosts[job]) for job in asks}


def finish(world, job):
    world.do(CancelCheck(job, Engineer(job.rstrip("0123456789"))))
    world.shards = {host: held for host, held in world.shards.items() if held != job}


@pytest.mark.parametrize("flood_needs", [0, 4])
def test_a_check_that_needs_every_host_waits_for_one_check_of_a_flood(flood_needs):
    world = lending(4, "ada1", "ada2", "ada3", "bob")
    asks = dict.fromkeys(["ada1", "ada2", "ada3"], flood_needs) | {"bob": 4}
    assert ask_in_turn(world, asks)["bob"] == 0
    finish(world, "ada1")
    del asks["ada1"]
    world.check("cy", "cy")
    assert ask_in_turn(world, asks | {"cy": 0}) == {"ada2": 0, "ada3": 0, "bob": 4, "cy": 0}
    finish(world, "bob")
    del asks["bob"]
    assert ask_in_turn(world, asks | {"cy": 0})["ada2"] > 0


def test_a_check_that_has_filled_its_shards_leaves_later_ones_what_it_can_do_without():
    world = lending(4, "ada", "bob", "cy")
    assert ask_in_turn(world, {"ada": 3}) == {"ada": 4}
    assert ask_in_turn(world, {"ada": 3, "bob": 0, "cy": 0}) == {"ada": 3, "bob": 1, "cy": 0}


def test_a_check_that_waits_for_absent_workers_keeps_none_idle():
    world = lending(4, "ada", "bob")
    assert ask_in_turn(world, {"ada": 5, "bob": 0}) == {"ada": 0, "bob": 4}


def test_a_check_that_needed_every_host_goes_on_when_one_leaves():
    world = lending(4, "ada", "bob")
    assert ask_in_turn(world, {"ada": 4, "bob": 0}) == {"ada": 4, "bob": 0}
    world.scheduler.lose(gone := min(world.stamps.keys() - set(world.holders(CheckJob))))
    world.silent = {gone}
    assert ask_in_turn(world, {"ada": 4, "bob": 0}) == {"ada": 3, "bob": 0}


@pytest.mark.parametrize("least", [4, 0], ids=["the same director", "the next director"])
def test_a_running_check_keeps_its_hosts_while_its_director_is_away(least):
    world = lending(4, "ada", "bob")
    assert ask_in_turn(world, {"ada": 4, "bob": 0}) == {"ada": 4, "bob": 0}
    assert not world.hold("bob", 3 * timing.RESERVATION)
    assert ask_in_turn(world, {"ada": least, "bob": 0}) == {"ada": 4, "bob": 0}
    world.shards.clear()
    assert len(world.hold("bob", timing.RESERVATION + 1.5)) == 4


def test_a_host_that_has_not_stayed_is_lent_again_only_if_no_other_is_free():
    world = lending(3, "ada")
    [host] = world.borrow("ada", 2) - set(world.holders(CheckJob))
    world.shards.clear()
    world.run(0)
    assert world.borrow("ada", 2, least=2, shunned=[host]) == world.stamps.keys() - {host}
    assert host in world.borrow("ada", 3, least=3, shunned=[host])


def test_workers_that_have_left_are_counted_for_a_while():
    world = lending(4, "ada")
    world.silent = {"w2", "w3"}
    world.run(timing.AWAY - 1)
    assert world.scheduler.hosts == 4
    world.run(timing.SILENT + 2)
    assert world.scheduler.hosts == 2
    world.fail_over()
    world.run(1)
    assert world.scheduler.hosts == 2


def test_a_coordinator_that_never_saw_the_absent_workers_counts_them():
    world = lending(4, "ada")
    world.run(1)
    world.silent = {"w2", "w3"}
    world.run(2 * timing.LEASE)
    world.fail_over()
    world.scheduler.heard(world.poll("w0"), world.now)
    world.scheduler.lend(BorrowHosts("w0", 100, "ada", "ada"), world.now)
    assert world.scheduler.hosts == 0
    world.run(timing.AWAY - 1)
    assert world.scheduler.hosts == 4
    world.run(2)
    assert world.scheduler.hosts == 2


def test_a_check_waits_for_workers_that_are_away_for_over_ten_minutes():
    world = lending(4, "ada")
    world.run(1), world.borrow("ada")
    world.silent = {"w2", "w3"}
    for _ in range(2):
        world.run(timing.AWAY + 2 * timing.LEASE)
        assert world.scheduler.awaited_hosts == 4
        world.fail_over()


def test_a_check_waits_for_workers_that_had_been_away_for_ten_minutes_when_it_began():
    world = lending(4, "ada")
    world.run(1)
    world.silent = {"w2", "w3"}
    world.run(timing.AWAY + 2 * timing.LEASE)
    world.borrow("ada")
    assert world.scheduler.awaited_hosts == 4


def test_it_does_not_wait_for_ever_for_workers_that_were_drained():
    world = lending(4, "ada")
    world.run(1), world.borrow("ada")
    poll = world.poll
    world.poll = lambda name, seconds=0: replace(poll(name, seconds), draining=name in ("w2", "w3"))
    world.run(1)
    world.silent = {"w1", "w3"}
    for _ in range(2):
        world.run(timing.AWAY + 2 * timing.LEASE)
        assert world.scheduler.awaited_hosts == 2
        world.fail_over()


def test_nor_for_a_drained_worker_that_stops_with_the_coordinator():
    world = lending(4, "ada")
    world.run(1), world.borrow("ada")
    poll = world.poll
    world.poll = lambda name, seconds=0: replace(poll(name, seconds), draining=name == "w3")
    world.run(2 * timing.PULSE + 1)
    world.silent = {"w3"}
    for _ in range(2):
        world.fail_over()
        world.run(timing.AWAY + 2 * timing.LEASE)
        assert world.scheduler.awaited_hosts == 3


def test_a_cluster_does_not_shrink_while_it_has_no_worker():
    world = lending(4, "ada")
    world.silent = set(world.stamps)
    world.run(2 * timing.AWAY)
    assert world.scheduler.hosts == 4


def test_the_next_director_and_the_next_coordinator_find_the_same_hosts():
    world = lending(6, "ada")
    hosts = world.borrow("ada", 3)
    director, _ = world.order("ada")
    del world.shards[director]
    die(world, director)
    world.fail_over()
    world.run(timing.SILENT + 1)
    assert world.borrow("ada", 0) == hosts - {director}
    assert world.borrow("ada", 3) > hosts - {director}


def kill_hosts(world, growth=1):
    """Returns the reason for which the check is given up, if it is."""
    for turn in range(3 * retries.MOST_DEATHS):
        world.run(retries.TOGETHER_SECONDS)
        director, order = world.order("ada")
        if order.give_up:
            return order.give_up
        world.states *= growth
        guests = sorted(world.borrow("ada") - {director})
        die(world, guests[turn % len(guests)])
    return ""


def test_a_check_that_kills_host_after_host_is_given_up():
    assert "8 workers died with its shards" in kill_hosts(lending(3, "ada"))


def test_hosts_that_die_do_not_count_against_a_check_that_grows_or_is_small():
    assert kill_hosts(lending(3, "ada"), growth=2) == ""
    assert kill_hosts(lending(3, "ada"), growth=1.002) == "", (
        "on many hosts, deaths come after little progress"
    )
    small = lending(3, "ada")
    small.size = 1 << 20
    assert kill_hosts(small) == ""


def fate(places):
    """Why a check is given up, if it is, whose hosts die when it has expanded these numbers of states."""
    record = retries.Retries()
    for turn, states in enumerate(places):
        record.grew("check", states), record.grew("check", states // 2)  # The lost shard is missed first.
        record.host_died("check", f"worker-{turn % 2}", "machine", born=2 * turn, now=2 * turn)
        if fault := record.fault("check", {}):
            return fault
    return ""


def test_a_check_that_lost_its_checkpoints_is_not_given_up_while_it_makes_up_for_them():
    assert fate([100_000, *range(1000, 100_000, 500)]) == ""


@pytest.mark.parametrize("ceiling", [100_000, 50_000])
def test_a_check_that_falls_back_and_dies_at_about_one_place_is_given_up(ceiling):
    chance = random.Random(0)
    cycles = ((chance.randrange(ceiling // 2), int(ceiling * chance.uniform(0.95, 1))) for _ in range(40))
    assert "given up" in fate([100_000, *(states for cycle in cycles for states in cycle)])


def test_restarting_every_host_once_does_not_count_against_a_check():
    world = lending(3 * retries.MOST_DEATHS + 1, "ada")
    assert kill_hosts(world) == ""
    assert len(world.holders(CheckJob)) == 1
