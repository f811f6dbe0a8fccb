"""Which ledger a list of addresses stands for, when the replicas on it name several.

That happens after a restore, if machines of the ledger before it come back or a replica starts on its earlier
folder, and when a backup is tried out on machines that replicas have left. Pure: `directory.py` asks.
"""

import logging
from collections import Counter
from collections.abc import Mapping, Sequence

from rbfoundry.ledger.disk import QUORUM, youth_of
from rbfoundry.ledger.timing import CALLER_SECONDS
from rbfoundry.net.address_book import AddressBook
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_wire import Testimony, Whereabouts

_log = logging.getLogger(__name__)


class Lineage:
    """Decides whose moves an address book holds. A replica's are those of its disk's ledger."""

    def __init__(self, book: AddressBook, index: int | None = None) -> None:
        """`index` is that of the replica, if it is one."""
        self._book, self._index = book, index
        self._calls: dict[tuple[str, int], tuple[float, Testimony]] = {}
        """When each replica of each ledger last called, and what it said."""
        self._used: str | None = None
        self._is_of_a_disk = self._has_run = False

    @property
    def is_in_use(self) -> bool:
        """Whether the ledger has served this process, and so is more than the word of a stray replica."""
        return self._used == self._book.ledger

    @property
    def testimony(self) -> Testimony:
        book = self._book
        listed = book.listed if self._has_run else ()
        return Testimony(book.ledger, book.moves, self._is_of_a_disk, listed, self._index)

    def note_service(self, ledger: str | None) -> None:
        if ledger and ledger == self._book.ledger:
            self._used = ledger

    def keep_to(self, ledger: str | None, *, has_run: bool = False) -> None:
        """Name the ledger of a replica's disk, if it has one. Saved moves that name none are that one's."""
        book = self._book
        if ledger is not None and ledger != book.ledger:
            book.begin_with(Whereabouts(ledger, [] if book.ledger else book.moves))
        elif ledger is None and self._is_of_a_disk and book.borrowed:
            book.begin_with(book.borrowed)
        self._used, self._is_of_a_disk, self._has_run = ledger, ledger is not None, has_run

    def is_foreign(self, told: Whereabouts) -> bool:
        return told.ledger not in ("", self._book.ledger)

    def admits(self, ledger: str) -> bool:
        """Whether the replica may hear one of that ledger. A blank disk would join the first three."""
        return self._is_of_a_disk or ledger == self._book.ledger

    def note_call(self, caller: Testimony, now: float) -> None:
        if caller.is_of_a_disk and caller.index is not None:
            self._calls[caller.ledger, caller.index] = now, caller

    def _caller(self, now: float) -> Testimony | None:
        """The word of the ledger that has the best claim to this address, if that beats the disk's."""
        self._calls = {who: call for who, call in self._calls.items() if now - call[0] < CALLER_SECONDS}
        counts = Counter(ledger for ledger, _ in self._calls)
        callers = [caller for _, caller in self._calls.values()]
        if self._is_of_a_disk:
            born = youth_of(self._book.ledger)
            callers = [
                c for c in callers if c.listed and counts[c.ledger] >= QUORUM and youth_of(c.ledger) > born
            ]
        return max(
            callers,
            key=lambda c: (bool(c.listed), counts[c.ledger] >= QUORUM, youth_of(c.ledger)),
            default=None,
        )

    def decide(self, answers: Sequence[Testimony], now: float) -> None:
        """Weigh the listed addresses' answers."""
        book = self._book
        said = {index: answer for index, answer in enumerate(answers) if answer.is_of_a_disk}
        if (caller := self._caller(now)) and self._index is not None:
            said[self._index] = caller
        # Blank disks only repeat what they were told, and would otherwise keep each other in an error.
        said = said or {index: answer for index, answer in enumerate(answers) if answer.ledger}
        chosen = choose(book.listed, said, book.known if self.is_in_use else None) or book.ledger
        theirs = [answer for answer in said.values() if answer.ledger == chosen]
        known = Whereabouts(chosen, [move for answer in theirs for move in answer.moves])
        if self._is_of_a_disk:
            # A foreign disk must meet the three that set it aside, wherever they are.
            kin = sum(answer.ledger == book.ledger for answer in said.values())
            is_outvoted = kin < QUORUM or (caller is not None and caller.ledger == chosen)
            book.borrow(known if chosen != book.ledger and is_outvoted else None)
        elif chosen != book.ledger:
            if self.is_in_use:
                _log.warning("ledger %s has taken the place of ledger %s", chosen, book.ledger)
            self._used = None
            book.begin_with(known)
        book.hear(known)


def choose(listed: Sequence[Address], said: Mapping[int, Testimony], used: Whereabouts | None) -> str:
    """The youngest ledger that has not lost three of its addresses to others. Empty if there is none.

    `said` has the answers from the listed addresses. The ledger that a process has `used` so far yields only
    to one that accounts for three replicas, so a stray disk or two cannot take the process away from it.
    """
    known = [*said.values(), *filter(None, [used])]

    def answering(ledger: str) -> set[int]:
        return {index for index, one in said.items() if one.ledger == ledger}

    def vacated(ledger: str) -> set[int]:
        moves = (move for one in known if one.ledger == ledger for move in one.moves)
        return {m.index for m in moves if m.leads(listed[m.index]) != listed[m.index]}

    def accounted(ledger: str) -> set[int]:
        return answering(ledger) | vacated(ledger)

    def is_lodger(ledger: str, host: str) -> bool:
        """It has only addresses that `host` has left, and has never run at the rest of the list."""
        own, rest = answering(ledger), set(range(len(listed))) - vacated(host)
        strange = (not any(said[at].names(index, listed[index]) for at in own) for index in rest)
        return ledger != host and bool(own) and own <= vacated(host) and any(strange)

    left = {one.ledger for one in known if len(said.keys() - accounted(one.ledger)) < QUORUM}
    left = {ledger for ledger in left if not any(is_lodger(ledger, host) for host in left)} or left
    own = used.ledger if used else None
    if own in left:
        left = {ledger for ledger in left if ledger == own or len(accounted(ledger)) >= QUORUM}
    return max(left, key=lambda one: (youth_of(one), one == own, len(answering(one)), one), default="")
