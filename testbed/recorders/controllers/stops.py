"""Stops an embedded member with SIGTERM again and again, under load, and checks that it gets no event twice.

    python -m testbed.recorders.controllers.stops [--handler exit|cancel] [--stops 100]

Exits with 1 if an event comes twice, a `Missed` comes, or a stop hangs.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from rbfoundry.live import Controller, Group, Keys, Missed, NodeClient, load_bundle

_COMMAND = sys.executable, "-m", "rbfoundry"
_PROTOCOL = """protocol eager
on broadcast: send A to others, deliver
at others on A from all: deliver, send A to others
"""
_STOP_SECONDS = 3


async def run_member(folder: Path, handler: str) -> None:
    """One write saves an event together with its position."""
    if handler == "exit":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    elif task := asyncio.current_task():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    group, keys = Group.load(folder / "keys/group.json"), Keys.load(folder / "keys/a.keys")
    after = max((position for position, _ in read_record(folder)), default=0)
    record, began, behind = os.open(folder / "record", os.O_WRONLY | os.O_APPEND), time.time(), {"b", "c"}
    async with Controller(load_bundle(folder / "bundle", group), group, keys, folder / "a") as node:
        async for event in node.deliveries(after=after):
            entry = event.position, None if isinstance(event, Missed) else event.id
            os.write(record, json.dumps(entry).encode() + b"\n")
            if behind and not isinstance(event, Missed) and event.time > began:
                behind.discard(event.origin)
                if not behind:
                    (folder / "level").touch()


def read_record(folder: Path) -> list[tuple[int, str | None]]:
    return [tuple(json.loads(line)) for line in (folder / "record").read_text().splitlines()]


def wait_for(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("a member has not started")
        time.sleep(0.01)


@contextmanager
def running(*command: str | Path, cwd: Path | None = None) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, cwd=cwd) as process:
        try:
            yield process
        finally:
            process.kill()


def write_files(folder: Path) -> None:
    (folder / "eager.rbp").write_text(_PROTOCOL)
    (folder / "record").touch()
    # An address of its own, so that no other program is given a port while its member is down.
    host = socket.inet_ntoa((0x7FC00000 | os.getpid()).to_bytes(4))
    with ExitStack() as held:
        ports = {name: held.enter_context(socket.create_server((host, 0))) for name in "abc"}
        members = " ".join(f"{name}={host}:{port.getsockname()[1]}" for name, port in ports.items())
        for line in (
            "bundle eager.rbp --n 3 --fault crash:1 --key foundry --out bundle",
            f"keys keys {members} --fault crash:1 --foundry foundry.pub --bundle bundle",
        ):
            subprocess.run([*_COMMAND, *line.split()], cwd=folder, check=True, stdout=subprocess.DEVNULL)


def send_steadily(path: Path, urgent: bool) -> None:
    def payloads() -> Iterator[bytes]:
        for number in itertools.count():
            time.sleep(0.008)
            yield b"%d" % number

    with suppress(ConnectionError):
        for _ in NodeClient(path).send_all(payloads(), urgent=urgent):
            pass


def record_stops(folder: Path, handler: str, stops: int) -> dict[str, int]:
    write_files(folder)
    hangs = 0
    with ExitStack() as peers:
        for name in "bc":
            line = f"node bundle keys/group.json --keys keys/{name}.keys --data {name} --socket {name}.socket"
            peers.enter_context(running(*_COMMAND, *line.split(), "--no-pipes", cwd=folder))
        paths = [folder / f"{name}.socket" for name in "bc"]
        wait_for(lambda: all(path.exists() for path in paths))
        for arguments in itertools.product(paths, (False, True)):
            threading.Thread(target=send_steadily, args=arguments, daemon=True).start()
        for _ in range(stops):
            (folder / "level").unlink(missing_ok=True)
            with running(sys.executable, "-P", __file__, "--handler", handler, "--member", folder) as member:
                wait_for((folder / "level").exists)
                time.sleep(random.uniform(0, 0.25))
                member.terminate()
                try:
                    member.wait(_STOP_SECONDS)
                except subprocess.TimeoutExpired:
                    hangs += 1
    ids = Counter(id for _, id in read_record(folder))
    return {"hangs": hangs, "missed": ids.pop(None, 0), "repeats": ids.total() - len(ids)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--handler", choices=["exit", "cancel"], default="exit")
    parser.add_argument("--stops", type=int, default=100)
    parser.add_argument("--member", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.member:
        with suppress(asyncio.CancelledError):
            asyncio.run(run_member(arguments.member, arguments.handler))
        return
    with tempfile.TemporaryDirectory() as folder:
        findings = record_stops(Path(folder), arguments.handler, arguments.stops)
    print(findings)
    sys.exit(any(findings.values()))


if __name__ == "__main__":
    main()
