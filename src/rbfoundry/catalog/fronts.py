"""Proven protocols, and the index that answers a request at once.

A text enters only with the checker's pass and the re-checker's agreement on those exact characters. Whether
its proofs still stand is asked again at every read, so a dispute, a withdrawal or a restore rewrites nothing.
"""

from collections.abc import Iterator
from functools import cache
from itertools import combinations

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import Offer
from rbfoundry.catalog.records import (
    Evidence,
    Indexed,
    Models,
    ProofRecord,
    Text,
    text_digest,
)
from rbfoundry.catalog.repeats import note_protocol
from rbfoundry.catalog.resizing import Resize, earlier_resizes, is_beaten, resizes
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.verdicts import batches, standing
from rbfoundry.catalog.verdicts.disputes import is_disputed
from rbfoundry.catalog.verdicts.parcels import wrap
from rbfoundry.core.adversary import Faults
from rbfoundry.core.model import Model
from rbfoundry.core.problem import FamilyId, Problem, ProblemId
from rbfoundry.ledger.application import FORMAT_VERSION

MOST_REMEMBERED = 4096
_MOST_MODELS = 2 * api.MAX_MODELS


def save_evidence(tables: Tables, worker: str, evidence: Evidence) -> ProofRecord | None:
    """Save an admitted verdict with its re-check. Returns the proof that they make, if they make one."""
    record, recheck, era = evidence.verdict, evidence.recheck, tables.meta.restored_at
    batches.save(tables, worker, wrap([record], [None], compress=False))
    if recheck is None or record.outcome != "verified" or record.build in tables.meta.withdrawn:
        return None
    if not standing.save_recheck(tables, record, recheck, "disagreement", era):
        return None
    verdict = record.result()
    costs = verdict.messages, verdict.steps or 0, verdict.states
    problem = record.plan.problem if record.plan else None
    return ProofRecord(record.key, record.model, *costs, record.build, recheck.build, b"", era, problem)


def as_first_saved(tables: Tables, evidence: Evidence) -> Evidence:
    """A text of the atlas that is proved again does not become the search's own by that."""
    if tables.format >= 7 and not _is_discovered(tables, evidence.verdict.key):
        return replace(evidence, verdict=replace(evidence.verdict, note=None))
    return evidence


def teaches(tables: Tables, digest: str) -> bool:
    text = tables.texts.get(digest)
    return text is None or _is_discovered(tables, text.proofs[0].key)


def _is_discovered(tables: Tables, key: str) -> bool:
    entries = tables.keys.get(key)
    return not entries or any(entry.discovered for entry in entries)


def offer(tables: Tables, command: Offer) -> None:
    """Save admitted evidence on a discovered text."""
    worker, evidence = command.stamp.worker, command.evidence
    digest = text_digest(source := evidence[0].verdict.source)
    if (earlier := tables.texts.get(digest)) or command.job:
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
    note_protocol(tables, size)
    proven = dict.fromkeys(proof.model for proof in (*proofs, *kept))
    models = [model for model in proven if isinstance(model, Model) and model.n == size]
    offered = {proof.model for proof in proofs}
    for subset in (
        one for count in range(api.MAX_MODELS) for one in combinations(models[:_MOST_MODELS], count + 1)
    ):
        if (protocol := found(tables, digest, subset)) is None:
            continue
        problem_id = Problem.of_models(subset).id
        name = f"{problem_id}/{place(protocol.messages)}/{place(protocol.steps)}/{digest}"
        if tables.fronts.get(name) is None:
            if not offered.issuperset(subset):
                continue  # Nothing has shown that the text is the same protocol under each of these.
            costs = protocol.messages, protocol.steps, len(source.splitlines())
            savings = command.savings and command.savings[:size]
            number, came = tables.meta.revision, arrival(tables, problem_id)
            tables.fronts.put(name, Indexed(digest, *costs, command.grown, number, savings, is_offered, came))
        tables.touch("cell", problem_id)


def arrival(tables: Tables, problem_id: ProblemId) -> float:
    search = tables.searches.get(problem_id)
    return search.effort.seconds if search and tables.format >= 6 else 0.0


def proof_stands(tables: Tables, proof: ProofRecord) -> bool:
    trusted = {proof.checker_build, proof.rechecker_build}.isdisjoint(tables.meta.withdrawn)
    return trusted and proof.era == tables.meta.restored_at and not is_disputed(tables, proof.key)


def found(tables: Tables, digest: str, models: tuple[Faults, ...]) -> api.Found | None:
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
        proofs=tuple(shown(tables, proof) for proof in proofs),
        offered=text.offered,
    )


def live_runs(tables: Tables, key: str, format: int = FORMAT_VERSION) -> list[api.LiveRun]:
    """Those that count, or that did under an earlier `format`."""
    runs = tables.live.get(standing.live_name(tables, key)) or []
    return [run for run in runs if _counts(run, min(format, tables.format))]


def _counts(run: api.LiveRun, format: int) -> bool:
    """Up to format 4, a worker could confirm with no drill, and up to 6 with too few drills or faults."""
    if format < 5 or run.report.get("outcome") != "confirmed":
        return True
    return bool(run.report.get("drills")) and (format < 7 or not run.is_outdated)


def latest_run(tables: Tables, key: str, format: int = FORMAT_VERSION) -> api.LiveRun | None:
    return next(reversed(live_runs(tables, key, format)), None)


def shown(tables: Tables, proof: ProofRecord) -> api.Proof:
    builds = proof.checker_build, proof.rechecker_build
    return api.Proof(
        proof.model.fault, proof.key, proof.steps, proof.states, *builds, latest_run(tables, proof.key)
    )


def problems_after(tables: Tables, prefix: str, after: str = "") -> Iterator[Problem]:
    """Those that have an index, in order. "0" is the character after "/", so it skips a problem's texts."""
    while entry := next(tables.fronts.items(prefix, start=f"{after}0"), None):
        after = "/".join(entry[0].split("/")[:2])
        yield Problem.named(after)


class Fronts:
    """What is proven, as of one revision of the catalog. Each thing is worked out once."""

    def __init__(self, tables: Tables) -> None:
        self._tables, self._revision = tables, (tables.meta.revision, tables.format)
        self.found = cache(self._found)
        self.indexed = cache(self._indexed)
        self.front = cache(self._front)
        self.sizes = cache(self._sizes)
        self.resizes = cache(self._resizes)

    @classmethod
    def remembered(cls, tables: Tables) -> "Fronts":
        """Those that the last command left. Call it before the revision changes, which could be undone."""
        kept: Fronts | None = tables.memory.get(cls)
        revision = tables.meta.revision, tables.format
        if kept is None or kept._revision != revision or kept._size > MOST_REMEMBERED:
            kept = tables.memory[cls] = cls(tables)
        kept._tables = tables
        return kept

    @property
    def _size(self) -> int:
        return self.found.cache_info().currsize + self.front.cache_info().currsize

    def _found(self, digest: str, models: Models) -> api.Found | None:
        return found(self._tables, digest, models)

    def _indexed(self, problem: Problem) -> list[Indexed]:
        """All texts that were proven for a problem, cheapest first, whether or not their proofs stand."""
        entries = []
        for name, entry in self._tables.fronts.items(f"{problem.id}/"):
            if isinstance(entry, str):
                messages, steps = (int(part, 16) for part in name.split("/")[2:4])
                entry = Indexed(entry, messages, steps, len(self._tables.texts[entry].source.splitlines()))
            entries.append(entry)
        by_lines = self._tables.meta.upgraded  # An earlier release's entries must come out as they did.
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
        return {problem.n: problem for problem in problems_after(self._tables, f"{family}/")}

    def _resizes(self, problem: Problem) -> list[Resize]:
        sizes, models = self.sizes(problem.family), problem.thresholds
        if self._tables.format < 5:
            return earlier_resizes(models, {n: self.front(other) for n, other in sizes.items()})
        held = {n: self.indexed(other) for n, other in sizes.items()}
        format = self._tables.format
        hopeful = resizes(models, self.front(problem), held, regrow=format >= 6, sure=format >= 8)
        return [resize for resize in hopeful if not self.is_disputed(resize.digest, sizes[resize.n])]

    def brief(self, problem: Problem) -> list[Indexed]:
        """Those off the front that are the simplest within some limits."""
        best: list[Indexed] = []
        for entry in sorted(self.indexed(problem), key=lambda entry: entry.lines):
            if not is_beaten(entry.messages, entry.steps, best) and self.stands(entry, problem):
                best.append(entry)
        return [entry for entry in best if entry not in self.front(problem)]

    def simplest(self, question: api.Question) -> Indexed | None:
        problem = question.problem()
        admitted = [entry for entry in self.indexed(problem) if question.admits(entry.messages, entry.steps)]
        admitted.sort(key=lambda entry: entry.lines)
        return next((entry for entry in admitted if self.stands(entry, problem)), None)
