"""The director's failure detector: which members of a check to fence, and which workers may join.

A wrong suspicion costs time and nothing else. All times are on the director's clock.
"""

import math
from collections import Counter
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from rbfoundry.shard.balance import borders_are_thin
from rbfoundry.shard.messages import Offer, Report, Timing
from rbfoundry.shard.plan import Epoch, Member, Plan

SECONDS_TO_REINDEX_A_STATE = 1e-7
HASTE, MOST_HASTE = 12, 8
"""A check needs moments at which all its members live. So the wait for a silent one is the time since the
last silence but one over the first, and at least `Timing.silence` over the second."""
POLLS_PER_PATIENCE = 4


@dataclass(slots=True)
class Watch:
    """What the director knows of one member."""

    heard_at: float
    assigned_at: float
    lent_at: float
    report: Report | None = None
    gave_at: Epoch = field(default_factory=Epoch)
    """When a range last left it. An earlier report counts that range's states, and so may its new owner's."""

    @property
    def longest_stall(self) -> float:
        """A shard answers nothing while it doubles its index, which for a very large one is no fault."""
        return SECONDS_TO_REINDEX_A_STATE * self.report.stored if self.report else 0.0


class Watchlist:
    def __init__(self, timing: Timing) -> None:
        self.watches: dict[int, Watch] = {}
        """By incarnation, for the members of the present plan."""
        self.lost: set[int] = set()
        """The members that are known to be gone."""
        self.fenced: set[int] = set()
        self.short: set[str] = set()
        """The addresses that have lacked memory, and are not invited again."""
        self._timing = timing
        self._broken_links: set[frozenset[str]] = set()
        """Pairs of addresses that could not reach each other. Neither joins while the other answers."""
        self._fell_silent: dict[int, float] = {}
        """When each member was last heard that was fenced for its silence, and has not spoken since."""
        self._least_patience = timing.silence / MOST_HASTE
        """It doubles whenever such a member turns out to live, so haste cannot feed on its own mistakes."""

    def follow(self, members: Iterable[Member], now: float) -> None:
        """These members have just been sent a new plan."""
        self.lost.clear()
        self.watches = {
            m.incarnation: self.watches.get(m.incarnation) or Watch(now, now, now) for m in members
        }
        for watch in self.watches.values():
            watch.assigned_at = now

    def reports(self, epoch: Epoch) -> list[Report]:
        """Those made in this epoch, by shards that have started all their ranges."""
        reports = (watch.report for watch in self.watches.values())
        return [report for report in reports if report and report.epoch == epoch and not report.starting]

    def recalled(self, plan: Plan, lent: Container[str], now: float) -> list[Member]:
        """A new coordinator may briefly leave a worker out of the reservation, which must cost no states."""
        for member in plan.members:
            if member.address in lent:
                self.watches[member.incarnation].lent_at = now
        return [m for m in plan.members if now - self.watches[m.incarnation].lent_at > self._timing.silence]

    def failed(self, plan: Plan, refusing: Container[str], poll_interval: float, now: float) -> set[int]:
        """The members that are gone, silent or cut off. Nothing listens at the `refusing` addresses."""
        patience = min(max(self._patience(now), POLLS_PER_PATIENCE * poll_interval), self._timing.silence)
        silent = self._silent(plan, refusing, patience, now)
        self._fell_silent |= {incarnation: self.watches[incarnation].heard_at for incarnation in silent}
        return self.lost | silent | self._cut_off(plan, now)

    def _patience(self, now: float) -> float:
        *_, earlier, _ = -math.inf, -math.inf, *sorted(self._fell_silent.values())
        return max((now - earlier) / HASTE, self._least_patience)

    def leaves_out(self, incarnation: int, members: Sequence[Member]) -> bool:
        """A host that cannot allocate what its limit allows counts as lost, unless it is the last."""
        self.short |= {member.address for member in members if member.incarnation == incarnation}
        self.lost.add(incarnation)
        return any(member.address not in self.short for member in members)

    def admit(
        self, offers: Iterable[Offer], members: Sequence[Member], now: float
    ) -> tuple[list[Member], list[Offer]]:
        """Split the offers of non-members into fresh shards and those with a past, which must start anew."""
        incarnations = {member.incarnation for member in members}
        offers = [offer for offer in offers if offer.incarnation not in incarnations]
        outcasts = [
            o for o in offers if o.plan or o.incarnation in self.fenced or o.incarnation in self.watches
        ]
        for incarnation in self._fell_silent.keys() & (offer.incarnation for offer in outcasts):
            del self._fell_silent[incarnation]
            self._least_patience = min(2 * self._least_patience, self._timing.silence)
        fresh: list[Member] = []
        silent = self._silent_for(self._timing.silence, now)
        answering = [member for member in members if member.incarnation not in silent]
        for offer in offers:
            links = (frozenset((offer.address, other.address)) for other in (*answering, *fresh))
            if offer not in outcasts and not (self._broken_links and self._broken_links.intersection(links)):
                fresh.append(Member(offer.incarnation, offer.address))
        return fresh, outcasts

    def _silent_for(self, seconds: float, now: float) -> set[int]:
        return {
            incarnation
            for incarnation, watch in self.watches.items()
            if now - watch.heard_at > max(seconds, watch.longest_stall)
        }

    def _silent(self, plan: Plan, refusing: Container[str], patience: float, now: float) -> set[int]:
        """When most shards fall silent together, the director is the likelier one to be cut off.

        It does not wait for a worker at which nothing listens. When all the others are waiting for a few
        whose ranges are cheap to start again, it waits less.
        """
        silent_for, silence = partial(self._silent_for, now=now), self._timing.silence
        dead = {member.incarnation for member in plan.members if member.address in refusing}
        most = 2 * len(dead | silent_for(patience / 2)) > len(self.watches)
        silent = silent_for(4 * silence) if most else dead | silent_for(patience)
        quiet = silent_for(silence / 4)
        others = [watch.report for one, watch in self.watches.items() if one not in quiet]
        if 0 < len(quiet) < len(others) and all(r and r.waits and r.epoch == plan.epoch for r in others):
            silent |= quiet if borders_are_thin(self.reports(plan.epoch)) else set()
        return set() if len(silent) == len(self.watches) else silent

    def _cut_off(self, plan: Plan, now: float) -> set[int]:
        """Of the shards that answer the director but not each other, the one with the most broken links."""
        addresses = {member.incarnation: member.address for member in plan.members}
        broken: Counter[int] = Counter()
        answering = self.watches.keys() - self._silent_for(self._timing.silence, now)
        for incarnation, watch in self.watches.items():
            for peer in watch.report.unreachable if watch.report else ():
                if peer in answering and incarnation in answering:
                    broken.update((peer, incarnation))
                    self._broken_links.add(frozenset((addresses[peer], addresses[incarnation])))
        return {incarnation for incarnation, _ in broken.most_common(1)}
