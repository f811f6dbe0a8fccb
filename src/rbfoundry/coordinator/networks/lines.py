"""The order in which requests on networks get tasks. Pure.

Each engineer has one line of requests, and one more for their batches. A line claims workers as a size's
search does (shares.py), and runs as many tasks as it is given.
"""

import math
from collections import Counter
from dataclasses import dataclass, field
from enum import IntEnum

from rbfoundry.catalog.records import RequestRecord, TaskJob
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.networks.stakes import Need, Stake
from rbfoundry.coordinator.networks.states import Pricing
from rbfoundry.coordinator.phases import Phase
from rbfoundry.coordinator.queues import KeyedQueue
from rbfoundry.coordinator.shares import Claim
from rbfoundry.core.problem import ProblemId

LINE_CPU = 0.25
"""What each further request in a line counts as having had, so that a flood ages at once."""
PLACE_CPU = 10.0
"""A request that is no part of a batch goes to the back of its line each time that it has had this much."""
MOST_LIMITS = 256
"""A line searches one origin under so many limits at a time, which the ledger keeps in one record."""


class Urgency(IntEnum):
    OWED = 0
    """Nobody does this part of a request yet."""
    OPEN = 1
    """It is being searched, for a time or for a first plan, and more workers would help."""
    SPARE = 2
    """Another seed might find a cheaper plan, which is worth a worker that would be idle."""


@dataclass(slots=True, eq=False)
class Line:
    name: ProblemId
    engineer: str
    is_bulk: bool
    queue: KeyedQueue[str] = field(default_factory=KeyedQueue)
    """The requests from which a task can be cut."""
    owed: Counter[ProblemId] = field(default_factory=Counter)
    """Their problems that need a turn."""
    groups: int = 0
    room: int = 0
    tasks: int = 0
    extras: set[str] = field(default_factory=set)
    """The tasks that were not owed, which hold up none that is."""
    turns: int = 0
    used: float = 0.0
    latest: tuple[str, int] = "", 0
    """The batch that came last, and the number of its first request."""
    aims: dict[ProblemId, Counter[int]] = field(default_factory=dict)
    """Those of its requests that have begun to search."""

    def may_begin(self, group: "Group") -> bool:
        """One that has begun goes on at all its origins, so no two can wait for each other."""
        return group.has_begun or all(
            len(aims := self.aims.get(name, ())) < MOST_LIMITS or stake.search.name in aims
            for name, stake in group.stakes.items()
        )

    def begin(self, group: "Group") -> None:
        for name, stake in () if group.has_begun else group.stakes.items():
            self.aims.setdefault(name, Counter())[stake.search.name] += 1
        group.has_begun = True

    def end(self, group: "Group") -> None:
        for name, stake in group.stakes.items() if group.has_begun else ():
            self.aims[name] -= Counter([stake.search.name])
            if not self.aims[name]:
                del self.aims[name]

    @property
    def urgency(self) -> Urgency:
        urgency: Urgency = self.queue.lowest[0]
        return urgency

    def claim(self) -> Claim | None:
        most, used = self.tasks + self.room, max(self.used, 0.0) + LINE_CPU * (self.groups - 1)
        if not most:
            return None
        engineers = frozenset([self.engineer])
        return Claim(self.name, engineers, used, most=most, tasks=self.tasks, yields=self.is_bulk)


@dataclass(slots=True, eq=False)
class Group:
    """An open request on a network."""

    record: RequestRecord
    line: Line
    place: int
    """In its line. The requests of a batch share one."""
    stakes: dict[ProblemId, Stake] = field(default_factory=dict)
    tasks: dict[str, TaskJob] = field(default_factory=dict)
    phase: Phase = Phase.SEARCHING
    needs: dict[ProblemId, tuple[Urgency, Need | None]] = field(default_factory=dict)
    """What can be cut now. A problem that needs no search is only priced."""
    owed: list[ProblemId] = field(default_factory=list)
    room: int = 0
    used: float = 0.0
    most_origins: int | None = None
    """As many as a task of it could search that left some to others."""
    has_begun: bool = False
    is_split: bool = False
    """A task of it was given up, so each of the next does one thing, and only the one at fault is lost."""

    @property
    def is_priced(self) -> bool:
        return all(stake.pricing is Pricing.DONE for stake in self.stakes.values())

    def file(self, needs: dict[ProblemId, tuple[Urgency, Need | None]]) -> None:
        """Put the request where it now belongs in its line."""
        line, record = self.line, self.record
        for problem_id in self.owed:
            line.owed[problem_id] -= 1
            if not line.owed[problem_id]:
                del line.owed[problem_id]
        line.room -= self.room
        self.needs, self.owed, self.room = needs, [], 0
        for problem_id, (urgency, need) in needs.items():
            stake = self.stakes[problem_id]
            self.owed += [problem_id] * (need is not None and urgency is Urgency.OWED)
            if need and need.is_open:
                running = stake.round.running if stake.round else 0
                self.room += max(1, policy.most_turns(stake.search.aim) - running)
            else:
                self.room += urgency is Urgency.OWED and (need is not None or not self.room)
        line.owed.update(self.owed)
        line.room += self.room
        if not needs:
            return line.queue.discard(record.id)
        urgency = min(urgency for urgency, _ in needs.values())
        if urgency is not Urgency.OWED:
            had = float(len(self.tasks))
        elif record.question.seconds:
            had = self.used
        else:
            had = 0.0 if record.bulk else self.used // PLACE_CPU
        line.queue.put(record.id, (urgency, had, self.place, -self._work(), record.number))

    def _work(self) -> float:
        """A guess at its searches' length, since a batch ends soonest if the longest begin first.

        More nodes and more faults raise both that and the lower bound. Mere pricing goes first.
        """
        if not any(need for _, need in self.needs.values()):
            return math.inf
        return sum(
            (stake.origins[0].lower_bound or 0) * max(1.0, stake.search.worth)
            for stake in self.stakes.values()
        )
