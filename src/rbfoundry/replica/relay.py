"""Passing a call on to another replica, for a client that cannot reach it."""

import asyncio
from typing import Any

from rbfoundry.ledger.health import ReplicaStatus
from rbfoundry.ledger.timing import ATTEMPT_SECONDS, INSPECT_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials
from rbfoundry.net.directory import Directory
from rbfoundry.net.transport import Refused, Unreachable
from rbfoundry.replica.incarnation import Incarnation


class Relay:
    def __init__(self, directory: Directory, credentials: Credentials) -> None:
        # Connections of its own keep acknowledgements from queueing behind the calls.
        self.channels = directory.channels(credentials)

    async def pass_on(self, incarnation: Incarnation, passed: wire.Passed) -> wire.Answer | ReplicaStatus:
        """A call whose leader is replaced meanwhile is given up, and its client tries again."""
        redirect = await incarnation.locate()
        reply = ReplicaStatus if isinstance(passed.call, wire.Inspect) else wire.Answer
        if redirect.leader is None or redirect.leader == incarnation.machine.index:
            return redirect
        seconds = ATTEMPT_SECONDS + (passed.call.wait if isinstance(passed.call, wire.Query) else 0)
        calling: asyncio.Task[wire.Answer | ReplicaStatus] = asyncio.create_task(
            self.channels[redirect.leader].call(passed, reply, seconds)
        )
        try:
            either: list[asyncio.Future[Any]] = [calling, incarnation.leader_changed]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            return calling.result() if calling.done() else await incarnation.locate()
        except Unreachable:
            return wire.Redirect(None)
        finally:
            calling.cancel()

    async def inspect(self, index: int, peer: int | None = None) -> ReplicaStatus:
        """The status of a replica, or that of whatever it finds at a `peer`'s address."""
        try:
            return await self.channels[index].call(wire.Inspect(peer), ReplicaStatus, INSPECT_SECONDS)
        except Unreachable as error:
            raise Refused(str(error)) from error

    def close(self) -> None:
        for channel in self.channels:
            channel.close()
