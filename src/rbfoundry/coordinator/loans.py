"""Which workers host the shards of which check. Pure: it is told the time.

A loan belongs to the check and not to its director, so the next director gets the same hosts. Hosts are dealt
out in turn, engineer by engineer. A check that must give some up keeps those that it has had longest.
Checks that have filled their shards need all that they can get, so they are served one after the other.
A proof that nobody waits for is `spare`, and keeps no host from those.
"""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from rbfoundry.coordinator.seat import Seat
from rbfoundry.net import timing
from rbfoundry.net.messages import BorrowHosts


class _Loan(NamedTuple):
    ask: BorrowHosts
    engineer: str
    asked_at: float
    spare: bool


class Loans:
    def __init__(self, seats: dict[str, Seat]) -> None:
        self._seats = seats
        self._loans: dict[str, _Loan] = {}
        """By subject, oldest first. A loan that becomes firm counts as new."""
        self._counted_at: dict[int, float] = {}
        """For each number of workers, when there last were as many."""
        self._searching_since, self._dealt_at = math.inf, -math.inf

    @property
    def most_workers(self) -> int:
        return max(self._counted_at, default=0)

    def job_on(self, seat: Seat) -> str | None:
        """The job whose shard it hosts for another worker, or "" if that one's director has gone."""
        if loan := self._loans.get(seat.shard or seat.lent_to or ""):
            return None if loan.ask.worker == seat.stamp.worker else loan.ask.job
        return "" if seat.shard else None

    def review(self, searching: bool, workers: int, now: float) -> None:
        """End the loans that were not renewed. A cluster with no worker at all has not shrunk."""
        counted = self._counted_at | {workers or self.most_workers: now}
        self._counted_at = {count: at for count, at in counted.items() if now - at < timing.AWAY}
        self._searching_since = min(self._searching_since, now) if searching else math.inf
        self._loans = {name: loan for name, loan in self._loans.items() if now - loan.asked_at <= timing.LOAN}
        for seat in self._seats.values():
            if seat.lent_to not in self._loans:
                seat.lent_to = None

    def end(self, job: str) -> None:
        self._loans = {name: loan for name, loan in self._loans.items() if loan.ask.job != job}

    def lend(
        self, ask: BorrowHosts, engineer: str, usable: Sequence[Seat], now: float, spare: bool
    ) -> list[str]:
        """The addresses of its hosts, which may be none yet."""
        if not ask.most:
            return [seat.address for seat in usable if seat.shard == ask.subject]
        if (earlier := self._loans.get(ask.subject)) and ask.firm and not earlier.ask.firm:
            del self._loans[ask.subject]
        self._loans[ask.subject] = _Loan(ask, engineer, now, spare)
        if not earlier or earlier.ask != ask or now >= self._dealt_at + timing.RENEW_LOAN / 2:
            self._deal_again(usable, now)
        return [seat.address for seat in usable if seat.lent_to == ask.subject]

    def _deal_again(self, usable: Sequence[Seat], now: float) -> None:
        self._dealt_at = now
        half, searched = len(usable) - len(usable) // 2, now - self._searching_since
        # A host that is taken back loses its states, so a short search only shares its processor.
        may_keep = self._shares(usable, half if searched >= timing.RECALL else len(usable))
        may_take = self._shares(usable, half if searched >= 0 else len(usable))
        for seat, subject in self._deal(usable, may_keep, may_take):
            if seat.lent_to != subject:
                seat.lent_to, seat.lent_at = subject, now

    def _shares(self, usable: Sequence[Seat], allowed: int) -> Counter[str]:
        """Plain loans get one host each, firm ones in turn all they ask, and then all share the `allowed`."""
        shares: Counter[str] = Counter()
        totals: Counter[str] = Counter()

        def deal(hosts: int, wanted: dict[str, int]) -> None:
            """Each goes to the engineer with the fewest, and to the smallest and oldest of their loans."""
            for _ in range(hosts - shares.total()):
                hungry = (name for name, most in wanted.items() if shares[name] < most)
                name = min(hungry, key=lambda n: (totals[self._loans[n].engineer], shares[n]), default=None)
                if name is None:
                    return
                shares[name] += 1
                totals[self._loans[name].engineer] += 1

        begun = {seat.shard for seat in usable}  # A new coordinator hears of them in any order.
        loans = sorted(self._loans.items(), key=lambda item: item[0] not in begun)
        for spare in False, True:
            asks = {name: loan.ask for name, loan in loans if loan.spare == spare}
            deal(len(usable), {name: 1 for name, ask in asks.items() if not ask.firm})
            for name, ask in asks.items():
                if ask.firm:
                    deal(len(usable), {name: ask.most})
        deal(allowed, {name: loan.ask.most for name, loan in self._loans.items()})
        return shares

    def _deal(
        self, usable: Sequence[Seat], may_keep: Counter[str], may_take: Counter[str]
    ) -> list[tuple[Seat, str | None]]:
        dealt: list[tuple[Seat, str | None]] = []
        counts: Counter[str] = Counter()

        def give(seat: Seat, subject: str | None, most: Counter[str]) -> bool:
            if subject is None or counts[subject] >= most[subject]:
                return False
            dealt.append((seat, subject))
            counts[subject] += 1
            return True

        directed = {loan.ask.worker: name for name, loan in self._loans.items()}
        free = sorted(usable, key=lambda s: (s.lent_to != s.shard, s.lent_at, s.stamp.worker not in directed))
        free = [seat for seat in free if not give(seat, seat.shard, may_keep)]
        free = [seat for seat in free if not give(seat, seat.lent_to, may_keep)]
        free = [s for s in free if s.shard or not give(s, directed.get(s.stamp.worker), may_take)]
        free.sort(key=lambda seat: (bool(seat.shard), bool(seat.jobs), seat.stamp.worker), reverse=True)
        for name in self._loans:
            while free and give(free[-1], name, may_take):
                free.pop()
        return dealt + [(seat, None) for seat in free]
