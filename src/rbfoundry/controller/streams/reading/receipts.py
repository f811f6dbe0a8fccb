"""Shows that a command is new to a member, although it was signed before that member's start.

No folder can tell whether a lost run has handed a batch over. So a member hands a command over only once a
quorum has saved its *receipt*, which says how far it has got in each lane. Each connection hands the receipt
back, and a command beyond all that enough peers hand back is new. A receipt has a tag that only its member
can make, so a Byzantine peer can withhold it, but not raise it.

A peer is a *witness* once it has saved a *whole* receipt, which covers all earlier runs. So no peer speaks
for the time before its disk was replaced, or for a release that left no receipts. A witness is *sure* if its
present process has saved one, since it then cannot be on an image that lacks any.
"""

import hmac
import math
from collections.abc import Callable
from hashlib import blake2s

import msgspec
from msgspec.structs import astuple, replace

from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import Epoch
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import MAX_COUNT, NOWHERE, Deposit, Kept, Place, Receipt, pack

Places = dict[Lane, Place]


def _tag(secret: bytes, receipt: Receipt) -> bytes:
    return blake2s(pack(astuple(receipt)[:-1]), key=secret, digest_size=16, person=b"receipt").digest()


class Receipts:
    """`on_lost_run` is called when a peer shows that commands were handed over which this folder lacks."""

    def __init__(self, context: Context, is_first: bool, on_lost_run: Callable[[], None]) -> None:
        self._context, self._on_lost_run, self._is_whole = context, on_lost_run, is_first
        self.places: Places = {}  # It is replaced and never changed, so that a deposit can refer to it.
        self._past: Places = {}  # the same without this process's commands
        self._since = context.folder.since
        self._heard: dict[Peer, Kept] = {}
        self._patient_until = math.inf
        self._sent: dict[Link, tuple[Places, bool] | None] = {}  # for the links that have handed back
        self._saved: dict[Peer, Places] = {}
        self._unanswered: set[Link] = set()
        self._waiting: dict[Row, None] = {}
        self._has_news = False
        if data := context.store.get(rows.RECEIPT):
            self._take_in(msgspec.msgpack.decode(data, type=Receipt), context.chain.latest.number)

    # What earlier runs have handed over.

    def on_kept(self, link: Link, kept: Kept) -> None:
        context, receipt = self._context, kept.receipt
        if link in self._sent:
            return
        self._sent[link], self._has_news = None, True
        if receipt and receipt.process == context.folder.met[context.me.name]:
            return
        self._heard.setdefault(link.peer, replace(kept, receipt=None))
        if receipt and self._take_in(receipt, self._last_epoch_of(receipt)):
            self._on_lost_run()
            self._write()

    def _last_epoch_of(self, receipt: Receipt) -> int:
        """An earlier key may have been stolen, so its tags count only in its own epochs."""
        context = self._context
        for key, secret in context.folder.secrets.items():
            if hmac.compare_digest(receipt.tag, _tag(secret, receipt)):
                return context.chain.last_with(key).number
        return -1

    def _take_in(self, receipt: Receipt, last_epoch: int) -> bool:
        """Returns whether the folder lacked some of it."""
        context, before = self._context, self.places
        self._since = max(self._since, min(receipt.since, last_epoch))
        for name, urgent, place in receipt.places:
            epoch = place.order.epoch
            if name in context.lanes and epoch <= last_epoch and context.has_stayed(name, epoch):
                lane = context.lanes[name][urgent]
                self._past[lane] = max(self._past.get(lane, NOWHERE), place)
                self._raise(lane, place)
        return self.places is not before

    def is_new(self, row: Row, slot: int) -> bool | None:
        """None while more witnesses may come. A process waits for them once, and only for a moment."""
        context, stream = self._context, row.stream
        if stream.epoch < self._since or row.place(slot) < self._past.get(row.lane, NOWHERE):
            return False
        if any(stream.name not in each.names for each in context.chain.after(stream.epoch)):
            return False  # Receipts drop a name that has been removed.
        if stream.name == context.me.name and context.epochs[stream.epoch].has_brief_quorums:
            return False  # It may have been a quorum alone.
        if self._knows_past(stream.epoch):
            return True
        if self._has_waited():
            return False
        self._waiting[row] = None
        context.mark_dirty_at(row, self._patient_until)
        return None

    def _knows_past(self, since: int) -> bool:
        return all(self._is_witnessed(each) for each in self._context.epochs.values() if each.number >= since)

    def _is_witnessed(self, epoch: Epoch) -> bool:
        """Whether each quorum of the epoch has a witness that has neither lied nor forgotten."""
        context = self._context
        witnesses = [context.me, *(peer for peer, kept in self._heard.items() if kept.is_whole)]
        sure = [peer for peer, kept in self._heard.items() if kept.is_sure]
        if epoch.number < context.folder.closed:
            return not epoch.has_brief_quorums and self._is_witnessed_still(epoch, witnesses, sure)
        if epoch.is_strong(epoch.mask(witnesses)) and not epoch.has_brief_quorums:
            return True
        rest = epoch.everyone & ~epoch.mask(sure)
        return not epoch.has_liars and (rest == epoch.mask([context.me]) or not epoch.is_quorum(rest))

    def _is_witnessed_still(self, closed: Epoch, witnesses: list[Peer], sure: list[Peer]) -> bool:
        """A closed epoch's model may no longer hold. So the present one says which witnesses may fail."""
        context, now = self._context, self._context.entered
        names = {peer.name for peer in witnesses}
        if names.issuperset(closed.certificate.names):
            return True
        if not any(each.has_liars for each in context.epochs.values() if each.number >= closed.number):
            rest = closed.everyone & ~closed.mask_of({peer.name for peer in sure if peer in now.bits})
            if not closed.is_quorum(rest):
                return True
        stayed = {peer.name for peer in witnesses if peer in now.bits}.intersection(closed.certificate.names)
        return not (closed.may_fail_before(now, stayed) or now.may_fail_before(closed, stayed))

    def _has_waited(self) -> bool:
        context = self._context
        unheard = (
            peer for peer in context.entered.bits if peer not in self._heard and peer is not context.me
        )
        return context.now >= self._patient_until or all(peer.saves_nothing for peer in unheard)

    # What this process hands over.

    def is_saved(self, row: Row, slot: int) -> bool:
        """Whether a quorum has a receipt for the slot. If not, it writes one for the whole row."""
        context, lane, place = self._context, row.lane, row.place(slot)
        if not context.has_stayed(lane.name, row.stream.epoch):
            return True
        epoch = context.epochs[max(row.stream.epoch, context.folder.closed)]
        if self.places.get(lane, NOWHERE) <= place:
            # Where no answer is awaited the place is exact, so that a witness can compare it with its own.
            is_alone = context.is_saved_by(epoch, ())
            self._raise(lane, row.place(slot + 1 if is_alone else row.at.count))
            self._write()
        savers = (peer for peer, places in self._saved.items() if places.get(lane, NOWHERE) > place)
        if context.is_saved_by(epoch, savers):
            return True
        self._waiting[row] = None
        return False

    def _raise(self, lane: Lane, place: Place) -> None:
        if place > self.places.get(lane, NOWHERE):
            self.places, self._has_news = self.places | {lane: place}, True

    def _receipt(self) -> Receipt:
        context, folder = self._context, self._context.folder
        places = [
            (lane.name, lane.urgent, place)
            for lane, place in self.places.items()
            if context.has_stayed(lane.name, place.order.epoch)
        ]
        receipt = Receipt(folder.met[context.me.name], self._since, places)
        return replace(receipt, tag=_tag(folder.secrets[context.me.key], receipt))

    def _write(self) -> None:
        self._context.store.put(rows.RECEIPT, pack(self._receipt()))

    def on_deposited(self, link: Link) -> None:
        if link in self._unanswered and (sent := self._sent[link]):
            self._unanswered.remove(link)
            self._saved[link.peer], self._has_news = sent[0], True

    def on_disconnect(self, link: Link) -> None:
        self._sent.pop(link, None)
        self._unanswered.discard(link)

    def advance(self, is_reviewed: bool, is_admitted: bool) -> None:
        """Each link has one deposit under way at most, so a silent peer costs nothing."""
        context = self._context
        if not (is_reviewed or self._has_news or (is_admitted and not self._is_whole)):
            return
        if self._patient_until == math.inf and context.hears_a_quorum():
            self._patient_until = context.now + context.timing.stall
        if not self._is_whole:
            self._become_whole(is_admitted)
        if is_reviewed or self._has_news:
            context.dirty, self._waiting = context.dirty | self._waiting, {}
        self._has_news, deposit = False, None
        for link, sent in self._sent.items():
            is_due = sent != (self.places, self._is_whole) and (self._is_whole or self.places)
            if is_due and link not in self._unanswered:
                link.say(deposit := deposit or Deposit(self._receipt(), self._is_whole))
                self._sent[link] = self.places, self._is_whole
                self._unanswered.add(link)

    def _become_whole(self, is_admitted: bool) -> None:
        """Without enough witnesses, an earlier run may have handed over all that a strong set shows."""
        context = self._context
        if self._knows_past(min(self._since, context.folder.closed)):
            self._is_whole = True
        elif self._has_waited() and self._knows_past(context.folder.closed):
            # Its witnesses will speak for the closed epochs too, so it tells them which it knows nothing of.
            self._since = next(each for each in range(self._since, MAX_COUNT) if self._knows_past(each))
            self._is_whole = True
            self._write()
        elif is_admitted and self._has_waited():
            self._is_whole = True
            for row in (row for stream in context.streams.values() if stream.listed for row in stream.rows):
                if count := max(row.at.held, context.sure_count(row, counts_absent=True)):
                    self._raise(row.lane, row.place(count))
            self._write()
        elif is_admitted:
            context.wake(self._patient_until)
