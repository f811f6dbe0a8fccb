"""Where the five replicas are now: the list that a process was started with, and operators' moves since.

An address only says where to send. Which process counts as a replica is settled by `ledger/claims.py`, so a
move needs no quorum, and a process that has not heard of one only loses time. Replicas pass moves on to each
other and to their clients, and of two moves of one replica the higher version wins.
"""

import asyncio
import contextlib
import logging
import random
import time
import weakref
from collections.abc import Callable, Iterable, Sequence

from rbfoundry.ledger.timing import MOVES_RETRY_SECONDS, MOVES_WAIT_SECONDS, SILENT_SECONDS
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_wire import Move, ShareMoves
from rbfoundry.net.transport import Channel, Refused, Unreachable

_log = logging.getLogger(__name__)


class Directory:
    def __init__(self, listed: Sequence[Address], on_news: Callable[[], None] = lambda: None) -> None:
        self._listed, self._on_news = tuple(listed), on_news
        self._moves: dict[int, Move] = {}
        self._channels = weakref.WeakKeyDictionary[Channel, int]()
        self._news = asyncio.Event()

    @property
    def moves(self) -> list[Move]:
        return sorted(self._moves.values())

    def address(self, index: int) -> Address:
        """A list that names neither end of a move is newer than it, or is for a copy of the ledger."""
        move, listed = self._moves.get(index), self._listed[index]
        return move.address if move and listed in move.former else listed

    def channels(self, credentials: Credentials) -> list[Channel]:
        """New ones to all five, which follow their moves."""
        made = [
            Channel(self.address(i), credentials, Role.REPLICA, SILENT_SECONDS)
            for i in range(len(self._listed))
        ]
        self._channels.update((channel, index) for index, channel in enumerate(made))
        return made

    def draft(self, index: int, address: Address, former: Iterable[Address] = ()) -> Move:
        """A move that outranks those known here, and by the clock any that are not."""
        last = self._moves.get(index) or Move(index, 0, self._listed[index], ())
        left = {*former, self._listed[index], last.address, *last.former}
        return Move(index, max(last.version + 1, time.time_ns()), address, tuple(sorted(left)))

    def learn(self, moves: Iterable[Move]) -> bool:
        """Returns whether any was news."""
        if not (news := _later(moves, self.moves)):
            return False
        self._moves |= {move.index: move for move in news}
        for channel, index in list(self._channels.items()):
            if channel.address != self.address(index):
                channel.address = self.address(index)
                channel.close("the replica has moved")
        for move in news:
            _log.info("replica %d is at %s", move.index + 1, self.address(move.index))
        self._on_news()
        self._news.set()
        self._news.clear()
        return True

    async def tell(self, call: ShareMoves) -> list[Move]:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(call.wait):
                while not _later(self.moves, call.known):
                    await self._news.wait()
        return self.moves

    async def share(self, channel: Channel, timeout: float, wait: float = 0.0) -> bool:
        """Exchange moves with one replica. Returns whether it answered."""
        try:
            self.learn(await channel.call(ShareMoves(self.moves, wait), list[Move], timeout + wait))
        except (Unreachable, Refused):
            return False
        return True

    async def follow(self, channels: Iterable[Channel]) -> None:
        """Keep a call waiting for news at each of these channels.

        A move reaches at least one other replica, and the call goes to the new address as soon as that one
        tells of it. So no pause lies between two moves, however quickly they come.
        """
        await asyncio.gather(*map(self._follow, channels))

    async def _follow(self, channel: Channel) -> None:
        while True:
            asked = channel.address
            if not await self.share(channel, SILENT_SECONDS, MOVES_WAIT_SECONDS):
                # Thousands of workers must not all connect at once to a replica that has just restarted.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(MOVES_RETRY_SECONDS * random.uniform(1, 3)):
                        while channel.address == asked:
                            await self._news.wait()


def _later(moves: Iterable[Move], known: Iterable[Move]) -> list[Move]:
    latest = {move.index: move for move in sorted(known)}
    return sorted(move for move in moves if move.index not in latest or move > latest[move.index])
