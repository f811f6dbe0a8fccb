"""Which protocols of other sizes a request waits for."""

from rbfoundry.api import Question
from rbfoundry.catalog.carrying import Carry, cheaper
from rbfoundry.catalog.records import Indexed

SLOW, QUICK = Carry(58, 5, 11, "slow"), Carry(60, 3, 10, "quick")


def awaited(budget, max_steps=None, held=None):
    admitted = [Indexed("held", held, 4, 10, False)] if held else []
    return cheaper([SLOW, QUICK], Question(12, ("byzantine:2",), budget, max_steps), admitted)


def test_without_a_protocol_a_request_waits_for_all_that_might_fit():
    assert [awaited(60), awaited(59), awaited(57), awaited(60, 4)] == [[SLOW, QUICK], [SLOW], [], [QUICK]]


def test_with_one_it_waits_only_for_what_might_be_cheaper():
    assert [awaited(99, held=messages) for messages in (61, 60, 58)] == [[SLOW, QUICK], [SLOW], []]
