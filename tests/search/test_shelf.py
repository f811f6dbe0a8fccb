"""Where a long search goes back to, and how it keeps to a limit on steps."""

from collections import Counter
from pathlib import Path

import numpy as np
import pytest

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.courses import Planner
from rbfoundry.search.roles.descent import Descent
from rbfoundry.search.roles.settings import Settings
from rbfoundry.search.roles.shelf import Shelf
from rbfoundry.search.roles.workshop import Workshop
from rbfoundry.search.searcher import Searcher
from tests.search.support import first_found, goal_for, screened, shop_for

BRACHA = (Path(__file__).parents[2] / "testbed/data/protocols/bracha.rbp").read_text()


def leader(traffic, steps=3):
    entry = rows.blank(1)
    entry["traffic"], entry["steps"] = traffic, steps
    return entry


def picks(shelf, whole_front=False):
    return Counter(int(shelf.pick(whole_front=whole_front).leader["traffic"][0]) for _ in range(2000))


def test_cheap_and_rare_places_are_picked_most():
    shelf = Shelf(shop_for(7, "byzantine:2"))
    for traffic, messages, visits in ((1, 60, 1), (2, 60, 20), (3, 66, 1), (4, 120, 1)):
        for _ in range(visits):
            shelf.add(leader(traffic), messages, 3)
    picked = picks(shelf)
    assert picked[1] > 3 * picked[2] > 100
    assert picked[1] > 3 * picked[3] > 100
    assert not picked[4]


def test_a_fast_and_dear_place_is_picked_only_for_the_front():
    shelf = Shelf(shop_for(7, "byzantine:2"))
    shelf.add(leader(1, steps=4), 60, 4)
    shelf.add(leader(2, steps=2), 120, 2)
    assert not picks(shelf)[2]
    assert picks(shelf, whole_front=True)[2] > 800


def test_a_full_shelf_keeps_its_best():
    shelf = Shelf(shop_for(7, "byzantine:2"))
    for traffic in range(1000):
        shelf.add(leader(traffic), 60 + 100 * traffic, 3)
    assert shelf.visits < 200
    assert set(picks(shelf)) == {0}


def test_traffic_ignores_the_order_of_roles_but_not_their_sizes():
    shop = shop_for(7, "crash:1")
    rules = "on broadcast: send A to all\nat a on A from all: send A to others\non A from all: deliver\n"
    one, reordered, resized = (
        screened(shop, f"protocol p\n{roles}\n{rules}")["traffic"]
        for roles in ("role a = 2\nrole b = 4", "role b = 4\nrole a = 2", "role a = 3\nrole b = 3")
    )
    assert one == reordered != resized


@pytest.mark.parametrize(("deadline", "passes"), [(0, True), (2, False), (3, True), (10**6, True)])
def test_a_late_delivery_fails_validity(deadline, passes):
    shop = shop_for(7, "byzantine:2")
    entry = screened(shop, BRACHA)
    rows.set_deadline(entry, deadline)
    shop.screens.cost(entry)
    assert len(shop.survivors(entry, 1)) == passes
    assert entry["kind"] == (rows.Kind.PASSED if passes else rows.Kind.VALIDITY)


def test_a_descent_spends_no_pass_on_a_child_that_is_too_slow():
    shop = Workshop(goal_for(7, "byzantine:2", 1, 3), 0, Settings())
    descent = Descent(shop, screened(shop, BRACHA), Planner(shop).course(7, 3))
    passed = rows.join(*(descent.step() for _ in range(40)))
    assert len(passed) > 40
    assert np.max(passed["steps"]) == 3


def test_any_limit_on_steps_is_accepted():
    assert first_found(Searcher(goal_for(12, "byzantine:2", 90, 10**9), 1)).messages <= 90


def test_hasty_climbs_ask_for_what_no_theorem_forbids_and_grow_rare_if_none_arrives():
    hasty = {}
    for arrives in (True, False):
        planner, hasty[arrives] = Planner(shop_for(7, "byzantine:2")), []
        for _ in range(1000):
            course = planner.fresh([], None)
            hasty[arrives] += [course.step_limit] * course.hasty
            if arrives:
                assert planner.after(course, [], None).step_limit is None
    assert set(hasty[True]) == {2}
    assert len(hasty[True]) > 5 * len(hasty[False]) > 0
