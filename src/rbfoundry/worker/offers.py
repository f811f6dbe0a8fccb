"""Proves the protocols that a request offers, cheapest first, and reports what came of each.

They enter the atlas by the same commands and tests as the search's finds. The report changes no answer.
"""

from functools import partial
from operator import le

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import OffersJob, Proving
from rbfoundry.catalog.requests.origins import origins_of
from rbfoundry.core.errors import InputError
from rbfoundry.language.offered import UselessError, Way, plans_from, protocols_from
from rbfoundry.worker.indexing import Saved, index
from rbfoundry.worker.offload import ChildFailed, Refusal, Unable
from rbfoundry.worker.proving import Prover, is_decided
from rbfoundry.worker.session import Session

MOST_UNDECIDED = 3
"""Each may take minutes, while the request's search waits."""
LONGEST_DETAIL = 400

_Try = tuple[int, Way, Proving]
"""The number of an offered protocol, one way to use it, and the job that indexes it."""
_Prepared = tuple[list[_Try], dict[int, api.OfferResult]]


async def examine(job: OffersJob, give_up: str, session: Session, prover: Prover) -> None:
    question = (await session.query(c.GetRequest(job.request))).question
    results = {} if give_up else await _results(question, session, prover)
    given_up = api.OfferResult("", "undecided", give_up)
    named = (
        replace(results.get(number, given_up), name=_name(question, number))
        for number in range(len(question.offered or ()))
    )
    await session.write(c.SaveOffers(session.stamp, job.request, tuple(named)))


_BEST = "proven", "beaten", "undecided", "failed", "unfit"
"""A file has failed only if every way to use it has."""
_BEATEN = api.OfferResult("", "beaten", "it was not checked, since another that you offered is as good")
_UNTRIED = api.OfferResult(
    "", "undecided", f"it was not checked, since {MOST_UNDECIDED} others were undecided"
)


async def _results(question: api.Question, session: Session, prover: Prover) -> dict[int, api.OfferResult]:
    tries, results = await prover.offload.in_child("rewriting", partial(prepare, question), _Prepared)
    proven, undecided, crashes = list[Way](), 0, dict[int, ChildFailed]()
    for number, way, job in (one for one in tries if one[0] not in crashes):
        try:
            if any(_beats(other, way, question) for other in proven):
                result = _BEATEN
            elif undecided >= MOST_UNDECIDED:
                result = _UNTRIED
            else:
                result = _result(way, question, await index(job, 0, session, prover))
        except Refusal as error:
            result = api.OfferResult("", "unfit", str(error)[:LONGEST_DETAIL])
        except ChildFailed as error:  # The other files' proofs are saved all the same.
            crashes[number] = error
            continue
        undecided += result.outcome == "undecided"
        proven += [way] * (result.outcome == "proven")
        results[number] = min(results.get(number, result), result, key=lambda one: _BEST.index(one.outcome))
    for number, crash in crashes.items():
        raise type(crash)(f"{_name(question, number)}: {crash}")
    return results


def _name(question: api.Question, number: int) -> str:
    return (question.offered or ())[number].name or f"protocol {number + 1}"


def prepare(question: api.Question) -> _Prepared:
    """What to try, in order, and the results of the protocols that give nothing to try."""
    problem, tries, results = question.problem(), list[_Try](), dict[int, api.OfferResult]()
    origins = origins_of(question, problem) if question.is_on_network else []

    def job_for(way: Way) -> Proving:
        own = problem.ranked(way.ranks) if way.ranks else problem
        return Proving("", way.source, own, local=True, offered=True, note=None)

    for number, one in enumerate(question.offered or ()):
        try:
            ways = plans_from(one.source, origins) if origins else protocols_from(one.source, one.n, problem)
            tries += [(number, way, job_for(way)) for way in ways]
        except (UselessError, InputError) as error:
            outcome = error.outcome if isinstance(error, UselessError) else "unfit"
            results[number] = api.OfferResult("", outcome, str(error)[:LONGEST_DETAIL])
    tries.sort(key=lambda one: (one[1].costs, one[1].source.count("\n"), abs(one[1].n - question.n)))
    return tries, results


def _beats(one: Way, other: Way, question: api.Question) -> bool:
    is_as_short = question.prefer != "simplest" or one.source.count("\n") <= other.source.count("\n")
    return one.ranks[:1] == other.ranks[:1] and is_as_short and all(map(le, one.costs, other.costs))


def _result(way: Way, question: api.Question, saved: Saved) -> api.OfferResult:
    receipt, key, evidence = saved.receipt, saved.key, next(iter(saved.evidence), None)
    cost, time, *_ = way.costs
    place = f"from {way.ranks[0]}" if way.ranks else f"at n={way.n}"
    place = place if way.n == question.n else f"resized from n={way.n}"
    if receipt.proven or evidence is None:
        costs = f"a price of {cost:,} and {time:,} ms" if way.ranks else f"{cost:,}@{time}"
        return api.OfferResult("", "proven", f"{place}, it is proven with {costs}", key)
    if receipt.withdrawn:
        raise Unable("this worker's build has been withdrawn")
    if violation := evidence.verdict.result().violation:
        fault = " or ".join(question.faults) if way.ranks else evidence.verdict.model.fault
        return api.OfferResult(
            "", "failed", f"{place}, it violates {violation} under {fault}"[:LONGEST_DETAIL], key
        )
    if is_decided(evidence):
        return api.OfferResult("", "failed", f"{place}, its proof is disputed", key)
    return api.OfferResult("", "undecided", f"{place}, its proof is too large for one worker", key)
