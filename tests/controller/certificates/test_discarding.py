"""A mistake can be taken back whatever it changed."""

import pytest

from tests.controller.certificates.commands import follow, group_in, provision, run


def test_a_certificate_that_named_a_new_operator_is_discarded_with_that_key():
    provision()
    follow("mistake", "one", "--listener", "a", "--new-operator", "new.key")
    follow("again", "one", "--discard", "--operator", "new.key")
    assert (group_in("again").epoch, group_in("again").certificate.members[0].prefixes) == (3, None)


def test_more_removals_than_the_group_has_faults_are_taken_back_one_at_a_time():
    run("keys", "one", *(f"{name}=h:{port}" for port, name in enumerate("abcdefg", 1)), "--fault", "crash:1")
    follow("mistake", "one", "--remove", "f", "--remove", "g")
    follow("again", "one", "--discard", code=2)
    follow("again", "one", "--discard", "--remove", "g")
    assert group_in("again").names == list("abcdef")


@pytest.mark.parametrize("mistake", [["--fault", "crash:1"], ["--close"]])
def test_a_discarded_fault_model_or_forced_closing_binds_nobody(mistake):
    provision()
    follow("mistake", "one", *mistake)
    assert "replaces the discarded epoch 2" in follow("two", "one", "--discard")
    assert {(each.faults, each.force) for each in group_in("two").chain} == {(("byzantine:1",), False)}
    assert "signed already" in follow("three", "mistake", code=2)
    follow("three", "two")


def test_a_group_goes_on_from_a_replaced_epoch_that_it_had_been_given_after_all():
    provision()
    follow("given", "one", "--fault", "crash:1")
    follow("slip", "one", "--discard")
    follow("three", "given", "--discard")
    assert group_in("three").certificates[:2] == group_in("given").certificates
    follow("four", "three")
