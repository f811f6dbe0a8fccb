"""The ledger's rules for studies."""

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import FINAL, StudyGroup
from rbfoundry.catalog.requests import batches
from rbfoundry.catalog.studies import MOST_RUNNING_EACH
from rbfoundry.ledger.application import Rejected

ADA, BOB = api.Engineer("ada"), api.Engineer("bob")


def send(bench, name, engineer="ada", question=b"{}"):
    bench.do(c.SubmitStudy(name, engineer, "a" * 18, "grid.xlsx", True, f"batch-of-{name}", question))


def begin(bench, name):
    return bench.do(c.BeginStudy(name, bench.epoch))


def asking(record, count=1, first=0):
    questions = tuple(api.Question(7, ("crash:1",), 100 + at) for at in range(count))
    submission = batches.submission(record.batch, record.engineer, api.BatchPart(questions, first))
    return c.AskForStudy(record.id, record.run, submission)


def state(bench, name):
    return bench.ask(c.GetStudy(name)).record.state


def test_an_id_names_one_study(bench):
    send(bench, "s")
    send(bench, "s")
    for other in ({"engineer": "bob"}, {"question": b'{"seconds":1}'}):
        with pytest.raises(Rejected, match="already names a different study"):
            send(bench, "s", **other)
    assert bench.ask(c.ListOpenStudies([])) == ["s"]


def test_nobody_else_can_cancel_a_study_or_its_batch_before_its_first_request(bench):
    send(bench, "s")
    for cancel in (c.CancelBatch("batch-of-s", BOB), c.CancelStudy("s", BOB)):
        with pytest.raises(Rejected, match="belongs to ada"):
            bench.do(cancel)
    bench.do(asking(begin(bench, "s")))
    assert state(bench, "s") == "running"


def test_later_studies_push_none_out(bench):
    for name in map(str, range(100)):
        send(bench, name, "bob" if int(name) else "ada")
        bench.do(c.EndStudy(name, begin(bench, name).run, "spoiled" if int(name) else None))
    newest = bench.ask(c.ListStudies(60))
    listed = newest + bench.ask(c.ListStudies(60, newest[-1].number))
    assert [record.id for record in listed] == [str(at) for at in reversed(range(100))]
    assert (state(bench, "0"), state(bench, "99")) == ("done", "failed")


def test_the_limit_on_running_studies_is_each_engineers_own(bench):
    for at in range(MOST_RUNNING_EACH):
        send(bench, str(at))
    with pytest.raises(Rejected, match="Overloaded"):
        send(bench, "more")
    send(bench, "other", "bob")
    bench.do(c.CancelStudy("0", ADA))
    send(bench, "more")


def test_only_the_latest_run_of_the_active_coordinator_writes(bench):
    send(bench, "s")
    first, second = begin(bench, "s"), begin(bench, "s")
    late = asking(first), c.SaveStudy("s", first.run), c.EndStudy("s", first.run, "lost")
    for command in (*late, c.BeginStudy("s", bench.epoch - 1)):
        with pytest.raises(Rejected, match="Fenced"):
            bench.do(command)
    bench.do(command := asking(second))
    assert bench.ask(c.GetStudyAsked("s")) == [batches.question_digest(command.submission.part.questions[0])]


def test_a_new_run_undoes_no_rows_and_a_cancel_keeps_them(bench):
    def save(answered, rows):
        bench.do(c.SaveStudy("s", begin(bench, "s").run, (StudyGroup(0, answered, rows),)))
        return [group.rows for group in bench.ask(c.GetStudyGroups("s"))]

    send(bench, "s")
    assert [save(2, b"two"), save(1, b"one"), save(FINAL, b"all")] == [[b"two"], [b"two"], [b"all"]]
    bench.do(c.CancelStudy("s", ADA))
    assert (state(bench, "s"), bench.ask(c.GetStudyGroups("s"))) == (
        "cancelled",
        [StudyGroup(0, FINAL, b"all")],
    )


def test_a_cancel_is_finished_even_if_its_caller_is_lost(bench):
    send(bench, "s")
    bench.do(asking(record := begin(bench, "s"), batches.CANCELLED_AT_ONCE))
    bench.do(asking(record, 1, batches.CANCELLED_AT_ONCE))
    assert not bench.do(c.CancelStudy("s", ADA))
    assert bench.ask(c.ListOpenStudies([])) == ["s"]
    assert begin(bench, "s") is None
    assert (bench.ask(c.ListOpenStudies([])), bench.counts.open_requests) == ([], 0)


def test_a_study_whose_batch_is_cancelled_ends_as_cancelled(bench):
    send(bench, "s")
    bench.do(c.CancelBatch("batch-of-s", ADA))
    bench.do(c.EndStudy("s", begin(bench, "s").run, "its batch was cancelled"))
    assert state(bench, "s") == "cancelled"


def test_a_revoked_token_asks_for_nothing_more(bench):
    send(bench, "s")
    bench.do(c.Revoke("a" * 18))
    with pytest.raises(Rejected, match="has been revoked"):
        bench.do(asking(begin(bench, "s")))


@pytest.mark.parametrize("error", [None, "spoiled"])
def test_an_earlier_runs_build_counts_until_its_rows_are_replaced(bench, error):
    send(bench, "s")
    for build in ("check-old", "check-new"):
        run = bench.do(c.BeginStudy("s", bench.epoch, build)).run
    bench.do(c.EndStudy("s", run, error))
    bench.do(c.Withdraw("check-old", "root"))
    assert bench.ask(c.GetStudy("s")).is_withdrawn == bool(error)
