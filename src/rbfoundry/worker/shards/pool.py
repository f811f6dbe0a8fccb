"""Shard hosts on this machine, one process each, that last as long as their caller.

A launcher process imports the code once and forks the hosts. It ends them when its socket to the caller
closes, so they never outlive the caller. A fresh launcher is safe to fork, where the caller may not be.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import shutil
import signal
import socket
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from rbfoundry.core.adversary import Faults
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Verdict
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Address, listen
from rbfoundry.shard.messages import Timing
from rbfoundry.system.processes import Child, fork, spawn
from rbfoundry.worker.shards.host import ShardHost

LOOPBACK = "127.0.0.1"


@dataclass(frozen=True, slots=True)
class Pool:
    credentials: Credentials
    timing: Timing
    max_bytes: int
    pids: dict[str, int]
    """The process of the host at each address."""

    def check(self, protocol: Protocol, model: Faults, **options: Any) -> Verdict:
        """Direct a check from this process. The options are those of `ShardHost.check`."""

        async def direct() -> Verdict:
            director = ShardHost(self.credentials, max_bytes=self.max_bytes, timing=self.timing)
            await director.start(LOOPBACK)
            try:
                return await director.check(list(self.pids), protocol, model, **options)
            finally:
                director.close()

        return uvloop.run(direct())


class _Settings(msgspec.Struct):
    folder: str
    hosts: int
    max_bytes: int
    timing: Timing


@contextlib.contextmanager
def local_pool(hosts: int, max_bytes: int, timing: Timing) -> Iterator[Pool]:
    """Start `hosts` processes on loopback, with credentials that nobody else has. Raises OSError."""
    ours, theirs = socket.socketpair()
    with ours, theirs, tempfile.TemporaryDirectory(prefix="rbfoundry-shards-") as scratch:
        folder = Path(scratch) / "credentials"
        ensure_credentials(folder)
        settings = msgspec.json.encode(_Settings(str(folder), hosts, max_bytes, timing)).decode()
        with spawn(_launch, settings, str(theirs.fileno()), keep=[theirs.fileno()]) as launcher:
            try:
                theirs.close()
                with ours.makefile("rb") as answers:
                    answer = answers.readline()
                if not answer:
                    raise OSError(f"{hosts} shard processes could not be started")
                pids = msgspec.json.decode(answer, type=dict[str, int])
                yield Pool(Credentials(folder, Role.WORKER), timing, max_bytes, pids)
            finally:
                os.killpg(launcher.pid, signal.SIGKILL)


def _serve(listener: socket.socket, settings: _Settings) -> None:
    async def serve() -> None:
        credentials = Credentials(Path(settings.folder), Role.WORKER)
        host = ShardHost(credentials, max_bytes=settings.max_bytes, timing=settings.timing)
        await host.serve(listener, LOOPBACK)
        await asyncio.Event().wait()

    uvloop.run(serve())


def _launch(encoded: str, descriptor: str) -> None:
    settings = msgspec.json.decode(encoded, type=_Settings)
    pids = {}
    for _ in range(settings.hosts):
        with listen(Address(LOOPBACK, 0)) as listener:
            child = Child("shard", partial(_serve, listener, settings), keep=[listener.fileno()])
            pids[str(Address.of(listener))] = fork(child)
    with socket.socket(fileno=int(descriptor)) as caller, contextlib.suppress(ConnectionError):
        caller.sendall(msgspec.json.encode(pids) + b"\n")
        caller.recv(1)
    # The caller has died, and could not remove the credentials.
    shutil.rmtree(Path(settings.folder).parent, ignore_errors=True)
