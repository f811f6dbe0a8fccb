"""A mistake can be taken back whatever it changed."""

from tests.controller.certificates.commands import follow, group_in, provision


def test_a_certificate_that_named_a_new_operator_is_discarded_with_that_key():
    provision()
    follow("mistake", "one", "--listener", "a", "--new-operator", "new.key")
    follow("again", "one", "--discard", "--operator", "new.key")
    assert (group_in("again").epoch, group_in("again").certificate.members[0].prefixes) == (3, None)
