from dataclasses import replace

import pytest

from rbfoundry.check import check
from rbfoundry.core.accounts import (
    CHECKSUMS,
    HASH_SPACE,
    Accounts,
    RangeAccount,
    Reduction,
    Tally,
    imbalance,
    range_bounds,
    weight,
)
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from testbed.known import source

MODEL = Model(4, liars=1)
BRACHA = parse(source("bracha"), MODEL)
# The liar is the origin, or one of the three others.
PLACEMENTS = Tally(2, (weight(0, lies=True) + weight(1, lies=True)) % CHECKSUMS)
ALL, NEW, OLD = Tally(5, 2), Tally(3, CHECKSUMS - 1), Tally(2, 3)
BALANCED = Accounts(
    Reduction.FULL,
    PLACEMENTS,
    tuple(RangeAccount(*range_bounds(r, 3), ALL, ALL, NEW, OLD, NEW) for r in range(3)),
)


def with_middle(*middle):
    return replace(BALANCED, ranges=(BALANCED.ranges[0], *middle, BALANCED.ranges[2]))


def test_balanced_accounts_balance_and_survive_json():
    assert imbalance(BALANCED, BRACHA, MODEL) is None
    assert Accounts.from_json(BALANCED.to_json()) == BALANCED


@pytest.mark.parametrize("column", ["generated", "received", "stored", "duplicates", "expanded"])
@pytest.mark.parametrize("slip", [Tally(1, 0), Tally(0, 1)])
def test_any_slip_in_a_tally_names_its_range(column, slip):
    middle = BALANCED.ranges[1]
    slipped = middle._replace(**{column: getattr(middle, column).plus(slip)})
    assert imbalance(with_middle(slipped), BRACHA, MODEL).startswith("range 1 of 3")


@pytest.mark.parametrize(
    "accounts",
    [
        with_middle(),
        with_middle(BALANCED.ranges[1], BALANCED.ranges[1]),
        with_middle(BALANCED.ranges[1]._replace(violations=1)),
        with_middle(BALANCED.ranges[1]._replace(stored=Tally(), expanded=Tally(), duplicates=ALL)),
        replace(BALANCED, ranges=()),
        replace(BALANCED, ranges=BALANCED.ranges[:2]),
        replace(BALANCED, ranges=(RangeAccount(0, HASH_SPACE, *[Tally()] * 5),)),
        replace(BALANCED, placements=Tally(1, weight(0, lies=True))),
        replace(BALANCED, placements=Tally(2, 2 * weight(1, lies=True) % CHECKSUMS)),
        replace(BALANCED, reduction=Reduction.DECISIONS),
    ],
)
def test_gaps_do_not_balance(accounts):
    assert imbalance(accounts, BRACHA, MODEL)


def test_accounts_of_another_model_do_not_balance():
    assert "placements" in imbalance(BALANCED, BRACHA, Model(4, crashes=1))


def test_weights_are_distinct():
    assert len({weight(rank, lies=lies) for rank in range(32) for lies in (False, True)}) == 64


@pytest.mark.parametrize(
    ("name", "n", "fault", "reduce", "expected"),
    [
        ("bracha", 7, "byzantine:2", Reduction.FULL, 2),
        ("bracha", 7, "byzantine:1,crash:1", Reduction.FULL, 3),
        ("ring", 16, "crash:3", Reduction.FULL, 560),
        ("eager", 4, "crash:2", Reduction.DECISIONS, 1 + 4 + 6),
        ("eager", 4, "crash:3", Reduction.FULL, 4 + 3),
    ],
)
def test_the_checker_expands_the_placements_that_the_accounts_expect(name, n, fault, reduce, expected):
    model = Model.parse(n, fault)
    verdict = check(parse(source(name), model), model, reduce=reduce)
    assert verdict.outcome == "verified"
    assert verdict.accounts.placements.states == expected


@pytest.mark.parametrize("ranges", [1, 3, 7, 3200])
def test_bounds_agree_with_the_kernels_routing(ranges):
    for index in range(ranges):
        low, high = range_bounds(index, ranges)
        assert low * ranges >> 32 == index == (high - 1) * ranges >> 32
    assert high == HASH_SPACE
