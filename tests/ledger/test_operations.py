"""Moves, restores, replaced replicas and old machines in the simulator, and the errors that it must catch."""

from collections import Counter

import pytest

from rbfoundry.ledger.messages import Probe, Relayed
from testbed.ledger.operations import Operator, simulate_new_lists, simulate_operations, simulate_rivals
from testbed.ledger.promises import Violation
from testbed.ledger.sites import Sites
from testbed.ledger.wandering import simulate_wandering
from tests.ledger import plants


@pytest.mark.parametrize("first", [0, 25])
def test_seeds_pass_and_reach_every_operation(first):
    counts = sum(map(simulate_operations, range(first, first + 25)), Counter())
    for event in "moves", "refused moves", "restore", "replace", "returning machines", "foreign disks":
        assert counts[event] > 5


@pytest.mark.parametrize("plant", plants.AROUND_OLD_MACHINES)
def test_a_planted_error_is_caught(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(300):
            simulate_operations(seed)


def test_folders_that_were_left_behind_start_no_rival():
    assert sum(map(simulate_rivals, range(200)), Counter())["returning machines"] > 300


@pytest.mark.parametrize("plant", [plants.move_without_witnesses, plants.vote_for_one_that_missed_a_move])
def test_they_do_without_either_rule(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation, match=r"rewrote|two leaders"):
        for seed in range(1000):
            simulate_rivals(seed)


@pytest.mark.parametrize("keeps_images", [False, True])
def test_nor_do_folders_that_were_left_by_a_change_of_the_list(keeps_images):
    counts = sum((simulate_new_lists(seed, keeps_images=keeps_images) for seed in range(100)), Counter())
    for event in "starts on a new list", "moves", "refused moves", "returning machines":
        assert counts[event] > 20


@pytest.mark.parametrize(
    "plant",
    [plants.count_a_disk_at_any_address, plants.relay_to_any_address, plants.let_copies_witness_each_other],
)
def test_those_do_if_a_changed_address_is_overlooked(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation, match=r"rewrote|two leaders"):
        for seed in range(100):
            simulate_new_lists(seed)


@pytest.mark.parametrize(
    ("differing", "is_passed_on"), [((), True), ((2,), False), ((3,), True), ((1, 2), True)]
)
def test_nothing_is_relayed_to_another_address_than_its_sender_means(differing, is_passed_on):
    """A second rule hides the lack of this one from the simulator."""
    Operator(sites := Sites(0))
    sites.run(15)
    machines = {replica.index: replica.machine for replica in sites.running.values()}
    header, via = machines[0]._header(), machines[1]
    meant = tuple("away:1" if index in differing else own for index, own in enumerate(via.places.addresses))
    via.receive(Relayed(header, 2, via.moves, Probe(header, False), meant))
    assert any(to == 2 and isinstance(message, Relayed) for to, message in via.flush()) == is_passed_on


def test_replicas_that_wander_by_the_list_alone_always_start_and_leave_no_rival():
    counts = sum(map(simulate_wandering, range(60)), Counter())
    assert counts["returns"] > 40 and counts["meetings of left folders"] > 40


@pytest.mark.parametrize(
    ("plant", "harm"),
    [
        (plants.learn_of_no_left_address, "rewrote|two leaders"),
        (plants.heed_an_old_disk_about_a_return, "had not recovered"),
        (plants.leave_an_address_before_the_next_answers, "had not recovered"),
    ],
)
def test_that_takes_each_rule_about_left_addresses(plant, harm, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation, match=harm):
        for seed in range(50, 300):
            simulate_wandering(seed)
