"""Growing a smaller group's candidate, and the courses that lead to one."""

from pathlib import Path

import pytest

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.language.theorems import impossible_together
from rbfoundry.search.roles import codec, rows
from rbfoundry.search.roles.courses import Planner
from rbfoundry.search.roles.polish import polish
from rbfoundry.search.searcher import Searcher
from tests.search.support import gather, goal_for, screened, shop_for

BRACHA = (Path(__file__).parents[2] / "testbed/data/protocols/bracha.rbp").read_text()
FLOOD = """protocol p
on broadcast: send A to others, deliver
at others on A from all: send A to others, deliver
"""
ONE_ECHO = """protocol p
on broadcast: send A to others, deliver
at others on A from origin: send B to others
at others on B from 2 of others: deliver
"""


def grown(source, small, n, fault):
    shop = shop_for(n, fault)
    entry = codec.encode(parse(source, Model.parse(small, fault)), n)
    shop.screens.cost(entry)
    return shop, shop.grow(entry)


@pytest.mark.parametrize(
    ("source", "small", "n", "fault", "messages", "steps"),
    [
        (BRACHA, 7, 20, "byzantine:2", 90 + 13 * 5, 4),  # listeners are told by five nodes
        (ONE_ECHO, 4, 20, "byzantine:1", 9 + 16 * 3, 2),  # they overhear, with no step more
        (FLOOD, 5, 20, "crash:3", 19 * 4, 1),  # a role is stretched, and keeps its number of receivers
    ],
    ids=["told", "overhearing", "stretched"],
)
def test_the_cheapest_way_that_passes_is_right(source, small, n, fault, messages, steps):
    shop, ways = grown(source, small, n, fault)
    best = shop.survivors(ways, 6, quota=1)
    verdict = check(codec.decode(best), shop.goal.models[0])
    assert (verdict.outcome, verdict.messages, verdict.steps) == ("verified", messages, steps)


@pytest.mark.parametrize(("small", "n"), [(7, 8), (7, 32), (32, 7), (16, 2), (9, 9)])
def test_every_way_fills_the_group(small, n):
    _, ways = grown(BRACHA, small, n, "crash:1")
    assert len(ways)
    assert not ways["sizes"][:, rows.ABSENT].any()
    assert (ways["pruned_sizes"][:, : rows.ROLES].sum(axis=1) == n).all()


@pytest.mark.parametrize("faults", ["byzantine:2", "crash:3 byzantine:2", "crash:3,uniform", "crash:2"])
def test_courses_take_turns_and_never_go_where_nothing_can_be(faults):
    shop = shop_for(24, faults)
    planner = Planner(shop)
    sizes = [planner.fresh([], None).n for _ in range(200)]
    assert sizes.count(24) == 100
    assert len(set(sizes)) > 3
    assert not any(impossible_together(shop.goal.for_group(size).models) for size in set(sizes))


def test_a_smaller_groups_protocol_is_never_an_answer():
    goal = goal_for(16, "byzantine:2", 500)
    total = gather(Searcher(goal, 1), lambda total: len(total.found) > 3)
    assert len(total.found) > 3
    for found in total.found:
        assert check(parse(found.source, goal.models[0]), goal.models[0]).messages == found.messages >= 75


def test_polish_takes_out_the_origins_message_to_itself():
    shop = shop_for(4, "byzantine:1")
    detour = ONE_ECHO.replace("send A to others,", "send Z to origin,")
    entry = screened(shop, detour + "at origin on Z from origin: send A to others\n")
    assert rows.cost(entry) == (9, 3)
    assert rows.cost(polish(shop, entry)) == (9, 2)
