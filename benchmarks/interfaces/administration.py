"""Times an operator's commands on a small and a large input, each until its effect can be seen.

.venv/bin/python -m benchmarks.interfaces.administration [cluster] [roles] [controllers]
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from pathlib import Path

from benchmarks.interfaces.engineers import (
    PROTOCOLS,
    RBFOUNDRY,
    SMALL,
    answered,
    cluster,
    fill,
    main,
    report,
    run,
)
from rbfoundry import api
from rbfoundry.client import Client

RUNS = 3
SEARCH = api.Question(12, ("byzantine:2",), 200, seconds=20)
HISTORY = 20_000
PATIENCE_SECONDS = 120

_names = (f"new-{number}" for number in count())


def addresses(stack: ExitStack, how_many: int) -> list[str]:
    """Loopback addresses that stay reserved, so that a role can stop and start again on its own."""
    held = [stack.enter_context(socket.socket()) for _ in range(how_many)]
    for sock in held:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("127.0.0.1", 0))
    return [f"127.0.0.1:{sock.getsockname()[1]}" for sock in held]


def start(stack: ExitStack, *arguments: object, pipes: int = subprocess.DEVNULL) -> subprocess.Popen[str]:
    command = [RBFOUNDRY, *map(str, arguments)]
    process = subprocess.Popen(command, stdin=pipes, stdout=pipes, stderr=subprocess.DEVNULL, text=True)
    stack.callback(stop, process)
    return process


def stop(process: subprocess.Popen[str]) -> None:
    process.terminate()
    process.communicate()


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"nothing happened for {PATIENCE_SECONDS} s")
        time.sleep(0.01)


def time_cluster(folder: Path) -> None:
    """On a ledger with one answer, and again with thousands of requests and a long search."""
    data = folder / "cluster"
    hosts = [word for number in range(100) for word in ("--host", f"coordinator{number}")]
    report(
        "credentials", RUNS, *(lambda h=h: run("credentials", next(_names), *h) for h in (hosts[:2], hosts))
    )
    report("ledger format", RUNS, lambda: run("ledger", "format", "--data", next(_names)))
    for grow in (lambda client: None, lambda client: (fill(client), answered(client, SEARCH))):
        with cluster(folder) as client:
            build = answered(client, SMALL).front[0].proofs[0].checker_build
            grow(client)
            counts = client.status().counts
            print(f"with {counts.verdicts:,} verdicts and {counts.requests:,} requests:")
            _time_on_a_cluster(data, ["--cluster", client.endpoint], build)
        up = ["up", "--data", data, "--port", 0, "--workers", 4]
        report("  up and down", RUNS, lambda up=up: (run(*up), run("down", "--data", data)))


def _time_on_a_cluster(data: Path, at: list[object], build: str) -> None:
    ledger = ["--data", data]
    tokens: list[str] = []
    backups = [next(_names) for _ in range(RUNS)]
    unwritten = iter(backups)
    own_logins = os.environ["XDG_CONFIG_HOME"]
    report("  token", RUNS, lambda: tokens.append(run("token", "ada", "--data", data).strip()))
    os.environ["XDG_CONFIG_HOME"] = str(data.parent / "ada")
    report("  login", RUNS, lambda: run("login", *at, given=tokens[0]))
    os.environ["XDG_CONFIG_HOME"] = own_logins
    report("  token --revoke", RUNS, lambda: run("token", "--revoke", tokens.pop(), "--data", data))
    report("  console", RUNS, lambda: run("console", *at))
    report("  status", RUNS, lambda: run("status", *at))
    report("  ledger status", RUNS, lambda: run("ledger", "status", *ledger))
    report("  ledger backup", RUNS, lambda: run("ledger", "backup", next(unwritten), *ledger))
    report("  ledger restore", RUNS, lambda: run("ledger", "restore", backups[0], "--data", next(_names)))
    report("  withdraw --dry-run", RUNS, lambda: run("withdraw", build, "--dry-run", *at))
    report("  audit", 1, lambda: run("audit", *at))


def time_roles(folder: Path) -> None:
    """Each role by its own command, as on separate machines."""
    with ExitStack() as stack:
        *replicas, first, second, web = addresses(stack, 8)
        run("credentials", "credentials", "--host", "localhost")
        run("ledger", "format", "--data", folder)
        stack.callback(os.environ.pop, "RBFOUNDRY_CREDENTIALS")
        stack.callback(os.environ.pop, "RBFOUNDRY_REPLICAS")
        os.environ |= {"RBFOUNDRY_CREDENTIALS": "credentials", "RBFOUNDRY_REPLICAS": ",".join(replicas)}
        token = run("token", "ada", "--credentials", "credentials")
        client = stack.enter_context(Client(web, token))
        running: dict[int, subprocess.Popen[str]] = {}

        def replica(number: int) -> None:
            running[number] = start(stack, "replica", number, "--folder", f"replica-{number}")

        def listens() -> bool:
            with socket.socket() as sock:
                return sock.connect_ex(("127.0.0.1", int(web.rpartition(":")[2]))) == 0

        def all_roles() -> None:
            for number in range(1, 6):
                replica(number)
            coordinators = ("--coordinators", f"{first},{second}")
            start(stack, "coordinator", 1, "--web", web, *coordinators)
            start(stack, "learner", "--folder", "learner", *coordinators)
            start(stack, "worker", "--folder", "workers", "--count", 4, *coordinators)
            until(listens)
            answered(client, SMALL)

        def restart(wipe: bool) -> None:
            stop(running[5])
            if wipe:
                shutil.rmtree("replica-5")
            replica(5)
            until(lambda: client.status().replicas[4].state in ("follower", "leader"))

        report("all roles, to answer", 1, all_roles)
        answered(client, SEARCH)
        print(f"with {client.status().counts.verdicts:,} verdicts:")
        report("  replica: own, empty", RUNS, lambda: restart(False), lambda: restart(True))
        for process in running.values():
            stop(process)
        for number in (1, 2, 3):
            replica(number)
        until(lambda: all(each.state != "unreachable" for each in client.status().replicas[:3]))
        report(
            "  attest, to answer",
            1,
            lambda: (run("ledger", "attest", "--current", "1,2,3"), answered(client, SMALL)),
        )


class Group:
    """Controllers that run Bracha's protocol against one liar, made by the documented commands."""

    def __init__(self, stack: ExitStack, n: int) -> None:
        self._stack, self._folder, self._n = stack, Path(next(_names)), n
        self._roster = [f"c{i}={address}" for i, address in enumerate(addresses(stack, n))]
        self._nodes: dict[int, subprocess.Popen[str]] = {}
        self._bundle = ""

    def bundle(self) -> None:
        self._bundle = next(_names)
        model = ("--n", self._n, "--fault", "byzantine:1")
        run("bundle", PROTOCOLS / "bracha.rbp", *model, "--key", "foundry.key", "--out", self._bundle)

    def keys(self) -> None:
        self._folder = Path(next(_names))
        run("keys", self._folder, *self._roster, "--fault", "byzantine:1", "--foundry", "foundry.key.pub")

    def start_all(self) -> None:
        for number in range(self._n):
            self._start(number, "--first-start")
        self.broadcast(1)

    def restart_one(self) -> None:
        stop(self._nodes[0])
        self._start(0)
        self.broadcast(1)

    def next_epoch(self) -> None:
        made = next(_names)
        run("keys", made, "--after", self._folder / "group.json")
        shutil.copytree(made, self._folder, dirs_exist_ok=True)
        epoch = json.loads((self._folder / "group.json").read_text())["epoch"]
        for node in self._nodes.values():
            node.send_signal(signal.SIGHUP)
        self._await_each(lambda event: event.get("epoch") == epoch)
        self.broadcast(1)

    def broadcast(self, how_many: int) -> None:
        last, origin = next(_names), self._nodes[0].stdin
        with ThreadPoolExecutor(1) as pool:
            pool.submit(print, "alarm\n" * (how_many - 1) + last, file=origin, flush=True)
            self._await_each(lambda event: event.get("text") == last)

    def _start(self, number: int, *options: str) -> None:
        own = self._folder / f"c{number}"
        files = (self._bundle, self._folder / "group.json", "--keys", f"{own}.keys", "--data", own)
        self._nodes[number] = start(
            self._stack, "node", *files, "--one-writer", *options, pipes=subprocess.PIPE
        )

    def _await_each(self, wanted: Callable[[dict[str, object]], bool]) -> None:
        for node in self._nodes.values():
            if not any(wanted(json.loads(line)) for line in node.stdout):
                raise SystemExit(f"a controller stopped with {node.wait()}")


def time_controllers(folder: Path) -> None:
    with ExitStack() as stack:
        small, large = Group(stack, 4), Group(stack, 16)
        report("bundle", RUNS, small.bundle, large.bundle)
        report("keys", RUNS, small.keys, large.keys)
        report("nodes, to delivery", 1, small.start_all, large.start_all)
        report("restart, to delivery", RUNS, small.restart_one, large.restart_one)
        report("epoch, to delivery", RUNS, small.next_epoch, large.next_epoch)
        report(f"{HISTORY:,} lines", 1, lambda: small.broadcast(HISTORY))
        report("  restart after them", RUNS, small.restart_one)


if __name__ == "__main__":
    main({"cluster": time_cluster, "roles": time_roles, "controllers": time_controllers})
