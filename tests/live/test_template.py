"""A machine's runners serve one live run after another, and a worker does without them when they are gone."""

import asyncio
import os
import socket
import time
from collections import Counter
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import psutil
import pytest

from rbfoundry.catalog.records import LiveJob, RunText
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.launch.roles import live_template
from rbfoundry.live import LocalHost, host, run_live_async
from rbfoundry.live.report import KEPT_RUNS
from rbfoundry.live.runner import Job, run_alone
from rbfoundry.system import template
from rbfoundry.system.processes import fork
from rbfoundry.worker import jobs, pace
from rbfoundry.worker.offload import Offload, Unable
from testbed.known import source


@pytest.fixture
def process(monkeypatch):
    monkeypatch.setattr(template, "socket_name", None)
    process = psutil.Process(fork(live_template()))
    with socket.socket(socket.AF_UNIX) as line:
        while line.connect_ex(f"\0{template.socket_name}"):
            assert process.status() != psutil.STATUS_ZOMBIE
            time.sleep(0.05)
    yield process
    family = process.children(recursive=True) if process.is_running() else []
    process.kill()
    process.wait()
    assert psutil.wait_procs(family, timeout=30)[1] == []


def request(folder, name="bracha", fault="byzantine:1"):
    problem = Problem.of_models((Model.parse(5, fault),))
    return msgspec.msgpack.encode(Job([((), source(name))], problem, 0, str(folder), 120))


async def ask(folder, name="bracha", fault="byzantine:1", nice=0, started=lambda _: None):
    """The outcome, or None. `started` is called with the runner."""

    def watching(pid):
        started(psutil.Process(pid))
        return nullcontext()

    answer = await template.ask(request(folder, name, fault), nice, watching)
    return answer and msgspec.msgpack.decode(answer)["outcome"]


def nodes_of(process):
    nodes = set()
    for child in process.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if child.status() != psutil.STATUS_ZOMBIE and "live node" in " ".join(child.cmdline()):
                nodes.add(child)
    return nodes


async def test_the_next_run_has_the_processes_that_were_not_killed(tmp_path, process):
    assert await ask(tmp_path / "1", "ring", "crash:2") == "confirmed"
    first = nodes_of(process)
    assert await ask(tmp_path / "2", "ring", "crash:2") == "confirmed"
    assert (len(first), len(first & nodes_of(process)), len(process.children())) == (5, 3, 1)
    assert sorted(path.name for path in tmp_path.glob("*/*") if path.is_dir()) == []


async def test_a_run_leaves_nothing_to_the_next_one(tmp_path, process):
    assert await ask(tmp_path / "1") == "confirmed"
    files = max(node.num_fds() for node in nodes_of(process))
    for number, name in enumerate(["wrong-echo-quorum", "bracha", "bracha", "wrong-echo-quorum", "bracha"]):
        assert await ask(tmp_path / f"later-{number}", name) == (
            "confirmed" if name == "bracha" else "violated"
        )
    assert max(node.num_fds() for node in nodes_of(process)) <= files


async def test_a_waiting_process_that_is_lost_is_replaced(tmp_path, process):
    assert await ask(tmp_path / "1") == "confirmed"
    for node in (nodes := nodes_of(process)):
        node.kill()
    while any(node.status() != psutil.STATUS_ZOMBIE for node in nodes):
        await asyncio.sleep(0.01)
    assert await ask(tmp_path / "2") == "confirmed"


async def test_processes_wait_for_another_run_only_so_long(tmp_path, monkeypatch):
    monkeypatch.setattr(host, "_IDLE_SECONDS", 0.1)
    local = LocalHost(tmp_path / "nodes")
    await run_live_async(source("bracha"), Model(4, 1), folder=tmp_path, hosts=[local], proven=True)
    async with asyncio.timeout(60):
        while nodes_of(psutil.Process()):
            await asyncio.sleep(0.05)
    assert not local._idle
    await local.close()


async def test_runs_at_one_time_or_of_another_priority_have_runners_of_their_own(tmp_path, process):
    runners = []
    runs = (ask(tmp_path / str(number), started=runners.append) for number in range(2))
    assert await asyncio.gather(*runs) == ["confirmed"] * 2
    assert await ask(tmp_path / "spare", nice=3, started=runners.append) == "confirmed"
    assert len(set(runners)) == 3
    assert {node.nice() for node in nodes_of(runners[2])} == {min(os.nice(0) + 3, 19)}


async def test_a_runner_keeps_only_the_newest_runs(tmp_path, process):
    for number in range(KEPT_RUNS):
        (folder := tmp_path / str(number)).mkdir()
        (folder / "report.json").write_text('{"outcome": "confirmed"}')
        os.utime(folder, (0, number))
    assert await ask(tmp_path / "new") == "confirmed"
    assert {path.name for path in tmp_path.iterdir()} == {"new", *map(str, range(1, KEPT_RUNS))}


async def test_a_run_that_is_cancelled_ends_with_its_nodes(tmp_path, process):
    run = asyncio.create_task(ask(tmp_path / "run"))
    while not (nodes := nodes_of(process)):
        await asyncio.sleep(0.001)
    run.cancel()
    assert (await asyncio.to_thread(psutil.wait_procs, nodes, timeout=30))[1] == []


async def test_a_lost_runner_gives_no_answer_and_is_replaced(tmp_path, process):
    assert await ask(tmp_path / "1", started=psutil.Process.kill) is None
    assert await ask(tmp_path / "2") == "confirmed"
    psutil.wait_procs([runner for runner in process.children() if not runner.kill()])
    assert await ask(tmp_path / "3") == "confirmed"


async def test_a_run_whose_runner_is_lost_midway_is_made_again_in_the_same_folder(tmp_path, process):
    runners, folder = [], tmp_path / "run"
    run = asyncio.create_task(ask(folder, started=runners.append))
    while len(list(folder.glob("nodes/*/*"))) < 5:
        await asyncio.sleep(0.001)
    runners[0].kill()
    assert await run is None
    report = await asyncio.to_thread(run_alone, request(folder))
    assert msgspec.msgpack.decode(report)["outcome"] == "confirmed"


async def test_losing_the_template_stops_no_run(tmp_path, process):
    assert await ask(tmp_path / "during", started=lambda _: process.kill()) == "confirmed"
    assert await ask(tmp_path / "after") is None


async def test_a_paused_template_holds_a_worker_up_only_so_long(tmp_path, process, monkeypatch):
    monkeypatch.setattr(template, "_RUNNER_SECONDS", 0.1)
    process.suspend()
    assert await ask(tmp_path / "run") is None


class FromTheRunnersStart(pace.Pace):
    """A busy machine may take longer to reach the runner than the test's short patience."""

    def read(self):
        return super().read() if self._children else (0.0, 0.0)


async def test_a_worker_gives_up_a_run_whose_node_stays_paused(tmp_path, process, monkeypatch):
    """It ends the run's processes, and gives the next try longer."""
    monkeypatch.setattr(jobs, "STILL_SECONDS", 0.05)
    pace.adopt(FromTheRunnersStart())
    assert await ask(tmp_path / "first") == "confirmed"
    paused, *_ = nodes = nodes_of(process)
    paused.suspend()
    job = LiveJob("live/key", "key", Problem.of_size(5, ["byzantine:1"]), (RunText("text", "key"),))
    session = Mock(overruns=Counter(key=1), texts=AsyncMock(return_value={"text": source("bracha")}))
    with pytest.raises(Unable, match=r"stood still for 0\.1 s"):
        await jobs._run_live(job, 0, session, Offload(), tmp_path)
    assert session.overruns == {"key": 2}
    assert (await asyncio.to_thread(psutil.wait_procs, nodes, timeout=30))[1] == []


@pytest.mark.parametrize("computes", [True, False])
async def test_a_long_run_is_given_up_only_if_its_runner_gets_no_cpu_time(tmp_path, monkeypatch, computes):
    async def run(request, nice, watching):
        with watching(os.getpid()):
            while clock.now < 10 * jobs.STILL_SECONDS:
                await asyncio.sleep(0)
                clock.now += 0.1
        return msgspec.msgpack.encode({"outcome": "unfinished", "seconds": 0, "reason": "it ran to its end"})

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(pace, "time", clock)
    monkeypatch.setattr(pace, "QUIET_SECONDS", 0)
    monkeypatch.setattr(pace, "_cpu_seconds", lambda _: clock.now * computes)
    monkeypatch.setattr(template, "ask", run)
    pace.adopt(pace.Pace())
    job = LiveJob("live/key", "key", Problem.of_size(5, ["byzantine:1"]), (RunText("text", "key"),))
    session = Mock(overruns=Counter(), texts=AsyncMock(return_value={"text": ""}))
    with pytest.raises(Unable, match="ran to its end" if computes else "stood still"):
        await jobs._run_live(job, 0, session, Offload(), tmp_path)


async def test_another_users_process_is_not_taken_for_the_template(tmp_path, process, monkeypatch):
    user = os.geteuid()
    monkeypatch.setattr(os, "geteuid", lambda: user + 1)
    assert await ask(tmp_path / "run") is None
    assert process.children() == []


async def test_the_template_is_safe_to_fork(tmp_path, process):
    assert await ask(tmp_path / "run") == "confirmed"
    assert process.num_threads() == 1
    assert process.net_connections("tcp") == []
