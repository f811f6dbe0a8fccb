"""The active coordinator's sign of life to its standby.

It comes from a thread of its own, so a coordinator that is only busy keeps sending it. Silence then means
that the process or its machine has stopped, and the standby need not wait long to be sure.
"""

import asyncio
import math
import threading
import time
from collections.abc import Sequence

import uvloop

from rbfoundry.cluster.messages import Alive, Lead
from rbfoundry.coordinator import timing
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.transport import Channel

VOUCH_SECONDS = 1.0
"""How long the thread speaks for a loop that it has not heard from."""


class Beacon:
    def __init__(self, others: Sequence[Address], credentials: Credentials) -> None:
        self._others, self._credentials = others, credentials
        self._alive, self._until = Alive(Lead()), -math.inf
        self._thread: threading.Thread | None = None

    def feed(self, alive: Alive) -> None:
        """This coordinator leads, and its loop turns."""
        self._alive, self._until = alive, time.monotonic() + VOUCH_SECONDS
        if self._others and not (self._thread and self._thread.is_alive()):
            self._thread = threading.Thread(target=lambda: uvloop.run(self._send()), daemon=True)
            self._thread.start()

    async def _send(self) -> None:
        channels = [Channel(address, self._credentials, Role.COORDINATOR) for address in self._others]
        while time.monotonic() < self._until:
            await asyncio.sleep(timing.BEACON)
            for channel in channels:
                channel.send(self._alive)
        for channel in channels:
            channel.close()
