"""The cells of one set of fault models, and what passes between their sizes. Pure; knows no worker."""

from collections.abc import Iterator, Mapping

from rbfoundry.catalog.carrying import Carry, carries, untried
from rbfoundry.catalog.records import AnyJob, ProveJob, ResizeJob, aim_of, text_digest
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.cell import Cell
from rbfoundry.core.model import MAX_NODES
from rbfoundry.net.messages import Advice, Find

MOST_CARRIED = 16
"""In one job."""
MOST_SEEDS = 8
"""From other sizes."""
QUICK_LINES = 12
"""A find that is no longer than this is likely to be proved in a few milliseconds."""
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

    def untried(self, cell: Cell) -> list[Carry]:
        return untried(self._hopeful_for(cell), set(cell.record.carried))

    def review(self, cell: Cell, now: float, version: int, attempts: Mapping[str, int], roomy: bool) -> None:
        cell.candidates.prune(cell.entries, version)
        if cell.carrying and not any(one.carried for one in cell.candidates):
            tried = {*cell.record.carried, *cell.carrying}
            cell.change(carried=tuple(one.name for one in self._hopeful_for(cell) if one.name in tried))
            cell.carrying = []
        cell.review(now, self.untried(cell), attempts, roomy)
        if cell.needs.carry:
            self.start_carrying(cell)
        # A gain at any size can cost a closing request its winner, and so another live run. Until it has
        # closed, only what is owed is proved, so that the front stands still.
        if now >= cell.flushed_at + timing.SAVE and not any(c.needs.closing for c in self.cells.values()):
            cell.flushed_at = now
            cell.candidates.owe()

    def start_carrying(self, cell: Cell) -> None:
        if cell.resizing or cell.carrying or not (chosen := sorted(self.untried(cell))[:MOST_CARRIED]):
            return
        sources = tuple(
            (proven.source, carry.n)
            for carry in chosen
            for proven in self.cells[carry.n].front
            if proven.entry.digest == carry.digest
        )
        names = [carry.name for carry in chosen]
        job_id = f"resize/{cell.scope}/{text_digest(' '.join(names))[:16]}"
        cell.resizing = ResizeJob(job_id, sources, cell.models), names

    def resized(self, cell: Cell, job: ResizeJob, finds: tuple[Find, ...]) -> None:
        if cell.resizing and cell.resizing[0] == job:
            cell.carrying, cell.resizing = cell.resizing[1], None
            for find in finds:
                cell.candidates.add(find, cell.entries, carried=True)

    def jobs(self, cell: Cell, now: float) -> list[AnyJob]:
        """Short ones first."""
        cell.hold_back(min(other.needs.closing_since for other in self.cells.values()), now)
        jobs: list[AnyJob] = [cell.resizing[0]] if cell.resizing else []
        for one in cell.candidates.to_prove(cell.roomy):
            job_id, seconds = (
                f"prove/{cell.scope}/{one.entry.digest}",
                timing.CARRY_CPU if one.carried else None,
            )
            quick = one.checked and one.entry.lines <= QUICK_LINES
            large = not (one.checked or one.carried)
            jobs.append(ProveJob(job_id, one.source, cell.models, one.entry.grown, seconds, quick, large))
        return [*jobs, *cell.needs.live.values()]

    def advise(self, cell: Cell, now: float) -> Advice:
        """What the cell's workers should know. It changes no faster than they can all be told."""
        if now < cell.advised_at + cell.workers / ADVICE_A_SECOND:
            return cell.advice
        size, best = cell.models[0].n, cell.best()
        own = {(one.entry.messages, one.entry.steps): one.source for one in cell.candidates if one.checked}
        own |= {(proven.entry.messages, proven.entry.steps): proven.source for proven in cell.front}
        others = [
            (proven.source, n)
            for n in sorted(self.cells.keys() - {size}, key=lambda n: (n > size, abs(n - size)))
            for proven in self.cells[n].front
            if not proven.entry.grown
        ]
        # For each limit on steps, the budget that is next to be met, or else the loosest.
        targets: dict[int, tuple[bool, int, int | None]] = {}
        for question in (waiter.record.question for waiter in cell.needs.searching):
            target = not any(question.admits(*point) for point in best), question.budget, question.max_steps
            if target[:2] > targets.get(aim_of(question), (False, -1))[:2]:
                targets[aim_of(question)] = target
        advice = Advice(
            tuple(best),
            (*((own[point], size) for point in best), *others[:MOST_SEEDS]),
            tuple((budget, steps) for _, budget, steps in targets.values()),
            tuple(digest[:16] for digest in cell.candidates.rejected),
        )
        if advice != cell.advice:
            cell.advice, cell.advised_at = advice, now
        return cell.advice

    def _hopeful_for(self, cell: Cell) -> list[Carry]:
        size = cell.models[0].n
        if size not in self._hopeful:
            fronts = {n: other.entries for n, other in self.cells.items()}
            self._hopeful[size] = carries(cell.models, fronts)
        return self._hopeful[size]
