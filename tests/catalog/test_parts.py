"""A batch that is read while its parts are still on their way."""

from unittest.mock import Mock

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.client import Client, calls
from rbfoundry.coordinator.serving.parts import command_for
from rbfoundry.ledger.application import Rejected
from tests.catalog.bench import Bench
from tests.coordinator.world import at_once

RULED_OUT = api.Question(7, ("byzantine:1",), 1)
PART = api.MAX_BATCH_PART


class Direct(Client):
    """Its calls go straight to a catalog, and each page that it waits for takes a second."""

    def __init__(self, monkeypatch, between_parts):
        self.bench, self.patience, self.now, self.between_parts = Bench(), 60, 0, between_parts
        self.meanwhile = lambda: None
        monkeypatch.setattr(calls, "time", Mock(monotonic=lambda: self.now))

    def _call(self, method, path, reply, part, **_):
        if part.first and part.questions:
            self.between_parts(self, part)
        return self.save(part)

    def save(self, part):
        return self.bench.do(at_once(command_for("b", "ada", part)))

    def batch_page(self, batch_id, after="", wait=0):
        if not self.bench.ask(c.AwaitBatch(batch_id, after)):
            self.now += 1
            self.meanwhile()
        return self.bench.ask(c.GetBatch(batch_id, after))


def test_a_reader_that_overtakes_the_sender_gets_every_answer(monkeypatch):
    def read(client, part):
        client.meanwhile = lambda: client.now == 5 and client.save(part)
        indexes.extend(answer.index for answer in client.answers("b"))

    indexes = []
    Direct(monkeypatch, read).submit_batch([RULED_OUT] * (PART + 3), "b")
    assert indexes == list(range(PART + 3))


def test_a_reader_is_told_of_questions_that_never_arrive_until_the_batch_is_cancelled(monkeypatch):
    client, indexes = Direct(monkeypatch, Mock(side_effect=KeyboardInterrupt)), []
    with pytest.raises(KeyboardInterrupt):
        client.submit_batch([RULED_OUT] * (PART + 3), "b")
    with pytest.raises(api.Unavailable, match="3 more questions"):
        indexes.extend(answer.index for answer in client.answers("b"))
    assert indexes == list(range(PART))
    client.bench.do(c.CancelBatch("b", api.Engineer("ada")))
    assert len(list(client.answers("b"))) == PART


def test_a_reader_does_not_wait_for_a_part_that_was_refused(monkeypatch):
    client = Direct(monkeypatch, Mock(side_effect=api.Overloaded("full")))
    with pytest.raises(api.Overloaded):
        client.submit_batch([RULED_OUT] * (PART + 3), "b")
    assert (len(list(client.answers("b"))), client.now) == (PART, 0)


def test_nobody_else_can_take_the_id_of_a_question_that_is_on_its_way(monkeypatch):
    def squat(client, part):
        with pytest.raises(Rejected, match="engineer's batch"):
            client.bench.submit(api.batched_id("b", part.first), "bob")

    client = Direct(monkeypatch, squat)
    assert not any(answer.refusal for answer in client.batch([RULED_OUT] * (PART + 1), "b"))
