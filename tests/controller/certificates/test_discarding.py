"""A mistake can be taken back whatever it changed."""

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
