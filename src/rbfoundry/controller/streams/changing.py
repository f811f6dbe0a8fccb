"""Rule 9: entering an epoch, draining the earlier ones into it, and closing them."""

from collections.abc import Iterable

import msgspec

from rbfoundry.controller.certificates.certificate import Certificate, Chain, Conflict
from rbfoundry.controller.certificates.closing import Drained, awaited, closed_before
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.bundles import Bundles
from rbfoundry.controller.streams.confirming import Confirming
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import LASTING, QUORUM, Epoch
from rbfoundry.controller.streams.rows import Owed
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import MAX_COUNT, NOWHERE, Malformed, Place, pack
from rbfoundry.core.errors import InputError


def stored_chain(store: Store, given: Chain) -> Chain:
    """The certificates on disk and those given. Raises `InputError` if they are not one group's."""
    stored = [Certificate.from_bytes(data) for _, data in store.scan(rows.CERTIFICATE)]
    return Chain(stored).extended(given) if stored else given


class Changing:
    def __init__(self, context: Context, bundles: Bundles, confirming: Confirming) -> None:
        self._context, self._bundles, self._confirming = context, bundles, confirming
        self.signed: dict[tuple[bytes, int], Drained] = {}
        self.has_exited = False
        self._latest = b""  # the latest certificate, which every peer sends
        self._owed_counts: dict[Row, int] = {}
        self._owed_marks: dict[Lane, Place] = {}
        self._save_certificates(0)
        for key, signature in context.store.scan(rows.DRAINED):
            drained = Drained(key[4:], int.from_bytes(key[:4]), signature)
            self.signed[drained.key, drained.number] = drained
        if data := context.store.get(rows.OWED):
            self._owe(msgspec.msgpack.decode(data, type=Owed))

    # Certificates and signatures.

    def extend(self, certificates: Iterable[Certificate]) -> None:
        """Raises `InputError`, and changes nothing, if they do not follow the last."""
        context, known = self._context, self._context.chain.latest.number
        if (chain := context.chain.extended(certificates)) is not context.chain:
            context.set_chain(chain)
            context.must_review = context.effects.regrouped = True
            self._save_certificates(known)
            for link in context.links:
                link.wake()

    def take_certificate(self, data: bytes) -> int:
        """Returns its number, or 0 if it does not follow."""
        context = self._context
        if data == self._latest:
            return context.chain.latest.number
        try:
            certificate = context.chain.read(data)
            self.extend([certificate])
        except InputError as error:
            if isinstance(error, Conflict):
                context.alarm_once(str(error))
            return 0
        return certificate.number

    def _save_certificates(self, known: int) -> None:
        context = self._context
        self._latest = context.chain.latest.to_bytes()
        for certificate in context.chain.after(known):
            if context.store.get(key := rows.CERTIFICATE + certificate.number.to_bytes(4)) is None:
                context.store.put(key, certificate.to_bytes())

    def take_drained(self, drained: Drained) -> None:
        context, key = self._context, (drained.key, drained.number)
        if key in self.signed or drained.number <= context.folder.closed:
            return
        if not drained.is_valid(context.chain, context.world.verify):
            raise Malformed("a false signature for a closing")
        self.signed[key], context.must_review = drained, True
        context.store.put(rows.DRAINED + drained.number.to_bytes(4) + drained.key, drained.signature)
        for link in context.links:
            link.drained.append(drained)
            link.wake()

    # Closing and entering.

    def close(self) -> bool:
        """Returns whether more epochs are closed."""
        context, folder = self._context, self._context.folder
        if folder.closed == context.chain.latest.number:
            return False
        closed = closed_before(context.chain, self.signed, folder.closed)
        if closed == folder.closed:
            return False
        folder.closed = closed
        if folder.drained < closed:
            folder.forgotten = max(folder.forgotten, closed)
        return True

    def enter(self) -> bool:
        """Returns whether it has. A new key begins in its own epoch, and nobody stays in a closed one."""
        context, folder = self._context, self._context.folder
        agreed = (
            each.number
            for each in context.open_epochs()
            if each.number > folder.agreed and self._bundles.is_agreed(each)
        )
        folder.agreed = max(agreed, default=folder.agreed)
        joined = context.chain.first_with(context.me.key).number
        number = max(folder.entered, folder.closed, folder.agreed, joined)
        context.entered = context.epochs[number]
        if number == folder.entered:
            return False
        folder.entered = number
        owed = self._debts()
        context.store.put(rows.OWED, pack(owed))
        self._owe(owed)
        return True

    def trust(self) -> bool:
        """Work out which epochs a quorum shows as open. Returns whether that has changed."""
        context, before = self._context, self._context.trusted
        closings = {peer: -peer.standing.closed for peer in context.entered.bits if peer.standing}
        first = -context.entered.reach(QUORUM, closings | {context.me: -context.folder.closed}, -MAX_COUNT)
        context.trusted = [epoch for epoch in context.open_epochs() if epoch.number >= first]
        return context.trusted != before

    def seat(self) -> None:
        """A member whose epochs have closed exits once a lasting set knows that. A gone one does at once."""
        context, epochs = self._context, self._context.open_epochs()
        peers, closed = context.peers.values(), context.folder.closed
        for peer in peers:
            peer.is_seated = any(peer in epoch.bits for epoch in epochs)
        if not context.me.is_seated:
            told = [peer for peer in peers if peer.standing and peer.standing.closed >= closed]
            is_known = any(epoch.is_lasting(epoch.mask(told)) for epoch in epochs)
            self.has_exited |= is_known or context.me.key in context.chain.gone()

    # Draining.

    def _debts(self) -> Owed:
        """Its batches, and the marks that excuse what it no longer has."""
        context, owed = self._context, Owed([], [])
        for lane in (lane for both in context.lanes.values() for lane in both):
            earlier = [row for row in lane.rows.values() if row.stream.epoch < context.folder.entered]
            claims = ((row, self._claim(row)) for row in earlier)
            owed.counts.extend((row.stream.id, row.urgent, count) for row, count in claims if count)
            if gone := [row.place(row.at.low) for row in earlier if row.at.low]:
                owed.marks.append((lane.name, lane.urgent, min(max(gone), lane.mark)))
        return owed

    def _claim(self, row: Row) -> int:
        """All that it has vouched for, held or signed. Among liars also what it calls stable.

        It may get such a batch later. Beside liars, its word would then make a peer sure of the batch,
        although the rest of the old quorum has left.
        """
        epoch = self._context.epochs[row.stream.epoch]
        may_mislead = (epoch.has_liars or self._context.entered.has_liars) and not epoch.has_brief_quorums
        return max(row.at.held, row.at.stable if may_mislead else 0)

    def _owe(self, owed: Owed) -> None:
        context = self._context
        self._owed_counts = {context.streams[id].rows[urgent]: count for id, urgent, count in owed.counts}
        self._owed_marks = {context.lanes[name][urgent]: place for name, urgent, place in owed.marks}

    def drain(self) -> None:
        context, folder, now = self._context, self._context.folder, self._context.entered
        if not folder.drained < folder.entered > folder.closed:
            return
        if context.me not in now.bits and self._confirming.pending:
            return  # No peer answers a removed member after the closing.
        while self._owed_counts:
            row, count = next(iter(self._owed_counts.items()))
            if now.reach(LASTING, context.backed(row), 0) < self._debt(row, count):
                return
            del self._owed_counts[row]
        marks = self._owed_marks.items()
        if all(now.reach(LASTING, context.marks(lane), NOWHERE) >= place for lane, place in marks):
            folder.drained, context.must_review = folder.entered, True
            self.take_drained(Drained.of(context.keys, now.certificate))

    def _debt(self, row: Row, count: int) -> int:
        """Of a closed epoch a member owes what is stable, unless too few have it to convince the others.

        After a forced closing one holder is enough, and a removed member may be the last.
        """
        context, epoch = self._context, row.stream.epoch
        if epoch >= context.folder.closed:
            count = min(count, row.at.count) if epoch < context.folder.forgotten else count
            count = min(count, max(row.firm, row.at.signed)) if row.at.loose else count
            return count if context.me in context.epochs[epoch].bits else min(count, row.at.stable)
        is_leaving = context.me not in context.entered.bits and context.me in context.survivors
        if is_leaving and epoch < context.forced and row.at.low < row.at.count:
            return min(count, row.at.count)
        earlier = (each for each in context.open_epochs() if each.number < context.entered.number)
        if context.trusted and all(peer.answered for each in earlier for peer in each.bits):
            counts, said = context.counts(row), row.said
            alike = {
                peer: counts[peer] for peer in counts if not (peer in said and row.contradicts(said[peer]))
            }
            count = min(count, context.believed(epoch, alike, 0))
        return min(count, row.at.stable)

    def undrained(self, now: Epoch) -> list[str]:
        """The names for which the closing of the epochs before this one waits."""
        context = self._context
        keys = awaited(context.chain, context.folder.closed, now.number)
        return sorted({context.peers[key].name for key in keys if (key, now.number) not in self.signed})
