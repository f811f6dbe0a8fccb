"""A network that can be cut: each process reaches each other one through a relay of its own.

A cut link holds its bytes, as a silent network does, and delivers them late when it is healed.
"""

import asyncio
import contextlib
import os
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping
from itertools import product
from pathlib import Path

from rbfoundry.net.layout import Address, listen

LOOPBACK, SECOND_LOOPBACK = "127.0.0.1", "127.0.0.2"

CallerAt = Callable[[int], Awaitable[str]]


def holder_of(port: int, groups: Mapping[int, str]) -> str:
    """The name of the process group that has connected from `port`, or "".

    psutil takes 75 ms a process for this on a busy machine, and the relays would starve.
    """
    rows = re.findall(rf"(?m): \w+:{port:04X} (?:\S+ +){{7}}(\d+)", Path("/proc/net/tcp").read_text())
    sockets = {f"socket:[{inode}]" for inode in rows}
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if name := groups.get(os.getpgid(int(process))):
                for descriptor in Path("/proc", process, "fd").iterdir():
                    with contextlib.suppress(OSError):
                        if os.readlink(descriptor) in sockets:
                            return name
    return ""


class Network:
    def __init__(self) -> None:
        self._cuts: list[set[tuple[str, str]]] = []
        self._healed = asyncio.Condition()
        self._servers: list[asyncio.Server] = []
        self._connections: set[asyncio.StreamWriter] = set()

    async def link(self, caller: str, server: str, address: Address) -> Address:
        """Where `caller` is to look for `server`, which listens at `address`."""
        return await self._serve(Address(LOOPBACK, 0), caller, server, address)

    async def front(self, server: str, address: Address, caller_at: CallerAt) -> str:
        """The host that `server` is to advertise with its own port. A caller is known by the port it uses."""
        return (await self._serve(Address(SECOND_LOOPBACK, address.port), caller_at, server, address)).host

    async def _serve(self, near: Address, who: str | CallerAt, server: str, address: Address) -> Address:
        async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                port = writer.get_extra_info("peername", ("", 0))[1]
                caller = who if isinstance(who, str) else await who(port)
                await self._passable(caller, server)
                far_reader, far_writer = await asyncio.open_connection(*address)
                await asyncio.gather(
                    self._pump(caller, server, reader, far_writer),
                    self._pump(server, caller, far_reader, writer),
                )

        listener = listen(near)
        near = Address.of(listener)
        self._servers.append(await asyncio.start_server(relay, sock=listener))
        return near

    @contextlib.asynccontextmanager
    async def cut(
        self, side: Collection[str], other: Collection[str], *, one_way: bool = False
    ) -> AsyncIterator[None]:
        """Meanwhile nothing passes from `side` to `other`, nor back unless it is `one_way`."""
        pairs = {*product(side, other), *(() if one_way else product(other, side))}
        self._cuts.append(pairs)
        try:
            yield
        finally:
            self._cuts.remove(pairs)
            async with self._healed:
                self._healed.notify_all()

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for writer in self._connections:
            writer.transport.abort()

    async def _passable(self, source: str, sink: str) -> None:
        async with self._healed:
            await self._healed.wait_for(lambda: not any((source, sink) in cut for cut in self._cuts))

    async def _pump(
        self, source: str, sink: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._connections.add(writer)
        try:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    await self._passable(source, sink)
                    if writer.is_closing():
                        break
                    writer.write(data)
                    await writer.drain()
            await self._passable(source, sink)  # Not even the end of a connection crosses a cut.
        finally:
            self._connections.remove(writer)
            writer.close()
