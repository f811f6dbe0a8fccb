"""Levels the history from before release 0.6.0, which is in no lane and bears no signature.

A member that has some says so on each connection. Each peer reads its list once, a page at a time, and takes
as `replayed` each broadcast that it lacks and that an honest set has listed. It reports as `missed` any
further ones that an honest set has had. A removed member is read only when `bequests` says so.

A lone holder looks like a liar. So a folder that was not converted also reports, once, what too few say that
they have had, unless an honest set of holders has had less.
"""

import math
import re
from collections.abc import Callable, Iterator
from hashlib import sha256

import msgspec

from rbfoundry.controller.events import Replayed
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import FORMER_BYTES
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.holdings import is_believed
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.outbox import FRAME_BYTES, Link, Peer
from rbfoundry.controller.machine.wire import (
    MAX_ANSWER_BYTES,
    MAX_COUNT,
    NOWHERE,
    AskImported,
    Cursor,
    HasImported,
    ImportedList,
    ImportedPiece,
    Malformed,
    pack,
)

_ID, _VERSION = (
    re.compile("([0-9a-f]{2})+"),
    re.compile("[0-9a-f]+"),
)  # such versions are below all later ones
_SPARE_SIGHTINGS = 1 << 17  # that one peer may add, beyond the number of broadcasts that an honest set has


class _Saved(msgspec.Struct, array_like=True):
    read: dict[bytes, int] = {}  # by key: its total when its list was read to the end
    sightings: dict[bytes, int] = {}  # by key: the broadcasts that it has listed and this member lacked
    reported: int = 0
    certificate: int = 0  # under whose model the lists were judged
    began_empty: bool = False  # the folder had none of this history when it first asked for it
    claimed: int = 0  # the most that any member has said that it has had
    offered: int = 0  # the most that an honest set has said that it has had
    had: dict[bytes, int] = {}  # by key: its total with those that are gone, if this member lacks any of them
    doubted: int = 0  # of those reported, for which it had the word of too few


class _Reading:
    def __init__(self, total: int) -> None:
        self.total = total
        self.cursor = self.page_end = Cursor("", False, 0)
        self.wanted: set[bytes] = set()  # digests on the present page
        self.data = bytearray()
        self.broken_at = -math.inf  # when its connection or its epoch last ended


def _digest(event: Replayed, urgent: bool) -> bytes:
    return sha256(pack((event, urgent))).digest()


class Imported:
    def __init__(self, context: Context, log: Log) -> None:
        self._context, self._log = context, log
        self._saved = rows.read_note(context.store, "levelling", _Saved, _Saved())
        self._readings: dict[Peer, _Reading] = {}
        self._asking: set[Link] = set()
        self._leavers: set[Link] = set()
        self._pages: dict[Link, bytes] = {}  # the one that each is being sent
        self._announced = log.imported_total, 0
        self._is_resumed = self._saved.began_empty  # so its peers must first say again what they have
        self._is_new = self._is_resumed or not context.store.scan(rows.FORMER, limit=1)
        self.is_offered: Callable[[], bool] = bool  # whether a removed member's past is about to come
        self._progressed_at = math.inf  # when it first asked, or last got a broadcast
        has_heard = self._saved.read or (self._may_doubt and self._saved.claimed)
        self._report_at = context.now + context.timing.overdue if has_heard else math.inf

    @property
    def _may_doubt(self) -> bool:
        """Only an upgraded group's first certificate has a number above 1."""
        return self._is_new and self._context.chain.first.number > 1

    def _save(self) -> None:
        rows.write_note(self._context.store, "levelling", self._saved)

    def on_common(self, link: Link) -> None:
        self._break_off(link)
        self._judge_anew()
        if (offer := self._log.imported_offer(self._lacking())).total or offer.gone:
            link.say(offer)

    def on_disconnect(self, link: Link) -> None:
        self._break_off(link)
        self._leavers.discard(link)
        self._pages.pop(link, None)

    def _break_off(self, link: Link) -> None:
        if link in self._asking:
            self._asking.remove(link)
            self._readings[link.peer].broken_at = self._context.now

    def inherit(self, link: Link, total: int) -> None:
        self._asking.discard(link)
        if total:
            self._leavers.add(link)
            self.on_total(link, HasImported(total))

    def _expects(self, link: Link) -> bool:
        return link in self._asking and (link.common or link in self._leavers)

    def is_reading(self, link: Link) -> bool:
        """Meanwhile the peer shows this member as `behind`, so that the operator keeps the holders."""
        return link in self._asking

    def on_ask(self, link: Link, ask: AskImported) -> None:
        if ask.offset is None:
            end, events = self._log.imported_page(ask.after)
            listed = [(bytes.fromhex(each.id)[:FORMER_BYTES], _digest(each, end.urgent)) for each in events]
            link.say(ImportedList(end, listed))
            return
        if not ask.offset:
            self._pages[link] = pack(self._log.imported_page(ask.after)[1])
        page = self._pages.pop(link, b"")
        link.say(ImportedPiece(len(page), page[ask.offset : ask.offset + FRAME_BYTES]))
        if ask.offset + FRAME_BYTES < len(page):
            self._pages[link] = page

    def on_total(self, link: Link, message: HasImported) -> None:
        self._judge_anew()
        if link.peer.bit and message.total > self._saved.claimed:
            self._saved.claimed = message.total
            self._save()
        self._note_gone(link.peer, message)
        if self._may_doubt:
            self._report_soon()
        reading = self._readings.get(link.peer)
        if reading is None or (reading.total != message.total and link not in self._asking):
            self._readings[link.peer] = _Reading(message.total)
        is_real = self._honest_total(self._claims()) > 0
        for peer, reading in self._readings.items():
            is_unread = self._saved.read.get(peer.key) != reading.total
            is_heard = peer.link and (peer.link in self._leavers or (peer.link.common and is_real))
            if is_unread and peer.link and is_heard and peer.link not in self._asking:
                self._asking.add(peer.link)
                if self._is_new and self._saved.offered < self._honest_total():
                    self._saved.began_empty, self._saved.offered = True, self._honest_total()
                    self._save()
                self._context.levels_changed = True
                self._progressed_at = min(self._progressed_at, self._context.now)
                peer.link.say(AskImported(reading.cursor))

    def _note_gone(self, peer: Peer, message: HasImported) -> None:
        """Level members' counts may differ, so only an id shows a lack. Release 0.1.0 kept none."""
        log = self._log
        if (self._is_new and message.gone) or not all(
            log.may_have_delivered((origin, urgent), id) or log.has_earlier(origin, id)
            for origin, urgent, id in message.last_gone
        ):
            self._saved.had[peer.key] = max(message.total + message.gone, self._saved.had.get(peer.key, 0))
            self._save()
            self._report_soon()

    def _report_soon(self) -> None:
        self._report_at = min(self._report_at, self._context.now + self._context.timing.overdue)

    def _judge_anew(self) -> None:
        """Those who have listed a broadcast may be an honest set under the next certificate."""
        context, saved = self._context, self._saved
        if saved.certificate != context.running.id[0]:
            saved.certificate = context.running.id[0]
            if context.store.scan(rows.SIGHTED, limit=1):
                saved.read = {}
                for peer, reading in self._readings.items():
                    if peer.link not in self._asking:
                        self._readings[peer] = _Reading(reading.total)

    @property
    def needs_witnesses(self) -> bool:
        """Whether this member joined later, and too few stand behind what some member says that it has.

        A total counts only while its lists may still come, since its members may lie or have been removed.
        """
        context, has = self._context, self._log.imported_total + self._log.gone_total
        if any(link.common for link in self._asking):
            totals = {key: total for key, total in self._totals().items() if context.peers[key].bit}
            has = max(has, self._honest_total(totals))
        return self._is_new and context.joined > context.chain.first.number and has < self._saved.claimed

    @property
    def is_unfinished(self) -> bool:
        """Whether a new folder has been offered more than it has since fetched or reported."""
        return self._log.imported_total + self._saved.reported < self._saved.offered

    def await_turn(self, lane: Lane) -> Iterator[bool]:
        """A step of a delivery: on a new folder, a lane's first comes after its origin's old broadcasts."""
        while self._is_new and lane.state.delivered == NOWHERE and self._is_coming(lane):
            lane.wake(self._context.now + self._context.timing.retry)
            yield True

    def _is_coming(self, lane: Lane) -> bool:
        """Sources that may all be liars are waited for only while they supply some.

        One that has gone may be dead, so it gets only a while once a quorum is in reach.
        """
        context, timing = self._context, self._context.timing
        if self.is_offered() or (self._is_resumed and not context.heard):
            return True
        if self._log.imported_total >= self._honest_total():
            return False
        sources = [
            peer
            for peer, reading in self._readings.items()
            if reading.cursor[:2] <= (lane.name, lane.urgent)
            and self._saved.read.get(peer.key) != reading.total
            and (
                peer.link in self._asking
                or context.now < max(reading.broken_at, context.quorum_since) + timing.overdue
            )
        ]
        is_moving = bool(sources) and context.now < self._progressed_at + timing.stall
        return is_moving or context.running.quorums.is_honest(sum(peer.bit for peer in sources))

    def _totals(self) -> dict[bytes, int]:
        """By key. A removed member may have stopped since its list was read."""
        return self._saved.read | {peer.key: each.total for peer, each in self._readings.items()}

    def _claims(self) -> dict[bytes, int]:
        """The same, with those that are gone."""
        return {key: max(total, self._saved.had.get(key, 0)) for key, total in self._totals().items()}

    def _honest_total(self, totals: dict[bytes, int] | None = None) -> int:
        """The most broadcasts that an honest set has had."""
        context, peers = self._context, []
        totals = self._totals() if totals is None else totals
        for key in sorted(totals, key=totals.__getitem__, reverse=True):
            peers.append(context.peers[key])
            if is_believed(context, peers):
                return totals[key]
        return 0

    def _unattested(self) -> int:
        """How many more some peer says that it has had, unless an honest set of holders has had less."""
        context, saved, log, claims = self._context, self._saved, self._log, self._claims()
        attested = self._honest_total(claims)
        if is_believed(context, [context.peers[key] for key, claim in claims.items() if claim <= attested]):
            return 0
        known = max(attested, saved.offered, log.imported_total + log.gone_total)
        return max(known, saved.claimed, *claims.values()) - known

    def _lacking(self) -> int:
        """How many more an honest set has had, of those whose lists have been read, and those it doubts."""
        saved, log = self._saved, self._log
        had = {key: max(total, saved.had.get(key, 0) - log.gone_total) for key, total in saved.read.items()}
        doubted = saved.doubted and min(saved.doubted, self._unattested())
        return min(max(self._honest_total(had) - log.imported_total, 0) + doubted, MAX_COUNT - log.gone_total)

    def on_list(self, link: Link, page: ImportedList) -> None:
        if not self._expects(link):
            return
        context, reading = self._context, self._readings[link.peer]
        for lane in context.lanes.values():
            if lane.tasks:  # it may be waiting for its turn
                lane.stir()
        lacking = (digest for id, digest in page.listed if not self._log.has_earlier(page.end.origin, id))
        reading.wanted = {digest for digest in lacking if self._is_attested(link.peer, digest)}
        reading.page_end, reading.data = page.end, bytearray()
        if reading.wanted:
            # The peer may get broadcasts of an earlier lane meanwhile, and then announces a new total.
            reading.cursor = max(reading.cursor, page.end._replace(number=0))
            link.say(AskImported(reading.cursor, 0))
        elif page.listed:
            self._turn_page(link, reading)
        else:
            self._asking.discard(link)
            self._saved.read[link.peer.key] = reading.total
            context.levels_changed = True
            self._report_soon()
            if link in self._leavers:
                self._offer_inherited()
        self._save()

    def _offer_inherited(self) -> None:
        """Before the peers hear that the removed member has been taken, or they would seem to have it all."""
        total, lacking = self._announced
        if self._log.imported_total > total:
            offer = self._log.imported_offer(min(lacking, self._lacking()))
            for link in self._context.common_links():
                link.say(offer)

    def _turn_page(self, link: Link, reading: _Reading) -> None:
        reading.cursor, reading.data = reading.page_end, bytearray()
        link.say(AskImported(reading.cursor))

    def _is_attested(self, peer: Peer, digest: bytes) -> bool:
        context, sightings = self._context, self._saved.sightings
        keys = int.from_bytes(context.store.get(rows.SIGHTED + digest) or b"")
        if (
            not keys >> peer.number & 1
            and sightings.get(peer.key, 0) < self._honest_total() + _SPARE_SIGHTINGS
        ):
            keys |= 1 << peer.number
            sightings[peer.key] = sightings.get(peer.key, 0) + 1
            context.store.put(rows.SIGHTED + digest, keys.to_bytes(keys.bit_length() // 8 + 1))
        return is_believed(context, [each for each in context.peers.values() if keys >> each.number & 1])

    def on_piece(self, link: Link, piece: ImportedPiece) -> None:
        if not self._expects(link):
            return
        context, log, reading = self._context, self._log, self._readings[link.peer]
        reading.data += piece.data
        if len(reading.data) < min(piece.length, MAX_ANSWER_BYTES):
            link.say(AskImported(reading.cursor, len(reading.data)))
            return
        try:
            events = msgspec.msgpack.decode(bytes(reading.data), type=list[Replayed])
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise Malformed("a page of history that cannot be read") from None
        for event in events:
            digest = _digest(event, reading.page_end.urgent)
            if not (_ID.fullmatch(event.id) and _VERSION.fullmatch(event.version)):
                raise Malformed("a broadcast that no earlier release can have delivered")
            if digest in reading.wanted and not log.has_earlier(event.origin, bytes.fromhex(event.id)):
                log.add_earlier(event, reading.page_end.urgent)
                context.store.put(rows.SIGHTED + digest, None)
                self._progressed_at, self._report_at = context.now, context.now + context.timing.overdue
        self._turn_page(link, reading)

    def advance(self) -> None:
        """Once nothing more is arriving. A broadcast that it has reported may still come later."""
        context, saved, total = self._context, self._saved, self._log.imported_total
        if self._report_at == math.inf:
            return
        if context.now < (due := max(self._report_at, context.quorum_since + context.timing.overdue)):
            context.wake(due)
            return
        self._judge_anew()
        if self._may_doubt and not saved.doubted:
            saved.doubted = self._unattested()
        self._report_at, lacking = math.inf, self._lacking()
        if (total, lacking) != self._announced:
            self._announced = total, lacking
            for link in context.common_links():
                link.say(self._log.imported_offer(lacking))
        if (count := lacking - saved.reported) > 0:
            self._log.add_missed_earlier(count)
            context.alarm(f"{count:,} broadcasts from before the upgrade are gone from its peers")
            saved.reported += count
            self._save()
