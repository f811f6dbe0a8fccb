"""The answer to a request on a network in words and JSON, shared by the command line and the console."""

from collections import Counter
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import asdict

from rbfoundry.api import LiveRun, Plan, PlanFront, PlanPoint, Question, Request
from rbfoundry.core.network import Network
from rbfoundry.core.problem import Problem
from rbfoundry.explain.textbook import bracha_on
from rbfoundry.explain.words import counted, listed
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import traffic


class Flow(NamedTuple):
    """What one broadcast without faults sends between two sites, or within one if they are the same."""

    sites: tuple[str, str]
    messages: int
    price: int


def mean_price(request: Request) -> float | None:
    return sum(plan.price for plan in request.plans) / len(request.plans) if request.plans else None


def worst_delay(request: Request) -> int | None:
    return max((plan.delay for plan in request.plans), default=None)


def live_run(request: Request) -> LiveRun | None:
    """All its plans share one."""
    return request.plans[0].proof.live if request.plans else None


def live_outcome(request: Request) -> str:
    return run.outcome if (run := live_run(request)) else "not run"


def run_in_words(request: Request) -> str:
    if (run := live_run(request)) is None:
        return "Both checkers have proved each plan. There is no live run of them yet."
    covered = run.report.get("placements_covered")
    count, n = len(request.plans), request.question.n
    origins = "every origin" if count == n else f"{count} of the {n} nodes"
    return (
        f"Both checkers have proved each plan. Their live run, from {origins}, was {run.outcome}"
        + (f", and covered {counted(covered, 'placement')} of faults." if covered else ".")
        + " It ran on the same network under other nodes' names." * ("ran_as" in run.report)
    )


def plans_json(request: Request) -> dict[str, object]:
    """What `search --network --json` prints."""
    answer = request.answer
    return {
        "outcome": answer.outcome if answer else None,
        "reason": answer.reason if answer else None,
        "origin": answer.origin if answer else None,
        "mean_price": mean_price(request),
        "delay": worst_delay(request),
        "live": live_outcome(request),
        "lower_bounds": request.lower_bounds,
        "plans": [asdict(plan) | {"live": live_outcome(request)} for plan in request.plans],
        "unserved": request.unserved,
        "warnings": request.warnings,
        "assumes": request.assumes,
        "retracted": answer.retracted if answer else (),
        **request_json(request),
    }


def request_json(request: Request) -> dict[str, object]:
    """The last fields of `search --json`, with or without a network."""
    return {
        "relies_on": request.relies_on,
        "id": request.id or None,
        "state": request.state,
        "question": request.question,
        "offers": request.offers,
        "history": request.history,
        "effort": request.effort,
        "searched": request.answer.searched if request.answer else None,
    }


def limits_in_words(question: Question) -> list[str]:
    forms = "budget {:,}", "at most {:,} ms", "at most {:,} sends a node"
    limits = [
        form.format(limit) for form, limit in zip(forms, question.limits, strict=True) if limit is not None
    ]
    limits += [f"{question.prefer} preferred"] * (question.preference != "cheapest")
    return [*limits, f"from {', '.join(question.origins)}"] if question.origins else limits


def plans_in_words(request: Request) -> str:
    """Only for one that has a plan."""
    count = counted(len(request.plans), "plan")
    if request.unserved:
        count = f"plans for {served_in_words(request)}"
    return f"{count}, mean price {mean_price(request):,.1f}, worst delay {worst_delay(request):,} ms"


def served_in_words(request: Request) -> str:
    return f"{len(request.plans)} of {counted(len(request.plans) + len(request.unserved), 'origin')}"


def origins_in_words(request: Request) -> str:
    """What a closed request's reason leaves unsaid about its origins, and about their search."""
    if request.answer and request.answer.outcome == "impossible":
        left = [
            name
            for name, least in request.lower_bounds.items()
            if least is not None and request.question.admits(least, 0, 0)
        ]
        return (
            f"No theorem rules out a plan from {listed(left)}: ask for those origins alone." if left else ""
        )
    if request.state == "cancelled" and request.unserved:
        return f"It has no plan from {listed(request.unserved)}."
    own = request.effort.cpu_seconds
    if request.unserved and request.answer and request.answer.searched.cpu_seconds >= own + 1:
        return f"Only {own:,.0f} CPU-seconds were this request's, and the rest earlier ones' with any limits."
    return ""


def against_bracha(request: Request) -> str:
    _, price, delay, note = bracha_on(request.question.problem())
    if price is None:
        return f"Bracha's protocol cannot run here, since {note}."
    costs = f"a mean price of {price:,.1f}" + f" and a delay of {delay} ms" * bool(delay)
    return f"Bracha's protocol has {costs} here" + (f", but {note}." if note else ".")


def charges_in_words(point: PlanPoint) -> str:
    return (
        f"price {point.price:,}, {point.delay:,} ms, at most {counted(point.most_sends, 'send')} a node"
        + ", signed" * point.signed
    )


def point_in_words(point: PlanPoint) -> str:
    return f"{point.price}@{point.delay}/{point.most_sends}"


def front_in_words(front: PlanFront) -> str:
    return " ".join(map(point_in_words, front.plans))


def sites_in_words(sites: tuple[str, str]) -> str:
    return f"within {sites[0]}" if sites[0] == sites[1] else " and ".join(sites)


def bytes_by_link(request: Request) -> list[tuple[str, int, int]]:
    """For the links between two sites or within one: the bytes of one alarm, and of an idle day."""
    return _bytes_by_link(request.question.problem(), tuple((one.ranks, one.source) for one in request.plans))


@lru_cache(maxsize=64)
def _bytes_by_link(
    problem: Problem, plans: tuple[tuple[tuple[str, ...], str], ...]
) -> list[tuple[str, int, int]]:
    from rbfoundry.controller.bundle import OriginPlan  # Most commands need nothing of the controller.
    from rbfoundry.controller.traffic import link_bytes

    links = link_bytes(problem, [OriginPlan(*plan) for plan in plans])
    return [(sites_in_words(sites), alarm.with_headers, day.with_headers) for sites, alarm, day in links]


def marks_of(plan: Plan) -> list[str]:
    source = ["kept"] if plan.kept else ["offered"] * plan.offered
    return ["optimal"] * plan.optimal + source + ["signed"] * plan.signed


@lru_cache(maxsize=256)
def flows(source: str, ranked: Problem) -> list[Flow]:
    """Dearest first. A page asks again at each refresh."""
    network, messages, prices = ranked.network, Counter[tuple[str, str]](), Counter[tuple[str, str]]()
    for (sender, receiver), count in traffic(parse(source, ranked.adversary)).items():
        one, other = sorted(_site_of(network, rank) for rank in (sender, receiver))
        link = network.links[sender][receiver]
        messages[one, other] += count
        prices[one, other] += count * (link.price if link else 0)
    return [Flow(sites, messages[sites], price) for sites, price in prices.most_common()]


def _site_of(network: Network, rank: int) -> str:
    return next(site for site, members in network.sites.items() if members >> rank & 1)
