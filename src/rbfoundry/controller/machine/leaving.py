"""Rule 7 for a removed member, which may be the last holder of a confirmed broadcast.

It signs, votes and delivers nothing more. It names its heads to the members again and again, and serves their
fetches. Each answers `Covered` for the heads that it has delivered or skipped. On a network the removed
member reaches only its neighbours, so they ask the others on its behalf.

A removed key may have been stolen. So a member takes only one list of heads from it, serves it nothing, and
hangs up on it once its epochs are closed.
"""

from rbfoundry.controller.certificate import Certificate, Chain, Entry
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import ref_of
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.quorums import Quorums
from rbfoundry.controller.machine.wire import MAX_HEADERS, Covered, Handover, Malformed, Passed, Ref
from rbfoundry.core.protocol import mask, ranks


def last_certificate(chain: Chain, key: bytes) -> Certificate:
    return [each for each in chain if key in each.index][-1]


class Leaving:
    """The removed member's side."""

    def __init__(self, context: Context, chains: Chains) -> None:
        self._context = context
        heads = [(lane, *head) for lane in context.lanes.values() for head in chains.heads(lane)]
        heads.sort(key=lambda each: (each[1] != each[0].state.highest, each[0].state.other_heads))
        self._heads = {(lane.id, ref): header for lane, ref, header in heads[:MAX_HEADERS]}
        self._covered: dict[tuple[int, Ref], set[bytes]] = {head: set() for head in self._heads}
        self._assured: dict[tuple[int, Ref], set[bytes]] = {head: set() for head in self._heads}
        self._unsafe = set(self._heads)
        self._name_at: dict[Link, float] = {}
        self._alarm_at: float | None = context.now + context.timing.overdue

    @property
    def is_overdue(self) -> bool:
        """Only then are broadcasts refused. An error may end the program, and with it the handover."""
        return self._alarm_at is None

    def on_answer(self, link: Link, answer: Covered | Passed) -> None:
        if (head := (answer.lane, answer.ref)) in self._heads:
            (self._covered if isinstance(answer, Covered) else self._assured)[head].add(link.peer.key)

    def advance(self, certificate: Certificate) -> bool:
        """`certificate` is the newest that has begun. Returns whether the member may stop."""
        context = self._context
        if not (awaited := self._awaited(certificate)):
            rows.write_note(context.store, "left", context.keys.public)
            return True
        if self._alarm_at is not None and context.now >= self._alarm_at:
            self._alarm_at, names = None, ", ".join(certificate.names[at] for at in ranks(awaited))
            context.alarm(f"this member has been removed, and waits to hand its broadcasts over to {names}")
        if self._alarm_at is not None:
            context.wake(self._alarm_at)
        self._name_at = {link: self._name_at.get(link, context.now) for link in context.links}
        for link, due in self._name_at.items():
            if context.now >= due:
                self._name_at[link] = context.now + context.timing.retry
                self._name(link)
            context.wake(self._name_at[link])
        return False

    def _name(self, link: Link) -> None:
        if not (link.congested or link.closing):
            left = (
                head
                for head, keys in self._covered.items()
                if link.peer.key not in keys or head in self._unsafe
            )
            link.say(Handover([self._heads[head] for head in left], [], True))

    def _awaited(self, certificate: Certificate) -> int:
        """Each head must be with members that cannot all fail, or with all that this member can reach."""
        last = last_certificate(self._context.chain, self._context.keys.public)
        quorums, awaited = Quorums(certificate), 0
        self._unsafe = set()
        for head in self._heads if last.number >= certificate.closed_before else ():
            holders, assurers = (
                mask(at for key, at in certificate.index.items() if key in answers[head])
                for answers in (self._covered, self._assured)
            )
            if quorums.may_all_fail(holders) and not quorums.is_honest(assurers):
                self._unsafe.add(head)
                awaited |= ~holders
        return awaited & self._in_reach(last, certificate)

    def _in_reach(self, last: Certificate, certificate: Certificate) -> int:
        """Nobody relays for a removed key, and its successor waits for its address."""
        me = last.index[self._context.keys.public]
        linked = (
            [last.keys[at] for at in ranks(last.network.neighbours(me))] if last.layout else certificate.keys
        )
        return mask(
            at
            for at, member in enumerate(certificate.members)
            if member.key in linked
            and member.name != last.names[me]
            and member.address != last.members[me].address
        )


def has_left(context: Context) -> bool:
    return rows.read_note(context.store, "left", bytes, b"") == context.keys.public


class Bequests:
    """The side of a member that stays, or is new."""

    def __init__(self, context: Context, chains: Chains, handovers: Handovers) -> None:
        self._context, self._chains, self._handovers = context, chains, handovers
        self._holders: dict[tuple[int, Ref], set[Peer]] = {}  # of the heads that it has asked about
        for key, peer in context.peers.items():
            peer.bequest = rows.read_note(context.store, f"bequest {key.hex()}", list[tuple[int, Ref]], [])

    def unheard(self) -> dict[bytes, Entry]:
        context = self._context
        return {key: entry for key, entry in context.former().items() if not context.peers[key].bequest}

    def on_handover(self, link: Link, handover: Handover) -> None:
        context, peer = self._context, link.peer
        last = last_certificate(context.chain, peer.key)
        if link.greeted_under <= last.number:
            return  # it was sent before the peer knew of its removal, so these are not its last heads
        heads = {
            (context.lane(header.lane).id, ref_of(context.group, header)): header
            for header in handover.headers
        }
        if any(ref.certificate > last.number for _, ref in heads):
            raise Malformed("a handover of a batch from after its removal")
        if heads and not peer.bequest:
            peer.bequest, peer.bequeathed_at = list(heads), context.now
            rows.write_note(context.store, f"bequest {peer.key.hex()}", peer.bequest)
        for (id, ref), header in heads.items():
            lane = context.lane(id)
            if ref.certificate < context.running.certificate.closed_before or self._chains.has_passed(
                lane, ref
            ):
                link.say(Covered(id, ref))
                context.levels_changed = True
                if last.layout and (id, ref) in peer.bequest:
                    self._ask_around(link, id, ref)
            elif (id, ref) in peer.bequest:
                self._handovers.inherit(link, lane, ref, header)

    def _ask_around(self, leaver: Link, id: int, ref: Ref) -> None:
        epoch, holders = self._context.running, self._holders.setdefault((id, ref), set())
        is_closed = ref.certificate < epoch.certificate.closed_before
        if is_closed or not epoch.quorums.may_all_fail(epoch.bit | sum(peer.bit for peer in holders)):
            leaver.say(Passed(id, ref))
        else:
            for link in self._context.common_links():
                link.say(Passed(id, ref, asks=True))

    def on_passed(self, link: Link, passed: Passed) -> None:
        self._holders.get((passed.lane, passed.ref), set()).add(link.peer)
        if passed.asks and self._chains.has_passed(self._context.lane(passed.lane), passed.ref):
            link.say(Passed(passed.lane, passed.ref))
