"""An address book that keeps itself and its channels up to date.

Replicas pass moves on to each other and to their clients, and coordinators to their workers. A directory
never watches an address that a replica has left, since anything may be started there.
"""

import asyncio
import contextlib
import logging
import random
import weakref
from collections.abc import Sequence

from rbfoundry.ledger.addresses import AddressBook, merge
from rbfoundry.ledger.timing import MOVES_RETRY_SECONDS, MOVES_WAIT_SECONDS, SILENT_SECONDS, TICK_SECONDS
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_wire import ShareMoves, Whereabouts
from rbfoundry.net.transport import Channel, Refused, Unreachable

_log = logging.getLogger(__name__)


class Directory(AddressBook):
    def __init__(
        self, listed: Sequence[Address], credentials: Credentials, *, is_local: bool = False
    ) -> None:
        super().__init__(credentials.read_ledger(), list(map(str, listed)), is_local=is_local)
        self._credentials = credentials
        self.coordinator: tuple[int, str] | None = None
        """This process's number and address, if it is a coordinator."""
        self._channels = weakref.WeakKeyDictionary[Channel, int]()
        self._news, self._waiting = asyncio.Event(), asyncio.Lock()
        self._strangers: set[tuple[Address, str]] = set()

    @property
    def known(self) -> Whereabouts:
        return Whereabouts(self.ledger, self.seats)

    def address(self, index: int) -> Address:
        return Address.parse(self.route(index))

    def channels(self, credentials: Credentials) -> list[Channel]:
        """New ones to all five, which follow their moves."""
        addresses = map(self.address, range(len(self.listed)))
        made = [Channel(address, credentials, Role.REPLICA, SILENT_SECONDS) for address in addresses]
        self._channels.update((channel, index) for index, channel in enumerate(made))
        return made

    def is_told(self) -> bool:
        """Whether the ledger's name is known. Roles start in any order, so its file may come late."""
        self.ledger = self.ledger or self._credentials.read_ledger()
        return bool(self.ledger)

    async def until_told(self) -> None:
        if not self.is_told():
            async with self._waiting:
                if not self.is_told():
                    _log.warning("waiting: %s", self._credentials.untold)
                while not self.is_told():
                    await asyncio.sleep(TICK_SECONDS)

    async def tell(self, call: ShareMoves, caller: Role) -> Whereabouts:
        """Answer once there is news for the caller. Only replicas and operators are believed."""
        if self.is_told() and call.known.ledger == self.ledger:
            if caller in (Role.REPLICA, Role.OPERATOR):
                self.learn(call.known.seats)
            elif caller is Role.COORDINATOR and call.coordinator:
                self.coordinators.update([call.coordinator])
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(call.wait):
                    while merge(call.listed, call.known.seats, self.seats) == call.known.seats:
                        await self._news.wait()
        return self.known

    async def share(self, channel: Channel, timeout: float, wait: float = 0.0) -> bool:
        """Exchange moves with one process. Returns whether it answered for this ledger."""
        call = ShareMoves(self.known, self.listed, wait, self.coordinator)
        try:
            told: Whereabouts = await channel.call(call, Whereabouts, timeout + wait)
        except (Unreachable, Refused):
            return False
        if is_own := bool(self.ledger) and told.ledger == self.ledger:
            self.learn(told.seats)
        elif wait and told.ledger and (stranger := (channel.address, told.ledger)) not in self._strangers:
            self._strangers.add(stranger)
            _log.warning("%s is told ledger %s, and this process ledger %s", *stranger, self.ledger)
        return is_own

    async def follow(self, channels: Sequence[Channel], retry: float | None = None) -> None:
        """Keep a call waiting for news at each of these channels.

        A move reaches other replicas, and the call goes to the new address as soon as one tells of it. So no
        pause lies between two moves, however quickly they come.
        """
        await self.until_told()
        await asyncio.gather(*(self._follow(channel, retry or MOVES_RETRY_SECONDS) for channel in channels))

    async def _follow(self, channel: Channel, retry: float) -> None:
        while True:
            asked = channel.address
            if not await self.share(channel, SILENT_SECONDS, MOVES_WAIT_SECONDS):
                # Thousands of workers must not all connect at once to a replica that has just restarted.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(retry * random.uniform(1, 3)):
                        while channel.address == asked:
                            await self._news.wait()

    def _changed(self) -> None:
        for channel, index in list(self._channels.items()):
            if channel.address != self.address(index):
                channel.address = self.address(index)
                channel.close("the replica has moved")
        _log.info("the replicas are at %s", ",".join(map(self.route, range(len(self.listed)))))
        self._news.set()
        self._news.clear()
