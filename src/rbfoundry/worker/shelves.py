"""The shapes that a worker's searches start from: those that it came with, and what the learner has added.

It fetches the additions beside its work, so no search ever waits for one.
"""

import asyncio
import contextlib
import random
from typing import TYPE_CHECKING

from rbfoundry.cluster.clients import CoordinatorClient
from rbfoundry.cluster.messages import GetShelves, Shelves
from rbfoundry.cluster.training import short_digest
from rbfoundry.net.transport import Unreachable

if TYPE_CHECKING:
    from rbfoundry.search.plans.shapes.library import Library

CALLS_A_SECOND = 25
"""Of all workers together, at most."""
LEAST_PAUSE_SECONDS, CALL_SECONDS = 1.0, 10.0


class HeldShelves:
    def __init__(self) -> None:
        self.has_shipped = True
        self._held: dict[str, bytes] = {}
        self._digests: dict[str, str] = {}
        self._version, self._is_outdated = "", asyncio.Event()
        self._library: tuple[dict[str, bytes], bool, Library] | None = None

    def first_library(self) -> "Library":
        """Without the learner's additions."""
        from rbfoundry.search.plans.shapes.library import Library, shipped  # A threshold request needs none.

        return shipped() if self.has_shipped else Library()

    def library(self) -> "Library":
        """The search's thread calls this too."""
        held, has_shipped = self._held, self.has_shipped
        if not self._library or self._library[:2] != (held, has_shipped):
            self._library = held, has_shipped, self.first_library().with_supplements(held)
        return self._library[2]

    def hear_of(self, version: str) -> None:
        """The coordinator's. It has none while the learner has told it nothing that still holds."""
        if version not in ("", self._version):
            self._is_outdated.set()

    def take(self, shelves: Shelves) -> None:
        held = self._held | shelves.given
        digests = self._digests | {name: short_digest(data) for name, data in shelves.given.items()}
        self._held = {name: data for name, data in held.items() if name in shelves.digests}
        self._digests = {name: digests[name] for name in self._held}
        self._version = shelves.version if self._digests == shelves.digests else ""

    async def follow(self, coordinator: CoordinatorClient) -> None:
        while await self._is_outdated.wait():
            # Workers hear of a version together, and must not all ask together.
            await asyncio.sleep(random.uniform(0, 2 * coordinator.workers / CALLS_A_SECOND))
            with contextlib.suppress(Unreachable):
                shelves: Shelves | None
                if shelves := await coordinator.call(GetShelves(self._digests), Shelves | None, CALL_SECONDS):
                    self.take(shelves)
            self._is_outdated.clear()
            await asyncio.sleep(LEAST_PAUSE_SECONDS)
