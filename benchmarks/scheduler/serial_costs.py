"""The CPU time that one group of a fleet costs each central part, with no network and no waiting.

    python -m benchmarks.scheduler.serial_costs recording.pickle --groups 400

One process plays every role, on a real table. FILE is `benchmarks.scheduler.full_size`'s.
The first group that has a problem hands in its recorded plans, and the others only read them.
"""

import cProfile
import pstats
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec

from benchmarks.scheduler.recording import plan_in, recording
from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, PrepareJob, SearchRecord, decode, encode
from rbfoundry.catalog.requests.origins import prepared_or_refused
from rbfoundry.core import adversary, network_file, problem
from rbfoundry.ledger.application import Wait
from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Command, State
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.live import OriginPlan, run_plans
from rbfoundry.upgrade import UpgradingCatalog
from rbfoundry.worker.jobs import _saving

AT_ONCE = 8
"""Groups that share a report to the ledger, and a page of answers."""


class Accounts:
    def __init__(self, folder: Path, profiled: str) -> None:
        self.seconds, self.bytes, self.profile = (
            defaultdict[str, float](float),
            Counter[str](),
            cProfile.Profile(),
        )
        self._profiled, self._catalog = profiled, UpgradingCatalog()
        self._state, self._cursor = State(RocksTable(folder), self._catalog), None

    @contextmanager
    def timing(self, stage: str) -> Iterator[None]:
        began = time.thread_time()
        if self._profiled and self._profiled in stage:
            self.profile.enable()
        yield
        self.profile.disable()
        self.seconds[stage] += time.thread_time() - began

    def do(self, command: c.Command):
        payload, number, kind = encode(command), self._state.applied.op, type(command).__name__
        if isinstance(command, c.OfferAll):
            forget()
        with self.timing("vetting"):
            findings = self._catalog.vet(payload)
        role = "worker" if isinstance(command, c.WorkerCommand) else "coordinator"
        body = Command(bytes(16), number, number, time.time(), role, payload, findings).body()
        self.bytes[stage := f"every replica: {kind}"] += len(body)
        with self.timing(stage):
            (outcome,), _ = self._state.apply(Entry(1, body))
        return decode(outcome.unwrap(), c.result_type(command))

    def ask(self, who: str, query: c.Query):
        with self.timing(stage := f"{who}: {type(query).__name__}"):
            answer = self._state.query(encode(query), "coordinator")
        self.bytes[stage] += len(data := answer.answer if isinstance(answer, Wait) else answer.unwrap())
        with self.timing(f"its reader: {type(query).__name__}"):
            return decode(data, c.result_type(query))

    def new_jobs(self, kind: type) -> list:
        jobs = {}
        while (page := self.ask("leader", c.GetChanges(self._cursor))).cursor != self._cursor:
            self._cursor, jobs = page.cursor, jobs | page.jobs
        return [job for job in jobs.values() if isinstance(job, kind)]


def forget() -> None:
    """In a cluster, no process sees one network twice."""
    for module in adversary, network_file, problem:
        for cached in (one for one in vars(module).values() if hasattr(one, "cache_clear")):
            cached.cache_clear()


def a_live_report(accounts: Accounts, job: LiveJob, folder: Path) -> dict:
    plans = [OriginPlan(one.ranks, *accounts.ask("setup", c.GetTexts((one.digest,)))) for one in job.texts]
    report = run_plans(plans, job.problem, slowest=5.0, seed=0, folder=folder, proven=True).to_json()
    return report | {"ledger_format": 8, "plans": ["0" * 16] * len(plans)}


def play(accounts: Accounts, questions: list[api.Question], recorded: dict, folder: Path) -> None:
    stamp, report, after = accounts.do(c.Join("worker", "life")), None, ""
    epoch = accounts.do(c.TakeLead(1, accounts.ask("setup", c.GetChanges(None)).leader)).epoch
    for first in range(0, len(questions), 64):
        part = api.BatchPart(tuple(questions[first : first + 64]), first)
        accounts.do(c.SubmitBatch("b", "ada", part, (None,) * len(part.questions)))
    for job in accounts.new_jobs(PrepareJob):
        forget()
        with accounts.timing("a worker: preparing"):
            results = tuple(prepared_or_refused(question) for _, question in job.questions)
        accounts.do(c.SavePrepared(stamp, job.id, results))
    for first in range(0, len(questions), AT_ONCE):
        names, searches = [f"b.{at}" for at in range(first, min(first + AT_ONCE, len(questions)))], {}
        for name in names:
            record = accounts.ask("setup", c.GetGroup(name)).record
            problems = tuple(record.origins.by_problem())
            accounts.ask("a follower", c.GetGroup(name, problems))
            found = (recorded.pop((one, record.question.limits.max_delay), None) for one in problems)
            offers = tuple(
                c.Offer(stamp, evidence, plan=plan) for _, plan, evidence in map(plan_in, filter(None, found))
            )
            if offers and not accounts.do(c.OfferAll(stamp, offers)).proven:
                raise click.ClickException("a recorded plan was not taken")
            searches |= dict.fromkeys(problems, SearchRecord(api.Effort(1.0, 1.0, 1000, 10, 1)))
        accounts.do(c.Report(epoch, searches=searches, decided=tuple(names)))
        for job in accounts.new_jobs(LiveJob):
            accounts.ask("leader", c.GetTexts(tuple({text.digest for text in job.texts})))
            report = report or a_live_report(accounts, job, folder)
            run = api.LiveRun("confirmed", "worker", str(folder), time.time(), report)
            accounts.do(_saving(job, SimpleNamespace(stamp=stamp), run))
        page = accounts.ask("a follower", c.GetBatch("b", after))
        with accounts.timing("coordinator: JSON"):
            text, after = msgspec.json.encode(page), page.next
        accounts.bytes["coordinator: JSON"] += len(text)
        with accounts.timing("client: JSON"):
            msgspec.json.decode(text, type=api.Batch)
    if page.answered != len(questions):
        raise click.ClickException(f"only {page.answered} groups were answered")


@click.command(help=__doc__)
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--groups", default=400, help="At most as many as FILE was recorded for.")
@click.option("--profile", default="", help="Profile the stages whose names hold this.")
def main(file: Path, groups: int, profile: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        questions = list(recording(file, groups, None).designs[:groups])
        accounts = Accounts(Path(name, "table"), profile)
        play(accounts, questions, recording(file, groups, None).plans, Path(name, "live"))
    click.echo("| A group's | CPU ms | KB |")
    for stage, seconds in sorted(accounts.seconds.items()):
        if "setup" not in stage and seconds > groups * 1e-5:
            click.echo(
                f"| {stage} | {1000 * seconds / groups:.2f} | {accounts.bytes[stage] / groups / 1000:.1f} |"
            )
    if profile:
        pstats.Stats(accounts.profile).sort_stats("cumulative").print_stats(70)


if __name__ == "__main__":
    main()
