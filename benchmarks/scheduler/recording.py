"""Real plans and proofs for every search of a fleet, which stand-in workers can hand in without computing."""

import pickle
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from benchmarks.network_fleet import write_fleet
from rbfoundry import api
from rbfoundry.catalog.commands import PlanListing
from rbfoundry.catalog.records import Evidence, costs_of, decode, encode
from rbfoundry.catalog.requests.origins import prepared_or_refused
from rbfoundry.cluster.messages import Find
from rbfoundry.core.problem import Problem
from rbfoundry.language.tariff import Limits
from rbfoundry.search.plans.solving import solve
from rbfoundry.worker.tasks import prove_all


class Recorded(NamedTuple):
    """An encoded result, and the CPU time that it took."""

    result: bytes
    seconds: float


class Recording(NamedTuple):
    """`prepared` is by network file and limit on delay. `plans` are by problem and that limit."""

    prepared: dict[tuple[str, int | None], Recorded]
    plans: dict[tuple[str, int | None], Recorded]


def plan_in(recorded: Recorded) -> tuple[Find, PlanListing, tuple[Evidence, ...]]:
    return decode(recorded.result, tuple[Find, PlanListing, tuple[Evidence, ...]])


def _first_plan(problem: Problem, max_delay: int | None) -> Recorded:
    found = next(one for harvest in solve(problem, Limits(max_delay=max_delay), 0) for one in harvest.found)
    find = Find(
        found.source, costs_of(found.charges), True, order=tuple(map(problem.ranks.index, found.ranks))
    )
    began = time.process_time()
    (proved,) = prove_all([(problem, find, False)])
    return Recorded(encode((find, *proved)), time.process_time() - began)


def _prepare(
    problem: Problem, max_delay: int | None
) -> tuple[Recorded, dict[tuple[str, int | None], Problem]]:
    began = time.process_time()
    prepared = prepared_or_refused(
        api.Question(0, problem.faults, network=problem.network_text, max_delay=max_delay)
    )
    recorded = Recorded(encode(prepared), time.process_time() - began)
    return recorded, {(one.problem_id, max_delay): problem.ranked(one.nodes) for one in prepared.origins.each}


def recording(file: Path, groups: int, cores: int | None) -> Recording:
    """It is made if the file does not exist, in about a CPU-second a group."""
    if not file.exists():
        with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(cores) as pool:
            asked = [(one.problem(), one.max_delay) for one in write_fleet(Path(folder), groups, 0)]
            prepared, searches = zip(*pool.map(_prepare, *zip(*asked, strict=True)), strict=True)
            wanted = {name: problem for some in searches for name, problem in some.items()}
            plans = pool.map(_first_plan, wanted.values(), (delay for _, delay in wanted))
            names = ((problem.network_text, delay) for problem, delay in asked)
            made = Recording(dict(zip(names, prepared, strict=True)), dict(zip(wanted, plans, strict=True)))
            file.write_bytes(pickle.dumps(made))
    return pickle.loads(file.read_bytes())
