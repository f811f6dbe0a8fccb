"""A command and its cluster each notice when the other has died."""

import fcntl
import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

import msgspec
import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.launch.local import watching
from rbfoundry.launch.plan import Running

DIES_WHILE_STARTING = """
import os, signal
from rbfoundry.__main__ import main
from rbfoundry.launch import supervisor

supervisor.describe = lambda *_, **__: os.kill(os.getpid(), signal.SIGKILL)
main()
"""
LOOKS_BEFORE_IT_EXITS = """
from rbfoundry.__main__ import main
from rbfoundry.launch import local, supervisor

def supervise(plan, *rest, real=supervisor.supervise, **options):
    real(plan, *rest, **options)
    (plan.data / "found").write_text(repr(local.find(plan.data)))

supervisor.supervise = supervise
main()
"""


def test_a_command_that_is_killed_before_it_has_described_its_cluster_leaves_none(tmp_path):
    """No other command could find that cluster or stop it, and each would wait for its lock for ever."""
    up = ["up", "--data", tmp_path, "--workers", "1", "--port", "0"]
    assert subprocess.run([sys.executable, "-c", DIES_WHILE_STARTING, *up]).returncode == -signal.SIGKILL
    search = ["search", "--n", "4", "--fault", "crash:1", "--budget", "6", "--first", "--workers", "1"]
    try:
        subprocess.run(
            [sys.executable, "-m", "rbfoundry", *search, "--data", tmp_path], timeout=60, check=True
        )
    except subprocess.TimeoutExpired:
        started = json.loads((tmp_path / "logs" / "supervisor.log").read_text().splitlines()[0])
        os.kill(started["pid"], signal.SIGTERM)
        raise
    with (tmp_path / "run" / "cluster.lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_a_cluster_cannot_be_joined_while_its_supervisor_exits(tmp_path):
    """The exit wakes the commands that wait for `users.lock`, and may free its other locks later."""
    search = ["search", "--n", "4", "--fault", "crash:1", "--budget", "6", "--first", "--workers", "1"]
    command = [sys.executable, "-c", LOOKS_BEFORE_IT_EXITS, *search, "--data", tmp_path]
    subprocess.run(command, timeout=60, check=True)
    with (tmp_path / "run" / "cluster.lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_SH)
    assert (tmp_path / "found").read_text() == "None"


def test_a_stopped_cluster_is_reported_from_inside_code_that_swallows_errors(tmp_path):
    (tmp_path / "run").mkdir()
    running = Running(os.getpid(), True, (), (), (), None)
    (tmp_path / "run" / "cluster.json").write_bytes(msgspec.json.encode(running))
    with (tmp_path / "run" / "supervisor.lock").open("w") as supervisor:
        fcntl.flock(supervisor, fcntl.LOCK_EX)
        with pytest.raises(InputError, match="has stopped"), watching(tmp_path, running), suppress(Exception):
            supervisor.close()
            time.sleep(60)


def test_a_cluster_that_is_stopped_on_purpose_counts_no_restart(tmp_path, monkeypatch):
    def run(*arguments: str) -> str:
        command = [sys.executable, "-m", "rbfoundry", *arguments, "--data", tmp_path / "data"]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    for _ in range(2):
        try:
            run("up", "--workers", "0", "--port", "0")
            replicas = json.loads(run("ledger", "status", "--json"))["replicas"]
        finally:
            run("down")
    assert [replica["restarts"] for replica in replicas] == [0] * 5
