"""The commands, on real processes."""
# ruff: noqa: F811

import contextlib
import datetime
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request

import psutil
import pytest

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.core.model import Model
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import Trace
from rbfoundry.language.parse import parse
from rbfoundry.net import credentials
from rbfoundry.net.layout import Address
from rbfoundry.net.tokens import REVOCATION_SECONDS
from rbfoundry.proof.prove import prove
from rbfoundry.system.processes import FILES_A_WORKER, LEAST_FILES, allow_many_files
from testbed.known import source
from testbed.ports import reserved_ports
from tests.launch.site import (
    scrape,
    site,  # noqa: F401
    until,
)

pytestmark = pytest.mark.slow

EASY = "--n", 5, "--fault", "crash:1", "--budget", 12
HOPELESS = "--n", 9, "--fault", "byzantine:2", "--budget", 40


def test_from_an_empty_folder_to_a_confirmed_protocol_that_outlives_two_disks(site):
    (winner, *_) = site.search("--n", 4, "--fault", "byzantine:1", "--budget", 27, "--time", 3)["protocols"]
    assert prove(winner["source"], Model(4, liars=1)).key == winner["key"]
    assert winner["proofs"][0]["live"]["outcome"] == "confirmed"
    assert site.processes() == []
    for lost in ((1, 2), (3, 4)):  # Each run heals what the one before lost.
        for number in lost:
            shutil.rmtree(site.data / f"replica-{number}")
        again = site.search("--n", 4, "--fault", "byzantine:1", "--budget", 27, "--time", 0)
        assert again["protocols"][0] == winner
    for number in (1, 2, 3):
        shutil.rmtree(site.data / f"replica-{number}")
    assert "will not start" in site.run("search", *EASY, "--data", site.data, "--workers", 1, code=2)
    assert "will not start" in site.run("up", "--data", site.data, "--port", 0, "--workers", 1, code=2)
    assert site.processes() == []


def test_a_winner_that_was_not_run_live_is_run_at_the_next_start(site):
    key = site.search(*EASY, "--first")["protocols"][0]["key"]
    with site.up(workers=1) as client:
        assert until(lambda: client.show(key).live)[0].outcome == "confirmed"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_command_leaves_no_process_and_no_damage(site, signal_number):
    command = site.start("search", *HOPELESS, "--data", site.data, "--workers", 1)
    log = site.data / "logs" / "coordinator-1.log"
    until(lambda: log.exists() and "saved a request" in log.read_text())
    command.send_signal(signal_number)
    command.communicate()
    until(lambda: not site.processes())
    (request,) = site.run("requests", "--data", site.data, "--json")
    assert (request["state"] == "cancelled") == (signal_number == signal.SIGINT)


def test_commands_share_a_folder_and_the_last_to_leave_stops_the_cluster(site):
    options = "--data", site.data, "--workers", 1, "--json"
    commands = [site.start("search", *EASY, "--first", *options) for _ in range(3)]
    commands.append(site.start("search", *HOPELESS, "--time", 2, *options))
    outcomes = [json.loads(command.communicate()[0])["outcome"] for command in commands]
    assert outcomes == ["found", "found", "found", "none-found"]
    assert site.processes() == []


def test_a_killed_supervisor_takes_its_cluster_with_it(site):
    site.up(workers=1).close()
    os.kill(json.loads((site.data / "run" / "cluster.json").read_text())["pid"], signal.SIGKILL)
    assert site.search(*EASY, "--first")["outcome"] == "found"
    assert site.processes() == []


def test_a_request_survives_its_coordinator_its_workers_and_the_learner(site):
    with site.up() as client:
        workers = [site.pid("worker-1"), site.pid("worker-2")]
        for pid in workers:
            os.kill(pid, signal.SIGSTOP)
        request = client.submit(api.Question(5, ("crash:1",), 12, first=True))
        for name in ("coordinator-1", "learner"):
            os.kill(site.pid(name), signal.SIGSTOP)
        for pid in workers:
            os.kill(pid, signal.SIGKILL)
        assert until(lambda: client.request(request.id, wait=1).answer).outcome == "found"
        os.kill(site.pid("coordinator-1"), signal.SIGCONT)
        until(lambda: [one.state for one in client.status().coordinators] == ["standby", "active"])


def test_workers_that_cannot_write_use_up_no_try_of_a_live_run(site):
    with site.up(workers=4) as client:
        until(lambda: len(client.status().workers) == 4)
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        for number in (1, 2, 3, 4):
            resource.prlimit(site.pid(f"worker-{number}"), resource.RLIMIT_FSIZE, (0, limits[1]))
        request = client.submit(api.Question(5, ("crash:1",), 12, seconds=0.2))
        until(lambda: client.request(request.id).state != "searching" and client.request(request.id).front)
        assert client.request(request.id, wait=4).state == "confirming"
        resource.prlimit(site.pid("worker-3"), resource.RLIMIT_FSIZE, limits)
        *_, request = client.follow(request.id)
        runs = client.show(request.answer.protocols[0].key).live
    assert [(run.outcome, run.worker) for run in runs] == [("confirmed", "local-3")]


def test_status_says_why_there_is_no_quorum(site):
    site.up("--no-restart", workers=0).close()
    for number in (1, 2, 3):
        os.kill(site.pid(f"replica-{number}"), signal.SIGKILL)
    time.sleep(REVOCATION_SECONDS)
    remote = site.run("status", "--cluster", site.info["address"], code=1)
    assert "no quorum" in remote and "replica-4" not in remote
    text = site.run("status", "--data", site.data, code=1)
    assert "no quorum" in text
    assert "To recover: rbfoundry" in text


def test_checks_audits_and_a_withdrawal(site):
    def checked(name, **options):
        check = client.submit_check(api.CheckQuestion(source(name), 4, "byzantine:1", **options))
        return until(lambda: client.check(check.id, wait=1).verdict)

    with site.up() as client:
        model, wrong = Model(4, liars=1), checked("wrong-init-from-anyone")
        shown = replay(parse(source("wrong-init-from-anyone"), model), model, Trace.from_json(wrong["trace"]))
        assert wrong["violation"] in shown
        assert checked("bracha", max_states=1)["verdict"] == "inconclusive"
        sharded = checked("bracha", reduce="order", shards=2)
        assert (sharded["verdict"], sharded["rechecked"]) == ("verified", True)
        assert len(sharded["accounts"]["ranges"]) > 1
        request = client.search(api.Question(5, ("crash:1",), 12, first=True))

        address = "--cluster", site.info["address"]
        audit = site.run("audit", *address, "--json")
        assert (audit["audited"] >= 4, audit["disputed"]) == (True, [])
        assert request.id in site.run("withdraw", sharded["build"], "--dry-run", *address)
        assert client.request(request.id).answer.protocols
        assert request.id in site.run("withdraw", sharded["build"], *address)
        assert client.request(request.id).answer.protocols == ()
        assert "ALARM 1 (withdrawal)" in site.run("status", *address)
        assert "withdrawn build" in site.run("search", *EASY, *address, code=2)
        until(lambda: client.status().learner.learned == 0)


def test_tokens_name_their_engineer_and_can_be_revoked(site):
    site.up(workers=0).close()
    token = site.run("token", "ada", "--data", site.data).strip()
    with Client(site.info["address"], token) as client:
        assert client.whoami() == api.Engineer("ada")
        with pytest.raises(api.Forbidden):
            client.withdraw("any", dry_run=False)
        with (
            Client(site.info["address"], token.replace("engineer", "operator")) as forger,
            pytest.raises(api.Unauthorized),
        ):
            forger.whoami()
        site.run("token", "--revoke", token, "--data", site.data)
        with pytest.raises(api.Unauthorized, match="revoked"):
            client.whoami()


def test_a_token_is_said_to_be_revoked_only_if_it_is_and_in_the_cluster_that_was_named(site):
    site.up(workers=0).close()
    token = site.run("token", "ada", "--data", site.data).strip()
    mistyped = token.replace(token.split("~")[3], "0" * 12)
    assert "not one of this cluster's" in site.run("token", "--revoke", mistyped, "--data", site.data, code=2)
    site.environment |= {
        "RBFOUNDRY_CREDENTIALS": str(site.root / "other"),
        "RBFOUNDRY_REPLICAS": "127.0.0.1:0",
    }
    with Client(site.info["address"], site.run("token", "bob", "--data", site.data)) as client:
        site.run("token", "--revoke", client.token, "--data", site.data)
        with pytest.raises(api.Unauthorized, match="revoked"):
            client.whoami()


def test_a_coordinator_that_missed_a_revocation_does_not_serve_the_token(site):
    site.up(workers=0).close()
    token = site.run("token", "ada", "--data", site.data).strip()
    site.run("token", "--revoke", token, "--data", site.data)
    replicas, before = [site.pid(f"replica-{number}") for number in range(1, 6)], site.pid("coordinator-2")
    for pid in replicas:
        os.kill(pid, signal.SIGSTOP)
    os.kill(before, signal.SIGKILL)
    until(lambda: (site.data / "run" / "coordinator-2.pid").read_text().strip() not in ("", str(before)))
    thaw = threading.Timer(1.0, lambda: [os.kill(pid, signal.SIGCONT) for pid in replicas])
    thaw.start()
    with Client(site.info["addresses"][1], token) as client, pytest.raises(api.Unauthorized, match="revoked"):
        client.submit(api.Question(4, ("crash:1",), 9, seconds=0))
    thaw.join()


def test_every_role_has_metrics_and_json_logs(site):
    with site.up(workers=1) as client:
        client.search(api.Question(5, ("crash:1",), 12, first=True))
        assert b"rbfoundry_ledger_verdicts_total" in client.metrics()
    targets = json.loads((site.data / "run" / "metrics.json").read_text())
    assert {"coordinator-1", "coordinator-2"} <= {target["labels"]["process"] for target in targets}
    for target in targets:
        role = target["labels"]["process"].split("-")[0]
        assert f"rbfoundry_{role}_".encode() in scrape(site, target["targets"][0])
        for token in "", "forged":
            with pytest.raises(urllib.error.HTTPError, match="401"):
                scrape(site, target["targets"][0], token)
    for name in ("replica-1", "coordinator-1", "learner", "worker-1"):
        lines = (site.data / "logs" / f"{name}.log").read_text().splitlines()
        assert {json.loads(line)["process"] for line in lines} == {name}


@pytest.fixture
def ports():
    with reserved_ports(8) as reserved:
        yield reserved


def test_each_role_starts_by_its_own_command_in_any_order(site, ports):
    *replicas, first, second, web = (f"127.0.0.1:{port}" for port in ports)
    credentials = site.root / "credentials"
    site.run("credentials", credentials)
    site.run("ledger", "format", "--data", site.data)
    site.environment |= {
        "RBFOUNDRY_CREDENTIALS": str(credentials),
        "RBFOUNDRY_REPLICAS": ",".join(replicas),
        "RBFOUNDRY_COORDINATORS": f"{first},{second}",
    }
    roles = [
        site.start("worker", "--folder", site.root / "far", "--count", 1, "--name", "far"),
        site.start("learner", "--folder", site.root / "learner"),
        site.start("coordinator", 2, "--web", f"0.0.0.0:{ports[-1]}"),  # The first never starts.
        *(
            site.start("replica", number, "--folder", site.data / f"replica-{number}")
            for number in range(1, 6)
        ),
    ]
    try:
        until(
            lambda: any(
                link.laddr.port == ports[-1] for link in psutil.Process(roles[2].pid).net_connections()
            )
        )
        token = site.run("token", "ada").split()[0]  # A warning follows it if no replica is up yet.
        with Client(f"https://{web}", token, credentials / "authority.pem") as client:
            assert client.search(api.Question(5, ("crash:1",), 12, first=True)).answer.outcome == "found"
            assert [one.name for one in client.status().workers] == ["far-1"]
            until(lambda: (learner := client.status().learner) and learner.learned)
    finally:
        for role in roles:
            role.terminate()
        logs = [role.communicate()[1] for role in roles]
    assert "Traceback" not in "".join(logs)


def test_a_damaged_certificate_is_named_before_anything_starts(site):
    site.run("credentials", site.data / "credentials")
    (site.data / "credentials" / "worker.pem").write_text("damaged")
    assert "worker.pem" in site.run("search", *EASY, "--data", site.data, code=2)
    assert site.processes() == []


@pytest.mark.parametrize("command", [("search", *EASY), ("up", "--port", 0)])
def test_roles_that_cannot_start_are_reported_with_their_cause(site, command):
    (site.root / "numpy.py").write_text("raise ImportError('a broken installation')")
    site.environment["PYTHONPATH"] = os.pathsep.join([str(site.root), os.environ.get("PYTHONPATH", "")])
    assert "a broken installation" in site.run(*command, "--data", site.data, "--workers", 1, code=1)
    assert site.processes() == []


def test_a_command_ends_when_its_cluster_is_stopped(site):
    with site.up(workers=0) as client:
        command = site.start("search", *EASY, "--data", site.data)
        until(client.requests)
    site.run("down", "--data", site.data)
    assert "has stopped" in command.communicate()[1]
    assert command.returncode == 1


@pytest.mark.parametrize(
    ("options", "code"),
    [(("--n", 4), 2), (("--n", 6, "--fault", "byzantine:2", "--budget", 90), 10), ((*EASY, "--first"), 0)],
    ids=["bad input", "impossible", "a running cluster"],
)
def test_a_command_that_needs_no_cluster_of_its_own_leaves_no_process_or_folder(site, options, code):
    if code == 0:
        site.up(workers=1).close()
    program = """
import os, psutil, rbfoundry.__main__ as entry
try:
    entry.main()
finally:
    if psutil.Process().children():
        os._exit(99)
"""
    line = [sys.executable, "-c", program, "search", *map(str, options), "--data", site.data]
    assert subprocess.run(line, env=site.environment, capture_output=True).returncode == code
    assert site.data.exists() == (code == 0)


def test_a_commands_own_cluster_gets_its_standby_and_learner_too(site):
    command = site.start("search", *HOPELESS, "--data", site.data, "--workers", 1)
    try:
        until(lambda: (site.data / "run" / "cluster.json").exists())
        token = site.run("token", "ada", "--data", site.data)
        with Client(
            json.loads((site.data / "run" / "cluster.json").read_text())["addresses"], token
        ) as client:
            until(lambda: [one.state for one in client.status().coordinators] == ["active", "standby"])
            until(lambda: client.status().learner)
    finally:
        command.send_signal(signal.SIGINT)
        command.communicate()


def test_a_commands_own_cluster_has_a_template_for_live_runs_that_ends_with_it(site):
    command = site.start("search", *HOPELESS, "--data", site.data, "--workers", 1)
    try:
        until(lambda: (file := site.data / "run" / "live-template.pid").exists() and file.read_text())
        template = psutil.Process(site.pid("live-template"))
        until(lambda: any("live-template" in one.laddr for one in template.net_connections("unix")))
    finally:
        command.send_signal(signal.SIGINT)
        command.communicate()
    assert not template.is_running()
    assert site.processes() == []


@pytest.mark.parametrize("closed", ["2>&-", ">&-", "<&- >&- 2>&-"])
def test_a_command_needs_none_of_its_standard_streams(site, closed):
    words = "search", *EASY, "--first", "--data", site.data, "--workers", 1, "--out", site.root / "found.rbp"
    line = ["sh", "-c", f'exec "$@" {closed}', "sh", sys.executable, "-m", "rbfoundry", *map(str, words)]
    assert subprocess.run(line, env=site.environment, capture_output=True).returncode == 0
    assert prove((site.root / "found.rbp").read_text(), Model(5, crashes=1)).outcome == "verified"


@pytest.mark.parametrize(
    ("setting", "words"), [("VALID_FOR", "expired at"), ("CLOCK_ALLOWANCE", "not valid until")]
)
def test_credentials_that_are_out_of_date_are_named_before_anything_starts(site, monkeypatch, setting, words):
    monkeypatch.setattr(credentials, setting, datetime.timedelta(days=-1))
    credentials.ensure_credentials(site.data / "credentials")
    assert words in site.run("up", "--data", site.data, "--port", 0, code=2)
    assert site.processes() == []


def test_the_limit_on_open_files_is_either_enough_or_refused(site):
    site.open_files = 40
    assert "limit on open files is 40" in site.run("search", *EASY, "--data", site.data, code=2)
    site.open_files = LEAST_FILES + FILES_A_WORKER
    assert site.search("--n", 16, "--fault", "crash:1", "--budget", 40)["protocols"][0]["live"] == "confirmed"


def test_idle_connections_at_every_port_lock_nobody_out(site):
    """Each port gets more of them than its process may have files."""
    allow_many_files()
    site.open_files = 256
    with site.up(workers=1) as client, contextlib.ExitStack() as held:
        client.close()
        metrics = [
            target["targets"][0] for target in json.loads((site.data / "run" / "metrics.json").read_text())
        ]
        for address in {*site.info["replicas"], *site.info["coordinators"], *metrics}:
            for _ in range(300):
                held.enter_context(socket.create_connection(Address.parse(address)))
        os.kill(site.pid("worker-1"), signal.SIGKILL)  # Its successor must get in too.
        assert client.search(api.Question(5, ("crash:1",), 12, first=True)).answer.outcome == "found"
        for address in metrics:
            assert b"rbfoundry_" in scrape(site, address)
    assert not any("Too many open files" in log.read_text() for log in (site.data / "logs").iterdir())
