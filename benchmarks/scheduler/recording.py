"""Real plans and proofs for drawn designs, which stand-in workers can hand in without computing."""

import math
import pickle
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from rbfoundry import api
from rbfoundry.catalog.commands import PlanListing
from rbfoundry.catalog.records import Evidence, costs_of, decode, encode
from rbfoundry.catalog.requests.origins import prepared_or_refused
from rbfoundry.cluster.messages import Find
from rbfoundry.core.problem import Problem
from rbfoundry.language.tariff import Limits
from rbfoundry.search.plans.solving import solve
from rbfoundry.worker.tasks import prove_all
from testbed.networks.realistic import drawn_network

FIRST_DESIGN = 750_000
MOST_SECONDS = 4.0
"""A design is left out if its first plans and their proofs take more CPU time than this."""


class Recorded(NamedTuple):
    """An encoded result, and the CPU time that it took."""

    result: bytes
    seconds: float


class Recording(NamedTuple):
    """`prepared` is by network file and limit on delay. `plans` are by problem and that limit."""

    prepared: dict[tuple[str, int | None], Recorded]
    plans: dict[tuple[str, int | None], Recorded]
    designs: tuple[api.Question, ...] = ()


def plan_in(recorded: Recorded) -> tuple[Find, PlanListing, tuple[Evidence, ...]]:
    return decode(recorded.result, tuple[Find, PlanListing, tuple[Evidence, ...]])


def _first_plan(problem: Problem, max_delay: int | None, until: float = math.inf) -> Recorded:
    """Raises StopIteration if there is none by that CPU time."""
    harvests = takewhile(
        lambda _: time.process_time() < until, solve(problem, Limits(max_delay=max_delay), 0)
    )
    found = next(one for harvest in harvests for one in harvest.found)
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


def _design(number: int) -> Recording:
    problem, until, plans = drawn_network(number), time.process_time() + MOST_SECONDS, {}
    prepared, searches = _prepare(problem, None)
    try:
        for name, origin in searches.items():
            plans[name] = _first_plan(origin, None, until)
    except StopIteration:
        return Recording({}, {})
    question = api.Question(faults=problem.faults, network=problem.network_text)
    return Recording({(question.network, None): prepared}, plans, (question,))


def recording(file: Path, designs: int, cores: int | None) -> Recording:
    """It is made if the file does not exist, in about two CPU-seconds for each design."""
    if not file.exists():
        with ProcessPoolExecutor(cores) as pool:
            parts = list(pool.map(_design, range(FIRST_DESIGN, FIRST_DESIGN + designs)))
        made = Recording(
            {name: one for part in parts for name, one in part.prepared.items()},
            {name: one for part in parts for name, one in part.plans.items()},
            tuple(one for part in parts for one in part.designs),
        )
        file.write_bytes(pickle.dumps(made))
    return pickle.loads(file.read_bytes())
