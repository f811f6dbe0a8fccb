"""Tells peers how far this node's log has got, and fills the gaps that restarts and dropped backlogs leave.

A node that knows of no loss never asks for anything: inside the model the protocol alone does the work.
One that does asks for what its peers report, and takes a value once enough of them have taken it.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice

from rbfoundry.controller.config import Config
from rbfoundry.controller.doubt import Doubt
from rbfoundry.controller.history import History, StreamRow
from rbfoundry.controller.instances import Instances, Stream
from rbfoundry.controller.links import Links
from rbfoundry.controller.order import Counts, Order
from rbfoundry.controller.scratch import Scratch
from rbfoundry.controller.wire import (
    FRAME_BYTES,
    FRAME_ITEMS,
    Ask,
    Piece,
    Progress,
    Section,
    Want,
    Witness,
    piece,
    read_head,
)

_WITNESS = -1  # counted in an instance like a message type that no rule tests
_PAGE = 128  # streams in one report
_MAX_RANGES = 1024  # streams that one peer is being served at a time
_SERVED_A_TICK = 1024  # values, for one peer
_ASK_AGAIN_SECONDS = 5.0
_UNKNOWN = StreamRow(0, b"", 0, 0, 0)


@dataclass
class _Peer:
    listed: int | None = 0  # the last row that a full report has reached, or None when that is done
    page: tuple[int, Progress] | None = None  # of that report, and the commit that it waits for
    ask: bool = False
    heard: dict[bytes, int] = field(default_factory=dict)  # where it has been ahead, since the last tick
    owed: dict[bytes, tuple[int, int]] = field(default_factory=dict)  # stream id -> (start, stop)
    served: dict[bytes, int] = field(default_factory=dict)


class CatchUp:
    def __init__(
        self,
        config: Config,
        history: History,
        scratch: Scratch,
        instances: Instances,
        order: Order,
        links: Links,
        doubt: Doubt,
        send: Callable[[int, Section | Piece], None],
    ) -> None:
        self.wanted = False
        self._ask_again = False
        self._asked_at = -_ASK_AGAIN_SECONDS
        self._config, self._history, self._instances, self._doubt = config, history, instances, doubt
        self._scratch, self._order, self._links, self._send = scratch, order, links, send
        self._reports: Counter[int] = Counter()  # how many streams each peer has in the scratch file
        self._peers = {peer: _Peer() for peer in config.peers}
        self._unreported: Counts = {}

    @property
    def busy(self) -> bool:
        peers = (self._peers[peer] for peer in self._links.connected())
        return bool(self._unreported) or any(
            p.listed is not None or p.page or p.ask or p.heard or p.owed for p in peers
        )

    def on_connect(self, peer: int) -> None:
        self._peers[peer] = _Peer(ask=self.wanted and not self._config.liars)

    def on_loss(self) -> None:
        if not self.wanted:
            self.ask_everyone()

    def on_gap(self, peer: int) -> None:
        """What it reported or served may be among the lost frames."""
        self.on_loss()
        self._peers[peer].ask = True

    def on_discard(self) -> None:
        """This node dropped something at one of its limits, which peers may think they have served."""
        self._ask_again = True

    def ask_everyone(self) -> None:
        self.wanted = True
        for peer in self._peers.values():
            peer.ask = True

    def on_durable(self, counts: Counts) -> None:
        self._unreported.update(counts)
        for peer, state in self._peers.items():
            if state.page and state.page[0] <= self._history.commits:
                self._send(peer, state.page[1])
                state.page = None

    def on_ask(self, peer: int) -> None:
        self._peers[peer] = _Peer(ask=self._peers[peer].ask, heard=self._peers[peer].heard)
        if not self._config.liars:
            self.on_loss()  # the peer will trust a single witness, so this node must follow it if it does

    def on_progress(self, peer: int, progress: Progress) -> None:
        heard = self._peers[peer].heard
        for stream, _, count in progress.items if self.wanted else ():
            known = self._known(stream)
            if count <= known.delivered:
                continue
            if known.taken or self._reports[peer] < self._config.limits.undecided_values:
                self._reports[peer] += self._scratch.report(stream, peer, count)
            else:
                self.on_discard()
            if count > known.taken:
                heard[stream] = count
            if known.delivered < known.taken:
                self._order.on_report(self._instances.stream(known.name))
        if len(heard) > FRAME_ITEMS:
            self._want(peer)

    def _known(self, stream: bytes) -> Stream | StreamRow:
        return self._instances.by_id.get(stream) or self._history.stream(stream) or _UNKNOWN

    def on_want(self, peer: int, want: Want) -> None:
        state = self._peers[peer]
        for stream, start, stop in want.items:
            if len(state.owed) >= _MAX_RANGES and stream not in state.owed:
                state.listed = 0  # it will be told again, and ask again
            else:
                state.owed[stream] = max(start, state.served.get(stream, 0)), stop

    def on_witness(self, peer: int, witness: Witness) -> None:
        if not self.wanted:
            return
        stream = self._instances.stream(witness.stream)
        if witness.floor > stream.taken:
            stream.peer_floors[peer] = witness.floor
            floors = sorted(stream.peer_floors.values(), reverse=True)[self._config.liars :]
            if floors and floors[0] > stream.taken:
                self._order.skip(stream, floors[0])
        for seq, value in witness.items:
            if seq < stream.taken:
                continue
            instance = self._instances.open(stream, seq, peer)
            index = self._instances.index(stream, instance, value, peer) if instance else None
            if instance is None or index is None:
                self.on_discard()
                continue
            instance.receive(peer, _WITNESS, index)
            if instance.received[_WITNESS, index].bit_count() > self._config.liars:
                self._order.decide(stream, seq, instance, value)
                self._instances.drop_if_done(stream, seq, instance)

    def tick(self, now: float, mark: bytes) -> None:
        if self._ask_again and now > self._asked_at + _ASK_AGAIN_SECONDS:
            self._ask_again, self._asked_at = False, now
            self.ask_everyone()
        news = [(stream, origin, count) for stream, (origin, count) in self._unreported.items()]
        self._unreported = {}
        pages = [
            piece(Progress(news[start : start + _PAGE], mark, False)) for start in range(0, len(news), _PAGE)
        ]
        for peer in self._links.connected():
            state = self._peers[peer]
            if state.ask:
                state.ask = False
                self._send(peer, Ask())
            for page in pages:
                self._send(peer, page)
            if state.heard:
                self._want(peer)
            if state.owed:
                self._serve(peer)
            elif state.listed is not None and state.page is None:
                # Origins drop what is reported, so it must be on disk first.
                rows = self._history.streams_after(state.listed, _PAGE)
                state.listed = rows[-1][0] if len(rows) == _PAGE else None
                listing = Progress([row[1:] for row in rows], mark, complete=state.listed is None)
                state.page, self._history.dirty = (self._history.commits + 1, listing), True

    def _want(self, peer: int) -> None:
        heard, self._peers[peer].heard = self._peers[peer].heard, {}
        ranges = [(stream, self._known(stream).taken, count) for stream, count in heard.items()]
        lacking = [(stream, start, stop) for stream, start, stop in ranges if start < stop]
        for first in range(0, len(lacking), _PAGE):
            self._send(peer, Want(lacking[first : first + _PAGE]))

    def _serve(self, peer: int) -> None:
        state, outbox = self._peers[peer], self._links.by_peer[peer].outbox
        limits, allowance = self._config.limits, _SERVED_A_TICK
        room = min(limits.link_memory_bytes, limits.backlog_bytes) // 2 - outbox.backlog_bytes
        while state.owed and room > 0 and allowance > 0:
            allowance -= 4  # for the look-up
            stream = next(iter(state.owed))
            start, stop = state.owed.pop(stream)
            saved = self._history.stream(stream)
            if saved is None or start >= min(stop, saved.taken):
                continue
            values = self._frame_of_values(saved.row, max(start, saved.floor), stop, min(room, FRAME_BYTES))
            if values:
                self._doubt.on_send(read_head(saved.name).origin, max(value for _, value in values))
            self._send(peer, Witness(saved.name, values, saved.floor))
            room -= sum(len(value) for _, value in values)
            allowance -= len(values)
            state.served[stream] = reached = values[-1][0] + 1 if values else saved.floor
            if values and reached < stop:
                state.owed[stream] = reached, stop
            if len(state.served) > _MAX_RANGES:
                del state.served[next(iter(state.served))]

    def _frame_of_values(self, row: int, start: int, stop: int, room: int) -> list[tuple[int, bytes]]:
        values: list[tuple[int, bytes]] = []
        size = 0
        for seq, value in islice(self._history.values(row, start, stop), FRAME_ITEMS):
            size += len(value)
            if values and size > room:
                break
            values.append((seq, value))
        return values
