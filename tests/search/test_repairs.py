import numpy as np
import pytest

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.editing import repairs
from rbfoundry.search.roles.editing.policy import EDITS, NAMES
from rbfoundry.search.roles.rows import COUNT, Kind
from tests.search.support import screened, shop_for

CHAIN = (
    "protocol p\non broadcast: send A to all\non A from origin: send B to all\non B from {} of all: deliver\n"
)


def repaired(shop, entry, slot, name):
    entry = entry.copy()
    repairs.apply(entry, np.array([slot]), np.array([repairs.NAMES.index(name)]), shop.dice, 2, 2)
    shop.screens.cost(entry)
    shop.survivors(entry, 6)
    return entry


@pytest.mark.parametrize(("count", "kind", "fitted"), [(1, Kind.INTEGRITY, 3), (10, Kind.VALIDITY, 8)])
def test_a_count_moves_by_just_what_the_counterexample_asks(count, kind, fitted):
    shop = shop_for(10, "byzantine:2")
    before = screened(shop, CHAIN.format(count))
    after = repaired(shop, before, 2, "fit the count")
    assert (before["kind"], after["pruned"][0, 2, COUNT]) == (kind, fitted)
    assert after["kind"] == Kind.TOTALITY


def test_a_starved_node_falls_back_on_what_it_heard():
    shop = shop_for(10, "byzantine:2")
    before = screened(
        shop,
        "protocol p\non broadcast: send A to all\non A from origin: send B to all\n"
        "on B from 7 of all: send C to all\non C from 7 of all: deliver\n",
    )
    assert before["kind"] == Kind.TOTALITY
    after = repaired(shop, before, 2, "fall back on more than the liars of the sent type at the rule's nodes")
    assert after["level"] == shop.screens.top_level


def test_a_rule_that_liars_fired_waits_for_confirmation():
    shop = shop_for(10, "byzantine:2")
    before = screened(shop, CHAIN.format(7))
    assert before["kind"] == Kind.TOTALITY
    assert repairs.APTNESS[Kind.TOTALITY, before["fates"][0, 2], -1]
    after = repaired(shop, before, 2, "wait for all but the faulty of the senders to confirm")
    assert after["pruned"][0, 2:4, COUNT].tolist() == [8, 7]
    assert after["messages"] == before["messages"] + 10 * 9


def test_no_rule_is_added_that_liars_could_fire_alone():
    shop = shop_for(10, "byzantine:2")
    before = screened(shop, CHAIN.format(3))
    assert before["kind"] == Kind.TOTALITY
    for name in (name for name in repairs.NAMES if name.startswith("fall back")):
        assert repaired(shop, before, 2, name)["kind"] != Kind.INTEGRITY


def test_a_candidate_that_passed_is_never_repaired():
    shop = shop_for(6, "crash:1")
    flood = screened(shop, "protocol p\non broadcast: send A to all\non A from all: send A to all, deliver\n")
    assert flood["kind"] == Kind.PASSED
    _, choices = shop.descending.choose(rows.take(flood, np.zeros(2000, int)))
    assert (choices % EDITS).min() == len(repairs.NAMES)


def test_the_untrained_policy_goes_for_the_rule_that_the_counterexample_blames():
    shop = shop_for(10, "byzantine:2")
    blamed = rows.take(screened(shop, CHAIN.format(7)), np.zeros(4000, int))
    blind, shares = blamed.copy(), []
    blind["kind"], blind["fates"] = 0, 0
    for batch in (blamed, blind):
        slots, choices = shop.climbing.choose(batch)
        passing_on = np.array([name.startswith("pass it on") for name in NAMES])[choices % EDITS]
        shares.append((passing_on & (slots == 2)).mean())
    assert shares[0] > 5 * shares[1] > 0


def test_the_policy_learns_a_different_edit_for_each_counterexample():
    shop = shop_for(7, "byzantine:2")
    forgeable, starved = (screened(shop, CHAIN.format(count)) for count in (2, 6))
    assert (forgeable["kind"], starved["kind"]) == (Kind.INTEGRITY, Kind.VALIDITY)
    batch = rows.take(rows.join(forgeable, starved), np.arange(1000) % 2)
    right = np.array([NAMES.index("count +1"), NAMES.index("count -1")])[np.arange(1000) % 2]
    shares = []
    for _ in range(12):
        slots, choices = shop.descending.choose(batch)
        hits = (choices % EDITS == right) & (slots == 2)
        shop.descending.observe(choices)
        shop.descending.reward(choices[hits], 1.0)
        shares.append(hits.mean())
    assert shares[0] < 0.03
    assert shares[-1] > 0.15  # the policy keeps most of its tries for exploring
