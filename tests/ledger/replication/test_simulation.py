"""A slice of the simulator's seeds, and rule errors that it must catch."""

from collections import Counter

import pytest
from msgspec.structs import replace

from rbfoundry.ledger.disk import START, DiskUnusable
from rbfoundry.ledger.messages import Append
from rbfoundry.ledger.service import Read
from rbfoundry.ledger.state import Command
from testbed.ledger.decay import simulate_decay
from testbed.ledger.faults import simulate, simulate_held_cuts, simulate_slow_machines, simulate_slow_syncs
from testbed.ledger.promises import Violation
from testbed.ledger.world import World
from tests.ledger import plants

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("first", [0, 100, 200])
def test_seeds_pass_and_reach_every_kind_of_recovery(first):
    counts = sum(map(simulate, range(first, first + 100)), Counter())
    for event in ("old disks", "wiped disks", "fenced disks", "snapshots", "outage", "clock jump", "answers"):
        assert counts[event] > 10


@pytest.mark.parametrize("upgraded", [False, True])
def test_seeds_pass_with_a_first_start_in_the_storm(upgraded):
    counts = sum((simulate(seed, is_new=True, upgraded=upgraded) for seed in range(60)), Counter())
    assert counts["wiped disks"] > 10


def test_seeds_pass_with_followers_that_apply_slowly():
    counts = sum((simulate(seed, slow_appliers=True) for seed in range(100)), Counter())
    assert counts["overtaken logs"] > 10


def test_a_leader_is_elected_and_serves_however_slow_the_syncs_stay():
    assert sum(map(simulate_slow_syncs, range(60)), Counter())["slow saves"] > 100


@pytest.mark.parametrize("seed", [92, 109, 118, 121, 132, 163])
def test_the_winner_of_a_cold_start_outwaits_voters_that_are_saving_its_run(seed):
    assert simulate_slow_syncs(seed)["slow saves"]


def test_a_slow_leader_hands_over_to_three_fast_followers_and_to_no_fewer():
    assert sum(map(simulate_slow_machines, range(24)), Counter())["hand-overs"] > 8


def test_seeds_pass_with_leaders_that_hand_over_and_followers_that_lend():
    counts = sum((simulate(seed, slow_leaders=True) for seed in range(75)), Counter())
    assert counts["loans of followers"] > 10
    assert counts["views"] > sum(simulate(seed)["views"] for seed in range(75))


def test_a_follower_that_takes_the_snapshot_of_a_later_view_is_caught(monkeypatch):
    plants.borrow_from_any_view(monkeypatch)
    with pytest.raises(DiskUnusable, match="differs from the leader's"):
        for seed in range(1000):
            simulate(seed, slow_leaders=True, slow_appliers=True, upgraded=True)


def test_three_that_hear_each_other_serve_however_the_other_links_stay_cut():
    assert sum(map(simulate_held_cuts, range(30)), Counter())["views"] > 40


@pytest.mark.parametrize("slow_appliers", [False, True])
def test_after_an_upgrade_every_answer_comes_from_one_basis(slow_appliers):
    runs = (simulate(seed, slow_appliers=slow_appliers, upgraded=True) for seed in range(75))
    assert sum(runs, Counter())["changed bases"] > 100


def test_a_replaced_process_that_runs_on_counts_for_nothing():
    assert sum((simulate(seed, twins=True) for seed in range(100)), Counter())["superseded incarnations"] > 20


@pytest.mark.parametrize("beside", ["slow_appliers", "upgraded", "twins"])
def test_seeds_pass_with_passing_disk_errors_and_invited_disks(beside):
    counts = sum((simulate(seed, second_chances=True, **{beside: True}) for seed in range(75)), Counter())
    assert counts["resumed incarnations"] > 50
    assert counts["resumed while catching up"] > 5
    assert beside == "twins" or counts["invited disks"] > 5


def test_an_incarnation_that_goes_on_though_its_disk_has_lost_something_is_caught(monkeypatch):
    plants.resume_on_any_disk(monkeypatch)
    with pytest.raises((Violation, DiskUnusable)):
        for seed in range(280, 3000):
            simulate(seed, second_chances=True)


@pytest.mark.parametrize("beside", ["slow_appliers", "upgraded", "twins", "second_chances"])
def test_seeds_pass_with_replicas_that_empty_themselves_to_make_room(beside):
    counts = sum((simulate(seed, cramped=True, **{beside: True}) for seed in range(75)), Counter())
    assert counts["emptied disks"] > 20
    assert counts["resumed while catching up"] > 5


def test_a_replica_that_empties_itself_too_soon_is_caught(monkeypatch):
    plants.discard_whatever_it_holds(monkeypatch)
    with pytest.raises(Violation, match="was left on"):
        for seed in range(300):
            try:
                simulate(seed, cramped=True, slow_appliers=True)
            except Violation as violation:
                if "was saved on" not in str(violation):  # In some seeds, the check of commits sees it first.
                    raise


@pytest.mark.parametrize("beside", ["slow_appliers", "upgraded", "twins", "second_chances"])
def test_seeds_pass_with_queries_that_followers_answer(beside):
    counts = sum((simulate(seed, follower_reads=True, **{beside: True}) for seed in range(30)), Counter())
    assert counts["follower reads"] > 100


def test_a_leader_that_is_slow_to_apply_shows_all_that_a_follower_has(monkeypatch):
    (world := World(0)).run(30)
    leader, follower, *_ = sorted(world.processes, key=lambda process: not process.machine.leadership)
    with monkeypatch.context() as slow:
        slow.setattr(leader.service, "advance", lambda: False)
        for number in range(20):
            command = Command(b"client", number, 0, world.now, "worker", b"%d" % number)
            world.give(leader, leader.service.submit, command, lambda outcome: None)
        world.run(10)
        shown, answers = int(follower.service.state.query(b"count", "worker").unwrap()), []
        world.give(leader, leader.service.query, Read(b"count", "worker", answers.append, may_wait=False))
        world.run(5)
    world.run(5)
    assert int(answers[0].unwrap()) >= shown >= 20


def test_a_follower_that_answers_before_the_read_index_is_caught(monkeypatch):
    plants.answer_before_the_read_index(monkeypatch)
    with pytest.raises(Violation, match="after another had been told"):
        for seed in range(1000):
            simulate(seed, follower_reads=True)


def test_seeds_pass_with_rot_before_and_during_copies_and_upgrades():
    counts = sum(map(simulate_decay, range(90)), Counter())
    for event in ("rotten disks", "refused copies", "snapshots", "changed bases", "upgrades"):
        assert counts[event] > 30


def test_an_answer_to_a_leaders_earlier_view_takes_no_seat_from_a_follower():
    (world := World(0)).run(30)
    leader, follower, *_ = sorted(world.processes, key=lambda process: not process.machine.leadership)
    leading, roster = leader.machine.leadership, leader.machine.seating.roster
    leading.followers[follower.machine.index].ticket = None  # As just after an election.
    late = Append(
        replace(leader.machine._header(), view=leader.machine.view - 5), None, 1, START, [], 0, 0, False
    )
    follower.machine.receive(late)
    for _, answer in follower.machine.flush():
        leader.machine.receive(answer)
    assert leader.machine.seating.roster == roster


def test_logs_that_a_lost_first_leader_has_compared_need_not_be_compared_again():
    assert simulate_decay(2003582)["disks lost before any copy"]


@pytest.mark.parametrize("first", range(3), ids=["refills", "upgrades", "upgrades without seats"])
def test_a_copy_that_is_used_before_all_of_it_is_verified_is_caught(first, monkeypatch):
    plants.verify_only_the_first_rows(monkeypatch)
    with pytest.raises(Violation, match="damage has spread"):
        for seed in range(first, 600, 3):
            simulate_decay(seed)


def test_a_seed_repeats_exactly():
    assert simulate(7) == simulate(7) != simulate(8)


@pytest.mark.parametrize("plant", plants.PLANTS)
def test_a_planted_error_is_caught(plant, monkeypatch):
    """The two rarest show in about one seed of 200."""
    plant(monkeypatch)
    with pytest.raises((Violation, DiskUnusable)):
        for seed in range(3000):
            try:
                simulate(seed)
            except Violation as violation:
                if "had not recovered" not in str(violation):  # An outage does not count as caught.
                    raise
