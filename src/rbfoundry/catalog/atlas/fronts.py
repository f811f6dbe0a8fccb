"""Each problem's index of proven texts, and its front: the entries that stand and that no other beats.

An unsigned protocol is right for the signed problem too, so a signed size is read together with its unsigned
twin. Plans are priced into each index that they serve (starts.py).
"""

from collections.abc import Callable, Iterator
from typing import Any, Concatenate, ParamSpec, TypeVar

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas import proofs
from rbfoundry.catalog.atlas.preferences import is_beaten, pareto
from rbfoundry.catalog.atlas.resizing import Resize, resizes
from rbfoundry.catalog.memory import RUNS
from rbfoundry.catalog.records import Indexed, Models, Order
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts.disputes import is_disputed
from rbfoundry.core.problem import FamilyId, Problem, ProblemId, is_on_network, serving

P = ParamSpec("P")
R = TypeVar("R")


def name_of(problem_id: ProblemId, digest: str, order: Order = ()) -> str:
    """An entry's key in the index."""
    return f"{problem_id}/{digest}/{bytes(order).hex()}"


def stands(tables: Tables, problem_id: ProblemId, entry: Indexed) -> bool:
    """Whether an entry's proofs and costs may be served. Until something has been doubted, all may."""
    meta = tables.meta
    if not meta.generation:
        return True
    if is_on_network(problem_id):
        is_priced = entry.era == meta.restored_at and set(entry.builds).isdisjoint(meta.withdrawn)
        return is_priced and proofs.proof_of(tables, entry.digest) is not None
    protocol = proofs.found(tables, entry.digest, Problem.named(problem_id).thresholds)
    return protocol is not None and protocol.costs == entry.costs


def still_stands(tables: Tables, problem_id: ProblemId, copy: Indexed) -> bool:
    """Whether an answer's copy of an entry may be served. The entry may have got other costs since."""
    if not tables.meta.generation:
        return True
    entry = tables.fronts[name_of(problem_id, copy.digest, copy.order)]
    return entry.costs == copy.costs and stands(tables, problem_id, entry)


def problems_after(tables: Tables, prefix: str, after: str = "") -> Iterator[Problem]:
    """The sizes that have an index, in order. Networks sort after them all.

    "0" is the character after "/", so it skips a problem's texts.
    """
    while entry := next(tables.fronts.items(prefix, start=f"{after}0"), None):
        after = "/".join(entry[0].split("/")[:2])
        if is_on_network(ProblemId(after)):
            return
        yield Problem.named(after)


def _once(work: Callable[Concatenate["Fronts", P], R]) -> Callable[Concatenate["Fronts", P], R]:
    """Its last argument says what the result is about: a problem, its models, or a family."""

    def remembered(fronts: "Fronts", /, *arguments: P.args, **_: P.kwargs) -> R:
        result: R = fronts.known.values.get((work, arguments), fronts)
        if result is fronts:
            result = work(fronts, *arguments, **_)
            fronts.known.keep((work, arguments), result, *_about(arguments[-1]))
        return result

    return remembered


def _about(last: Any) -> tuple[str, ...]:
    if isinstance(last, tuple):  # Only a protocol is asked for by its models, and it comes with its runs.
        return Problem.of_models(last).id, RUNS
    return (last.id if isinstance(last, Problem) else last,)


class Fronts:
    """What is proven. Each thing is worked out once, and a replica remembers it until it may have changed."""

    def __init__(self, tables: Tables) -> None:
        self._tables, self.known = tables, tables.known
        self.known.require(tables.meta.revision)

    @_once
    def found(self, digest: str, models: Models) -> api.Found | None:
        return proofs.found(self._tables, digest, models)

    @_once
    def indexed(self, problem_id: ProblemId) -> list[Indexed]:
        """All of a problem's entries, cheapest first, whether or not they stand.

        Of equal protocols the shortest comes first. Of equal plans the eldest does, so that a group keeps its
        plans and their live run.
        """
        entries = list(self._tables.fronts.values(f"{problem_id}/"))
        for twin in () if is_on_network(problem_id) else serving(problem_id)[1:]:
            entries += (replace(entry, arrival=0.0) for entry in self._tables.fronts.values(f"{twin}/"))
        return sorted(entries, key=lambda e: (e.cost, e.time, 0 if e.order else e.lines, e.number))

    @_once
    def standing(self, problem_id: ProblemId) -> list[Indexed]:
        return [entry for entry in self.indexed(problem_id) if stands(self._tables, problem_id, entry)]

    @_once
    def front(self, problem_id: ProblemId) -> list[Indexed]:
        return pareto(self.standing(problem_id))

    def is_disputed(self, digest: str, problem: Problem) -> bool:
        tables, models = self._tables, problem.thresholds
        made = tables.texts[digest].proofs if tables.counts.disputes else ()
        return any(is_disputed(tables, proof.key) for proof in made if proof.model in models)

    @_once
    def sizes(self, family: FamilyId) -> dict[int, Problem]:
        held = {problem.n for one in serving(family) for problem in problems_after(self._tables, f"{one}/")}
        return {n: Problem.named(f"{family}/{n}") for n in sorted(held)}

    @_once
    def resizes(self, problem: Problem) -> list[Resize]:
        sizes = self.sizes(problem.family)
        held = {n: self.indexed(other.id) for n, other in sizes.items()}
        hopeful = resizes(problem, self.front(problem.id), held)
        return [resize for resize in hopeful if not self.is_disputed(resize.digest, sizes[resize.n])]

    @_once
    def thresholds(self, problem: Problem) -> list[int]:
        """The budgets at which one more text fits, as it is or once resized."""
        return sorted(
            [one.cost for one in self.indexed(problem.id)] + [one.costs[0] for one in self.resizes(problem)]
        )

    def brief(self, problem_id: ProblemId) -> list[Indexed]:
        """The entries off the front that are the simplest within some limits."""
        best: list[Indexed] = []
        for entry in sorted(self.standing(problem_id), key=lambda entry: entry.lines):
            if not is_beaten(entry.costs, best):
                best.append(entry)
        return [entry for entry in best if entry not in self.front(problem_id)]
