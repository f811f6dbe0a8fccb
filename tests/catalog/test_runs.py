"""Every answer's winner gets a live run that counts, and nothing that 0.4.0 gave up stays given up."""

from unittest.mock import patch

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog import runs
from rbfoundry.catalog.records import MOST_STEPS, Aim, LiveJob
from rbfoundry.language.resize import resized
from tests.catalog.bench import LIAR, Bench, committee, evidence, proved

BRACHA = evidence("bracha")


def in_format_4():
    return patch("rbfoundry.ledger.state._MARK", bytes([4]))


def queued(bench):
    bench.time_up()
    return {job.key for job in bench.jobs if isinstance(job, LiveJob)}


def test_the_next_winner_is_run_once_the_first_is_disputed(bench, monkeypatch):
    monkeypatch.setattr(runs, "REVIEW_PAGE", 2)
    slow = next(way for way in resized(committee(4), 4, (LIAR,)) if way.steps == 3)
    bench.offer(cheap := proved(slow.source, LIAR))
    bench.offer(quick := evidence("imbs-raynal"))
    for name in "abcd":
        bench.submit(name, budget=1, seconds=0)
    assert len(bench.submit("z", seconds=0).answer.protocols) == 2
    assert queued(bench) == {cheap.verdict.key}
    bench.live(cheap.verdict.key, "violated")
    assert [queued(bench) for _ in range(3)][-1] == {quick.verdict.key}


def test_an_old_answers_winner_is_run_once_it_has_been_proved_again(bench):
    bench.offer(BRACHA)
    bench.offer(better := evidence("imbs-raynal"))
    bench.submit("r", seconds=0)
    bench.live(better.verdict.key, "confirmed")
    bench.do(c.Restored("origin"), "operator")
    bench.time_up()
    for job in [job for job in bench.jobs if not isinstance(job, LiveJob)]:
        bench.offer(proved(job.source, LIAR), job=job.id)
    assert queued(bench) == {better.verdict.key}


def test_a_run_that_was_confirmed_without_drills_does_not_count():
    old = api.LiveRun("confirmed", "worker", "folder", 1.0, {"outcome": "confirmed", "drills": 0})
    with in_format_4():
        bench = Bench()
        bench.offer(BRACHA)
        bench.do(c.SaveLive(bench.stamp, BRACHA.verdict.key, 1, old))
        bench.submit("r", seconds=0)
        assert not queued(bench)
    assert bench.request("r").answer.protocols[0].proofs[0].live is None
    assert queued(bench) == {BRACHA.verdict.key}
    bench.live(BRACHA.verdict.key, "confirmed")
    assert bench.request("r").answer.protocols[0].proofs[0].live.outcome == "confirmed"


def test_a_winner_that_format_4_gave_up_running_is_run():
    with in_format_4():
        bench = Bench()
        bench.offer(BRACHA)
        bench.submit("r", seconds=0)
        for attempt in (1, 2, 3):
            bench.live(BRACHA.verdict.key, "inconclusive", attempt)
        assert not queued(bench)
    assert queued(bench) == {BRACHA.verdict.key}


def test_a_search_that_format_4_gave_up_is_tried_again_once():
    with in_format_4():
        bench = Bench()
        bench.record(aims={MOST_STEPS: Aim(spent=True)})
        assert bench.submit("then").answer.outcome == "none-found"
    assert not bench.submit("now").closed
    bench.record(aims={MOST_STEPS: Aim(spent=True)})
    assert bench.submit("later").closed


def test_a_proof_to_redo_that_format_4_dropped_is_queued_again():
    with in_format_4():
        bench = Bench()
        bench.offer(BRACHA)
        bench.do(c.Restored("origin"), "operator")
        (job,) = bench.jobs
        bench.offer(replace(BRACHA, recheck=replace(BRACHA.recheck, outcome="inconclusive")), job=job.id)
        assert not bench.jobs
    bench.time_up()
    assert bench.jobs == [job]
