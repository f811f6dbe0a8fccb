"""Rule 7 for a removed member, which may be the last holder of a confirmed broadcast.

It signs, votes and delivers nothing more. It tells each member all that it holds, and serves their fetches.
Each answers `Taken` once it lacks none of that. `bequests` is their side.
"""

from rbfoundry.controller.certificate import Certificate
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.exits import Exits
from rbfoundry.controller.machine.holdings import Holdings
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.outbox import Link
from rbfoundry.controller.machine.wills import Wills
from rbfoundry.controller.machine.wire import MAX_HEADERS, MOST_HEADS, Handover, HasImported, Holding, Taken
from rbfoundry.controller.quorums import Quorums
from rbfoundry.core.protocol import mask, ranks

_LINGERING = 12  # times `overdue`, for a removed neighbour that may be dead


class Leaving:
    def __init__(self, context: Context, chains: Chains, log: Log, holdings: Holdings, wills: Wills) -> None:
        self._context, self._log, self._holdings = context, log, holdings
        self._last = context.chain.last_with(context.keys.public)
        heads = [(lane, *head) for lane in context.lanes.values() for head in chains.handed_over(lane)]
        heads.sort(
            key=lambda each: (
                each[1] != each[0].state.highest,
                each[0].state.other_heads,
                -each[1].certificate,
            )
        )
        self._headers = [header for _, _, header in heads[:MOST_HEADS]]
        wills.make([(lane.id, ref) for lane, ref, _ in heads[:MOST_HEADS]], log.imported_total)
        self._told: set[Link] = set()
        self._done: set[bytes] = set()  # the removed keys that have handed over
        self._said: dict[Link, Holding] = {}
        self._takers: dict[bytes, Taken] = {}
        self._lingers_until = context.now + _LINGERING * context.timing.overdue
        self._alarm_at: float | None = context.now + context.timing.overdue

    @property
    def is_overdue(self) -> bool:
        """Only then are broadcasts refused. An error may end the program, and with it the handover."""
        return self._alarm_at is None

    def is_heir(self, link: Link) -> bool:
        """Whether the peer has entered an epoch without this member."""
        return link.greeted_under > self._last.number and not link.is_former

    def follow(self, certificate: Certificate) -> None:
        """It is the newest that has begun."""
        self._group = certificate
        self.exits = Exits(self._context.keys.public, self._last, certificate)

    def on_holding(self, link: Link, holding: Holding) -> None:
        """Removed neighbours tell each other who has handed over. Each of them speaks for itself."""
        context, neighbours = self._context, self.exits.neighbours
        if link.peer.key in neighbours:
            keys = {key for key in self.exits.inner if context.peers[key].number in holding.taken}
            self._done |= keys - (neighbours.keys() - {link.peer.key})

    def on_taken(self, link: Link, taken: Taken) -> None:
        self._takers[link.peer.key] = taken

    def advance(self) -> bool:
        """Returns whether the member may stop."""
        context, certificate = self._context, self._group
        self._told &= context.links.keys()
        for link in context.links:
            if link not in self._told and self.is_heir(link):
                self._tell(link)
        behind = self._still_behind()
        if not (awaited := [certificate.names[at] for at in ranks(self._awaited(certificate))]):
            self._done.add(context.keys.public)
            awaited = behind
        self._tell_neighbours()
        if not awaited or self._last.number < certificate.closed_before:
            rows.write_note(context.store, "left", context.keys.public)
            return True
        if self._alarm_at is not None and context.now >= self._alarm_at:
            self._alarm_at, names = None, ", ".join(awaited)
            context.alarm(f"this member has been removed, and waits to hand its broadcasts over to {names}")
        if self._alarm_at is not None:
            context.wake(self._alarm_at)
        return False

    def _tell_neighbours(self) -> None:
        context = self._context
        news = Holding(0, False, tuple(sorted(map(context.numbered.index, self._done))))
        links = [link for link in context.links if link.peer.key in self.exits.neighbours]
        links = [link for link in links if link.greeted_under > self._last.number]
        for link in links:
            if self._said.get(link) != news:
                link.say(news)
        self._said = dict.fromkeys(links, news)

    def _still_behind(self) -> list[str]:
        """The removed members that may need it to hear of the change, and to hand over."""
        context = self._context
        peers = [context.peers[key] for key in self.exits.inner - self._done]
        is_last_relay = [()] in self.exits.ways.values()  # or two would keep each other waiting
        needing = self.exits.neighbours if is_last_relay else self.exits.neighbours.keys() - self._done
        if any(context.peers[key].link for key in needing if key in self.exits.inner):
            self._lingers_until = context.now + _LINGERING * context.timing.overdue
        if not peers or context.now >= self._lingers_until:
            return []
        context.wake(self._lingers_until)
        return sorted(peer.name for peer in peers)

    def _tell(self, link: Link) -> None:
        self._told.add(link)
        self._takers.pop(link.peer.key, None)  # it may have lost its folder
        self._holdings.tell(link)
        if total := self._log.imported_total:
            link.say(HasImported(total))
        for at in range(0, len(self._headers) or 1, MAX_HEADERS):
            link.say(
                Handover(self._headers[at : at + MAX_HEADERS], [], at + MAX_HEADERS >= len(self._headers))
            )

    def _awaited(self, certificate: Certificate) -> int:
        """All must be with members that cannot all fail, or with all but this member's successor.

        On a network it reaches only some members, and takes their word for that.
        """
        last, quorums = self._last, Quorums(certificate)
        me = last.index[self._context.keys.public]
        heirs = mask(  # a successor waits for its address
            at
            for at, member in enumerate(certificate.members)
            if member.name != last.names[me] and member.address != last.members[me].address
        )
        near = heirs & mask(at for key, at in certificate.index.items() if key in self.exits.ways) or heirs
        stayed = near & mask(at for key, at in certificate.index.items() if key in last.index)
        answers = {at: self._takers[key] for key, at in certificate.index.items() if key in self._takers}
        takers, assurers = mask(answers), mask(at for at, taken in answers.items() if taken.by_enough)
        is_kept = not quorums.may_all_fail(takers)
        if quorums.has_liars:  # an honest set must be left, to attest the past and this handover
            is_kept &= quorums.is_quorum(takers | ~heirs)
        is_safe = is_kept or quorums.is_honest(assurers) or not (stayed or near) & ~assurers
        if is_safe:
            return 0
        return (near if quorums.may_all_fail(heirs) else heirs) & ~takers


def has_left(context: Context) -> bool:
    return rows.read_note(context.store, "left", bytes, b"") == context.keys.public
