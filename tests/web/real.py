"""A real cluster, with its commands and faults."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from rbfoundry.client import Client
from testbed.networks.known import FOLDER, problem_of

ROOT = Path(__file__).parents[2]


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.env = os.environ | {
            "XDG_CONFIG_HOME": str(folder / "config"),
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        }

    def run(self, *arguments, code=0, **options):
        result = subprocess.run(
            ["rbfoundry", *map(str, arguments)], env=self.env, capture_output=True, text=True, **options
        )
        assert result.returncode == code, result.stdout + result.stderr
        return result.stdout if code not in (1, 2) else result.stderr

    def call(self, *arguments, code=0):
        return self.run(*arguments, "--cluster", self.address, code=code)

    def json(self, *arguments, code=0):
        return json.loads(self.call(*arguments, "--json", code=code))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    data = cluster.folder / "data"
    try:
        up = json.loads(cluster.run("up", "--data", data, "--workers", 2, "--port", 0, "--json"))
        cluster.address, cluster.addresses, cluster.token = up["address"], up["addresses"], up["token"]
        with Client(up["addresses"], up["token"]) as cluster.client:
            yield cluster
    finally:
        cluster.run("down", "--data", data)


NAIVE = "protocol naive\non broadcast: send A to all\non A from origin: deliver\n"


def on(name):
    return "--network", FOLDER / f"{name}.toml", *(f"--fault={fault}" for fault in problem_of(name).faults)


def kill_with_the_leaders(site, client, worker):
    status = client.status()
    leader = next(number for number, one in enumerate(status.replicas, 1) if one.leader)
    active = next(number for number, one in enumerate(status.coordinators, 1) if one.state == "active")
    for name in (worker.replace("local", "worker"), f"replica-{leader}", f"coordinator-{active}"):
        os.kill(site.pid(name), signal.SIGKILL)
