"""Makes a release's archive for tests/upgrade/test_folders.py, with that release's own programs.

Run it with the release's Python: record_folders.py ledger-format-7.tar.xz
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec
import uvloop
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import encode
from rbfoundry.client import Client
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient

NETWORK = """lan = { price = 1, delay = 1 }
links = [{ between = ["a", "b"], price = PRICE, delay = 10 }]
[sites]
a = ["a1", "a2", "a3"]
b = ["b1", "b2"]
"""


def run(*arguments: object) -> str:
    command = [sys.executable, "-m", "rbfoundry", *map(str, arguments)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def kill(data: Path, role: str) -> None:
    for file in (data / "run").glob(f"{role}*.pid"):
        os.kill(int(file.read_text()), signal.SIGKILL)


def work(client: Client, name: str, n: int) -> None:
    found = client.search(api.Question(n, ("byzantine:1",), 200, first=True))
    client.submit(api.Question(n, ("crash:1",), 1), f"{name}-impossible")
    client.submit(api.Question(n, ("byzantine:1",), 200, seconds=0), f"{name}-at-once")
    for ending in ("cancelled", "open"):
        client.submit(api.Question(n, ("byzantine:1",), 200, seconds=3600), f"{name}-{ending}")
    client.cancel(f"{name}-cancelled")
    source = found.answer.protocols[0].source
    client.submit_check(api.CheckQuestion(source, n, "byzantine:1"), f"{name}-check", wait=60)
    on_network = api.Question(faults=("byzantine:1",), network=NETWORK.replace("PRICE", str(4 * n)))
    client.search(on_network)
    client.search(replace(on_network, faults=("byzantine:1", "crash:2")))
    client.search(api.Question(n + 2, ("byzantine:1", "crash:2"), 200))
    client.submit(replace(on_network, seconds=3600, prefer="fastest"), f"{name}-open-on-network")


async def answers(data: Path, replicas: list[str], checks: list[str]) -> list[tuple[bytes, bytes]]:
    ledger = LedgerClient(
        list(map(Address.parse, replicas)), Credentials(data / "credentials", Role.OPERATOR)
    )
    queries = [c.ListRequests(None, only, 100, None) for only in (False, True)]
    queries += [c.GetAtlas(None), c.GetTotals(), c.ReadVerdicts(0, 20, "trusted"), *map(c.GetCheck, checks)]
    return [(encode(query), await ledger.query(encode(query))) for query in queries]


def main(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        root, recorded = Path(name), {}
        data = root / "data"
        os.environ["XDG_CONFIG_HOME"] = name
        for source, n in (("backup", 4), ("replicas", 5)):
            up = json.loads(run("up", "--data", data, "--port", 0, "--workers", 2, "--no-restart", "--json"))
            with Client(up["addresses"], up["token"]) as client:
                work(client, source, n)
            kill(data, "worker"), kill(data, "coordinator")
            checks = [f"{one}-check" for one in (*recorded, source)]
            recorded[source] = uvloop.run(answers(data, up["replicas"], checks))
            if source == "backup":
                run("ledger", "backup", root / "backup", "--data", data)
            kill(data, "replica")
            run("down", "--data", data)
        for folder in data.glob("replica-*"):
            shutil.copytree(folder, root / "replicas" / folder.name)
        (root / "answers.msgpack").write_bytes(msgspec.msgpack.encode(recorded))
        with tarfile.open(archive, "w:xz") as packed:
            for part in ("answers.msgpack", "backup", "replicas"):
                packed.add(root / part, part, filter=lambda one: None if "/LOG" in one.name else one)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
