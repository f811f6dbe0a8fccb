"""A catalog on an in-memory ledger, with real verdicts to feed it."""

from functools import cache

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import (
    ProveJob,
    SearchRecord,
    decode,
    encode,
    pack_body,
    text_digest,
    unpack_body,
)
from rbfoundry.catalog.requests.runs import of_protocol
from rbfoundry.check import check
from rbfoundry.cluster.messages import SearchOrder
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.ledger.application import Wait
from rbfoundry.upgrade import UpgradingCatalog
from rbfoundry.worker.proving import evidence_of
from testbed.known import source
from testbed.ledger.memory import MemoryLedger

LIAR = Model(7, liars=1)
CRASH = Model(7, crashes=1)


@cache
def evidence(name, model=LIAR, note=b""):
    text = source(name)
    return evidence_of(text, check(parse(text, model), model), note)


def proved(text, model):
    return evidence_of(text, check(parse(text, model), model), b"")


def committee(n, core=3):
    """Against one liar: optimal with a core of 3, and dearer with a larger one."""
    return (
        f"protocol committee-{n}\nrole core = {core}\nrole rest = remaining\n"
        "on broadcast: send INIT to core, deliver\nat core on INIT from origin: send ECHO to others\n"
        f"at others on ECHO from {core // 2 + 1} of core: deliver\n"
    )


def proof_job(name, text, *models, **options):
    problem = Problem.of_models(models)
    return ProveJob(name, text, problem, problem_id=problem.id, **options)


def live_job(piece):
    (job,) = of_protocol(text_digest(piece.verdict.source), [piece.verdict.key], (piece.verdict.model,))
    return job


def order_for(problem, *fields, **options):
    return SearchOrder(1, problem.id, problem, *fields, **options)


def altered(record, **fields):
    """A verdict record whose body says something else."""
    body = unpack_body(record.body) | fields
    return replace(record, body=pack_body(body), build=body["build"], key=body["key"])


def rebuilt(piece, checker=None, rechecker=None):
    verdict = altered(piece.verdict, build=checker or piece.verdict.build)
    return replace(
        piece,
        verdict=verdict,
        recheck=piece.recheck and replace(piece.recheck, build=rechecker or piece.recheck.build),
    )


class Bench:
    rows = ()
    """Those that the ledger holds at the start."""

    def __init__(self):
        self.ledger = MemoryLedger(UpgradingCatalog())
        self.ledger.table.write(dict(self.rows))
        self.stamp = self.do(c.Join("worker", "first-life"))
        self.epoch = self.do(c.TakeLead(1, self.ask(c.GetChanges(None, leading=False)).leader)).epoch

    def do(self, command, role=None):
        role = role or ("worker" if isinstance(command, c.WorkerCommand) else "coordinator")
        return decode(self.ledger.submit(encode(command), role, time=1.0), c.result_type(command))

    def ask(self, query):
        answer = self.ledger.query(encode(query), "coordinator")
        return decode(answer.answer if isinstance(answer, Wait) else answer, c.result_type(query))

    def save(self, *records):
        return self.do(c.SaveVerdicts(self.stamp, records))

    def offer(self, *pieces, job=None, grown=False):
        return self.do(c.Offer(self.stamp, pieces, job, grown))

    def submit(self, request_id, engineer="ada", faults=("byzantine:1",), budget=200, n=7, **options):
        return self.do(c.Submit(request_id, engineer, api.Question(n, faults, budget, **options), None))

    def time_up(self, *ids):
        self.do(c.Report(self.epoch, decided=ids))

    def record(self, problem_id="byzantine:1/07", **fields):
        """Save what a coordinator has done for a problem."""
        generation = self.ask(c.GetChanges(None)).generation
        self.do(c.Report(self.epoch, searches={problem_id: SearchRecord(generation=generation, **fields)}))

    def pages(self, cursor=None):
        """The changes after a cursor, or all open work, to the end."""
        while (page := self.ask(c.GetChanges(cursor))).cursor != cursor:
            cursor = page.cursor
            yield page

    def live(self, key, outcome, attempt=1):
        self.do(c.SaveLive(self.stamp, key, attempt, api.LiveRun(outcome, "worker", "folder", 1.0, {})))

    def request(self, request_id):
        return self.ask(c.GetRequest(request_id))

    def text_of(self, run):
        return self.ask(c.GetTexts((run.texts[0].digest,)))[0]

    def standing(self, key):
        return self.ask(c.ShowKey(key)).standing

    def position_of(self, key):
        return next(at for at, one in self.ask(c.ReadVerdicts(0, 1000, "trusted")).verdicts if one.key == key)

    def feed(self):
        return [record.key for _, record in self.ask(c.ReadVerdicts(0, 1000, "feed")).verdicts]

    @property
    def counts(self):
        return self.ask(c.GetTotals()).counts

    @property
    def jobs(self):
        return [job for page in self.pages() for job in page.jobs.values()]

    @property
    def alarms(self):
        return self.ask(c.ListAlarms(100))
