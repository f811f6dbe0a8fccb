"""Real plans and proofs for every search of a fleet, which stand-in workers can hand in without computing."""

import pickle
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from benchmarks.network_fleet import write_fleet
from rbfoundry import api
from rbfoundry.catalog.origins import submission
from rbfoundry.catalog.records import encode
from rbfoundry.check import check
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Limits
from rbfoundry.net.messages import Find
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.worker.plans import listing
from rbfoundry.worker.proving import evidence_of

SEARCH_SECONDS = 0.2


class Recorded(NamedTuple):
    """A `Find`, its `PlanListing` and its `Evidence`, each encoded, and the CPU time of the last two."""

    find: bytes
    listing: bytes
    evidence: bytes
    seconds: float


def _record(problem: Problem, max_delay: int | None) -> list[Recorded]:
    """The first plan of a brief search, and its best."""
    searcher, found, until = PlanSearcher(problem, 0), [], time.process_time() + SEARCH_SECONDS
    searcher.aim([limits := Limits(max_delay=max_delay)])
    while not found or (time.process_time() < until and not searcher.settled):
        found += (
            one for one in searcher.run(0.05).found + searcher.flush().found if limits.admit(one.charges)
        )
    recorded = []
    for one in found[:1] + found[1:][-1:]:
        began, ranked = time.process_time(), problem.ranked(one.ranks)
        order = tuple(map(problem.ranks.index, one.ranks))
        verdict = check(parse(one.source, ranked.adversary), ranked.adversary)
        parts = (
            Find(one.source, tuple(one.charges), True, False, order),
            listing(one.source, ranked, order)[0],
            evidence_of(one.source, verdict, b"", on=ranked),
        )
        recorded.append(Recorded(*map(encode, parts), time.process_time() - began))
    return recorded


def _searches(problem: Problem, max_delay: int | None) -> dict[tuple[str, int | None], Problem]:
    question = api.Question(faults=problem.faults, network=problem.network_text, max_delay=max_delay)
    each = submission("", "", question).origins.each
    return {(one.problem_id, max_delay): problem.ranked(one.nodes) for one in each}


def recording(file: Path, groups: int, cores: int | None) -> dict[tuple[str, int | None], list[Recorded]]:
    """By problem and limit on delay. It is made if the file does not exist, in 3 CPU-seconds a group."""
    if not file.exists():
        with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(cores) as pool:
            asked = [(one.problem(), one.max_delay) for one in write_fleet(Path(folder), groups, 0)]
            wanted = {
                k: v for some in pool.map(_searches, *zip(*asked, strict=True)) for k, v in some.items()
            }
            plans = pool.map(_record, wanted.values(), (delay for _, delay in wanted))
            file.write_bytes(pickle.dumps(dict(zip(wanted, plans, strict=True))))
    return pickle.loads(file.read_bytes())
