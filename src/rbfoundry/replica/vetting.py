"""Runs the application's stateless tests of a command, before the log. Owns where they run.

None but the smallest runs on the event loop, where it would hold up heartbeats. Most run on a thread. Once
bulk comes faster than that, it goes to processes, since any number of commands can be vetted at once.
"""

import asyncio
import contextlib
import importlib
import logging
import socket
import struct

import msgspec

from rbfoundry.ledger.application import Vetting
from rbfoundry.ledger.state import Outcome, vet
from rbfoundry.ledger.timing import VET_SECONDS
from rbfoundry.system.processes import spawn, usable_cores

SMALL_BYTES = 512
"""Vetting a command this small takes less time than handing it over would."""
BUSY_BYTES = 256 << 10
"""With more bulk than this being vetted at once, a thread is too slow."""
MAX_PROCESSES = 6

_LENGTH = struct.Struct("!I")
_log = logging.getLogger(__name__)


class Vetter:
    def __init__(self, application: Vetting) -> None:
        self._application = application
        self._bulk_bytes = 0
        self._busy = False
        self._processes = [_Process(type(application)) for _ in range(min(usable_cores() - 1, MAX_PROCESSES))]
        self._idle: asyncio.LifoQueue[_Process] = asyncio.LifoQueue()
        for process in self._processes:
            self._idle.put_nowait(process)

    async def vet(self, command: bytes, *, bulk: bool) -> Outcome:
        if len(command) <= SMALL_BYTES:
            return vet(self._application, command)
        size = len(command) if bulk else 0
        self._bulk_bytes += size
        self._busy |= self._bulk_bytes > BUSY_BYTES and bool(self._processes)
        try:
            outcome = await self._in_a_process(command) if bulk and self._busy else None
            return outcome or await asyncio.to_thread(vet, self._application, command)
        finally:
            self._bulk_bytes -= size

    def close(self) -> None:
        for process in self._processes:
            process.stop()

    async def _in_a_process(self, command: bytes) -> Outcome | None:
        process = await self._idle.get()
        try:
            return await process.vet(command)
        except (OSError, EOFError) as error:
            _log.warning("a vetting process failed, and will be replaced: %r", error)
            return None
        finally:
            self._idle.put_nowait(process)


class _Process:
    """It is started at its first command, and again after any failure."""

    def __init__(self, kind: type) -> None:
        self._kind = kind
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self._cleanup = contextlib.ExitStack()

    async def vet(self, command: bytes) -> Outcome:
        try:
            async with asyncio.timeout(VET_SECONDS):
                reader, writer = self._streams = self._streams or await self._start()
                if writer.is_closing():
                    raise EOFError
                writer.write(_framed(command))
                (size,) = _LENGTH.unpack(await reader.readexactly(_LENGTH.size))
                return msgspec.msgpack.decode(await reader.readexactly(size), type=Outcome)
        except BaseException:
            self.stop()  # Or its late answer would be taken for the next command's.
            raise

    def stop(self) -> None:
        self._streams = None
        self._cleanup.close()

    async def _start(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        near, far = socket.socketpair()
        self._cleanup.enter_context(near)
        with far:
            names = self._kind.__module__, self._kind.__name__
            process = spawn(_serve, *names, str(far.fileno()), keep=[far.fileno()])
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.kill)
        reader, writer = await asyncio.open_connection(sock=near)
        self._cleanup.callback(writer.transport.abort)
        return reader, writer


def _serve(module: str, name: str, descriptor: str) -> None:
    """A vetting process. It ends when its socket is closed, and so with its replica, however that ends."""
    application = getattr(importlib.import_module(module), name)()
    with contextlib.suppress(OSError), socket.socket(fileno=int(descriptor)) as replica:
        incoming = replica.makefile("rb")
        while len(header := incoming.read(_LENGTH.size)) == _LENGTH.size:
            outcome = vet(application, incoming.read(_LENGTH.unpack(header)[0]))
            replica.sendall(_framed(msgspec.msgpack.encode(outcome)))


def _framed(message: bytes) -> bytes:
    return _LENGTH.pack(len(message)) + message
