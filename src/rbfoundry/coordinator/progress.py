"""What one search has done, as the ledger keeps it: its effort, its aims, and its unproven finds. Pure.

The effort that led to a find is saved, so the find's costs are too. If the find is lost, with a coordinator
and the worker that made it, a request that it would have served is searched for again. It is not told that
its effort gave nothing.
"""

import math
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.atlas.preferences import is_beaten
from rbfoundry.catalog.atlas.problems import current
from rbfoundry.catalog.records import Aim, Costs, Indexed, ProveJob, ResizeJob, SearchRecord
from rbfoundry.coordinator import policy, timing

MOST_GIVEN_UP = 3
"""Of the jobs that ended without a result, an answer tells of so many."""
MOST_AIMS = 64


def unfinished(what: str, why: str) -> str:
    """An answer's words for a job that was given up."""
    return f"{what} did not finish: {why or 'it was too large'}"


class Progress:
    def __init__(self, record: SearchRecord) -> None:
        """`record` is the ledger's. Whatever was unproven then is lost until a worker reports it again."""
        self.record, self.is_unsaved = record, False
        self.lost, self._lost_at = list(record.unproven), record.effort.seconds
        self._gained: dict[int, int] = {}
        """By aim, the cost at its last gain."""

    def change(self, **fields: object) -> None:
        self.record, self.is_unsaved = replace(self.record, **fields), True

    def begin_generation(self, generation: int) -> None:
        if generation != self.record.generation:
            self.record, self._gained = current(self.record, generation), {}

    def spend(self, effort: Effort, names: Iterable[int], most_aims: int = MOST_AIMS) -> None:
        """It counts for the aims with these names. Only so many of the latest aims are kept."""
        aims = dict(self.record.aims)
        for name in names:
            aim = aims.pop(name, Aim())
            aims[name] = replace(
                aim, seconds=aim.seconds + effort.seconds, cpu_seconds=aim.cpu_seconds + effort.cpu_seconds
            )
        self.change(effort=self.record.effort + effort, aims=dict(list(aims.items())[-most_aims:]))

    def aim(self, name: int, best: Indexed | None, cost: int) -> Aim:
        """An aim with its latest gain. An offered text that arrives as its `best` gives it a new start."""
        aim = self.record.aims.get(name, Aim())
        if best is None:
            return aim
        if best.offered and aim.seconds > max(0.0, self.record.effort.seconds - best.arrival) + timing.PULSE:
            aim = Aim()
        if aim.found_at is None:
            aim = replace(aim, found_at=aim.seconds, gained_at=aim.cpu_seconds)
        if cost < (1 - policy.GAIN) * self._gained.setdefault(name, cost):
            aim, self._gained[name] = replace(aim, gained_at=aim.cpu_seconds), cost
        return aim

    def save_aim(self, name: int, aim: Aim) -> None:
        if aim != self.record.aims.get(name):
            self.change(aims=self.record.aims | {name: aim})

    def note_given_up(self, note: str) -> None:
        if note not in self.record.given_up:
            self.change(given_up=(*self.record.given_up, note)[-MOST_GIVEN_UP:])

    def note_unfinished(self, job: ProveJob | ResizeJob, why: str) -> None:
        what = "the proof of a find" if isinstance(job, ProveJob) else "the resizing of the atlas's protocols"
        self.note_given_up(unfinished(what, why))

    def note_unproven(self, finds: Iterable[Costs], proven: Collection[Indexed]) -> None:
        """The `finds` are those that await their proofs now."""
        unproven = tuple(costs for costs in sorted({*self.lost, *finds}) if not is_beaten(costs, proven))
        if unproven != self.record.unproven:
            self.change(unproven=unproven)

    def forget_lost(self, known: Collection[Indexed], longest: float) -> None:
        """Those that something `known` makes up for, and all once they have been sought for the `longest`."""
        is_sought = self.record.effort.seconds < self._lost_at + longest
        self.lost = [costs for costs in self.lost if is_sought and not is_beaten(costs, known)]

    def left_for_lost(self, question: Question, has_answer: bool) -> float:
        """The seconds in which to find them again. With no answer, the nearest miss is sought too."""
        fits = any(question.admits(*costs) for costs in self.lost)
        if question.seconds == 0 or not (fits if has_answer else self.lost):
            return 0.0
        if fits and not has_answer:
            return math.inf
        again = 0.0 if question.first else question.seconds or policy.LONG_TIME_LIMIT
        return max(0.0, self._lost_at + again - self.record.effort.seconds)
