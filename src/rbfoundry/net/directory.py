"""An address book that keeps itself and its channels up to date.

Replicas pass moves on to each other and to their clients. A directory asks the listed addresses which ledger
is its own, at first and whenever a replica names another, and leaves the choice to `lineage.py`. It never
watches an address that a replica has left, since anything may be started there.
"""

import asyncio
import contextlib
import random
import time
import weakref
from collections.abc import Callable, Sequence

from rbfoundry.ledger.timing import INSPECT_SECONDS, MOVES_RETRY_SECONDS, MOVES_WAIT_SECONDS, SILENT_SECONDS
from rbfoundry.net.address_book import AddressBook
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_wire import ShareMoves, Testimony, Whereabouts
from rbfoundry.net.lineage import Lineage
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.system import timeouts


class Directory(AddressBook):
    def __init__(
        self, listed: Sequence[Address], on_news: Callable[[], None] = lambda: None, index: int | None = None
    ) -> None:
        super().__init__(listed, on_news)
        self.lineage = Lineage(self, index)
        self._channels = weakref.WeakKeyDictionary[Channel, int]()
        self._news, self._asking = asyncio.Event(), asyncio.Lock()
        self._rounds = 0
        self._askers: list[Channel] = []
        """To the listed addresses. They are kept, since each learns how long it takes to connect."""
        self._stranger, self._checking = asyncio.Event(), asyncio.Lock()

    def channels(self, credentials: Credentials) -> list[Channel]:
        """New ones to all five, which follow their moves."""
        made = [_channel(self.address(index), credentials) for index in range(len(self.listed))]
        self._channels.update((channel, index) for index, channel in enumerate(made))
        return made

    async def identify(self, credentials: Credentials) -> None:
        """Ask the listed addresses which ledger they stand for. Calls that overlap ask once."""
        rounds = self._rounds
        async with self._asking:
            if rounds == self._rounds:
                self._askers = self._askers or [_channel(address, credentials) for address in self.listed]
                # A silent machine must not hold up a process's first call, nor a distant one go unheard.
                seconds = INSPECT_SECONDS + (timeouts.LONGEST_CONNECT if self._rounds else 0)
                answers = await asyncio.gather(*(_ask(channel, seconds) for channel in self._askers))
                self._rounds += 1
                self.lineage.decide(answers, time.monotonic())

    async def tell(self, call: ShareMoves, *, is_trusted: bool = False) -> Testimony:
        """A trusted caller's moves are taken, at a blank disk as soon as that knows its ledger."""
        known = call.known
        if is_trusted:
            self.hear(known)
            self.lineage.note_call(known, time.monotonic())
            if self.lineage.is_foreign(known):
                self._stranger.set()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(call.wait):
                while not self.has_news_for(known):
                    await self._news.wait()
                    if is_trusted:
                        self.hear(known)
        return self.lineage.testimony

    async def share(self, channel: Channel, timeout: float, wait: float = 0.0) -> bool:
        """Exchange moves with one replica. Returns whether it answered, and named no other ledger."""
        call = ShareMoves(self.lineage.testimony, wait)
        try:
            told: Testimony = await channel.call(call, Testimony, timeout + wait)
        except (Unreachable, Refused):
            if self.borrowed:
                await self.identify(channel.credentials)
            return False
        if self.lineage.is_foreign(told) or self.borrowed:
            await self.identify(channel.credentials)
        if told.ledger and not self.ledger:  # No listed address answers, as when all five have moved.
            self.begin_with(told)
        self.hear(told)
        return not self.lineage.is_foreign(told)

    async def follow(self, channels: Sequence[Channel], retry: float | None = None) -> None:
        """Keep a call waiting for news at each of these channels.

        A move reaches other replicas, and the call goes to the new address as soon as one tells of it. So no
        pause lies between two moves, however quickly they come.
        """
        await asyncio.gather(*(self._follow(channel, retry or MOVES_RETRY_SECONDS) for channel in channels))

    async def check_hearsay(self, told: Whereabouts, credentials: Credentials) -> None:
        """Ask the replicas to which another process points. It may have followed moves that this one missed.

        One that has yet to find its ledger asks none, since the caller's may be that from before a restore.
        """
        if (news := self.news_in(told)) and not self._checking.locked():
            async with self._checking:
                asking = (_ask(_channel(move.address, credentials), SILENT_SECONDS) for move in news)
                for answer in await asyncio.gather(*asking):
                    self.hear(answer)

    async def heed_callers(self, credentials: Credentials) -> None:
        """Moves can lead a replica away from all that know better, but those still call it."""
        while True:
            await self._stranger.wait()
            self._stranger.clear()
            await self.identify(credentials)

    async def _follow(self, channel: Channel, retry: float) -> None:
        while True:
            asked = channel.address, self.ledger
            if not await self.share(channel, SILENT_SECONDS, MOVES_WAIT_SECONDS):
                # Thousands of workers must not all connect at once to a replica that has just restarted.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(retry * random.uniform(1, 3)):
                        while (channel.address, self.ledger) == asked:
                            await self._news.wait()

    def _changed(self) -> None:
        for channel, index in list(self._channels.items()):
            if channel.address != self.address(index):
                channel.address = self.address(index)
                channel.close("the replica has moved")
        super()._changed()
        self._news.set()
        self._news.clear()


def _channel(address: Address, credentials: Credentials) -> Channel:
    return Channel(address, credentials, Role.REPLICA, SILENT_SECONDS)


async def _ask(channel: Channel, seconds: float) -> Testimony:
    with contextlib.closing(channel):
        try:
            return await channel.call(ShareMoves(Testimony()), Testimony, seconds)
        except (Unreachable, Refused):
            return Testimony()
