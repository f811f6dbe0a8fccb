"""The index of protocols up to format 7, and which texts of other sizes had to be tried."""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from itertools import combinations
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas.preferences import bounds
from rbfoundry.catalog.atlas.proofs import as_first_saved, proof_stands, save_evidence
from rbfoundry.catalog.records import (
    MOST_STEPS,
    Aim,
    Models,
    Text,
    text_digest,
)
from rbfoundry.catalog.tables import place
from rbfoundry.catalog.verdicts.disputes import is_disputed
from rbfoundry.core.model import Model
from rbfoundry.core.problem import FamilyId, Problem, ProblemId
from rbfoundry.upgrade.earlier.rows import (
    Indexed,
    Offer,
    SearchRecord,
    Tables,
)

MOST_MODELS = 2 * api.MAX_MODELS
Entry = TypeVar("Entry", api.Found, Indexed)


class Resize(NamedTuple):
    """A protocol for `n` nodes, with the least that it could cost once resized."""

    messages: int
    steps: int
    n: int
    digest: str

    @property
    def name(self) -> str:
        return f"{self.n}:{self.digest[:10]}"


def offer(tables: Tables, command: Offer) -> None:
    """Save admitted evidence on a discovered text."""
    worker, evidence = command.stamp.worker, command.evidence
    digest = text_digest(source := evidence[0].verdict.source)
    earlier = tables.texts.get(digest)
    if tables.format >= 7 and (earlier or command.job):
        evidence = tuple(as_first_saved(tables, piece) for piece in evidence)
    proofs = [proof for piece in evidence if (proof := save_evidence(tables, worker, piece))]
    if not proofs:
        return
    tables.counts.proven += earlier is None
    kept = earlier.proofs if earlier else ()
    is_offered = earlier.offered if earlier else command.offered
    tables.texts.put(digest, Text(source, (*kept, *(one for one in proofs if one not in kept)), is_offered))
    # Proofs under other models may have come by themselves, as they do when a text is proved again.
    size = proofs[0].model.n
    if tables.format >= 6:
        tables.last_proved.put(str(size), tables.counts.requests)
    proven = dict.fromkeys(proof.model for proof in (*proofs, *kept))
    models = [model for model in proven if isinstance(model, Model) and model.n == size]
    offered = {proof.model for proof in proofs}
    for subset in (
        one for count in range(api.MAX_MODELS) for one in combinations(models[:MOST_MODELS], count + 1)
    ):
        if (protocol := found(tables, digest, subset)) is None:
            continue
        problem_id = Problem.of_models(subset).id
        name = f"{problem_id}/{place(protocol.messages)}/{place(protocol.steps)}/{digest}"
        if tables.old_fronts.get(name) is None:
            if not offered.issuperset(subset):
                continue  # Nothing has shown that the text is the same protocol under each of these.
            costs = protocol.messages, protocol.steps, len(source.splitlines())
            savings = command.savings and command.savings[:size]
            number, came = tables.meta.revision, arrival(tables, problem_id)
            tables.old_fronts.put(
                name, Indexed(digest, *costs, command.grown, number, savings, is_offered, came)
            )
        tables.touch("cell", problem_id)


def found(tables: Tables, digest: str, models: Models) -> api.Found | None:
    """The text as an engineer gets it, if a proof of it stands under each model."""
    text = tables.texts.get(digest) or Text("", ())
    by_model = {proof.model: proof for proof in reversed(text.proofs) if proof_stands(tables, proof)}
    if not by_model.keys() >= set(models):
        return None
    proofs = [by_model[model] for model in models]
    return api.Found(
        key=proofs[0].key,
        messages=max(proof.messages for proof in proofs),
        steps=max(proof.steps for proof in proofs),
        source=text.source,
        proofs=tuple(
            api.Proof(proof.model.fault, proof.key, proof.steps, proof.states, "", "") for proof in proofs
        ),
        offered=text.offered,
    )


class Fronts:
    """What is proven, as of one revision of the catalog. Each thing is worked out once."""

    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        self.found = cache(self._found)
        self.indexed = cache(self._indexed)
        self.front = cache(self._front)
        self.sizes = cache(self._sizes)
        self.resizes = cache(self._resizes)

    def _found(self, digest: str, models: Models) -> api.Found | None:
        return found(self._tables, digest, models)

    def _indexed(self, problem: Problem) -> list[Indexed]:
        """All texts that were proven for a problem, cheapest first, whether or not their proofs stand."""
        entries = []
        for name, entry in self._tables.old_fronts.items(f"{problem.id}/"):
            if isinstance(entry, str):
                messages, steps = (int(part, 16) for part in name.split("/")[2:4])
                entry = Indexed(entry, messages, steps, len(self._tables.texts[entry].source.splitlines()))
            entries.append(entry)
        by_lines = self._tables.old_meta.upgraded  # An earlier release's entries must come out as they did.
        return sorted(entries, key=lambda one: (one.messages, one.steps, by_lines * one.lines, one.number))

    def _front(self, problem: Problem) -> list[Indexed]:
        """Those that stand, and that no other beats on both messages and steps, cheapest first."""
        best: list[Indexed] = []
        for entry in self.indexed(problem):
            if not is_beaten(entry.messages, entry.steps, best) and self.stands(entry, problem):
                best.append(entry)
        return best

    def stands(self, entry: Indexed, problem: Problem) -> bool:
        """Until something has been doubted, all do. What is handed out goes through `found` in any case."""
        if not self._tables.meta.generation:
            return True
        if (text := self.found(entry.digest, problem.thresholds)) is None:
            return False
        return self._tables.format < 7 or (text.messages, text.steps) == (entry.messages, entry.steps)

    def is_disputed(self, digest: str, problem: Problem) -> bool:
        tables, models = self._tables, problem.thresholds
        proofs = tables.texts[digest].proofs if tables.counts.disputes else ()
        return any(is_disputed(tables, proof.key) for proof in proofs if proof.model in models)

    def _sizes(self, family: FamilyId) -> dict[int, Problem]:
        names = ("/".join(name.split("/")[:2]) for name, _ in self._tables.old_fronts.items(f"{family}/"))
        return {problem.n: problem for problem in map(Problem.named, dict.fromkeys(names))}

    def _resizes(self, problem: Problem) -> list[Resize]:
        sizes, models = self.sizes(problem.family), problem.thresholds
        if self._tables.format < 5:
            return earlier_resizes(models, {n: self.front(other) for n, other in sizes.items()})
        held = {n: self.indexed(other) for n, other in sizes.items()}
        hopeful = resizes(models, self.front(problem), held, regrow=self._tables.format >= 6)
        return [resize for resize in hopeful if not self.is_disputed(resize.digest, sizes[resize.n])]

    def simplest(self, question: api.Question) -> Indexed | None:
        problem = question.problem()
        admitted = [entry for entry in self.indexed(problem) if question.admits(entry.messages, entry.steps)]
        admitted.sort(key=lambda entry: entry.lines)
        return next((entry for entry in admitted if self.stands(entry, problem)), None)


def is_beaten(messages: int, steps: int, front: Iterable[Indexed]) -> bool:
    return any(entry.messages <= messages and entry.steps <= steps for entry in front)


def resizes(
    models: Models, own: Sequence[Indexed], held: Mapping[int, Sequence[Indexed]], *, regrow: bool = True
) -> list[Resize]:
    """Those worth trying beside the problem's `own` front, of the texts that are `held` for each group size.

    A text that is beaten at its own size may still resize best. One of this size that nothing beats is off
    the front because it awaits a new proof. One that was grown is not grown again if its source will do,
    but it may shrink to less than that grows to, by losing the source's dearer listeners.

    A find is resized while it is being proved, so its source may not be held. Then, with `regrow`, it counts.
    """
    size, corners = models[0].n, bounds(Problem.of_models(models))
    if all(is_beaten(*corner, own) for corner in corners):
        return []
    each = _each(models)
    sources = [(n, entry) for n, entries in held.items() for entry in entries if n < size and not entry.grown]

    def has_source(entry: Indexed, n: int) -> bool:
        return not regrow or any(
            other.messages + each * (n - smaller) <= entry.messages and other.steps <= entry.steps
            for smaller, other in sources
            if smaller < n
        )

    hopeful = []
    for n, entries in held.items():
        for entry in (entry for entry in entries if not (entry.grown and n < size and has_source(entry, n))):
            if least := _least(models, entry, n):
                messages, steps = least
                if entry.savings is None and n > size:  # A smaller ring may be quicker.
                    steps = max(steps - (n - size), 0)
                if not is_beaten(messages, steps, own):
                    hopeful.append(Resize(messages, steps, n, entry.digest))
    return hopeful


def earlier_resizes(models: Models, fronts: Mapping[int, Sequence[Indexed]]) -> list[Resize]:
    """Up to format 4, only the searched texts of the other sizes' fronts counted."""
    size = models[0].n
    return [
        Resize(*least, n, entry.digest)
        for n, front in fronts.items()
        for entry in front
        if n != size and not entry.grown
        if (least := _least(models, entry, n)) and not is_beaten(*least, fronts.get(size, ()))
    ]


def _least(models: Models, entry: Indexed, n: int) -> tuple[int, int] | None:
    """The least that a text for `n` nodes could cost once resized, or None if it has too few listeners.

    Every node but the origin needs f+B+1 messages (docs/bounds.md, Theorem 1). So a new listener costs at
    least that, and so does each node of a ring that closes sooner.
    """
    size, each = models[0].n, _each(models)
    if n <= size:
        return entry.messages + each * (size - n), entry.steps
    if entry.savings is None:
        return min(each, size - 1) * (size - 1), entry.steps
    if len(entry.savings) < n - size:
        return None
    # The last step may have been the listeners' alone.
    return entry.messages - sum(entry.savings[: n - size]), entry.steps - (len(entry.savings) == n - size)


def _each(models: Models) -> int:
    return max(model.f for model in models) + max(model.liars for model in models) + 1


def winner_of(question: api.Question, entries: Iterable[Entry]) -> Entry | None:
    """Of equals, the first."""
    admitted = (one for one in entries if question.admits(one.messages, one.steps))
    return min(admitted, key=lambda one: question.rank(one.messages, one.steps, one.lines), default=None)


def goals(question: api.Question, costs: Iterable[tuple[int, int]]) -> tuple[api.Question, ...]:
    """What to search for, given the messages and steps that have been reached.

    The fastest is searched for as two requests would be: one that is limited to the fewest steps so far, and
    one that asks for fewer, unless a theorem rules that out within the budget.
    """
    if question.prefer != "fastest" or question.first:
        return (question,)
    fewest = min((steps for messages, steps in costs if question.admits(messages, steps)), default=None)
    if fewest is None:
        return (question,)
    level, faster = (replace(question, max_steps=steps) for steps in (fewest, min(fewest, MOST_STEPS) - 1))
    is_possible = any(faster.admits(*corner) for corner in bounds(question.problem()))
    return (level, faster) if is_possible else (level,)


def search_of(tables: Tables, problem_id: ProblemId) -> SearchRecord:
    """Up to format 4, delays could end a search or a resizing, so what was then given up is tried again."""
    record = tables.old_searches.get(problem_id) or SearchRecord(format=tables.format)
    generation = tables.meta.generation
    if tables.format < 5:
        return record if record.generation == generation else replace(_anew(record, generation), aims={})
    return record if record.format >= 5 and record.generation == generation else _anew(record, generation)


def _anew(record: SearchRecord, generation: int) -> SearchRecord:
    """The aims stay, with no effort, so that idle workers go on with what was asked for."""
    aims = dict.fromkeys(record.aims, Aim())
    return replace(
        record, generation=generation, aims=aims, resized=(), given_up=(), gained_at=record.effort.seconds
    )


def arrival(tables: Tables, problem_id: ProblemId) -> float:
    search = tables.old_searches.get(problem_id)
    return search.effort.seconds if search and tables.format >= 6 else 0.0
