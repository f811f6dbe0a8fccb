"""Shard hosts on this machine, one process each, that last as long as their caller.

A launcher process imports the code once and forks the hosts. It ends them when its standard input
closes, so they never outlive the caller. A fresh launcher is safe to fork, where the caller may not be.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Verdict
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Address, listen
from rbfoundry.shard.messages import Timing
from rbfoundry.worker.shards.host import ShardHost

LOOPBACK = "127.0.0.1"


@dataclass(frozen=True, slots=True)
class Pool:
    credentials: Credentials
    timing: Timing
    pids: dict[str, int]
    """The process of the host at each address."""

    def check(self, protocol: Protocol, model: Model, **options: Any) -> Verdict:
        """Direct a check from this process. The options are those of `ShardHost.check`."""

        async def direct() -> Verdict:
            director = ShardHost(self.credentials, timing=self.timing)
            await director.start(LOOPBACK)
            try:
                return await director.check(list(self.pids), protocol, model, **options)
            finally:
                director.close()

        return uvloop.run(direct())


class _Order(msgspec.Struct):
    folder: str
    hosts: int
    max_bytes: int
    timing: Timing


@contextlib.contextmanager
def local_pool(hosts: int, max_bytes: int, timing: Timing) -> Iterator[Pool]:
    """Start `hosts` processes on loopback, with credentials that nobody else has. Raises OSError."""
    with tempfile.TemporaryDirectory(prefix="rbfoundry-shards-") as scratch:
        folder = Path(scratch) / "credentials"
        ensure_credentials(folder)
        order = msgspec.json.encode(_Order(str(folder), hosts, max_bytes, timing)).decode()
        with subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, order],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            process_group=0,
        ) as launcher:
            try:
                answer = launcher.stdout.readline() if launcher.stdout else b""
                if not answer:
                    raise OSError(f"{hosts} shard processes could not be started")
                pids = msgspec.json.decode(answer, type=dict[str, int])
                yield Pool(Credentials(folder, Role.WORKER), timing, pids)
            finally:
                os.killpg(launcher.pid, signal.SIGKILL)


async def _serve(listener: socket.socket, order: _Order) -> None:
    credentials = Credentials(Path(order.folder), Role.WORKER)
    host = ShardHost(credentials, max_bytes=order.max_bytes, timing=order.timing)
    await host.serve(listener, LOOPBACK)
    await asyncio.Event().wait()


def _launch(order: _Order) -> None:
    pids = {}
    for _ in range(order.hosts):
        with listen(Address(LOOPBACK, 0)) as listener:
            address = str(Address.of(listener))
            if (pid := os.fork()) == 0:
                try:
                    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
                    uvloop.run(_serve(listener, order))
                finally:
                    traceback.print_exc()
                    os._exit(1)
        pids[address] = pid
    print(msgspec.json.encode(pids).decode(), flush=True)
    sys.stdin.read()
    shutil.rmtree(Path(order.folder).parent, ignore_errors=True)
    os.killpg(0, signal.SIGKILL)


if __name__ == "__main__":
    _launch(msgspec.json.decode(sys.argv[1], type=_Order))
