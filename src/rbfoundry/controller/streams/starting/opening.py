"""Rule 1: each process signs a stream of its own, so no folder, however old, can sign one slot twice.

This module also decides when a folder that began empty may vote.
"""

import math
from collections import Counter
from collections.abc import Callable

import msgspec

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.batches import order_of, sign_stream
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import Epoch
from rbfoundry.controller.streams.listing import Listing
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.reading.log import read_note
from rbfoundry.controller.streams.rows import Folder
from rbfoundry.controller.streams.starting.witnesses import Witnesses
from rbfoundry.controller.streams.state import StreamState
from rbfoundry.controller.streams.wire import MAX_COUNT, NONCE_BYTES, NOWHERE, Stream
from rbfoundry.core.errors import InputError

CONVERTED = "converted"  # The note of an earlier release's folder, which explains why its name has no past.
_FIRST_PAUSE = 0.05  # seconds
MOST_REOPENINGS = 8  # for the blank folders of one peer, which may be Byzantine


def has_run_on(store: Store, fingerprint: str) -> bool:
    """Whether the folder's last start was in this place, so that it is not known to be a copy."""
    data = store.get(rows.FOLDER)
    return data is not None and msgspec.msgpack.decode(data, type=Folder).fingerprint == fingerprint


def is_a_copy(store: Store, fingerprint: str) -> bool:
    return store.get(rows.FOLDER) is not None and not has_run_on(store, fingerprint)


def open_folder(store: Store, key: bytes, chain: Chain, world: Surroundings, first_start: bool) -> Folder:
    """A member whose key has been replaced may go on with its old folder."""
    if (name := chain.name_of(key)) is None:
        raise InputError(f"this key is in no epoch of group {chain.latest.name}: expected a member's key")
    joined = {one.key: each.number for each in reversed([*chain]) for one in each.members if one.name == name}
    data = store.get(rows.FOLDER)
    folder = msgspec.msgpack.decode(data, type=Folder) if data else Folder(key, joined[key])
    if first_start and data:
        raise InputError(
            "this is not a first start, because the data folder has been used: leave that option out"
        )
    if joined.get(folder.key, MAX_COUNT) > joined[key]:
        raise InputError(
            f"the data folder belongs to another key, of {chain.name_of(folder.key)}: "
            f"expected the folder of {name}, or an empty one"
        )
    is_new_name = first_start and joined[key] == min(joined.values())
    if not is_new_name and not has_run_on(store, world.fingerprint):
        folder.blank = world.random_bytes(NONCE_BYTES)
        folder.is_copy = data is not None
    if folder.key != key:
        if any(joined[folder.key] < number < joined[key] for number in joined.values()):
            folder.since = joined[key]  # Some key in between has voted from another folder.
        folder.key, folder.drained = key, 0
    folder.fingerprint = world.fingerprint
    return folder


class Opening:
    """`on_rival` is called when a peer shows that another folder has run under this member's key.

    It is told whether that folder's stream is the highest so far.
    """

    def __init__(
        self, context: Context, listing: Listing, witnesses: Witnesses, on_rival: Callable[[bool], None]
    ) -> None:
        self._context, self._listing, self._on_rival = context, listing, on_rival
        self._witnesses = witnesses
        self.stream: StreamState | None = None
        self.is_listed = False  # by a quorum, so that it may be signed in
        self.is_wanted = True  # though nothing waits to be sent. Two copies of a key would race for ever.
        self._attested_in = 0  # the epoch
        self.must_settle = False  # no peer is awaited, so it needs a stream above all earlier ones
        self._known_at_start = context.folder.known
        self._open_at = -math.inf  # Two copies of a key outrank each other ever more slowly.
        self._opened_at = self._pause = 0.0
        self._reopenings: Counter[Peer] = Counter()
        self.is_put_off = False  # It needs a new stream for a blank folder, once no broadcast is overtaken.
        self._unasked_at = -math.inf  # Until then it opens a stream only for a broadcast.
        if pause := listing.pause_for_own():
            self._unasked_at = context.now + pause
            context.alarm(f"this member keeps restarting, so it waits {pause:.0f} s or for a broadcast")

    def on_shown(self, stream: StreamState) -> None:
        """Some peer lists this stream of the member's own name."""
        context, folder = self._context, self._context.folder
        context.must_review = True
        was_mine = stream.epoch < folder.closed and any(each in folder.starts for each in stream.signed.met)
        if not (stream.mine or was_mine):  # A closing deletes its own empty streams too.
            # One of its own may be older than the starts that it remembers. A restore loses higher ones.
            if stream.epoch >= folder.closed or stream.order[:2] > self._known_at_start:
                self._on_rival(stream.order > folder.rival)
            folder.rival = max(folder.rival, stream.order)

    def attest(self) -> None:
        self._witnesses.is_waived = True
        self._attested_in = self._context.entered.number

    @property
    def is_attested(self) -> bool:
        """Whether its streams need no strong set. That ends with the epoch, or if another folder ends one."""
        return self._attested_in == self._context.entered.number

    def advance(self) -> None:
        context, folder = self._context, self._context.folder
        if folder.blank:
            self._find_no_past()
        if context.now < self._open_at:
            context.wake(self._open_at)
        elif self._open_at > -math.inf:
            self._open_at, context.must_review = -math.inf, True
        if context.now < self._unasked_at:
            context.wake(self._unasked_at)
        elif self._unasked_at > -math.inf:
            self._unasked_at, context.must_review = -math.inf, True

    @property
    def is_unheard(self) -> bool:
        """Whether the folder began empty or as a copy, and has yet to catch up with some peer."""
        return bool(self._context.folder.blank) or self._context.folder.is_new

    def review(self, has_waiting: bool, is_overtaken: bool) -> bool:
        """Returns whether the running stream has changed.

        `is_overtaken` says that a broadcast waits which only the running stream can take in its order.
        """
        context, folder, before = self._context, self._context.folder, self.stream
        last, self.is_put_off = context.chain.last_with(context.me.key).number, False
        home, is_member = context.epochs[min(last, context.entered.number)], context.entered.number <= last
        if not is_member:  # It may never get the protocols of its last epoch, and still be needed before.
            own = [
                each
                for each in context.open_epochs()
                if each.bundle and context.me.key in each.certificate.index
            ]
            home = own[-1] if own else home
            last = home.number
        past = max(self._known_at_start, folder.rival[:2] if folder.rival.epoch <= last else (0, 0))
        self.must_settle = folder.settled <= self._known_at_start and not self._witnesses.awaited()
        is_unknown = folder.known[0] < home.number or (self.must_settle and folder.known <= past)
        if stream := self.stream:
            is_spent = not is_unknown or stream.epoch < last
            has_ended = self._has_ended(stream, is_overtaken) if is_member else is_spent
            if has_ended or (self.must_settle and stream.order[:2] <= past):
                if self.is_listed and stream.order < folder.rival:
                    self._attested_in = 0
                self.stream, self.is_listed = None, False
        if is_member:
            is_needed = (is_unknown or self.is_wanted or has_waiting) and folder.rival.epoch <= home.number
        else:  # It sends nothing, but may not vote until a quorum knows it.
            is_needed = is_unknown and home.number >= folder.closed
        is_ready = (
            home.bundle and home.number <= folder.agreed and home.is_quorum(home.mask(context.answered()))
        )
        is_due = context.now >= self._open_at and (has_waiting or context.now >= self._unasked_at)
        if self.stream is None and is_needed and is_ready and is_due:
            self._open(home)
        if self.stream and home.is_quorum(home.mask(context.listers(self.stream))):
            self.is_listed, self.is_wanted = True, False
            if folder.known < self.stream.order[:2]:
                folder.known = self.stream.order[:2]
                context.recount_all()
        if self.must_settle and folder.known > past:
            folder.settled, folder.blank = folder.known, b""
            folder.is_new = self.must_settle = False
            context.recount_all()
        return self.stream is not before

    def _find_no_past(self) -> None:
        """A name votes only once a quorum lists a stream of it, which any strong set would then show."""
        context, folder, now = self._context, self._context.folder, self._context.entered
        epochs = [each for each in context.open_epochs() if each is now or context.me in each.bits]
        heard = [context.me, *self._witnesses.heard]
        if (
            folder.rival == NOWHERE.order
            and not folder.is_copy
            and all(each.is_strong(each.mask(heard) | each.vacant) for each in epochs)
        ):
            folder.blank, folder.is_new = b"", not read_note(context.store, CONVERTED, bool, False)
            context.recount_all()

    def _has_ended(self, stream: StreamState, is_overtaken: bool) -> bool:
        folder, now = self._context.folder, self._context.entered
        # Byzantine members can feign a blank folder, and then be missing from the next stream's strong set.
        can_rank_anew = all(epoch.has_strong_quorums for epoch in self._context.open_epochs())
        unnamed = [
            peer
            for peer, blank in self._blanks().items()
            if blank not in stream.signed.blanks and self._reopenings[peer] < MOST_REOPENINGS
            if can_rank_anew or not stream.ranked
        ]
        self.is_put_off = is_overtaken and bool(unnamed)
        unnamed = [] if self.is_put_off else unnamed
        self._reopenings.update(unnamed)
        is_usurped = any(row.at.low > row.at.signed for row in stream.rows)  # It has skipped a thief's slots.
        if stream.epoch < now.number or stream.signed.bundle != now.bundle or unnamed or is_usurped:
            self.is_wanted = True
            return True
        if stream.order < folder.rival:
            self._open_at = self._opened_at + self._pause
            self._pause = min(2 * self._pause + _FIRST_PAUSE, self._context.timing.heartbeat)
        return stream.order < folder.rival

    def _blanks(self) -> dict[Peer, bytes]:
        """Under crash faults nobody abstains, so no stream needs to name them."""
        context = self._context
        if not context.entered.has_liars:
            return {}
        seated = context.entered.bits
        return {peer: peer.standing.blank for peer in seated if peer.standing and peer.standing.blank}

    def _open(self, epoch: Epoch) -> None:
        context, folder = self._context, self._context.folder
        self._opened_at = context.now
        self._listing.charge_own()
        known = [folder.rival, *context.lanes[context.me.name][0].rows]
        rank = 1 + max((order.rank for order in known if order.epoch == epoch.number), default=0)
        if rank > MAX_COUNT:
            context.alarm_once("a stolen copy of this member's key has used up its ranks: replace the key")
            return
        blanks = tuple(filter(None, [folder.blank, *self._blanks().values()]))
        heard = Counter(id for peer in epoch.bits if peer.standing for id in peer.standing.met)
        own = (folder.met[name] for name in epoch.certificate.names if name in folder.met)
        met = tuple(dict.fromkeys([*own, *(id for id, _ in heard.most_common(epoch.certificate.n))]))
        nonce = context.world.random_bytes(NONCE_BYTES)
        unsigned = Stream(context.me.key, epoch.number, rank, nonce, epoch.bundle, blanks, met)
        signed = sign_stream(context.keys, context.group, unsigned)
        stream = self.stream = context.add_stream(signed, order_of(context.group, signed))
        stream.mine = True
        self._listing.add(stream)
