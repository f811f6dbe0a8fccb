"""Every answer's winner gets a live run that counts."""

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob
from rbfoundry.catalog.requests import lifecycle
from rbfoundry.language.resize import resized
from tests.catalog.bench import LIAR, committee, evidence, proved
from tests.catalog.scenes import BRACHA, queued


def test_the_next_winner_is_run_once_the_first_is_disputed(bench, monkeypatch):
    monkeypatch.setattr(lifecycle, "REVIEW_PAGE", 2)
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
