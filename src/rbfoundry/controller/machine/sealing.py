"""Decides when the group leaves its older epochs for a later one. No delivery depends on when that is.

A member is *ready* for an epoch when n - f of its members are connected with its keys, nobody is left behind
who could still follow, and n - f hold the history. It seals the epochs before when n - f are ready. Either
step also follows from the word of more peers than there can be liars. So once one correct member has sealed,
all soon do, and a liar can neither end the overlap nor leave half of the group voting without the rest.
"""

from collections.abc import Callable
from dataclasses import dataclass

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.epochs import Epoch, Epochs
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.store import Surroundings
from rbfoundry.controller.machine.stranded import Stranded
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import Status


@dataclass
class _Wait:
    since: float  # n - f members were first connected
    calm_since: float  # they have been, and no other has used older keys
    served_at: float  # the oldest epoch last had n - f members, without which this member's lines wait
    owed: dict[Stream, int] | None = None  # the history that n - f members must hold
    lacking: int = 0  # how many of its values they lack
    gained_at: float = 0.0


class Sealing:
    def __init__(
        self, limits: Limits, epochs: Epochs, streams: Streams, stranded: Stranded, world: Surroundings
    ) -> None:
        self.ready = 0  # the latest epoch that this member is ready for
        self.busy = False  # only time, or a transfer, is still needed
        self._limits, self._epochs, self._streams, self._stranded = limits, epochs, streams, stranded
        self._waits: dict[Epoch, _Wait] = {}
        self._world, self._started_at = world, world.monotonic()
        self._sealed_at: dict[int, float] = {}  # by `open_from`
        self.tick(self._started_at)

    @property
    def is_due(self) -> bool:
        """Whether `step` has anything to decide."""
        return self._epochs.seals.open_from < self._epochs.newest.number

    @property
    def awaits_history(self) -> bool:
        passed = max(self.ready, self._epochs.seals.open_from)
        return any(wait.lacking and epoch.number > passed for epoch, wait in self._waits.items())

    def on_epochs_changed(self) -> None:
        self._waits = {epoch: wait for epoch, wait in self._waits.items() if epoch in self._epochs.open}

    def tick(self, now: float) -> None:
        """Seals age by either clock: only one runs while the member is down, and only the other never falls.

        An earlier life's seal that lies in the future may be of any age.
        """
        seals, stale = self._epochs.seals, self._limits.timing.stale
        before = seals.stale_before
        while seals.recent:
            open_from, time_ns = seals.recent[0]
            running = now - self._sealed_at.get(open_from, self._started_at)
            age = (self._world.time_ns() - time_ns) / 1e9
            if max(running, age) <= stale and (age >= 0 or open_from in self._sealed_at):
                break
            seals.stale_before = seals.recent.pop(0)[0]
        if seals.stale_before != before:
            self._epochs.save()

    def step(self, now: float) -> bool:
        """Returns whether it has sealed any epoch."""
        epochs, self.busy = self._epochs, False
        said = claim(lambda status: status.oldest_open)
        open_from = max(min(jury.vouched(said), jury.roster.epoch + 1) for jury in epochs.judges(0))
        for epoch in epochs.open:
            if epoch.number <= max(open_from, epochs.seals.open_from):
                continue
            if epoch.number > self.ready and self._is_ready(epoch, now):
                self.ready = epoch.number
            ready = sum(_readiness(peer) >= epoch.number for peer in epoch.present())
            if self.ready >= epoch.number and 1 + ready >= epoch.quorum:
                open_from = epoch.number
        if open_from <= epochs.seals.open_from:
            return False
        epochs.seals.recent.append((open_from, self._world.time_ns()))
        epochs.seal(open_from)
        self._sealed_at[open_from], self.busy = now, False
        return True

    def _is_ready(self, epoch: Epoch, now: float) -> bool:
        present, limits = epoch.present(), self._limits
        if 1 + len(present) < epoch.quorum:
            if epoch in self._waits:
                self._waits[epoch].calm_since = now
            return False
        wait = self._waits.setdefault(epoch, _Wait(now, now, now))
        oldest = self._epochs.open[0]
        voters = [peer for peer in oldest.present() if peer.status and peer.status.oldest == oldest.number]
        wait.served_at = now if 1 + len(voters) >= oldest.quorum else wait.served_at
        if any(jury.vouched(_readiness) >= epoch.number for jury in self._epochs.judges(epoch.number - 1)):
            return self._has_history(epoch, wait, now, follows=True)
        overdue = now >= wait.since + limits.overlap_seconds
        if epoch is self._epochs.open[0]:
            return overdue and self._may_lead(epoch) and self._has_history(epoch, wait, now)
        if not overdue:
            behind = [peer for peer in epoch.peers if peer.epoch < epoch.number]
            if any(self._is_in_reach(peer, epoch) for peer in behind):
                wait.calm_since = now
                return False
            older = (each for each in self._epochs.open if each.number < epoch.number)
            leaving = any(peer.outbox and peer not in epoch.peers for each in older for peer in each.peers)
            # A peer on the old keys may only be between two connections. One on the new may be about to say
            # that it has closed an epoch, which `stranded` must know before the next line.
            unheard = behind or any(peer.status is None for peer in epoch.peers)
            if (unheard and now < wait.calm_since + limits.timing.recovery) or (
                leaving and now < wait.since + limits.timing.drain
            ):
                self.busy = True
                return False
        return self._has_history(epoch, wait, now)

    def _may_lead(self, epoch: Epoch) -> bool:
        """A member that ran no earlier epoch only follows, unless too few who did are left to be believed."""
        said = [(peer, peer.status) for peer in epoch.present() if peer.status]
        informed = [peer for peer, each in said if not each.oldest_open < epoch.number <= each.oldest]
        before = self._epochs.rosters.get(epoch.number - 1)
        names = [epoch.config.name, *(peer.name for peer, _ in said)]
        has_stayers = before is None or sum(name in before.names for name in names) > before.liars
        is_known = bool(informed) or len(said) == len(epoch.peers)  # or else nobody runs an earlier one
        return has_stayers and is_known and all(_readiness(peer) >= epoch.number for peer in informed)

    def _is_in_reach(self, peer: Peer, epoch: Epoch) -> bool:
        def reaches(other: Peer) -> bool:
            status = other.status
            runs_older = other.outbox is not None and status is not None and status.oldest < epoch.number
            return runs_older and status is not None and peer.name not in status.unreachable

        return peer.outbox is not None or epoch.vouched(reaches) > 0

    def _has_history(self, epoch: Epoch, wait: _Wait, now: float, follows: bool = False) -> bool:
        """Before a removal or more liars it waits while that spreads, and for what could not be carried."""
        if wait.owed is None:
            earlier = (stream for stream in self._streams if stream.name.epoch < epoch.number)
            wait.owed = {each: max(min(each.stable, each.taken), each.witnessed) for each in earlier}
        peers = list(dict.fromkeys(peer for each in self._epochs.open for peer in each.peers if peer.outbox))
        lacking, is_needed, is_late = 0, False, now >= wait.since + self._limits.overlap_seconds
        is_safe = self._epochs.keeps_holders(self._epochs.open[0].number, epoch.number)
        for stream, count in list(wait.owed.items()):
            # Stranded slots never spread. A pause may be about to end, so it counts only late.
            count = self._stranded.owed(stream, count - self._epochs.refused(stream.name, count, is_late))
            held = epoch.held(stream.id, stream.saved)
            if held >= count or self._streams.is_doubted(stream):
                del wait.owed[stream]
            else:
                offered = max([stream.taken, *(peer.taken(stream.id) for peer in peers)])
                lacking += max(min(count, offered) - held, 0)
                is_needed |= not is_safe and held < min(count, self._cannot_carry(stream, epoch, wait, now))
        if lacking < wait.lacking or not wait.lacking:
            wait.lacking, wait.gained_at = lacking, now
        is_overdue = is_safe and is_late  # it can spread afterwards
        # A member that has sealed no longer votes, so the rest must not stay behind for long.
        said = claim(lambda status: status.oldest_open)
        hurried = follows or any(said(peer) >= epoch.number for peer in epoch.peers)
        patience = self._limits.timing.stall if hurried else self._limits.overlap_seconds
        waits = is_needed or (lacking > 0 and now < wait.gained_at + patience and not is_overdue)
        self.busy |= waits
        return not waits

    def _cannot_carry(self, stream: Stream, epoch: Epoch, wait: _Wait, now: float) -> int:
        """How many slots the others could neither get nor skip after the seal. A skip is the last resort.

        The gap of an origin that stays then waits for that origin, which is better than that all lines do.
        """
        if not self._epochs.is_signed(stream.name.epoch):
            return min(stream.stable, stream.taken)
        is_believed = stream.own or stream.name.origin not in epoch.roster.names
        since = wait.since if is_believed else wait.served_at
        return 0 if now >= since + self._limits.overlap_seconds else stream.floor


def claim(field: Callable[[Status], int]) -> Callable[[Peer], int]:
    """A peer speaks only for the epochs whose keys it has shown."""
    return lambda peer: min(field(peer.status), peer.epoch) if peer.status else 0


_readiness = claim(lambda status: max(status.ready, status.oldest_open))
