"""Only whole logs of a finished act accuse a protocol, and n - 1 faults blur no outcome."""

import asyncio

import pytest

from rbfoundry.core.model import Model
from rbfoundry.live import LocalHost, orders, run_live, run_live_async
from rbfoundry.live.script import Script
from rbfoundry.live.stage import NodeLost, Stage
from rbfoundry.proof.prove import prove
from testbed.known import source
from tests.live.planted import plant

RELAYING = """protocol p
on broadcast: send A to others, deliver
at others on A from origin: send B to others, deliver
at others on B from others: send C to others, deliver
at others on C from others: send C to others, deliver
"""
NAIVE = "protocol naive\non broadcast: send M to all\non M from origin: deliver\n"

# As on a nearly full disk, a write is cut short with no error, and only the next one fails.
NEARLY_FULL = """
import os, resource
from rbfoundry.live import actor, node
honest = actor.Actor._write_log
def write_log(self):
    if self._keys.member != {name!r} or not any(type(line).__name__ == "Decided" for line in self._lines):
        return honest(self)
    resource.setrlimit(resource.RLIMIT_FSIZE, (self._log.tell() + 10, -1))
    try:
        honest(self)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))
actor.Actor._write_log = write_log
actor.complain = node.complain = lambda text: None
"""
PACED = """
from dataclasses import replace
from rbfoundry.live import actor
actor._LIMITS = replace(actor._LIMITS, timing=replace(actor._TIMING, pace=1))
"""


@pytest.mark.parametrize("name", ["n0", "n3"])
def test_a_log_that_is_cut_short_by_a_full_disk_accuses_nobody(tmp_path, monkeypatch, name):
    plant(monkeypatch, NEARLY_FULL.format(name=name))
    result = run_live(source("bracha"), Model(4, 1), folder=tmp_path, faulty=[3], blind=True)
    assert result.outcome == "unfinished", result.summary()
    assert "File too large" in result.reason


async def test_a_correct_nodes_log_that_is_cut_short_by_a_power_loss_accuses_nobody(tmp_path):
    class LosesPower(LocalHost):
        async def call(self, request):
            for node in list(self._nodes.values()) if b"ReadLog" in request else ():
                await self._kill(node)
                (node.folder / "log.jsonl").write_bytes(b"")
            return await super().call(request)

    sound, failing = LocalHost(tmp_path / "a"), LosesPower(tmp_path / "b")
    options = {"hosts": [failing, sound, sound, sound], "faulty": [3], "blind": True}
    result = await run_live_async(source("bracha"), Model(4, 1), folder=tmp_path, **options)
    await sound.close()
    await failing.close()
    assert result.outcome == "unfinished", result.summary()


def test_what_is_lacking_before_the_timeouts_have_passed_accuses_nobody(tmp_path, monkeypatch):
    async def run_timers(stage, *, to_the_end):
        if to_the_end:
            raise NodeLost("its machine is lost")
        return []  # some batches are still waiting for their turn

    plant(monkeypatch, PACED)
    monkeypatch.setattr(Stage, "run_timers", run_timers)
    result = run_live(source("ring"), Model.parse(7, "crash:3"), seed=1, folder=tmp_path, blind=True)
    assert (result.outcome, result.reason) == ("unfinished", "its machine is lost")


@pytest.mark.parametrize(("n", "fault"), [(3, "crash:2"), (4, "crash:3"), (4, "crash:4")])
def test_a_right_protocol_is_confirmed_though_one_disk_makes_a_slot_stable(tmp_path, n, fault):
    assert prove(RELAYING, Model.parse(n, fault)).outcome == "verified"
    result = run_live(RELAYING, Model.parse(n, fault), folder=tmp_path, blind=True)
    assert (result.outcome, result.messages) == ("confirmed", result.expected_messages), result.summary()


@pytest.mark.parametrize(("n", "fault"), [(4, "crash:3"), (7, "crash:7"), (4, "byzantine:3")])
def test_the_drills_leave_two_correct_nodes_to_disagree(tmp_path, n, fault):
    result = run_live(NAIVE, Model.parse(n, fault), folder=tmp_path, blind=True)
    assert result.outcome == "violated"
    assert "in drill" in result.reason


def test_connections_that_are_reset_as_the_logs_are_read_accuse_nobody(tmp_path, monkeypatch):
    read = Stage.logs

    async def logs(stage):
        if len(stage.alive) == len(stage.nodes):
            for peers in [1, 2, 3], []:
                await stage._about(orders.Tell(stage._run, 0, orders.encode([orders.Cut(peers)])))
            await asyncio.sleep(1)
        return await read(stage)

    monkeypatch.setattr(Stage, "logs", logs)
    result = run_live(source("bracha"), Model(4, 1), folder=tmp_path, faulty=[3], proven=True)
    assert (result.outcome, result.messages) == ("confirmed", result.expected_messages), result.summary()


def test_an_alarm_that_never_leaves_its_origin_accuses_no_protocol(tmp_path, monkeypatch):
    plant(monkeypatch, "from rbfoundry.live import actor\nactor.Actor.offer = lambda *_: None\n")
    result = run_live(source("bracha"), Model(4, 1), folder=tmp_path, proven=True)
    assert result.outcome == "unfinished" and "never began" in result.reason, result.summary()


def test_a_node_that_is_lost_as_a_liar_poses_to_it_does_not_use_up_the_run(tmp_path, monkeypatch):
    honest = Script._tell

    async def tell(script, given):
        poses = {node: own.pop() for node, own in given.items() if isinstance(own[-1], orders.Pose)}
        await honest(script, given)
        for liar, pose in poses.items():
            await script._stage._call(orders.Signal(script._stage._run, pose.target, "kill"))
            await script._stage.tell(liar, pose)

    monkeypatch.setattr(Script, "_tell", tell)
    result = run_live(source("bracha"), Model(4, 1), folder=tmp_path, proven=True, seconds=40)
    assert result.outcome == "unfinished" and "not quiet" not in result.reason


# The order to reorder can come after some votes have arrived, and before their turn.
REORDERS_LATE = """
from rbfoundry.live.machine import DisturbedMachine
honest = DisturbedMachine.tick
def tick(self):
    self.reorders = True
    try:
        return honest(self)
    finally:
        self.reorders = False
DisturbedMachine.tick = tick
"""


def test_a_vote_that_arrived_before_the_storm_may_overtake_its_header(tmp_path, monkeypatch):
    plant(monkeypatch, REORDERS_LATE)
    for seed in range(3):
        result = run_live(source("imbs-raynal"), Model(6, 1), folder=tmp_path, seed=seed, proven=True)
        assert result.outcome == "confirmed", result.summary()
