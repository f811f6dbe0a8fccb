"""A check of a near miss may be slow once, as when the garbage collector runs in it."""

from random import Random
from unittest.mock import Mock

from rbfoundry.core.protocol import Protocol
from rbfoundry.search import referee
from tests.search.support import goal_for


def test_one_slow_check_holds_back_the_next_note_only_briefly(monkeypatch):
    monkeypatch.setattr(referee, "time", Mock(thread_time=Mock(side_effect=[0, 3, 3])))
    monkeypatch.setattr(referee, "canonical", Mock())
    monkeypatch.setattr(referee.Referee, "_verdicts", Mock())
    judge = referee.Referee(goal_for(8, "byzantine:2", 999), Mock(), Random(1))
    judge.examine(lambda: Protocol("missed", 8, (), (), ()))
    judge.has_note, judge.clock = True, 10.0
    judge.examine(near_miss := Mock(return_value=None))
    near_miss.assert_called_once()
