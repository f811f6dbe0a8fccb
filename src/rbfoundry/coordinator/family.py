"""The cells of one set of fault models, and what passes between their sizes. Pure; knows no worker.

The cheapest protocols are a few voters and many listeners, and a listener costs what it adds to the lower
bound. So once a group is large enough for the voters, every larger size is the same problem, and is as far
above its bound. One search then serves them all.
"""

from collections.abc import Iterator, Mapping
from functools import cache

from rbfoundry.catalog.carrying import Carry, carries, untried
from rbfoundry.catalog.records import (
    MOST_STEPS,
    Aim,
    AnyJob,
    ProveJob,
    ResizeJob,
    aim_of,
    models_of,
    text_digest,
)
from rbfoundry.coordinator.cell import SHORT_LINES, Carrying, Cell, Kin
from rbfoundry.core.model import MAX_NODES
from rbfoundry.language.resize import large_enough
from rbfoundry.net import timing
from rbfoundry.net.messages import Advice, Find

MOST_CARRIED = 16
"""In one job."""
MOST_SEEDS = 8
"""From other sizes."""
ADVICE_A_SECOND = 1000
"""How many workers of one cell are told of its new finds, at most."""


class Family:
    def __init__(self, name: str) -> None:
        self.name = name
        self.cells: dict[int, Cell] = {}
        self.loaded = False
        """Whether the ledger has told of its cells. Nothing is decided for it before."""
        self._hopeful: dict[int, list[Carry]] = {}

    def cell(self, n: int) -> Cell:
        if n not in self.cells:
            self.cells[n] = Cell(f"{self.name}/{n:02}")
        return self.cells[n]

    def front_changed(self) -> None:
        self._hopeful.clear()

    def larger_cells(self) -> Iterator[Cell]:
        """Every size from the smallest that has a protocol."""
        smallest = min((n for n, cell in self.cells.items() if cell.front), default=MAX_NODES)
        return map(self.cell, range(smallest + 1, MAX_NODES + 1))

    def review(self, cell: Cell, now: float, version: int, attempts: Mapping[str, int], roomy: bool) -> None:
        cell.candidates.prune(cell.entries, version)
        hopeful, foreseen = self._hopeful_for(cell), self._foreseen_for(cell)
        self._finish_carrying(cell, [*hopeful, *foreseen])
        tried = set(cell.record.carried)
        awaited = untried(hopeful, tried)
        questions = {waiter.record.question for waiter in cell.waiters.values()}
        coming = [
            one
            for one in (*awaited, *untried(foreseen, tried))
            if any(question.admits(one.messages, one.steps) for question in questions)
        ]
        cell.review(now, awaited, self._kin_of(cell, coming, roomy), attempts, roomy)
        self._start_carrying(cell, coming)
        # A gain at any size can cost a closing request its winner, and so another live run. Until it has
        # closed, only what is owed is proved, so that the front stands still. On a crowded cluster, so it is
        # until a search has had its stretch: its early finds would all be carried, and all be beaten.
        lasting = roomy or cell.record.effort.seconds > timing.LONG_STRETCH
        closing = any(other.needs.closing for other in self.cells.values())
        if now >= cell.flushed_at + timing.SAVE and lasting and not closing:
            cell.flushed_at = now
            cell.candidates.owe()

    def _kin_of(self, cell: Cell, coming: list[Carry], roomy: bool) -> Kin:
        """A cell follows only what is under way: a search, or texts that are `coming` from its size."""
        kin, size = Kin(), cell.models[0].n
        for steps in cell.asked_aims():
            own, gap = cell.record.aims.get(steps, Aim()), cell.gap(steps)
            if gap is None or own.ripe:
                continue
            for n, other in sorted(self.cells.items()):
                aim = other.record.aims.get(steps)
                if aim is None or not _large_enough(self.name, steps) <= n < size:
                    continue
                gaps = [one for one in (other.gap(steps, proven=True), other.gap(steps)) if one is not None]
                if aim.ripe and gaps and gap <= gaps[0]:
                    kin.covered.add(steps)
                elif gaps and not roomy:
                    ahead = steps in other.needs.aims and aim.seconds >= own.seconds - timing.TIGHT_STRETCH
                    if any(carry.n == n for carry in coming) if aim.ripe else ahead:
                        kin.leads.setdefault(steps, other.scope)
        return kin

    def carry_unasked(self, cell: Cell) -> None:
        self._start_carrying(cell, untried(self._hopeful_for(cell), {*cell.record.carried, *cell.deferred}))

    def _start_carrying(self, cell: Cell, wanted: list[Carry]) -> None:
        """Those that are not on their way yet. They do not wait for those that are."""
        under_way = {name for one in cell.carrying for name in one.names}
        if not (chosen := sorted(untried(wanted, under_way))[: max(0, MOST_CARRIED - len(under_way))]):
            return
        texts = {carry: self.cells[carry.n].source_of(carry.digest) for carry in chosen}
        sources = tuple((text, carry.n) for carry, text in texts.items() if text is not None)
        stored = tuple((carry.digest, carry.n) for carry, text in texts.items() if text is None)
        names = [carry.name for carry in chosen]
        job_id = f"resize/{cell.scope}/{text_digest(' '.join(names))[:16]}"
        cell.carrying.append(Carrying(ResizeJob(job_id, sources, cell.models, stored), names))

    def resized(self, cell: Cell, job: ResizeJob, finds: tuple[Find, ...]) -> None:
        for one in cell.carrying:
            if one.job == job and one.digests is None:
                one.digests = {text_digest(find.source) for find in finds}
                for find in finds:
                    cell.candidates.add(find, cell.entries, carried=True)

    def too_large(self, cell: Cell, digest: str) -> None:
        """Shards are taken for a carried text only if a request waits. Otherwise it stays untried."""
        cell.candidates.too_large(digest, awaited=bool(cell.waiters))
        for one in [one for one in cell.carrying if not cell.waiters and digest in (one.digests or ())]:
            cell.deferred.update(one.names)
            cell.carrying.remove(one)

    def _finish_carrying(self, cell: Cell, hopeful: list[Carry]) -> None:
        unproven = {one.entry.digest for one in cell.candidates if one.carried}
        if done := [one for one in cell.carrying if one.digests is not None and not one.digests & unproven]:
            tried = {*cell.record.carried, *(name for one in done for name in one.names)}
            cell.change(carried=tuple(one.name for one in hopeful if one.name in tried))
            cell.carrying = [one for one in cell.carrying if one not in done]

    def jobs(self, cell: Cell, now: float) -> list[AnyJob]:
        """Short ones first."""
        cell.hold_back(min(other.needs.closing_since for other in self.cells.values()), now)
        jobs: list[AnyJob] = [one.job for one in cell.carrying if one.digests is None]
        for one in cell.candidates.to_prove(cell.roomy, cell.needs.sole):
            job_id = cell.proof_id(one)
            quick = one.checked and one.entry.lines <= SHORT_LINES
            jobs.append(ProveJob(job_id, one.source, cell.models, one.entry.grown, one.carried, quick))
        return [*jobs, *cell.needs.live.values()]

    def advise(self, cell: Cell, now: float) -> Advice:
        """What the cell's workers should know. It changes no faster than they can all be told."""
        if now < cell.advised_at + cell.workers / ADVICE_A_SECOND:
            return cell.advice
        size, best = cell.models[0].n, cell.best()
        others = [
            (source, n)
            for n in sorted(self.cells.keys() - {size}, key=lambda n: (n > size, abs(n - size)))
            for entry, source in self.cells[n].best_texts()
            if not entry.grown
        ]
        # For each limit on steps, the budget that is next to be met, or else the loosest.
        targets: dict[int, tuple[bool, int, int | None]] = {}
        for question in (waiter.record.question for waiter in cell.needs.searching):
            steps = None if aim_of(question) == MOST_STEPS else question.max_steps
            target = not any(question.admits(*point) for point in best), question.budget, steps
            if target[:2] > targets.get(aim_of(question), (False, -1))[:2]:
                targets[aim_of(question)] = target
        advice = Advice(
            tuple(best),
            (*((source, size) for _, source in cell.best_texts()), *others[:MOST_SEEDS]),
            tuple((budget, steps) for _, budget, steps in targets.values()),
            tuple(digest[:16] for digest in cell.candidates.rejected),
        )
        if advice != cell.advice:
            cell.advice, cell.advised_at = advice, now
        return cell.advice

    def _hopeful_for(self, cell: Cell) -> list[Carry]:
        size = cell.models[0].n
        if size not in self._hopeful:
            held = {n: (*other.entries, *other.reserve) for n, other in self.cells.items()}
            self._hopeful[size] = carries(cell.models, cell.entries, held)
        return self._hopeful[size]

    def _foreseen_for(self, cell: Cell) -> list[Carry]:
        """The checked finds of smaller sizes that are being proved. They are carried meanwhile."""
        proving = {
            n: [one.entry for one in other.candidates if one.checked and one.owed and not one.held]
            for n, other in self.cells.items()
            if n < cell.models[0].n and other.candidates
        }
        known = {one.name for one in self._hopeful_for(cell)}
        own = [entry for entry, _ in cell.best_texts()] if proving else []
        return untried(carries(cell.models, own, proving), known)


@cache
def _large_enough(family: str, steps: int) -> int:
    return large_enough(models_of(f"{family}/{MAX_NODES}"), None if steps == MOST_STEPS else steps)
