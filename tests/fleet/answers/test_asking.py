"""A fleet's questions go out as one batch, within the cluster's limits, and none is left open unnamed."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.answers.asking import Asking
from tests.catalog.bench import evidence
from tests.coordinator.for_networks import GOOD, SLOW
from tests.coordinator.for_rivals import Findable, Rivals, question
from tests.coordinator.world import World
from tests.fleet.desk import desk  # noqa: F401
from tests.fleet.simulated import Client

QUESTIONS = [api.Question(7, ("byzantine:1",), 200, label=str(number)) for number in range(40)]


@pytest.mark.parametrize("room", [1, 5, 40])
def test_a_cluster_with_little_room_answers_all_in_the_end(room, monkeypatch):
    monkeypatch.setattr(api, "MAX_OPEN_REQUESTS", room)
    answers = Asking(Client(world := World(2)), QUESTIONS, 0.3).answers()
    assert [answers[question].request.question.label for question in QUESTIONS] == list(map(str, range(40)))
    assert {answer.request.state for answer in answers.values()} == {"done"}
    assert world.counts.requests == len(QUESTIONS)


def test_a_cluster_with_no_room_is_not_asked_for_ever(monkeypatch):
    monkeypatch.setattr(api, "MAX_OPEN_REQUESTS", 0)
    with pytest.raises(api.Overloaded):
        Asking(Client(World(2)), QUESTIONS, 1).answers()


def raising(error):
    def meanwhile():
        raise error

    return meanwhile


def test_an_interrupt_cancels_all_and_another_error_names_the_batch():
    with pytest.raises(KeyboardInterrupt):
        Asking(Client(world := World(2), raising(KeyboardInterrupt)), QUESTIONS, 99).answers()
    assert world.counts.open_requests == 0
    with pytest.raises(api.Unavailable) as raised:
        Asking(client := Client(world, raising(api.Unavailable)), QUESTIONS, 99).answers()
    assert world.counts.open_requests == len(QUESTIONS)
    assert client.cancel_batch(raised.value.__notes__[0].split()[1]).size == len(QUESTIONS)
    assert world.counts.open_requests == 0


def test_what_no_worker_can_serve_is_cancelled_with_the_reason(monkeypatch):
    monkeypatch.setattr(api, "MAX_OPEN_REQUESTS", 20)
    answers = Asking(Client(world := World(2), raising(InputError("withdrawn"))), QUESTIONS, 99).answers()
    assert [(one.request.state, one.refusal) for one in answers.values()] == [("cancelled", "withdrawn")] * 40
    assert world.counts.open_requests == 0


def test_a_dispute_after_an_answer_is_heard_of():
    (world := World(2)).offer(evidence("bracha"))
    asking = Asking(Client(world), QUESTIONS[:1], 0)
    assert asking.answers()[QUESTIONS[0]].request.answer.outcome == "found"
    world.live(evidence("bracha").verdict.key, "violated")
    assert asking.answers()[QUESTIONS[0]].request.answer.retracted


@pytest.mark.parametrize("event", ["dispute", "restore"])
def test_a_group_whose_plans_are_retracted_while_another_is_open_is_asked_for_again(event):
    quick, slow = question(max_delay=12), question(max_sends=5)
    (world := Rivals(2)).findable = {12: [Findable(GOOD, 0), Findable(SLOW, 0)]}
    struck = []

    def meanwhile():
        if world.counts.open_requests == 1 and not struck:
            struck.append(world.dispute_plan(GOOD) if event == "dispute" else world.do(c.Restored("backup")))
            world.lose_all()

    answers = Asking(Client(world, meanwhile), [quick, slow], None).answers()
    assert struck and answers[quick].request.answer.outcome == "found"
    assert answers[quick].request.plans[0].source == (SLOW if event == "dispute" else GOOD)


def test_plans_that_are_always_retracted_leave_their_group_unfinished(desk):  # noqa: F811
    def retracting(question, request_id):
        request = submit(question, request_id)
        if not request.plans:
            return request
        assert len(desk.searches) < 20, "it asks without end"
        answer, effort = api.Answer("none-found", retracted=("key",)), api.Effort(cpu_seconds=9, seconds=9)
        lost = replace(request, plans=(), unserved=tuple("abcdef"), answer=answer, effort=effort)
        desk._requests[request_id] = lost
        return lost

    submit, desk.submit = desk.submit, retracting
    groups = desk.run("fleet", "fleet.csv", "--json", "--time", "5", code=20)["groups"]
    assert [one["outcome"] for one in groups] == ["found", "unfinished"]
    assert "disputed or withdrawn" in groups[1]["reason"]
