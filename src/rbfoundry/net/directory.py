"""Where the five replicas are now: the list that a process was started with, and operators' moves since.

An address only says where to send. Which process counts as a replica is settled by `ledger/claims.py`, so a
move needs no quorum, and a process that has not heard of one only loses time. Replicas pass moves on to each
other and to their clients, and of two moves of one replica the higher version wins.

Moves belong to one ledger, and a directory takes no other's. It learns which is its own by asking the listed
addresses, at first and whenever a replica names another (`lineage.py`). A replica's is that of its disk.
"""

import asyncio
import contextlib
import logging
import random
import time
import weakref
from collections.abc import Callable, Iterable, Sequence

from rbfoundry.ledger.disk import QUORUM
from rbfoundry.ledger.timing import INSPECT_SECONDS, MOVES_RETRY_SECONDS, MOVES_WAIT_SECONDS, SILENT_SECONDS
from rbfoundry.net import lineage
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_wire import Move, ShareMoves, Whereabouts
from rbfoundry.net.transport import Channel, Refused, Unreachable

_log = logging.getLogger(__name__)


class Directory:
    def __init__(self, listed: Sequence[Address], on_news: Callable[[], None] = lambda: None) -> None:
        self._listed, self._on_news = tuple(listed), on_news
        self.ledger = ""
        """The origin of the ledger whose moves these are. Empty until that is known."""
        self.is_in_use = False
        """The ledger has served this process."""
        self._is_of_a_disk = self._is_suspended = False
        self._moves: dict[int, Move] = {}
        self._channels = weakref.WeakKeyDictionary[Channel, int]()
        self._news, self._asking = asyncio.Event(), asyncio.Lock()
        self._rounds = 0
        self._is_confirmed = False
        """Three listed addresses have answered for this ledger."""
        self._callers = asyncio.Queue[Whereabouts](1)

    @property
    def moves(self) -> list[Move]:
        return sorted(self._moves.values())

    @property
    def known(self) -> Whereabouts:
        return Whereabouts(self.ledger, self.moves)

    def address(self, index: int) -> Address:
        move, listed = self._moves.get(index), self._listed[index]
        return move.leads(listed) if move and not self._is_suspended else listed

    def channels(self, credentials: Credentials) -> list[Channel]:
        """New ones to all five, which follow their moves."""
        made = [_channel(self.address(index), credentials) for index in range(len(self._listed))]
        self._channels.update((channel, index) for index, channel in enumerate(made))
        return made

    def draft(self, index: int, address: Address, former: Iterable[Address] = ()) -> Move:
        """A move that outranks those known here, and by the clock any that are not."""
        last = self._moves.get(index) or Move(index, 0, self._listed[index], ())
        left = {*former, self._listed[index], last.address, *last.former}
        return Move(index, max(last.version + 1, time.time_ns()), address, tuple(sorted(left)))

    def learn(self, moves: Iterable[Move]) -> None:
        """Take moves that are known to be this ledger's."""
        if news := _later(moves, self.moves):
            self._moves |= {move.index: move for move in news}
            for move in news:
                _log.info("replica %d is at %s", move.index + 1, self.address(move.index))
            self._changed()

    def hear(self, told: Whereabouts) -> None:
        if self.ledger and told.ledger == self.ledger:
            self.learn(told.moves)

    def _hear_caller(self, told: Whereabouts) -> None:
        """Moves can lead a replica away from all that know better, but those still call it."""
        self.hear(told)
        if told.ledger not in ("", self.ledger) and self._callers.empty():
            self._callers.put_nowait(told)

    def begin_with(self, known: Whereabouts) -> None:
        """Drop whatever is known of another ledger."""
        self.ledger, self._moves = known.ledger, {move.index: move for move in sorted(known.moves)}
        self.is_in_use = self._is_suspended = self._is_confirmed = False
        self._changed()

    def keep_to(self, ledger: str | None) -> None:
        """Name the ledger of a replica's disk, if it has one. Saved moves that name none are that one's."""
        if ledger is not None and ledger != self.ledger:
            self.begin_with(Whereabouts(ledger, [] if self.ledger else self.moves))
        elif ledger is None and self._is_of_a_disk and self._is_suspended:
            self.begin_with(Whereabouts())
        self.is_in_use = self._is_of_a_disk = ledger is not None

    async def identify(self, credentials: Credentials) -> None:
        """Ask the listed addresses which ledger they stand for. Calls that overlap ask once."""
        rounds = self._rounds
        async with self._asking:
            if rounds != self._rounds:
                return
            answers = await asyncio.gather(*(_ask(address, credentials) for address in self._listed))
            self._rounds += 1
        said = {index: answer for index, answer in enumerate(answers) if answer.ledger}
        chosen = lineage.choose(self._listed, said, self.known if self.is_in_use else None) or self.ledger
        theirs = [answer for answer in said.values() if answer.ledger == chosen]
        moves = [move for answer in theirs for move in answer.moves]
        if self._is_of_a_disk:
            # Its own ledger's moves must not keep a foreign disk from meeting the three that set it aside.
            if (is_foreign := chosen != self.ledger and len(theirs) >= QUORUM) != self._is_suspended:
                self._is_suspended = is_foreign
                self._changed()
        elif chosen != self.ledger:
            if self.is_in_use:
                _log.warning("ledger %s has taken the place of ledger %s", chosen, self.ledger)
            self.begin_with(Whereabouts(chosen, moves))
        self.hear(Whereabouts(chosen, moves))
        self._is_confirmed |= chosen == self.ledger and len(theirs) >= QUORUM

    async def tell(self, call: ShareMoves, *, is_trusted: bool = False) -> Whereabouts:
        """A trusted caller's moves are taken, at a blank disk as soon as that knows its ledger."""
        known = call.known
        if is_trusted:
            self._hear_caller(known)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(call.wait):
                while not self.ledger or (
                    self.ledger == known.ledger and not _later(self.moves, known.moves)
                ):
                    await self._news.wait()
                    if is_trusted:
                        self.hear(known)
        return self.known

    async def share(self, channel: Channel, timeout: float, wait: float = 0.0) -> bool:
        """Exchange moves with one replica. Returns whether it answered, and named no other ledger."""
        try:
            told: Whereabouts = await channel.call(ShareMoves(self.known, wait), Whereabouts, timeout + wait)
        except (Unreachable, Refused):
            if self._is_suspended:
                await self.identify(channel.credentials)
            return False
        if told.ledger not in ("", self.ledger) or self._is_suspended:
            await self.identify(channel.credentials)
        self.hear(told)
        return told.ledger in ("", self.ledger)

    async def follow(self, channels: Sequence[Channel], retry: float | None = None) -> None:
        """Keep a call waiting for news at each of these channels.

        A move reaches at least one other replica, and the call goes to the new address as soon as that one
        tells of it. So no pause lies between two moves, however quickly they come.
        """
        credentials = channels[0].credentials
        watches = self._watch_callers(credentials), self._watch_left_addresses(credentials)
        calls = (self._follow(channel, retry or MOVES_RETRY_SECONDS) for channel in channels)
        await asyncio.gather(*calls, *watches)

    async def _watch_callers(self, credentials: Credentials) -> None:
        while True:
            told = await self._callers.get()
            await self.identify(credentials)
            if not self.ledger:
                self.begin_with(told)

    async def _watch_left_addresses(self, credentials: Credentials) -> None:
        """A choice that rests on one or two answers may be wrong, and its moves hide those that know."""
        while not (self._is_confirmed or self._is_of_a_disk):
            await asyncio.sleep(MOVES_RETRY_SECONDS * random.uniform(1, 3))
            left = [listed for index, listed in enumerate(self._listed) if listed != self.address(index)]
            answers = await asyncio.gather(*(_ask(address, credentials) for address in left))
            if any(answer.ledger not in ("", self.ledger) for answer in answers):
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
        self._on_news()
        self._news.set()
        self._news.clear()


def _channel(address: Address, credentials: Credentials) -> Channel:
    return Channel(address, credentials, Role.REPLICA, SILENT_SECONDS)


async def _ask(address: Address, credentials: Credentials) -> Whereabouts:
    with contextlib.closing(_channel(address, credentials)) as channel:
        try:
            return await channel.call(ShareMoves(Whereabouts()), Whereabouts, INSPECT_SECONDS)
        except (Unreachable, Refused):
            return Whereabouts()


def _later(moves: Iterable[Move], known: Iterable[Move]) -> list[Move]:
    latest = {move.index: move for move in sorted(known)}
    return sorted(move for move in moves if move.index not in latest or move > latest[move.index])
