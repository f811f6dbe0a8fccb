"""Tells the peers what this member has on disk and how it stands: soon after a change, or as a heartbeat."""

from collections.abc import Callable
from typing import NamedTuple

from msgspec import Raw

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.catchup import reports
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.greetings import Greetings
from rbfoundry.controller.machine.peers import Peers
from rbfoundry.controller.machine.sealing import Sealing
from rbfoundry.controller.machine.streams import Stream
from rbfoundry.controller.machine.unsigned import Unsigned
from rbfoundry.core.model import MAX_NODES


class Standing(NamedTuple):
    """What peers act on for good. So it is said only once it is on disk, with the counts that it rests on."""

    oldest_open: int = 0
    level_before: int = 0
    paused_before: int = 0
    epoch: int = 0  # the oldest that runs
    handed_over: int | None = None  # in that one


class Reporter:
    def __init__(
        self,
        limits: Limits,
        peers: Peers,
        epochs: Epochs,
        doubt: Doubt,
        sealing: Sealing,
        unsigned: Unsigned,
        greetings: Greetings,
        is_recovering: Callable[[], bool],
        now: float,
    ) -> None:
        self._limits, self._peers, self._epochs, self._doubt = limits, peers, epochs, doubt
        self._sealing, self._unsigned, self._greetings = sealing, unsigned, greetings
        self._is_recovering = is_recovering
        self.is_due = False  # the status has changed
        self._unreported: dict[Stream, int] = {}  # how many slots each has gained
        self._saved = Standing()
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
        finished = self._saved.handed_over if self._saved.epoch == self._epochs.open[0].number else None
        return self._is_recovering(), self._sealing.ready, finished

    def check_news(self) -> None:
        self.is_due |= self._said != self._news

    def note(self, stream: Stream, gained: int) -> None:
        self._unreported[stream] = self._unreported.get(stream, 0) + gained

    def standing(self) -> Standing:
        """For a commit."""
        seals, epoch = self._epochs.seals, self._epochs.open[0]
        handed_over = epoch.handed_over.get(epoch.config.name)
        return Standing(seals.open_from, seals.level_before, seals.paused_before, epoch.number, handed_over)

    def on_saved(self, standing: Standing) -> None:
        self.is_due |= standing != self._saved
        self._saved = standing

    def tick(self, now: float) -> None:
        timing = self._limits.timing
        heartbeat = min(timing.heartbeat, self._limits.silence_seconds / 4)
        if now >= self._reported_at + (timing.report if self.busy else heartbeat):
            self.report(now)

    def status(self, arrivals: bool) -> wire.Status:
        epochs = self._epochs
        unreachable = [peer.name for peer in epochs.newest.peers if peer.outbox is None]
        present = [peer for peer in epochs.newest.peers if peer.outbox and peer.life]
        cut_off = {name for peer in present if peer.status for name in peer.status.unreachable}
        lives = [*((peer.name, peer.life) for peer in present), *self._greetings.hearsay()]
        recovering, ready, handed_over = self._news
        return wire.Status(
            self._saved.oldest_open,
            recovering,
            unreachable,
            self._doubt.mark(),
            epochs.open[0].number,
            ready,
            handed_over,
            self._saved.level_before,
            min(self._saved.paused_before, epochs.seals.paused_before),
            self._unsigned.arrivals() if arrivals else [],
            [(name, life) for name, life in lives if name in cut_off][:MAX_NODES],
        )

    def report(self, now: float, arrivals: bool = False) -> None:
        sections = *reports(list(self._unreported)), self.status(arrivals)
        pieces = [Raw(wire.encode(section)) for section in sections]
        for peer in self._peers.values():
            if peer.outbox is not None:
                peer.outbox.pieces += pieces
        self._unreported, self.is_due, self._reported_at = {}, False, now
        self._said = self._news
