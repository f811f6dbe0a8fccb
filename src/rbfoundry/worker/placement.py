"""Places the nodes of a live run on workers: the call that carries its requests, and both of its ends."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import zip_longest
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import Struct

from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.transport import Channel, Peer, Refused, Unreachable

if TYPE_CHECKING:
    from rbfoundry.live import LocalHost

CALL_SECONDS = 120.0


class LiveCall(Struct, array_like=True, frozen=True, tag=True):
    request: bytes


class NodeHost:
    """A worker's end. It costs nothing until a run asks for a node."""

    def __init__(self, folder: Path, advertise: str, interface: str) -> None:
        self._place = folder, advertise, interface
        self._host: LocalHost | None = None

    async def answer(self, call: LiveCall, peer: Peer) -> bytes:
        if peer.role is not Role.OPERATOR:
            raise Refused(f"a {peer.role} may not start nodes here: expected an operator")
        from rbfoundry.live import LocalHost  # It takes 75 ms to load, and `--first` does without.

        self._host = self._host or LocalHost(*self._place)
        return await self._host.call(call.request)

    async def close(self) -> None:
        if self._host is not None:
            await self._host.close()


class WorkerHost:
    """A live run's end."""

    def __init__(self, address: str, credentials: Credentials) -> None:
        self._channel = Channel(Address.parse(address), credentials, Role.WORKER)

    async def call(self, request: bytes) -> bytes:
        try:
            reply: bytes = await self._channel.call(LiveCall(request), bytes, CALL_SECONDS)
        except (Unreachable, Refused) as error:
            raise ConnectionError(str(error)) from error
        return reply

    def close(self) -> None:
        self._channel.close()


def spread(addresses: Iterable[str]) -> list[str]:
    """Workers' addresses, ordered so that every machine is used before any is used twice."""
    machines = defaultdict(list)
    for address in addresses:
        machines[Address.parse(address).host].append(address)
    return [address for turn in zip_longest(*machines.values()) for address in turn if address]
