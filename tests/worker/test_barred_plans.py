"""A real search, given plans that it must not take for its own finds."""

from rbfoundry import api
from rbfoundry.catalog.commands import KEY_START
from rbfoundry.catalog.records import Part, in_order
from rbfoundry.core.problem import Problem
from rbfoundry.language.canonical import key_of
from rbfoundry.language.parse import parse
from rbfoundry.worker.shelves import HeldShelves
from rbfoundry.worker.turns import OriginSearcher

TRIO = 'lan = { price = 1, delay = 1 }\n[sites]\nhall = ["a", "b", "c"]\n'
PROBLEM = Problem.on_network(TRIO, ["crash:0"])


def best_find(disputed=(), installed=()):
    question = api.Question(faults=PROBLEM.faults, network=TRIO, seed=1, installed=installed)
    searcher = OriginSearcher(PROBLEM, question, 0, Part(PROBLEM.id, False, 3.0), HeldShelves())
    searcher.starts = [(plan.source, plan.ranks) for plan in installed]
    searcher.disputed = frozenset(key[:KEY_START] for key in disputed)
    for _ in range(2000):
        if finds := searcher.slice().finds:
            return finds[-1]
    raise AssertionError("the search found nothing")


def key(find):
    adversary = in_order(PROBLEM, find.order).adversary
    return key_of(parse(find.source, adversary), adversary)


def as_installed(find):
    return (api.InstalledPlan(find.source, in_order(PROBLEM, find.order).ranks),)


def test_a_disputed_plan_bars_no_other_whether_it_is_found_again_or_installed():
    first = best_find()
    assert key(best_find()) == key(first)
    for installed in (), as_installed(first):
        assert key(best_find([key(first)], installed)) != key(first)


def test_an_installed_plan_that_a_search_starts_from_stays_the_engineers():
    first = best_find()
    again = best_find(installed=as_installed(first))
    assert (again.source, again.note) == (first.source, None) and first.note is not None
