"""One member in one epoch: joins the links, the engine, the log and catch-up, and decides when each acts.

Everything that one turn of the event loop produces leaves together: one frame for each peer, and one sync.
"""

import asyncio
import socket
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from operator import itemgetter
from typing import NamedTuple, Protocol

from rbfoundry.controller.catchup import CatchUp
from rbfoundry.controller.config import Config
from rbfoundry.controller.engine import Engine
from rbfoundry.controller.history import History
from rbfoundry.controller.instances import Instance, Instances, Stream
from rbfoundry.controller.links import Links
from rbfoundry.controller.lives import Lives
from rbfoundry.controller.order import Counts, Order
from rbfoundry.controller.origin import Origin
from rbfoundry.controller.scratch import Scratch
from rbfoundry.controller.wire import (
    FIRST_LIFE,
    Ask,
    Batch,
    Malformed,
    Piece,
    Progress,
    Section,
    Want,
    batches,
    encode,
    frames,
    piece,
    read_frame,
    read_recollection,
)
from rbfoundry.core.protocol import ranks
from rbfoundry.system.syncer import Syncer

TICK_SECONDS = 0.025
_VALUE = itemgetter(2)
_MARK_SECONDS = 1.0  # how often the peers' marks are saved


class _Commit(NamedTuple):
    """What is on disk once its sync has ended."""

    position: int
    accepted: int
    advanced: Counts


class Supervisor(Protocol):
    def on_durable(self, position: int) -> None:
        """The log is on disk up to `position`, and so is everything accepted before the last `on_commit`."""

    def on_commit(self) -> None: ...

    def on_tick(self) -> None: ...

    def on_failure(self, error: Exception) -> None: ...

    def alarm(self, text: str) -> None: ...


class Runtime:
    engine_class = Engine

    def __init__(
        self, config: Config, history: History, scratch: Scratch, lives: Lives, supervisor: Supervisor
    ) -> None:
        self.config, self.life = config, lives.enter(config)
        self.messages_received = self.messages_sent = 0  # of the protocol, to and from other nodes
        self._history, self._lives, self._supervisor = history, lives, supervisor
        self.alarm = supervisor.alarm
        self.links = Links(config, self.life, lives.peer_marks, scratch, self)
        self.instances = Instances(config, self.life, history, scratch)
        self.order = Order(config, history, scratch, self.instances, self.links, lives, self._over_limit)
        self.engine = self.engine_class(config, self.instances, self.decide, self._over_limit)
        self.catch_up = CatchUp(
            config, history, scratch, self.instances, self.order, self.links, lives.doubt, self.send
        )
        self.origin = Origin(config, history, self.links, self.engine)
        self.catch_up.wanted = self.life != FIRST_LIFE or config.group.epoch > 1
        self._loop, self._began = asyncio.get_running_loop(), time.monotonic()
        self._pieces: defaultdict[int, list[Piece]] = defaultdict(list)
        self._over: set[tuple[int, int]] = set()
        self._durable = history.position
        self._flush_due = self._stopped = False
        self._syncing: _Commit | None = None
        self._syncer = Syncer()
        self._timer: asyncio.TimerHandle | None = None
        self._marks_due: float | None = None

    @property
    def busy(self) -> bool:
        """Whether this node has anything left to do without being sent more."""
        writing = self._history.dirty or self._syncing is not None
        starting = not self._lives.checked
        return starting or writing or self._flush_due or self.catch_up.busy or self.origin.busy

    async def start(self, listening: socket.socket) -> None:
        await self.links.start(listening)
        self._guarded(self._tick)

    def halt(self) -> None:
        self._stopped = True
        self.links.close()
        if self._timer is not None:
            self._timer.cancel()

    async def stop(self) -> None:
        self.halt()
        await self._syncer.close()

    def _guarded(self, action: Callable[..., None], *arguments: object) -> None:
        """A node that cannot write, or that meets a bug, must crash and not limp on."""
        if self._stopped:
            return
        try:
            action(*arguments)
        except Malformed:
            raise
        except Exception as error:
            self.halt()
            self._supervisor.on_failure(error)

    def on_connect(self, peer: int, own_mark: bytes) -> None:
        self.catch_up.on_connect(peer)
        if self._lives.inspect(own_mark):
            self.alarm(
                f"this node's disk is older than what it told {self.config.names[peer]} in an earlier life"
            )

    def on_disconnect(self, peer: int) -> None:
        self._lives.doubt.on_disconnect(self.config.names[peer])

    def recall(self, peer: int, session: bytes) -> bytes:
        return encode(self._lives.doubt.recall(self.config, peer, session))

    def on_met(self, peer: int, recollection: memoryview) -> None:
        self._lives.met.add(self.config.names[peer])
        if recollection:
            self._lives.doubt.on_recollection(peer, read_recollection(recollection))

    def on_loss(self) -> None:
        self.catch_up.on_loss()

    def on_gap(self, peer: int) -> None:
        self.catch_up.on_gap(peer)

    def on_body(self, peer: int, body: memoryview) -> None:
        for section in read_frame(body):
            if isinstance(section, Batch):
                self.messages_received += len(section.items)
            self._guarded(self.on_section, peer, section)
        if self.engine.outgoing or (self._history.dirty and self._syncing is None):
            self.flush_soon()
        pause = self.instances.pacing.pauses.pop(peer, 0)
        if pause and (channel := self.links.by_peer[peer].channel):
            channel.pause_seconds = min(pause, self.config.limits.silence_seconds / 3)

    def on_section(self, peer: int, section: Section) -> None:
        if isinstance(section, Batch):
            self.engine.receive(peer, section)
        elif isinstance(section, Progress):
            self._lives.peer_marks[self.config.names[peer]] = section.mark
            self._marks_due = self._marks_due or time.monotonic() + _MARK_SECONDS
            self.origin.on_progress(peer, section.items, section.complete)
            if self._lives.checked:
                self.catch_up.on_progress(peer, section)
        elif isinstance(section, Want):
            self.catch_up.on_want(peer, section)
        elif isinstance(section, Ask):
            self.catch_up.on_ask(peer)
        elif self._lives.checked:
            self.catch_up.on_witness(peer, section)
        self.instances.trim()

    def decide(self, stream: Stream, seq: int, instance: Instance, value: bytes) -> None:
        self.order.decide(stream, seq, instance, value)

    def _over_limit(self, member: int, stream: Stream) -> None:
        self.catch_up.on_discard()
        if (member, stream.origin) not in self._over:
            self._over.add((member, stream.origin))
            sender = stream.head.origin if member == stream.origin else self.config.names[member]
            self.alarm(
                f"{sender!r} has sent too much for broadcasts of {stream.head.origin!r} "
                "that cannot be delivered: the rest is dropped, and fetched if the others deliver it"
            )

    def send(self, peer: int, section: Section | Piece) -> None:
        self._pieces[peer].append(section if isinstance(section, Piece) else piece(section))
        self.flush_soon()

    def flush_soon(self) -> None:
        if not self._flush_due:
            self._flush_due = True
            self._loop.call_soon(self._guarded, self._flush)

    def _flush(self) -> None:
        while outgoing := self.engine.outgoing:
            self.engine.outgoing = defaultdict(list)
            for (stream, receivers), messages in outgoing.items():
                self.route(receivers, Batch(stream, messages))
        self.instances.trim()
        pieces, self._pieces = self._pieces, defaultdict(list)
        packed: list[Piece] = []
        for peer, queued in pieces.items():
            if queued != packed:  # most peers get just what the one before got
                packed, bodies = queued, list(frames(queued))
            for body in bodies:
                self.transmit(peer, body)
        self._flush_due = False
        if self._history.dirty and self._syncing is None:
            self._commit()

    def route(self, receivers: int, batch: Batch) -> None:
        me = self.config.me
        if peers := ranks(receivers & ~(1 << me)):
            self.messages_sent += len(peers) * len(batch.items)
            origin = self.instances.stream(batch.stream).head.origin
            self._lives.doubt.on_send(origin, max(map(_VALUE, batch.items)))
            pieces = list(batches(batch.stream, batch.items))
            for peer in peers:
                self._pieces[peer] += pieces
        if receivers >> me & 1:
            self.engine.receive(me, batch)

    def transmit(self, peer: int, frame: bytes) -> None:
        self.links.send(peer, frame)

    def _commit(self) -> None:
        self._syncing = _Commit(self._history.position, self.origin.accepted, self.order.advanced)
        self.order.advanced = {}
        self.instances.forget(self._history.prune(self.config.limits.history_bytes, self._durable))
        self._history.commit()
        self._supervisor.on_commit()
        self._syncer.start(self._history.sync, partial(self._guarded, self._on_synced))

    def _on_synced(self, error: Exception | None) -> None:
        if error is not None or self._syncing is None:
            raise error or RuntimeError("a sync has ended that was never begun")
        (self._durable, accepted, advanced), self._syncing = self._syncing, None
        self.catch_up.on_durable(advanced)
        own = [(stream, origin, count) for stream, (origin, count) in advanced.items()]
        self.origin.on_progress(self.config.me, own, complete=False)
        self.origin.on_saved(accepted)
        self._supervisor.on_durable(self._durable)
        if self.engine.outgoing or self._history.dirty:
            self._flush()

    def _tick(self) -> None:
        now = time.monotonic()
        self._timer = self._loop.call_later(TICK_SECONDS, self._guarded, self._tick)
        if not self._lives.checked and self._lives.finish_check(now - self._began):
            self.order.on_disk_checked()
            self.catch_up.ask_everyone()
        self.catch_up.tick(now, self._lives.mark(self._durable))
        self.origin.rise_above(self.order.novelty.highest.get(self.config.name, b""))
        self.origin.tick(now)
        self._supervisor.on_tick()
        if self._marks_due is not None and now > self._marks_due:
            self._marks_due = None
            self._lives.save_marks()
        self._history.tick(now)
        self._flush()
        self.links.tick(now)
        for peer, link in self.links.by_peer.items():
            if link.channel is not None and link.channel.is_paused and not self.instances.is_ahead(peer):
                link.channel.resume_soon()
