"""Which workers host the shards of which check. Pure: it is told the time.

A reservation belongs to the check and not to its director, so the next director gets the same hosts. A check
that must give some up keeps those that it has had longest.

Reservations stand in line, with each engineer's first before anyone's second. Each in turn gets the least
that it can use, if that many are left. So the head of the line always runs, and nothing that comes later can
keep a check from getting there. Checks that have filled their shards need all that they can get, so the other
hosts go to them, one after the other. A proof that nobody waits for is `spare`, and stands last.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Collection, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from rbfoundry.cluster.messages import BorrowHosts
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.roster import Peak
from rbfoundry.coordinator.workers import WorkerRecord, Workers

MOST_ENDED = 1024


class _Reservation(NamedTuple):
    ask: BorrowHosts
    engineer: str
    asked_at: float
    spare: bool
    was_open: bool
    """This coordinator has known its job. A new one may hear of a reservation before it hears of the job."""


class Reservations:
    def __init__(self, workers: Workers, is_open: Callable[[str], bool]) -> None:
        self._workers, self._is_open = workers, is_open
        self._reservations: dict[str, _Reservation] = {}
        """By subject, oldest first. A reservation counts as new when its check first fills its shards."""
        self._ended: deque[str] = deque(maxlen=MOST_ENDED)
        """The latest jobs to have ended. A director's last call for hosts may arrive after that."""
        self._peak = Peak()
        self._searching_since, self._dealt_at = math.inf, -math.inf

    @property
    def most_workers(self) -> int:
        return self._peak.most

    @property
    def lacks_workers(self) -> bool:
        """Whether a check waits for more than are present."""
        return any(one.ask.least > self._workers.lendable for one in self._reservations.values())

    def job_on(self, host: WorkerRecord) -> str | None:
        """The job whose shard it hosts for another worker, or "" if that one's director has gone."""
        if reservation := self._reservations.get(host.shard or host.lent_to or ""):
            return None if reservation.ask.worker == host.name else reservation.ask.job
        return "" if host.shard else None

    def job_served_by(self, host: WorkerRecord) -> str:
        """The job to which it is lent, or "" if there is none."""
        reservation = self._reservations.get(host.lent_to or "")
        return reservation.ask.job if reservation else ""

    def may_host(self, host: WorkerRecord, subject: str) -> bool:
        """One that drains finishes the shard that it holds, and the check that it directs."""
        reservation = self._reservations.get(subject)
        is_director = reservation is not None and reservation.ask.job in host.jobs
        return not host.is_draining or subject == host.shard or is_director

    def review(self, searching: bool, workers: int, now: float) -> None:
        """End the reservations that were not renewed, unless shards still wait for an open job's director.

        A cluster with no worker at all has not shrunk.
        """
        self._peak.note(workers or self.most_workers, now)
        self._searching_since = min(self._searching_since, now) if searching else math.inf
        self._end(
            lambda reservation: (
                now - reservation.asked_at > timing.RESERVATION and not self._is_under_way(reservation.ask)
            )
        )

    def _is_under_way(self, ask: BorrowHosts) -> bool:
        return self._is_open(ask.job) and any(host.shard == ask.subject for host in self._workers.values())

    def end(self, job: str) -> None:
        self._ended.append(job)
        self._end(lambda reservation: reservation.ask.job == job)

    def closed_jobs(self) -> list[str]:
        """Those that have a reservation and have left the backlog, perhaps only for a moment."""
        return [
            one.ask.job
            for one in self._reservations.values()
            if one.was_open and not self._is_open(one.ask.job)
        ]

    def _end(self, is_over: Callable[[_Reservation], bool]) -> None:
        """An engineer whose first reservation ends has had a turn, and their others go to the back."""
        if not any(map(is_over, self._reservations.values())):
            return
        firsts = {
            reservation.engineer: reservation
            for reservation in reversed(self._reservations.values())
            if not reservation.spare
        }
        served = {engineer for engineer, reservation in firsts.items() if is_over(reservation)}
        left = (
            (name, reservation)
            for name, reservation in self._reservations.items()
            if not is_over(reservation)
        )
        self._reservations = dict(sorted(left, key=lambda item: item[1].engineer in served))
        for host in self._workers.values():
            if host.lent_to is not None and host.lent_to not in self._reservations:
                host.lent_to = None
                self._workers.changed(host)

    def lend(
        self, ask: BorrowHosts, engineer: str, usable: Sequence[WorkerRecord], now: float, spare: bool
    ) -> list[str]:
        """The addresses of its hosts, which may be none yet."""
        if not ask.most:
            return [host.address for host in usable if host.shard == ask.subject]
        if not self._is_open(ask.job) and ask.job in self._ended:
            return []
        if (earlier := self._reservations.get(ask.subject)) and ask.least and not earlier.ask.least:
            del self._reservations[ask.subject]
        elif earlier and earlier.ask.least and not ask.least and self._is_under_way(ask):
            ask = replace(ask, least=earlier.ask.least)  # A new director does not know of earlier fills.
        was_open = self._is_open(ask.job) or bool(earlier and earlier.was_open)
        self._reservations[ask.subject] = _Reservation(ask, engineer, now, spare, was_open)
        if not earlier or earlier.ask != ask or now >= self._dealt_at + timing.RENEW_RESERVATION / 2:
            self._deal_again(usable, now)
        return [host.address for host in usable if host.lent_to == ask.subject]

    def _deal_again(self, usable: Sequence[WorkerRecord], now: float) -> None:
        self._dealt_at = now
        usable = [
            one for one in usable if one.shard or any(self.may_host(one, s) for s in self._reservations)
        ]
        # A new coordinator hears of reservations in any order. Those under way had their turn.
        for host in usable:
            if host.brought and host.brought in self._reservations:
                self._reservations = {host.brought: self._reservations[host.brought]} | self._reservations
                host.brought = ""
        half, searched = len(usable) - len(usable) // 2, now - self._searching_since
        # A host that is taken back loses its states, so a short search only shares its processor.
        may_keep = self._shares(usable, half if searched >= timing.RECALL else len(usable))
        may_take = self._shares(usable, half if searched >= 0 else len(usable))
        for host, subject in self._deal(usable, may_keep, may_take):
            if host.lent_to != subject:
                host.lent_to, host.lent_at = subject, now
                self._workers.changed(host)
                self._workers.stir(host)

    def _line(self, spare: bool) -> dict[str, BorrowHosts]:
        ahead: Counter[str] = Counter()
        ranks = {}
        for name, reservation in self._reservations.items():
            if reservation.spare == spare:
                ranks[name] = ahead[reservation.engineer]
                ahead[reservation.engineer] += 1
        return {name: self._reservations[name].ask for name in sorted(ranks, key=ranks.__getitem__)}

    def _shares(self, usable: Sequence[WorkerRecord], allowed: int) -> Counter[str]:
        """After the line is served, reservations that have not filled their shards share the `allowed`."""
        shares: Counter[str] = Counter()
        begun = {host.shard for host in usable}
        for spare in False, True:
            shares += _serve(self._line(spare), len(usable) - shares.total(), begun)
        totals: Counter[str] = Counter()
        for name, hosts in shares.items():
            totals[self._reservations[name].engineer] += hosts
        plain = {
            name: reservation for name, reservation in self._reservations.items() if not reservation.ask.least
        }
        for _ in range(allowed - shares.total()):
            if not (
                hungry := [name for name, reservation in plain.items() if shares[name] < reservation.ask.most]
            ):
                break
            name = min(hungry, key=lambda name: (totals[plain[name].engineer], shares[name]))
            shares[name] += 1
            totals[plain[name].engineer] += 1
        return shares

    def _deal(
        self, usable: Sequence[WorkerRecord], may_keep: Counter[str], may_take: Counter[str]
    ) -> list[tuple[WorkerRecord, str | None]]:
        dealt: list[tuple[WorkerRecord, str | None]] = []
        counts: Counter[str] = Counter()

        def give(host: WorkerRecord, subject: str | None, most: Counter[str]) -> bool:
            if subject is None or counts[subject] >= most[subject]:
                return False
            if not self.may_host(host, subject):
                return False
            dealt.append((host, subject))
            counts[subject] += 1
            return True

        def is_shunned(host: WorkerRecord, subject: str | None) -> bool:
            return subject in self._reservations and host.address in self._reservations[subject].ask.shunned

        directed = {reservation.ask.worker: name for name, reservation in self._reservations.items()}
        free = sorted(usable, key=lambda s: (s.lent_to != s.shard, s.lent_at, s.name not in directed))
        free = [host for host in free if not give(host, host.shard, may_keep)]
        free = [s for s in free if is_shunned(s, s.lent_to) or not give(s, s.lent_to, may_keep)]
        free = [s for s in free if s.shard or not give(s, directed.get(s.name), may_take)]
        free.sort(key=lambda host: (bool(host.shard), bool(host.jobs), host.name))
        for name in self._reservations:
            choice = sorted(free, key=partial(is_shunned, subject=name))
            free = [host for host in choice if not give(host, name, may_take)]
        return dealt + [(host, None) for host in free]


def _serve(line: dict[str, BorrowHosts], hosts: int, begun: Collection[str]) -> Counter[str]:
    """Each gets its least. A check that has `begun` goes on even if workers have left since."""
    shares: Counter[str] = Counter()
    left, wanted = hosts, 0
    for name, ask in line.items():
        least = min(ask.least, hosts) if name in begun else ask.least
        if not ask.least:
            shares[name] = min(1, left)
        elif least <= left - wanted:
            shares[name] = least
            wanted += ask.most - least
        left -= shares[name]
    for name, ask in line.items():
        if ask.least and (shares[name] or name in begun):
            more = min(ask.most - shares[name], left)
            shares[name] += more
            left -= more
    return shares
