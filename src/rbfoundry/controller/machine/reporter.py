"""Tells the peers what this member has on disk and how it stands: soon after a change, or as a heartbeat."""

from collections.abc import Callable

from msgspec import Raw

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.catchup import reports
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.handover import Handover
from rbfoundry.controller.machine.peers import Peers
from rbfoundry.controller.machine.sealing import Sealing
from rbfoundry.controller.machine.streams import Stream
from rbfoundry.controller.machine.unsigned import Unsigned


class Reporter:
    def __init__(
        self,
        limits: Limits,
        peers: Peers,
        epochs: Epochs,
        doubt: Doubt,
        sealing: Sealing,
        handover: Handover,
        unsigned: Unsigned,
        is_recovering: Callable[[], bool],
        now: float,
    ) -> None:
        self._limits, self._peers, self._epochs, self._doubt = limits, peers, epochs, doubt
        self._sealing, self._handover, self._unsigned = sealing, handover, unsigned
        self._is_recovering = is_recovering
        self.is_due = False  # the status has changed
        self._unreported: dict[Stream, int] = {}  # how many slots each has gained
        self._oldest_open = 0  # as it is on disk
        self._said, self._reported_at = self._news, now - limits.timing.report

    @property
    def busy(self) -> bool:
        return bool(self._unreported) or self.is_due

    @property
    def lags(self) -> bool:
        """Whether an origin may soon have no room for want of a report."""
        return max(self._unreported.values(), default=0) > self._limits.slots // 8

    @property
    def _news(self) -> tuple[bool, int, int | None]:
        """What the peers must be told of when it changes."""
        return self._is_recovering(), self._sealing.ready, self._handover.finished

    def check_news(self) -> None:
        self.is_due |= self._said != self._news

    def note(self, stream: Stream, gained: int) -> None:
        self._unreported[stream] = self._unreported.get(stream, 0) + gained

    def on_saved(self, oldest_open: int) -> None:
        self.is_due |= oldest_open != self._oldest_open
        self._oldest_open = oldest_open

    def tick(self, now: float) -> None:
        timing = self._limits.timing
        heartbeat = min(timing.heartbeat, self._limits.silence_seconds / 4)
        if now >= self._reported_at + (timing.report if self.busy else heartbeat):
            self.report(now)

    def status(self, arrivals: bool) -> wire.Status:
        epochs = self._epochs
        unreachable = [peer.name for peer in epochs.newest.peers if peer.outbox is None]
        recovering, ready, handed_over = self._news
        return wire.Status(
            self._oldest_open,
            recovering,
            unreachable,
            self._doubt.mark(),
            epochs.open[0].number,
            ready,
            handed_over,
            epochs.seals.level_before,
            epochs.seals.paused_before,
            self._unsigned.arrivals() if arrivals else [],
        )

    def report(self, now: float, arrivals: bool = False) -> None:
        sections = *reports(list(self._unreported)), self.status(arrivals)
        pieces = [Raw(wire.encode(section)) for section in sections]
        for peer in self._peers.values():
            if peer.outbox is not None:
                peer.outbox.pieces += pieces
        self._unreported, self.is_due, self._reported_at = {}, False, now
        self._said = self._news
