"""A mistake can be taken back whatever it changed."""

import shutil

import pytest

from rbfoundry.core.errors import InputError
from tests.controller.certificates.commands import LIAR, MEMBERS, follow, group_in, provision, run
from tests.controller.migration.upgraded import unpack


def test_a_certificate_that_named_a_new_operator_is_discarded_with_that_key():
    provision()
    follow("mistake", "one", "--listener", "a", "--new-operator", "new.key")
    follow("again", "one", "--discard", "--operator", "new.key")
    assert (group_in("again").epoch, group_in("again").certificate.members[0].prefixes) == (3, None)


@pytest.mark.parametrize("mistake", [["--remove", "f", "--remove", "g"], ["--new-key", "f"]])
def test_a_mistake_that_took_keys_away_is_taken_back_and_stops_no_member(mistake):
    run("keys", "one", *(f"{name}=h:{port}" for port, name in enumerate("abcdefg", 1)), "--fault", "crash:1")
    follow("mistake", "one", *mistake)
    follow("again", "one", "--discard", "--new-key", "a")
    first, again = group_in("one").certificate, group_in("again")
    assert (again.certificate.keys[1:], again.chain.gone()) == (first.keys[1:], {first.keys[0]})


def test_an_upgrade_is_passed_over_whatever_else_it_changed():
    """Members have been given it, if they have refused its archive."""
    unpack("0.7.0")
    run("archive", "archive", "now/group.json", "--empty")
    follow("mistake", "now", "--archive", "archive", "--fault", "crash:1", "--new-key", "a")
    follow("again", "now", "--archive", "archive", "--discard")
    again = group_in("again")
    assert (again.certificates[:-1], again.closed_before) == (group_in("mistake").certificates, again.epoch)


@pytest.mark.parametrize("mistake", [["--fault", "crash:1"], ["--close"]])
def test_a_discarded_fault_model_or_forced_closing_binds_nobody(mistake):
    provision()
    follow("mistake", "one", *mistake)
    assert "never shows epoch 3" in follow("two", "one", "--discard")
    assert {(each.faults, each.force) for each in group_in("two").chain} == {(("byzantine:1",), False)}
    assert "signed already" in follow("three", "mistake", code=2)
    follow("three", "two")


def test_a_group_goes_on_from_a_replaced_epoch_that_it_had_been_given_after_all():
    provision()
    follow("given", "one", "--fault", "crash:1")
    follow("slip", "one", "--discard")
    running = group_in("given").chain
    shutil.rmtree("given")
    with pytest.raises(InputError, match="Take back a mistake"):
        running.extended(group_in("slip").chain)
    run("keys", "three", "--after", "slip/discarded.json", "--discard", *LIAR)
    assert running.extended(group_in("three").chain).latest.faults == ("byzantine:1",)
    assert group_in("three").epoch > group_in("slip").epoch, "so that no member with the slip can show it"
    follow("four", "three")


def discard_more_crashes():
    run("keys", "one", *MEMBERS, "--fault", "crash:1")
    follow("mistake", "one", "--fault", "crash:2")
    follow("two", "one", "--discard")
    return group_in("two")


def test_a_member_that_was_given_other_crashes_after_all_takes_the_next_certificate():
    assert discard_more_crashes().certificates[:2] == group_in("mistake").certificates


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/discarded-model-binds.md")
def test_discarded_crashes_make_no_member_wait_for_more_peers():
    assert {each.faults for each in discard_more_crashes().chain} == {("crash:1",)}
