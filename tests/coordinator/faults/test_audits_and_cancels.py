"""Audits across a withdrawal, ids that several engineers use, and cells that no request may have."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import AuditJob, task_id
from rbfoundry.catalog.requests.runs import live_job_id
from rbfoundry.cluster.messages import JobReport
from rbfoundry.core.model import Model
from rbfoundry.ledger.application import Rejected
from tests.catalog.bench import Bench, evidence
from tests.coordinator.world import TICK, World

OLGA = api.Engineer("olga", operator=True)


class Auditing(World):
    """Each round, a worker saves one more verdict of its range."""

    def __init__(self, audit):
        self.audit, self.reached, self.saves, self.build = audit, {}, 0, ""
        super().__init__(4)

    def report(self, name, order):
        job = order.job
        if not (isinstance(job, AuditJob) and job.audit == self.audit and self.saves):
            return super().report(name, order)
        if (at := self.reached.get((name, order.handed), job.start)) < job.end:
            recheck = replace(evidence("bracha", Model(7 + at, liars=1)).recheck, build=self.build)
            self.do(c.SaveAudit(self.stamps[name], job.audit, at, at + 1, (c.Finding(at, recheck),)))
            self.reached[name, order.handed], self.saves = at + 1, self.saves - 1
        return JobReport(order.handed, done=at + 1 >= job.end)


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize("audit", ["a", "background"])
def test_an_open_audit_does_again_what_a_withdrawn_rechecker_did(audit, takeover):
    world = Auditing(audit)
    for n in 7, 8, 9:
        world.do(c.SaveVerdicts(world.stamp, (evidence("bracha", Model(n, liars=1)).verdict,)))
    if audit == "a":
        world.do(c.StartAudit("a", "ada"))
    world.build, world.saves = "faulty", 1
    world.run(3)
    assert world.ask(c.GetAudit(audit)).audited == 1
    world.do(c.Withdraw("faulty", "olga"))
    if takeover:
        world.fail_over()
    world.run(TICK)
    assert world.ask(c.GetAudit(audit)).audited == 0
    world.build, world.saves = "sound", 99
    world.run(10)
    ended = world.ask(c.GetAudit(audit))
    assert (ended.audited, ended.undecided, ended.done) == (3, 0, audit == "a")


@pytest.mark.parametrize("seconds", [0, 60], ids=["answered", "cancelled"])
def test_an_operator_whose_own_task_has_ended_is_told_how_to_cancel_anothers(seconds):
    (bench := Bench()).offer(evidence("bracha"))
    bench.do(c.StartAudit("a", "ada"))
    if not bench.submit("a", "olga", seconds=seconds).closed:
        assert bench.do(c.CancelTask("a", OLGA)) == api.Cancellation("a", "request", True)
    with pytest.raises(Rejected, match=r"Conflict.*ada's audit.*--kind"):  # It may be a repeat.
        bench.do(c.CancelTask("a", OLGA))
    with pytest.raises(Rejected, match="Forbidden"):
        bench.do(c.CancelTask("a", api.Engineer("olga"), only_audit=True))
    assert bench.do(c.CancelTask("a", OLGA, only_audit=True)) == api.Cancellation("a", "audit", True)


def test_an_operator_does_not_cancel_one_of_two_engineers_tasks_at_random():
    (bench := Bench()).offer(evidence("bracha"))
    bench.do(c.StartAudit("a", "ada"))
    bench.submit("a", "bob", seconds=60)
    with pytest.raises(Rejected, match="bob's request and ada's audit"):
        bench.do(c.CancelTask("a", OLGA))
    assert bench.do(c.CancelTask("a", OLGA, only_audit=True)).cancelled
    assert not bench.request("a").closed


def test_the_atlas_has_no_cell_for_uniform_against_liars_alone():
    faults = "byzantine:1,uniform", "crash:1,uniform"
    (bench := Bench()).offer(*(evidence("bracha", Model.parse(7, fault)) for fault in faults))
    assert {frozenset(cell.faults) for cell in bench.ask(c.GetAtlas(None)).cells} == {
        frozenset(faults),
        frozenset(faults[1:]),
    }


@pytest.mark.parametrize(("seconds", "waits"), [(None, True), (1, True), (600, False)])
def test_the_live_run_of_a_protocol_is_not_cancelled_while_a_request_waits_for_it(seconds, waits):
    (world := World(4)).offer(piece := evidence("bracha"))
    world.submit("quick", seconds=0)
    world.submit("patient", seconds=seconds)
    world.run(30)
    assert ("patient" in world.overview().confirming) == waits
    cancel = c.CancelTask(task_id(run := live_job_id(piece.verdict.key)), OLGA, run)
    with pytest.raises(Rejected, match="request patient is waiting") if waits else nullcontext():
        world.do(cancel)
    assert any(job.id == run for job in world.jobs) == waits
