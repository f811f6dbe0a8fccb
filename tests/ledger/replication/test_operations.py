"""Moves, copies, restores and old machines in the simulator, and the errors that it must catch."""

import re
from collections import Counter

import pytest

from rbfoundry.ledger.addresses import AddressBook
from rbfoundry.ledger.seats import FIRST_SEATS, Seat
from testbed.ledger.operations import Operator, simulate_operations
from testbed.ledger.promises import Violation
from testbed.ledger.sites import Folder, Sites
from tests.ledger import plants


@pytest.mark.parametrize("first", [0, 100])
def test_seeds_pass_and_reach_every_operation(first):
    counts = sum(map(simulate_operations, range(first, first + 100)), Counter())
    steps = (
        "move",
        "moves back",
        "move by the list",
        "move together",
        "move three at once",
        "restore",
        "start a copy",
        "put a backup in place",
        "upgrade beside a copy",
    )
    for event in (
        *steps,
        "returning machines",
        "snapshots",
        "upgrades that wait beside a copy",
        "resumed processes",
        "meetings of left folders",
        "disks of other runs",
    ):
        assert counts[event] > 5, event


def test_four_machines_that_were_left_before_the_first_start_displace_no_replica():
    assert simulate_operations(2003566)["returning machines"] >= 4


def test_a_rejoined_folder_that_had_voted_in_a_copy_holds_up_no_cold_start():
    assert simulate_operations(4000794)["lose disks"] >= 2


def test_a_copys_log_with_no_command_is_still_compared_by_the_entries_that_it_has():
    assert simulate_operations(4022844)["upgrade beside a copy"] >= 1


def test_an_entry_is_saved_on_the_word_of_a_replica_that_has_since_left_its_seat():
    assert simulate_operations(5026019)["move three at once"] >= 1


def test_an_announcement_that_only_a_client_remembers_outranks_no_later_seat():
    client = AddressBook("ledger", [f"home:{index}" for index in range(5)])
    for address in "b:1", "z:1", "z:1":
        client.learn(client.announcement(0, address))
    client.learn((Seat(1, "a:1", 7, ("home:0",), redirects=True), *FIRST_SEATS[1:]))
    assert client.route(0) == "a:1"


@pytest.mark.parametrize("plant", [*plants.THE_THREE_RULES, *plants.AT_A_FIRST_START])
def test_records_or_disks_are_lost_without_each_rule(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation, match=r"rewrote|was lost|joined another|was ended|was saved on the disks"):
        for seed in range(1000):
            try:
                simulate_operations(seed)
            except Violation as violation:
                if not re.search("had not recovered|had no seats|missed a move", str(violation)):
                    raise


@pytest.mark.parametrize("plant", plants.AROUND_OLD_MACHINES)
def test_a_planted_error_is_caught(plant, monkeypatch):
    """The rarest shows in one seed of about 1,000, so the search starts near one."""
    plant(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(1450, 4000):
            simulate_operations(seed)


@pytest.mark.parametrize("misled", range(1, 5))
@pytest.mark.parametrize("loses_its_disk", [False, True])
def test_one_list_that_is_not_brought_up_to_date_holds_up_no_start(misled, loses_its_disk):
    operator = Operator(Sites(misled))
    operator.send(0, operator.new_address())
    operator.lists = [last if i == misled else list(operator.places) for i, last in enumerate(operator.lists)]
    operator.start(), operator.settle()
    if loses_its_disk:
        operator.stop()
        operator.folders[0] = Folder()
    operator.start(), operator.settle()
