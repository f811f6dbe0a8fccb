"""In the storm too, the protocol alone must finish every instance.

A live run judges the storm by the sets that the programs got, because a member may fetch what it lacks. That
would hide a runtime that loses votes. So here the members hear nothing of each other's progress until the
clocks run, and just before that each instance is judged as the proof sees it.
"""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.live import run_live
from rbfoundry.live.audit import Record, audit
from rbfoundry.live.orders import Decided, read_log
from rbfoundry.live.script import Script
from rbfoundry.live.stage import name_of
from testbed.known import source
from tests.live.planted import plant

REPORTS_WAIT = """
from rbfoundry.controller.machine.wire import Report
from rbfoundry.live.faults import DisturbedMachine
hear, move_clock, held = DisturbedMachine.on_section, DisturbedMachine.move_clock, []
def on_section(self, peer, section):
    early = isinstance(section, Report) and not self._now and self.voting._first_start
    held.append((peer, section)) if early else hear(self, peer, section)
def release(self, seconds):
    while held:
        hear(self, *held.pop(0))
    move_clock(self, seconds)
DisturbedMachine.on_section, DisturbedMachine.move_clock = on_section, release
"""
LOSES_VOTES_WITH_A_CONNECTION = """
from rbfoundry.controller.machine.voting import Voting
Voting.send_again = lambda *_: None
"""
GROUPS = [
    ("bracha", 7, "byzantine:2"),
    ("bracha", 7, "byzantine:1,crash:1,uniform"),
    ("ring", 5, "crash:2"),
    ("majority-ack", 3, "crash:1,uniform"),
]


@pytest.fixture
def unfinished(monkeypatch):
    """Is filled with what is wrong in the instances when the storm has gone quiet."""
    findings, audit_at_rest = [], Script._audit_at_rest

    async def audit_first(script):
        stage = script._stage
        if not script._disks:  # After the repair, the clocks have run.
            await stage.settle()
            logs = [
                [each for each in read_log(log) if isinstance(each, Decided)] for log in await stage.logs()
            ]
            faulty = frozenset(stage.liars), frozenset(stage.crashers), stage.model.uniform
            record = Record([*map(name_of, stage.nodes)], logs, script.broadcast, *faulty)
            findings.extend(each for each in audit(record) if each.detail.startswith("in instance"))
        return await audit_at_rest(script)

    monkeypatch.setattr(Script, "_audit_at_rest", audit_first)
    return findings


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("name", "n", "fault"), GROUPS)
def test_every_instance_is_finished_with_nothing_fetched(
    tmp_path, monkeypatch, unfinished, name, n, fault, seed
):
    plant(monkeypatch, REPORTS_WAIT)
    result = run_live(source(name), Model.parse(n, fault), seed=seed, folder=tmp_path, blind=True)
    assert (result.outcome, unfinished) == ("confirmed", [])


def test_a_runtime_that_loses_votes_is_caught(tmp_path, monkeypatch, unfinished):
    plant(monkeypatch, REPORTS_WAIT + LOSES_VOTES_WITH_A_CONNECTION)
    for seed in range(3):
        for name, n, fault in GROUPS:
            run_live(
                source(name), Model.parse(n, fault), seed=seed, folder=tmp_path / f"{seed}{fault}", blind=True
            )
            if unfinished:
                return
    pytest.fail("no instance was seen to be unfinished")
