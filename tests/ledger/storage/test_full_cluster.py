"""What an engineer can still do while the disks of a whole cluster fill up."""

import json
import subprocess
import sys
import time

import pytest

from rbfoundry import api
from rbfoundry.client import Client
from tests.chaos.runs import rbfoundry_command
from tests.ledger.disks import MIB, set_free
from tests.ledger.replicas import run

WITH_FREE_SPACE_AS_WRITTEN = """
import pathlib, runpy, shutil, sys, types
file = pathlib.Path(sys.argv.pop(1))
shutil.disk_usage = lambda _: types.SimpleNamespace(free=int(file.read_text()), total=1 << 40)
runpy.run_module("rbfoundry", run_name="__main__")
"""


def until_said(data, words: str) -> None:
    deadline = time.monotonic() + 60
    while words not in rbfoundry_command("ledger", "status", "--data", data).stdout:
        assert time.monotonic() < deadline


def test_requests_are_cancelled_down_to_the_last_reserve_and_read_below_it(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    data = tmp_path / "data"
    set_free(free := tmp_path / "free", 1 << 39)
    up = [sys.executable, "-c", WITH_FREE_SPACE_AS_WRITTEN, free, "up", "--data", data]
    started = subprocess.run([*up, "--port=0", "--workers=1", "--json"], capture_output=True, check=True)
    try:
        addresses, token = json.loads(started.stdout)["addresses"], run("token", "ada", "--data", data)
        with Client(addresses, token, patience=60) as client, Client(addresses, token, patience=1) as hasty:
            # So many problems that the coordinator's own reports are large commands, which wait.
            ids = [
                client.submit(api.Question(n, (fault,), 10 * n, seconds=600)).id
                for n in range(10, 33)
                for fault in ("byzantine:2", "byzantine:3", "byzantine:2,crash:1")
            ]
            set_free(free, 40 * MIB)
            until_said(data, "large files wait")
            assert {client.cancel(name).state for name in ids[:-1]} == {"cancelled"}

            set_free(free, 10 * MIB)
            until_said(data, "writes wait")
            with pytest.raises(api.Unavailable):
                hasty.cancel(ids[-1])
            assert [request.id for request in client.requests(open_only=True)] == ids[-1:]

            set_free(free, 1 << 39)
            assert client.cancel(ids[-1]).state == "cancelled"
            assert [client.request(name).state for name in ids] == ["cancelled"] * len(ids)
            assert client.search(api.Question(4, ("crash:1",), 12, first=True)).answer.outcome == "found"
    finally:
        run("down", "--data", data)
