"""What came of a request's offered protocols, and how its best cost fell, in words."""

from collections import Counter
from collections.abc import Iterable, Sequence

from rbfoundry.api import Gain, OfferResult, Question
from rbfoundry.explain.words import counted

_OUTCOMES = "proven", "beaten", "unreadable", "floodable", "undecided", "failed", "unfit"
"""In the order in which an engineer should hear of them."""


def _place(result: OfferResult) -> int:
    return _OUTCOMES.index(result.outcome)


def offers_in_words(results: Sequence[OfferResult]) -> str:
    counts = Counter(one.outcome for one in sorted(results, key=_place))
    tally = ", ".join(f"{count:,} {outcome}" for outcome, count in counts.items())
    return f"{counted(len(results), 'offered protocol')}: {tally.replace('beaten', 'no better than those')}."


def refused(results: Sequence[OfferResult]) -> list[OfferResult]:
    return sorted((one for one in results if one.outcome not in ("proven", "beaten")), key=_place)


def best_results(requests: Iterable[Sequence[OfferResult]]) -> list[OfferResult]:
    """For each protocol, the best that came of it in any of the requests that were all offered the same."""
    return [min(results, key=_place) for results in zip(*filter(None, requests), strict=True)]


def gain_in_words(gain: Gain, question: Question) -> str:
    if question.is_on_network:
        cost = f"mean price {gain.cost:,.1f}, worst delay {gain.time:,} ms"
        cost += f", with no plan from {counted(gain.unserved, 'origin')}" * bool(gain.unserved)
    else:
        cost = f"{counted(int(gain.cost), 'message')}, {counted(gain.time, 'step')}"
    over = ", over the budget" * (question.budget is not None and gain.cost > question.budget)
    return f"after {gain.seconds:,.1f} s: {cost}{over}"
