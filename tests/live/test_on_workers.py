"""A live run whose nodes are started by a cluster's workers."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.live import run_live_async
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.worker.placement import NodeHost, WorkerHost, spread
from rbfoundry.worker.shards.host import ShardHost
from testbed.known import source


@pytest.mark.parametrize(("role", "outcome"), [(Role.OPERATOR, "confirmed"), (Role.LEARNER, "unfinished")])
async def test_workers_run_nodes_for_an_operator_alone(tmp_path, role, outcome):
    ensure_credentials(tmp_path / "credentials")
    workers = [ShardHost(Credentials(tmp_path / "credentials", Role.WORKER)) for _ in range(2)]
    hosts = []
    for worker in workers:
        worker.nodes = NodeHost(tmp_path / "nodes", "127.0.0.1", "127.0.0.1")
        hosts.append(WorkerHost(await worker.start(), Credentials(tmp_path / "credentials", role)))
    model = Model.parse(4, "byzantine:1")
    result = await run_live_async(source("bracha"), model, folder=tmp_path / "run", hosts=hosts)
    for worker, host in zip(workers, hosts, strict=True):
        host.close()
        worker.close()
        await worker.nodes.close()
    assert result.outcome == outcome
    assert ("expected an operator" in result.reason) == (role is not Role.OPERATOR)


def test_every_machine_is_used_before_any_is_used_twice():
    assert spread(["a:1", "a:2", "a:3", "b:1", "c:1", "c:2"]) == ["a:1", "b:1", "c:1", "a:2", "c:2", "a:3"]
