"""Runs the searches for a group size, and proves what they find."""

from random import Random

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.search.crowds.explorer import Explorer
from rbfoundry.search.crowds.tactics import TABLE
from rbfoundry.search.dials import Dials
from rbfoundry.search.nodes.export import to_protocol
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.weights import UNTRAINED


def finds(goal, count, seed=1):
    found = []
    explorer = Explorer(
        goal,
        Dials(goal, Guide("", seed, UNTRAINED), TABLE, Tactics(), seed),
        Random(seed),
        lambda one, messages, _: found.append((one, messages)),
    )
    while len(found) < count:
        explorer.step()
    return found


TWO_ROUNDS = """protocol p
on broadcast: send A to all
on A from origin: send B to all
on B from {echoes} of all: send C to all
on C from {amplify} of all: send C to all
on C from {deliver} of all: deliver
"""
STARTS = [
    (7, "byzantine:2", (5, 3, 5)),
    (6, "byzantine:1,crash:1", (4, 2, 4)),
    (6, "byzantine:1,crash:1,uniform", (4, 2, 4)),
    (5, "crash:2,uniform", (1, 1, 3)),
    (6, "byzantine:1 crash:2", (4, 2, 4)),
]


def two_rounds(n, counts):
    source = TWO_ROUNDS.format(**dict(zip(("echoes", "amplify", "deliver"), counts, strict=True)))
    return to_net(parse(source, Model(n)))


def verdicts(net, models):
    protocol = to_protocol(net, locks_matter=any(model.liars for model in models))
    assert not any(floodable(protocol, model) for model in models)
    return [check(protocol, model) for model in models]


def proved_by(walk, slices):
    found = []
    for _ in range(slices):
        walk.run(2000)
        found += [one for one in walk.take_cheapest() if not one.brief]
    assert found
    return found
