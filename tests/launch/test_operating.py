"""Probes, metrics, draining and the number of workers, on a real local cluster."""

import http.client
import json
import os
import re
import signal
from contextlib import closing

import psutil
import pytest

from rbfoundry import api
from rbfoundry.cli.commands.cluster.up import _drains_slowly
from rbfoundry.coordinator.serving.service import SMALL_NETWORK_BYTES
from rbfoundry.launch import local
from testbed.known import source
from tests.docs.pages import RULES
from tests.launch.site import scrape, site, until

__all__ = ["site"]

PASSED, FAILED = (200, "ok\n"), (503, "not ready\n")
EASY = api.Question(5, ("crash:1",), 12, first=True)
ENDLESS = api.CheckQuestion(source("bracha"), 16, "byzantine:5", reduce="none")


def targets(site) -> dict[str, str]:
    listed = json.loads((site.data / "run" / "metrics.json").read_text())
    return {target["labels"]["process"]: target["targets"][0] for target in listed}


def get(site, process: str, path: str) -> tuple[int, str]:
    with closing(http.client.HTTPConnection(targets(site)[process])) as connection:
        connection.request("GET", path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()


def doing(client) -> dict[str, str]:
    return {worker.name: worker.doing for worker in client.status().workers}


def test_probes_need_no_token_and_readiness_ends_with_the_quorum(site):
    with site.up("--no-restart", workers=1) as client:
        until(lambda: {get(site, name, "/readyz") for name in targets(site)} == {PASSED})
        until(lambda: client.ready() == dict.fromkeys(site.info["addresses"], True))
        for number in 1, 2, 3:
            os.kill(site.pid(f"replica-{number}"), signal.SIGKILL)
        left = "replica-4", "replica-5", "coordinator-1", "coordinator-2"
        until(lambda: {get(site, name, "/readyz") for name in left} == {FAILED})
        assert {get(site, name, "/healthz") for name in (*left, "worker-1", "learner")} == {PASSED}
        assert not any(client.ready().values())
        assert b"rbfoundry_ready 0" in scrape(site, targets(site)["coordinator-1"])


def test_the_example_alerts_name_only_metrics_that_exist(site):
    site.up(workers=1).close()
    scraped = "".join(scrape(site, address).decode() for address in targets(site).values())
    named = set(re.findall(r"\brbfoundry_\w+", RULES.read_text()))
    assert named and named <= set(re.findall(r"^\w+", scraped, re.MULTILINE))


def test_a_drained_worker_takes_nothing_and_is_not_ready(site):
    with site.up(workers=1) as client:
        (site.data / "drain").touch()
        until(lambda: doing(client) == {"local-1": "drained"})
        assert get(site, "worker-1", "/readyz") == FAILED
        assert (request := client.submit(EASY, wait=1)).state == "queued"
        (site.data / "drain").unlink()
        assert client.search(EASY, request.id).answer.outcome == "found"


@pytest.mark.parametrize("restart", ["--restart", "--no-restart"])
def test_up_changes_the_workers_of_a_running_cluster(site, restart):
    with site.up(restart, workers=0) as client:
        request, coordinator = client.submit(EASY), site.pid("coordinator-1")
        for count in 3, 1, 2:
            site.up(workers=count).close()
            assert site.info["workers"] == count
            until(lambda count=count: sum("worker" in name for name in targets(site)) == count)
            assert get(site, f"worker-{count}", "/healthz") == PASSED
        until(lambda: not psutil.pid_exists(site.pid("worker-3")))
        assert site.run("up", "--data", site.data, "--json")["workers"] == 2
        assert client.search(EASY, request.id).answer.outcome == "found"
        assert site.pid("coordinator-1") == coordinator


def test_a_worker_that_is_one_too_many_stays_until_its_job_has_ended(site):
    with site.up(workers=1) as client:
        check, pid = client.submit_check(ENDLESS), site.pid("worker-1")
        until(lambda: "check" in doing(client).get("local-1", ""))
        assert "workers: 1 (1 draining)" in site.run("up", "--data", site.data, "--workers", 0)
        site.up(workers=1).close()
        until(lambda: "drain" not in doing(client).get("local-1", "drain"))
        site.up(workers=0).close()
        assert site.pid("worker-1") == pid and psutil.pid_exists(pid)
        client.cancel_check(check.id)
        until(lambda: not psutil.pid_exists(pid))


def test_a_cluster_that_has_used_a_pool_of_processes_stops_without_a_warning(site):
    network = 'lan = { price = 1, delay = 1 }\n[sites]\na = ["a1", "a2", "a3"]\n'
    network += "\n" * SMALL_NETWORK_BYTES  # A small one may be worked out on a thread.
    with site.up(workers=0) as client:
        client.submit(api.Question(faults=("crash:1",), network=network))
    helpers = [one for n in (1, 2) for one in psutil.Process(site.pid(f"coordinator-{n}")).children()]
    assert helpers and local.stop(site.data)
    until(lambda: not any(one.is_running() for one in helpers))
    assert (site.data / "logs" / "stderr.log").read_text() == ""


def test_up_waits_for_surplus_workers_unless_they_hold_a_check_or_a_shard():
    brief = ["search crash:1 at n=5, draining", "live, draining", "drained", "check"]
    slow = ["check, draining", "live, shard, draining", "draining"]
    assert [one for one in brief + slow if _drains_slowly(api.WorkerStatus("w", one, 1, 0.0, 0))] == slow
