"""Workers get their nodes from a small template process, and do without it when it is gone."""

import os
import signal
import time

import psutil
import pytest

from rbfoundry.core.model import Model
from rbfoundry.launch.roles import live_template
from rbfoundry.live import LocalHost, forker, orders, run_live_async
from rbfoundry.system.processes import fork
from testbed.known import source


@pytest.fixture
def template(monkeypatch):
    monkeypatch.setattr("rbfoundry.system.template.socket_name", None)
    process = psutil.Process(fork(live_template()))
    while (line := forker._call_template()) is None:
        assert process.status() != psutil.STATUS_ZOMBIE
        time.sleep(0.05)
    line.close()
    yield process
    process.kill()
    process.wait()


class Watching(LocalHost):
    """Calls `midway` once the nodes are running."""

    midway = None

    async def call(self, request):
        if self.midway and orders.encode(orders.Do("EndDrills")) in request:
            midway, self.midway = self.midway, None
            midway()
        return await super().call(request)


async def run(folder, midway=None):
    host = Watching(folder / "nodes")
    host.midway = midway
    result = await run_live_async(source("bracha"), Model(4, 1), folder=folder, hosts=[host], blind=True)
    await host.close()
    assert host.midway is None
    return result.outcome


async def test_nodes_come_from_the_template_and_end_with_their_run(tmp_path, template):
    started = []
    assert await run(tmp_path, lambda: started.extend(template.children(recursive=True))) == "confirmed"
    assert len(started) >= 5
    assert psutil.wait_procs(started, timeout=30)[1] == []


async def test_losing_the_template_stops_no_run(tmp_path, template):
    assert await run(tmp_path / "during", lambda: os.kill(template.pid, signal.SIGKILL)) == "confirmed"
    assert await run(tmp_path / "after") == "confirmed"


def test_another_users_process_is_not_taken_for_the_template(template, monkeypatch):
    user = os.geteuid()
    monkeypatch.setattr(os, "geteuid", lambda: user + 1)
    assert forker._call_template() is None


def test_the_template_is_safe_to_fork(template):
    assert template.num_threads() == 1
    assert template.net_connections("tcp") == []
