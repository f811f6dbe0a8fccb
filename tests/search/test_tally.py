"""The learner gathers counts before it adds them, and must still halve a table at the very same verdict."""

import random

import numpy as np

from rbfoundry.core.trace import Receive, Trace
from rbfoundry.search.features import RULE_VALUES, SIZES
from rbfoundry.search.learner import Learner
from rbfoundry.search.notes import FORMAT, Note
from rbfoundry.search.rows import RULES
from rbfoundry.search.weights import Weights

ABUSE = Trace((0,), (), (Receive(1, 0, "A", 0),))


def test_it_counts_as_if_one_verdict_at_a_time():
    draw, learner, halvings = random.Random(1), Learner(), 0
    expected = Weights().rule_verdicts
    for _ in range(8000):
        family, verified = draw.randrange(2), draw.random() < 0.5
        choices = draw.choice([[7], [7, 8], range(RULE_VALUES)])
        rules = [("A", bytes(draw.choices(choices, k=len(SIZES)))) for _ in range(draw.randint(0, RULES))]
        learner.learn(Note(FORMAT, family, [], rules).to_bytes(), verified, None if verified else ABUSE)
        np.add.at(expected[family, int(not verified)], [value for _, values in rules for value in values], 1)
        if expected[family].max() > 30_000:
            expected[family] >>= 1
            halvings += 1
        if draw.random() < 0.002:
            learner = Learner(learner.weights())
    assert (Weights.from_bytes(learner.weights()).rule_verdicts == expected).all()
    assert halvings >= 4
