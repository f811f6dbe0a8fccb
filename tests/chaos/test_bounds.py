"""The judge's table of theorems and the product's are written apart, and must agree on every request."""

from itertools import combinations, product

import pytest

from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.language.theorems import impossible_together, lower_bound
from testbed.chaos.judge.bounds import fewest_messages

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("n", [*range(1, 18), MAX_NODES])
def test_both_tables_give_the_same_bounds(n: int) -> None:
    counts = product(range(4), range(5), (False, True))
    models = [Model(n, liars, crashes, uniform) for liars, crashes, uniform in counts if liars + crashes <= n]
    for asked in (*combinations(models, 1), *combinations(models, 2)):
        for limits in product((None, *range(6)), (False, True)):
            assert lower_bound(asked, *limits) == fewest_messages(asked, *limits), (asked, limits)
    for model, steps in product(models, (None, 2, 3)):
        least = fewest_messages([model], steps, signed=False)
        assert (impossible_together([model], least, steps) is None) == (least is not None)
        assert not least or impossible_together([model], least - 1, steps)
