"""What a worker makes of the ways in which a sharded check can end."""

import asyncio
import contextvars
import os
import signal
import time
from itertools import chain, count, repeat
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry.catalog.records import ResizeJob, unpack_verdict
from rbfoundry.catalog.verdicts.admission import require_sound
from rbfoundry.check import check
from rbfoundry.check.store import NO_MEMORY
from rbfoundry.cluster.messages import CountHosts, JobOrder
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from rbfoundry.net.transport import Unreachable
from rbfoundry.shard.progress import Progress
from rbfoundry.worker import jobs, pace, proving, rewriting
from rbfoundry.worker.jobs import _for_caller
from rbfoundry.worker.offload import ChildFailed, Offload, OutOfTime, Unable
from rbfoundry.worker.process import _Job
from testbed.check.sharp import hard_case
from testbed.known import source


class Shards:
    """Stands in for the hosts and the coordinator. The first checks end for the given reasons."""

    def __init__(self, *endings):
        self.endings = list(endings)

    async def call(self, ask, *_):
        return ["host"] if ask.most else []

    async def check(self, hosts, protocol, model, **_):
        verdict = check(protocol, model)
        return verdict.doubted(self.endings.pop(0), "") if self.endings else verdict


def outcome(cluster, **options):
    prover = proving.Prover("worker", cluster, cluster, Offload())
    return asyncio.run(prover.evidence(source("bracha"), Model(4, liars=1), None, **options)).verdict.outcome


def test_a_displaced_director_never_ends_a_check(monkeypatch):
    monkeypatch.setattr(proving, "RETRY_SECONDS", 0)
    assert outcome(Shards(*[Reason.CANCELLED] * 5), shards=2) == "verified"


def test_a_displaced_director_that_hears_no_coordinator_does_not_displace_its_successor(monkeypatch):
    class CutOff(Shards):
        """The coordinator lends hosts once, and is then out of reach for five calls."""

        call = AsyncMock(side_effect=chain([["host"]], [Unreachable()] * 5, repeat(["host"])))

        async def check(self, *arguments, **_):
            assert self.endings or self.call.await_count > 6
            return await super().check(*arguments)

    monkeypatch.setattr(proving, "RETRY_SECONDS", 0)
    monkeypatch.setattr(proving.timing, "ASK_AGAIN", 0)
    assert outcome(CutOff(Reason.CANCELLED), shards=2) == "verified"


def test_a_check_whose_shards_are_lost_is_handed_back():
    with pytest.raises(Unable, match="shards"):
        outcome(Shards(Reason.LOST), shards=2)


def test_a_check_moves_to_shards_at_the_local_limit_but_not_at_the_callers(monkeypatch):
    monkeypatch.setattr(proving, "LOCAL_STATES", 2)
    assert outcome(Shards()) == "verified"
    assert outcome(Shards(), max_states=2) == "inconclusive"


def test_a_check_that_begins_on_shards_ends_with_a_violation_that_one_process_finds():
    class Endless(Shards):
        async def check(self, *_, **__):
            await asyncio.Event().wait()

    prover = proving.Prover("worker", Endless(), Endless(), Offload())
    proof = prover.evidence(source("wrong-echo-quorum"), Model(18, liars=2), None, Reduction.ORDER, shards=2)
    assert asyncio.run(asyncio.wait_for(proof, 60)).verdict.outcome == "failed"


def test_shards_go_on_if_the_search_beside_them_dies(monkeypatch):
    class Slow(Shards):
        async def check(self, *arguments, **_):
            await asyncio.sleep(0.5)
            return await super().check(*arguments)

    monkeypatch.setattr(proving, "check", lambda *_, **__: os.kill(os.getpid(), signal.SIGKILL))
    assert outcome(Slow(), shards=2) == "verified"


def after_computing(work):
    def slowly(*arguments, **options):
        until = time.process_time() + 1
        while time.process_time() < until:
            pass
        return work(*arguments, **options)

    return slowly


def test_neither_a_wait_for_the_processor_nor_a_long_recheck_moves_a_check_to_shards(monkeypatch):
    def starved(*arguments, seconds, **options):
        time.sleep(1)
        return check(*arguments, seconds=seconds and seconds - 1, **options)

    monkeypatch.setattr(proving, "LOCAL_SECONDS", 0.5)
    monkeypatch.setattr(proving, "check", starved)
    monkeypatch.setattr(proving, "recheck", after_computing(proving.recheck))
    assert outcome(Shards(Reason.LOST)) == "verified"


def test_a_check_moves_to_shards_when_it_has_lasted_long(monkeypatch):
    monkeypatch.setattr(proving, "LOCAL_SECONDS", 0.05)
    monkeypatch.setattr(proving, "check", after_computing(check))
    with pytest.raises(Unable, match="shards"):
        outcome(Shards(Reason.LOST))
    assert outcome(Shards(Reason.LOST), local=True) == "verified"


def test_a_check_that_is_on_shards_already_is_not_tried_on_one_worker_to_its_end(monkeypatch):
    class Holding(Shards):
        async def call(self, *_):
            return ["host"]

    monkeypatch.setattr(proving, "check", lambda *_, **__: time.sleep(120))
    assert outcome(Holding()) == "verified"


@pytest.mark.parametrize(
    ("shards", "fenced", "expected"), [(3, 0, "inconclusive"), (2, 0, "verified"), (3, 1, "verified")]
)
def test_a_full_shard_is_the_answer_only_at_full_strength(shards, fenced, expected):
    class Three(Shards):
        async def call(self, ask, *_):
            return 3 if isinstance(ask, CountHosts) else ["a", "b", "c"]

        async def check(self, *arguments, progress, **_):
            progress(Progress(shards=shards, fenced=fenced, stayed=tuple("abc"[: shards - fenced])))
            return await super().check(*arguments)

    assert outcome(Three(Reason.MEMORY_LIMIT), shards=3) == expected


class Short(Shards):
    """The check needs four hosts. Each question gets the next size of the cluster or the reservation."""

    def __init__(self, sizes, reservations):
        self.sizes, self.reservations = sizes, reservations

    async def call(self, ask, *_):
        answers = self.sizes if isinstance(ask, CountHosts) else self.reservations
        answer = answers.pop(0) if answers[1:] else answers[0]
        return answer if answers is self.sizes else ["host"] * answer

    async def check(self, hosts, protocol, model, progress, **_):
        progress(Progress(shards=(shards := len(hosts())), stayed=tuple(hosts())))
        return (
            check(protocol, model) if shards == 4 else check(protocol, model).doubted(Reason.MEMORY_LIMIT, "")
        )


def test_a_check_that_fills_its_shards_waits_for_absent_workers_until_the_cluster_has_shrunk(monkeypatch):
    monkeypatch.setattr(proving.timing, "ASK_AGAIN", 0)
    assert outcome(Short([4], [2] * 20 + [4]), shards=4) == "verified"
    assert outcome(Short([4] * 20 + [2], [2]), shards=4) == "inconclusive"


def test_a_check_that_has_twice_filled_its_shards_tries_more_hosts_though_some_never_return(monkeypatch):
    class Returning(Short):
        calls = 0

        async def call(self, *arguments):
            self.calls += 1
            assert self.calls < 1000, "it waits for ever"
            return await super().call(*arguments)

    monkeypatch.setattr(proving.timing, "ASK_AGAIN", 0)
    monkeypatch.setattr("rbfoundry.worker.borrowing.HOLD_OUT_SECONDS", 0, raising=False)
    assert outcome(Returning([8], [1, 2, 3, 4]), shards=8) == "verified"


def test_a_check_asks_for_the_count_of_workers_and_directs_under_its_appointment():
    class Counting(Shards):
        async def call(self, ask, *_):
            return 2 if isinstance(ask, CountHosts) else ["a", "b"]

        async def check(self, *arguments, appointment, **_):
            assert appointment == 7
            return await super().check(*arguments)

    def run() -> str:
        pace.adopt(pace.Pace("mine", 7))
        return outcome(Counting(Reason.MEMORY_LIMIT), shards=2)

    assert contextvars.Context().run(run) == "inconclusive"


def test_an_error_in_renewing_its_hosts_ends_a_check(monkeypatch):
    class Broken(Shards):
        call = AsyncMock(side_effect=[["host"], ZeroDivisionError()])

        async def check(self, *arguments, **_):
            await asyncio.sleep(5)
            return await super().check(*arguments)

    monkeypatch.setattr(proving.timing, "RENEW_RESERVATION", 0)
    with pytest.raises(ZeroDivisionError):
        outcome(Broken(), shards=1)


def test_a_fill_is_tried_again_if_its_hosts_turn_out_to_be_all_that_are_left(monkeypatch):
    class Shrinking(Short):
        check = Shards.check

    monkeypatch.setattr(proving.timing, "ASK_AGAIN", 0)
    cluster = Shrinking([4] * 20 + [2], [2])
    cluster.endings = [Reason.MEMORY_LIMIT]
    assert outcome(cluster, shards=4) == "verified"


def test_a_check_that_has_lost_most_shards_waits_while_another_has_the_hosts(monkeypatch):
    class Ruined(Short):
        async def check(self, hosts, protocol, model, progress, **_):
            progress(Progress(shards=1, fenced=3))
            return await super().check(hosts, protocol, model, progress)

    monkeypatch.setattr(proving.timing, "ASK_AGAIN", 0)
    assert outcome(Ruined([4], [1, 0, 0, 4]), shards=4) == "verified"


@pytest.mark.parametrize(("answer", "left"), [([], []), (Unreachable(), ["host"])])
def test_a_director_lets_go_of_its_last_host_only_when_it_is_told_to(monkeypatch, answer, left):
    class Recalling(Shards):
        call = AsyncMock(side_effect=chain([["host"]], repeat(answer)))

        async def check(self, hosts, *arguments, **_):
            while self.call.await_count < 3:
                await asyncio.sleep(0)
            assert hosts() == left
            return await super().check(hosts, *arguments)

    monkeypatch.setattr(proving.timing, "RENEW_RESERVATION", 0)
    assert outcome(Recalling(), shards=1) == "verified"


@pytest.mark.parametrize(("hosts", "missing"), [(2, 1), (4, 1), (4, 2), (20, 1)])
@pytest.mark.parametrize("fault", ["closed port", "left"])
@pytest.mark.parametrize(("needed", "expected"), [(1, "verified"), (3, "inconclusive")])
def test_a_check_ends_as_on_all_hosts_though_some_are_missing(
    monkeypatch, hosts, missing, fault, needed, expected
):
    names = [f"host{number}" for number in range(hosts)]

    class Missing(Shards):
        """The check needs the room of all its hosts, or three times that."""

        calls = 0

        async def call(self, ask, *_):
            self.calls += 1
            assert self.calls < 1000, "it waits for ever"
            return hosts if isinstance(ask, CountHosts) else names[missing * (fault == "left") : ask.most]

        async def check(self, *arguments, progress, stands_for=1, **_):
            progress(Progress(shards=hosts - missing, stayed=tuple(names[missing:])))
            self.endings = [Reason.MEMORY_LIMIT] * ((hosts - missing) * stands_for < needed * hosts)
            return await super().check(*arguments)

    monkeypatch.setattr(proving, "RETRY_SECONDS", 0)
    monkeypatch.setattr(proving.timing, "ASK_AGAIN", 0)
    monkeypatch.setattr("rbfoundry.worker.borrowing.time", Mock(monotonic=count().__next__))
    assert outcome(Missing(), shards=hosts) == expected


def test_hosts_that_the_coordinator_takes_back_are_not_given_up_as_hosts_that_do_not_stay(monkeypatch):
    class Robbed(Shards):
        """In each try that fills, another check has one of the four hosts for a while."""

        lent = "abcd"

        async def call(self, ask, *_):
            return 4 if isinstance(ask, CountHosts) else list(self.lent)

        async def check(self, hosts, *arguments, progress, **_):
            for self.lent in "abc", "abcd":
                while hosts() != list(self.lent):
                    await asyncio.sleep(0)
            progress(Progress(shards=4, fenced=1, stayed=tuple("abc")))
            return await super().check(hosts, *arguments)

    monkeypatch.setattr(proving, "RETRY_SECONDS", 0)
    monkeypatch.setattr(proving.timing, "RENEW_RESERVATION", 0)
    assert outcome(Robbed(*[Reason.MEMORY_LIMIT] * 8), shards=4) == "verified"


class Parted(Shards):
    """Of four workers, the director reaches only `near`. The check needs two."""

    def __init__(self, near):
        self.near = near

    async def call(self, ask, *_):
        return 4 if isinstance(ask, CountHosts) else sorted("abcd", key=ask.shunned.__contains__)[: ask.most]

    async def check(self, hosts, protocol, model, progress, **_):
        stayed = tuple(host for host in hosts() if host in self.near)
        progress(Progress(shards=len(stayed), stayed=stayed))
        return (
            check(protocol, model) if stayed[1:] else check(protocol, model).doubted(Reason.MEMORY_LIMIT, "")
        )


@pytest.mark.parametrize("shards", [2, 4])
def test_a_director_that_most_workers_do_not_stay_with_hands_the_check_back(monkeypatch, shards):
    monkeypatch.setattr(proving, "RETRY_SECONDS", 0)
    with pytest.raises(
        Unable, match="only 1 of 4 workers stay in it: is b, c, d cut off, or short of memory"
    ):
        outcome(Parted("a"), shards=shards)


def test_a_check_on_few_shards_gets_other_hosts_for_those_that_do_not_stay(monkeypatch):
    monkeypatch.setattr(proving, "RETRY_SECONDS", 0)
    assert outcome(Parted("ad"), shards=2) == "verified"


@pytest.mark.parametrize(("error", "raised"), [(MemoryError, Unable), (RuntimeError, ChildFailed)])
def test_a_local_proof_that_broke_down_is_not_taken_as_tried(monkeypatch, error, raised):
    def explode(*_):
        raise error

    monkeypatch.setattr("rbfoundry.check.local.explore", explode)
    with pytest.raises(raised):
        outcome(Shards(), local=True)


@pytest.mark.parametrize("shards", [None, 3])
def test_a_machine_that_lacks_memory_ends_no_check(monkeypatch, shards):
    class Starved(Shards):
        async def check(self, *arguments, **_):
            full = f"the shard of range 0 is full: {NO_MEMORY}"
            return (await super().check(*arguments)).doubted(Reason.MEMORY_LIMIT, full)

    monkeypatch.setattr("rbfoundry.check.local.explore", Mock(side_effect=MemoryError))
    with pytest.raises(Unable, match=NO_MEMORY):
        outcome(Starved() if shards else Shards(), shards=shards)


def test_a_child_ends_when_it_has_used_up_its_cpu_time():
    with pytest.raises(OutOfTime):
        asyncio.run(Offload().in_child("loop", lambda: any(iter(int, 1)), bool, cpu_seconds=1))


@pytest.mark.parametrize("readable", [True, False])
def test_a_failure_with_a_very_wide_canonical_form_is_saved_and_told(readable):
    text, model = hard_case("wide-n17"), Model(17, crashes=1)
    if not readable:
        head, rules = text.split("on broadcast: send A to all\n")
        text = head + "".join(rules.replace("A from origin", f"A from r{rank}") for rank in range(1, 5))
    evidence = proving.evidence_of(text, check(parse(text, model), model), None)
    require_sound(evidence)
    verdict = unpack_verdict(_for_caller(text, evidence))
    assert (verdict.outcome, verdict.flaw(parse(text, model))) == ("failed", None)


def test_a_rechecker_that_crashes_after_a_pass_leaves_no_evidence(monkeypatch):
    monkeypatch.setattr(proving, "recheck", lambda *_, **__: os._exit(1))
    with pytest.raises(ChildFailed, match="without a result"):
        outcome(Shards())


def lack_a_thread(job):
    raise RuntimeError("can't start new thread")


@pytest.mark.parametrize(
    ("resize", "give_up", "setback"),
    [
        (lambda job: os.kill(os.getpid(), signal.SIGKILL), "", "killed"),
        (lambda job: os.kill(os.getpid(), signal.SIGKILL), "it kills workers", None),
        (lambda job: 1 / 0, "", "crashed"),
        (lambda job: bytes(1 << 60), "", "unable"),
        (lack_a_thread, "", "unable"),
    ],
    ids=["killed", "given up", "crashed", "no memory", "no thread"],
)
def test_a_resizing_that_failed_is_not_taken_as_tried(
    monkeypatch, tmp_path, caplog, resize, give_up, setback
):
    monkeypatch.setattr(rewriting, "_resize", lambda job, _: resize(job))
    order = JobOrder(
        ResizeJob("resize/x", (), Problem.of_models((Model(4, liars=1),))), 1, give_up, awaited=True
    )
    prover = proving.Prover("worker", Shards(), Shards(), Offload())
    session = AsyncMock(**{"query.side_effect": lambda query: [True] * len(query.digests)})
    assert asyncio.run(jobs.do(order, session, prover, tmp_path, {})).setback == setback
    assert any(record.exc_info for record in caplog.records) == (setback == "crashed")


def test_a_check_on_one_worker_shows_its_states_and_that_it_is_being_rechecked(tmp_path, monkeypatch):
    def recheck_when_seen(*arguments):
        while not (tmp_path / "seen").exists():
            time.sleep(0.01)
        return recheck_within(*arguments)

    async def watch():
        pace.adopt(its_pace := pace.Pace("check"))
        prover = proving.Prover("w", None, Shards(), Offload())
        job = _Job(
            JobOrder(None, 1),
            asyncio.create_task(prover.evidence(source("bracha"), Model(7, 1), None)),
            its_pace,
        )
        while (report := job.report()).phase != "re-checking":
            await asyncio.sleep(0.01)
        (tmp_path / "seen").touch()
        return report.shown(), (await job.task).verdict.result()

    recheck_within = proving.recheck_within
    monkeypatch.setattr(proving, "recheck_within", recheck_when_seen)
    shown, verdict = asyncio.run(watch())
    assert (shown["phase"], shown["states"], "seconds" in shown) == ("re-checking", verdict.states, True)
