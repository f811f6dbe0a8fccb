"""The jobs that fit other sizes' protocols to one size, and prove them there. Pure."""

from dataclasses import dataclass
from typing import TYPE_CHECKING

from rbfoundry.catalog.atlas.resizing import Resize, needed_by, untried
from rbfoundry.catalog.records import ResizeJob, text_digest
from rbfoundry.cluster.messages import JobReport
from rbfoundry.coordinator.sizes.candidates import SLOW_SECONDS, is_quick

if TYPE_CHECKING:
    from rbfoundry.coordinator.sizes.search import Search

MOST_RESIZED = 16
"""For one size at a time."""


@dataclass(slots=True, eq=False)
class Errand:
    """A job that resizes and proves the protocols with these `names`."""

    job: ResizeJob
    names: list[str]
    computed: float = 0.0
    saved_at: int | None = None
    """Once it is done, the version of the catalog that shows what came of it."""

    def is_over(self, version: int) -> bool:
        return self.saved_at is not None and self.saved_at <= version


class Resizing:
    def __init__(self, search: "Search") -> None:
        self._search = search
        self.errands: list[Errand] = []
        self.untried: list[Resize] = []
        self._deferred: set[str] = set()
        """The names of resizes whose proofs need shards. They are left untried until a request waits."""

    def reported(self, job: ResizeJob, report: JobReport) -> bool:
        """Returns whether a request needs its finds. They need shards, which nothing else is worth."""
        own, is_awaited = [errand for errand in self.errands if errand.job == job], bool(self._search.waiters)
        for errand in own:
            errand.computed = max(errand.computed, report.computed)
            errand.saved_at = report.version if report.done else None
            if report.finds and not is_awaited:
                self.errands.remove(errand)
                self._deferred.update(errand.names)
        return is_awaited and bool(own)

    def review(self, version: int) -> None:
        """Record what has been tried, once the catalog at this `version` shows what came of it."""
        search = self._search
        hopeful = search.family.resizes_for(search)
        if done := [errand for errand in self.errands if errand.is_over(version)]:
            self.errands = [errand for errand in self.errands if errand not in done]
            tried = {*search.record.resized, *(name for errand in done for name in errand.names)}
            search.progress.change(resized=tuple(resize.name for resize in hopeful if resize.name in tried))
        self.untried = untried(hopeful, set(search.record.resized))

    def needed(self) -> list[Resize]:
        """Those that some request waits for."""
        waiters = self._search.waiters.typical if self.untried else ()
        unlike = {(one.question.ceilings, one.question.prefer): one.question for one in waiters}
        needed = (needed_by(question, self.untried, self._search.entries) for question in unlike.values())
        return list(set().union(*needed))

    def start_unasked(self) -> None:
        search = self._search
        likely = (resize for resize in search.family.resizes_for(search) if resize.is_likely)
        self.start(untried(likely, {*search.record.resized, *self._deferred}))

    def start(self, wanted: list[Resize]) -> None:
        """One job at a time, unless that is slow. Two would each prove texts that the other's beat."""
        if any(errand.computed < SLOW_SECONDS for errand in self.errands):
            return
        under_way, search = {name for errand in self.errands for name in errand.names}, self._search
        if not (chosen := sorted(untried(wanted, under_way))[: max(0, MOST_RESIZED - len(under_way))]):
            return
        sources, stored, lines = list[tuple[str, int]](), list[tuple[str, int]](), 0
        for resize in chosen:
            other = search.family.searches[resize.n]
            source = next((text.source for text in other.front if text.entry.digest == resize.digest), None)
            (stored if source is None else sources).append((source or resize.digest, resize.n))
            lines = max(
                [lines, *(e.lines for e in (*other.entries, *other.reserve) if e.digest == resize.digest)]
            )
        names, bars = [resize.name for resize in chosen], tuple(entry.costs for entry in search.entries)
        job_id = f"resize/{search.id}/{text_digest(f'{search.record.generation} {names}')[:16]}"
        quick = is_quick(search.problem, lines)
        self.errands.append(
            Errand(ResizeJob(job_id, tuple(sources), search.problem, tuple(stored), quick, bars), names)
        )
