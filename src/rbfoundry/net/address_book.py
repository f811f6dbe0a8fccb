"""Where the five replicas are now: the list that a process was started with, and operators' moves since.

An address only says where to send. Which process counts as a replica is settled by `ledger/claims.py`, so a
move needs no quorum. Moves belong to one ledger, and of two moves of one replica the higher version wins.
Pure: `lineage.py` chooses the ledger, and `directory.py` does the asking.
"""

import logging
import time
from collections.abc import Callable, Iterable, Sequence

from rbfoundry.ledger.disk import Place
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_wire import Move, Whereabouts

_log = logging.getLogger(__name__)


class AddressBook:
    def __init__(self, listed: Sequence[Address], on_news: Callable[[], None] = lambda: None) -> None:
        self.listed, self._on_news = tuple(listed), on_news
        self.ledger = ""
        """The origin of the ledger whose moves these are. Empty until that is known."""
        self.borrowed: Whereabouts | None = None
        """Another ledger's moves, which are followed instead, and never saved or passed on."""
        self._moves: dict[int, Move] = {}

    @property
    def moves(self) -> list[Move]:
        return sorted(self._moves.values())

    @property
    def known(self) -> Whereabouts:
        return Whereabouts(self.ledger, self.moves)

    @property
    def versions(self) -> dict[int, int]:
        return {index: move.version for index, move in self._moves.items()}

    @property
    def places(self) -> list[Place]:
        moved = {(move.index, move.address) for move in self.moves}
        addresses = enumerate(map(self.address, range(len(self.listed))))
        return [Place(str(at), self.versions.get(index, 0), (index, at) in moved) for index, at in addresses]

    def address(self, index: int) -> Address:
        moves, listed = (self.borrowed or self.known).moves, self.listed[index]
        move = max((move for move in moves if move.index == index), default=None)
        return move.leads(listed) if move else listed

    def draft(self, index: int, address: Address, former: Iterable[Address] = ()) -> Move:
        """A move that outranks those known here, and by the clock any that are not."""
        last = self._moves.get(index) or Move(index, 0, self.listed[index], ())
        left = {*former, self.listed[index], last.address, *last.former}
        return Move(index, max(last.version + 1, time.time_ns()), address, tuple(sorted(left)))

    def has_news_for(self, other: Whereabouts) -> bool:
        return bool(self.ledger and (self.ledger != other.ledger or _later(self.moves, other.moves)))

    def learn(self, moves: Iterable[Move]) -> None:
        """Take moves that are known to be this ledger's."""
        if news := _later(moves, self.moves):
            self._moves |= {move.index: move for move in news}
            for move in news:
                _log.info("replica %d is at %s", move.index + 1, self.address(move.index))
            self._changed()

    def news_in(self, told: Whereabouts) -> list[Move]:
        return _later(told.moves, self.moves) if self.ledger and told.ledger == self.ledger else []

    def hear(self, told: Whereabouts) -> None:
        self.learn(self.news_in(told))

    def begin_with(self, known: Whereabouts) -> None:
        """Drop whatever is known of another ledger."""
        self.ledger, self._moves = known.ledger, {move.index: move for move in sorted(known.moves)}
        self.borrowed = None
        self._changed()

    def borrow(self, others: Whereabouts | None) -> None:
        if others != self.borrowed:
            self.borrowed = others
            self._changed()

    def _changed(self) -> None:
        self._on_news()


def _later(moves: Iterable[Move], known: Iterable[Move]) -> list[Move]:
    latest = {move.index: move for move in sorted(known)}
    return sorted(move for move in moves if move.index not in latest or move > latest[move.index])
