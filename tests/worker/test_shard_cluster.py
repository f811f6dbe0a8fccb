"""A check that outgrows its worker, on a whole local cluster."""

import os
import signal
import time

import psutil
import pytest

from rbfoundry import api
from rbfoundry.check import check
from rbfoundry.core.accounts import Accounts, Reduction
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.shard.messages import Timing
from testbed.known import source
from testbed.shard.storm import totals
from tests.launch.site import site, until  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.longest(7)]

MODEL = Model.parse(14, "byzantine:2")


@pytest.fixture(scope="module")
def alone():
    return check(parse(source("bracha"), MODEL), MODEL, reduce=Reduction.ORDER)


def test_it_moves_to_shards_and_outlives_its_coordinator_and_its_director(site, alone):  # noqa: F811
    with site.up("--no-restart", workers=3) as client:
        until(lambda: len(client.status().workers) == 3)
        question = api.CheckQuestion(source("bracha"), MODEL.n, MODEL.fault, "order")
        check_id = client.submit_check(question, api.new_id()).id
        until(lambda: (now := client.check(check_id).progress).get("states") and now["phase"] == "sharded")

        status = client.status()
        assert status.sharded_checks[0]["shards"] == 3
        director = next(worker.name for worker in status.workers if "check" in worker.doing)
        active = next(number for number, c in enumerate(status.coordinators, 1) if c.state == "active")
        os.kill(site.pid(director.replace("local", "worker")), signal.SIGKILL)
        os.kill(site.pid(f"coordinator-{active}"), signal.SIGKILL)

        search = client.search(api.Question(5, ("crash:1",), 12, first=True))
        assert search.answer.protocols
        verdict = until(lambda: client.check(check_id, wait=1).verdict)
    assert (verdict["verdict"], verdict["rechecked"]) == ("verified", True)
    accounts = Accounts.from_json(verdict["accounts"])
    assert totals(accounts) == totals(alone.accounts)
    assert len(accounts.ranges) == 3 * 16, "the survivors' work was kept, under the first director's ranges"


def test_no_worker_keeps_a_shard_of_a_check_that_ended_during_a_takeover(site):  # noqa: F811
    with site.up(workers=3) as client:
        until(lambda: len(client.status().workers) == 3)
        question = api.CheckQuestion(source("bracha"), 16, "byzantine:3", "order", shards=3)
        check_id = client.submit_check(question, api.new_id()).id
        until(lambda: client.check(check_id).progress.get("shards") == 3)
        active = next(n for n, c in enumerate(client.status().coordinators, 1) if c.state == "active")
        workers = [psutil.Process(site.pid(f"worker-{number}")) for number in (1, 2, 3)]
        for worker in workers:
            worker.suspend()
        os.kill(site.pid(f"coordinator-{active}"), signal.SIGKILL)
        client.cancel_check(check_id)
        for worker in workers:
            worker.resume()
        abandoned = time.monotonic() + Timing().abandon / 2
        with site.start("up", "--data", site.data, "--port", 0, "--workers", 0):
            while any(worker.is_running() for worker in workers):
                status = client.status()
                busy = [worker for worker in status.workers if worker.doing not in ("idle", "drained")]
                assert len(busy) <= sum(sum(task.workers.values()) for task in status.tasks)
                assert time.monotonic() < abandoned, "the workers wait for a director"
