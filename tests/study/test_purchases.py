"""The advice on what to buy is held against trying every set of offers."""

from functools import cache
from itertools import combinations
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from rbfoundry.study import purchases
from rbfoundry.study.designs import Add, rent_of, variant_of
from rbfoundry.study.pruning import is_possible
from rbfoundry.study.relinking import Buy
from tests.study.drawn import draw_workbook
from tests.study.workbooks import designs, north, ring


def every_answer(design, goods):
    """The cost of each set that passes the theorems, and has no part that does."""

    @cache
    def variant(chosen):
        items = [goods[at] for at in chosen]
        pairs = [item.link.pair for item in items if isinstance(item, Buy)]
        one = variant_of(design, items)
        return one if len(set(pairs)) == len(pairs) and not one.refused and is_possible(one.design) else None

    answers = {}
    for chosen in (some for size in range(len(goods) + 1) for some in combinations(range(len(goods)), size)):
        if not any(set(less) < set(chosen) for less in answers) and (one := variant(chosen)):
            unquoted = sum(isinstance(item, Add) or item.link.rent is None for item in one.changes)
            answers[chosen] = unquoted, rent_of(one.design)
    return {tuple(goods[at] for at in chosen): cost for chosen, cost in answers.items()}


def held_against_every_set(design, goods):
    answers = every_answer(design, goods)
    purchase, is_sure = purchases.cheapest(design, goods, [])
    assert is_sure and answers.get(purchase) == min(answers.values(), default=None)
    assert (purchase is None) == (not answers)
    return purchase


@pytest.mark.parametrize("seed", range(8))
def test_no_set_of_offers_is_cheaper(tmp_path, seed):
    random, bought = Random(seed), 0
    for _ in range(10):
        design = designs(draw_workbook(tmp_path / "drawn.xlsx", random))["North"]
        bought += bool(held_against_every_set(design, purchases.links_to_buy(design)[:8]))
    assert bought, "no drawn group needed a link"


@pytest.mark.parametrize("lan", [1, 30])
@pytest.mark.parametrize("faults", ["byzantine:1", "crash:1", "byzantine:1,crash:1"])
def test_no_fewer_controllers_will_do(faults, lan):
    design = ring([2, 1, 1], faults, closed=False)
    design = replace(design, network=design.network.replace("delay = 1 ", f"delay = {lan} "), max_delay=25)
    held_against_every_set(design, [Add(site) for site in design.sites for _ in range(2)])


def test_no_controllers_are_tried_where_the_links_alone_take_too_long(monkeypatch):
    design = replace(ring([1] * 5, "crash:1"), max_delay=8)
    monkeypatch.setattr(purchases, "is_possible", judged := Mock(wraps=is_possible))
    assert purchases.cheapest(design, purchases.controllers_to_add(design), [()]) == (None, True)
    assert judged.call_count < 5


@pytest.mark.parametrize("limit", [4, 8, 10, 12])
@pytest.mark.parametrize("faults", ["crash:1", "byzantine:1"])
def test_no_mixture_of_links_and_controllers_meets_a_tight_limit_for_less(faults, limit):
    design = replace(ring([2, 1, 1], faults, closed=False), max_delay=limit)
    held_against_every_set(design, [*purchases.links_to_buy(design), *map(Add, design.sites)])


CHAIN = "Alton,Barry,10,5,direct,1,100,exists", "Barry,Colne,10,5,direct,1,100,exists"
CASES = {
    "the larger saving": (
        "loss of one substation",
        [*CHAIN, "Alton,Colne,20,10,Barry,1,1000,exists"],
        ["Alton,Colne,10,5,direct,1,900", "Alton,Colne,11,5,direct,1,100"],
        300,
    ),
    "the larger saving, if it is listed first": (
        "loss of one substation",
        [*CHAIN, "Alton,Colne,20,10,Barry,1,1000,exists"],
        ["Alton,Colne,10,5,direct,1,100", "Alton,Colne,11,5,direct,1,900"],
        300,
    ),
    "a fibre that is weaker than the route which it replaces": (
        "a cut fibre",
        [
            "Alton,Exchange,10,5,direct,2,200,exists",
            "Exchange,Barry,10,5,direct,2,200,exists",
            "Alton,Barry,20,10,Exchange,1,0,exists",
            CHAIN[1],
        ],
        ["Barry,Colne,10,5,direct,2,200", "Alton,Colne,10,5,direct,1,3000", "Alton,Barry,10,5,direct,1,50"],
        600,
    ),
    "a span that only carries a route": (
        "a cut fibre",
        [
            "Alton,Exchange,10,5,direct,1,100,exists",
            "Exchange,Barry,10,5,direct,2,200,exists",
            "Alton,Barry,20,10,Exchange,1,0,exists",
            "Barry,Colne,10,5,direct,2,0,exists",
        ],
        ["Alton,Exchange,10,5,direct,2,150", "Alton,Barry,10,5,direct,2,5000"],
        350,
    ),
    "a route whose spans cost more than a fibre": (
        "a cut fibre",
        [*CHAIN, "Alton,Exchange,10,5,direct,1,1000,exists", "Exchange,Colne,10,5,direct,1,1000,exists"],
        ["Alton,Colne,20,10,Exchange,1,50", "Alton,Colne,10,5,direct,1,300"],
        500,
    ),
    "no link that only saves rent": (
        "a cut fibre",
        CHAIN,
        ["Alton,Colne,10,5,direct,1,300", "Alton,Barry,10,5,direct,1,10"],
        500,
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_the_advice_buys(tmp_path, name):
    faults, links, offers, rent = CASES[name]
    design = designs(north(tmp_path, faults, *links, *(f"{one},could be bought" for one in offers)))["North"]
    assert variant_of(design, held_against_every_set(design, purchases.links_to_buy(design))).rent == rent
