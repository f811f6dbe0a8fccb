import itertools
import random

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Action, mask, ranks
from rbfoundry.core.step import Node, Program
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from testbed.known import ANSWERS, load, source
from tests.language.drafts import random_draft


def test_known_costs():
    for case in ANSWERS:
        assert cost(*load(case)) == (case["messages"], case["steps"]), case


def plain_run(protocol, silent):
    """The messages sent and the round after which all have delivered, one node and one message at a time."""
    nodes = {r: Node(Program(protocol, r), None if r else 0) for r in range(protocol.n) if r not in silent}
    messages, done = 0, None
    for number in itertools.count():
        flying = [
            (rank, kind, to)
            for rank, node in nodes.items()
            for kind, receivers in node.run(node.program.rules, 0)[0]
            for to in ranks(receivers)
        ]
        if done is None and all(node.delivered == 0 for node in nodes.values()):
            done = number
        if not flying:
            return messages, done
        for sender, kind, to in flying:
            messages += sender != to
            if to in nodes:
                nodes[to].receive(sender, kind, 0)


def placements(nodes, most):
    return [some for size in range(most + 1) for some in itertools.combinations(nodes, size)]


def test_costs_match_a_plain_simulation():
    rng = random.Random(1)
    finished = 0
    for _ in range(1500):
        draft = random_draft(rng)
        protocol, model = parse(draft.text(), draft.model), draft.model
        runs = [plain_run(protocol, silent) for silent in placements(range(1, model.n), model.f)]
        rounds = [done for _, done in runs]
        assert cost(protocol, model) == (runs[0][0], None if None in rounds else max(rounds)), draft.text()
        finished += None not in rounds
    assert finished > 100


def test_floodable_matches_trying_every_set_of_liars():
    rng = random.Random(2)
    answers = []
    for _ in range(1500):
        draft = random_draft(rng)
        model = Model(draft.model.n, rng.randint(0, 3))
        protocol = parse(draft.text(), model)
        expected = any(
            rule.at & ~liars and all((test.senders & liars).bit_count() >= test.count for test in rule.tests)
            for liars in map(mask, placements(range(model.n), model.liars))
            for rule in protocol.rules
            if rule.action is Action.RELAY and rule.tests
        )
        assert floodable(protocol, model) == expected, draft.text()
        answers.append(expected)
    assert 100 < sum(answers) < 1400


def test_too_many_placements_are_refused():
    model = Model(32, 0, 15)
    with pytest.raises(InputError, match="past the limit"):
        cost(parse(source("ring"), model), model)


def test_a_flood_that_takes_too_long_to_rule_out_is_refused():
    """Each node is in four of eight tests, so 13 liars fall just short of 8 * 7, in very many ways."""
    tests_of = random.Random(0).sample(list(itertools.combinations(range(8), 4)), 31)
    sets = ["+".join(f"r{rank}" for rank in range(31) if test in tests_of[rank]) for test in range(8)]
    trigger = " and ".join(f"T{test} from 7 of {senders}" for test, senders in enumerate(sets))
    roles = "".join(f"role r{rank} = 1\n" for rank in range(31))
    model = Model(32, 13)
    with pytest.raises(InputError, match="100,000 tries"):
        floodable(parse(f"protocol p\n{roles}on {trigger}: relay T0 to all", model), model)
