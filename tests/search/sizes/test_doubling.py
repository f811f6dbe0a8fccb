"""Signals that count twice, and signals that follow their node's delivery, against the checker."""

from itertools import product
from random import Random

import pytest

from rbfoundry.search.nodes.export import to_protocol
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Net, Quorum, Term, delivery
from rbfoundry.search.nodes.tactics import Tactics, Values
from rbfoundry.search.nodes.walk import Group, Walk
from tests.search.for_sizes import STARTS, proved_by, two_rounds, verdicts
from tests.search.support import goal_for

DOUBLING = Tactics(Values(doubling_terms=-0.2, further_doubled=0), calm=0, full_calm=0)


def holds(term, heard):
    extra = (heard & term.doubled).bit_count()
    return all((heard & signals).bit_count() + extra >= least for least, signals in term.quorums)


def test_a_term_says_the_same_without_its_doubled_signals():
    for doubled, least, heard in product((1, 3, 7, 15, 31), range(1, 11), range(32)):
        term = Term((Quorum(least, 31),), doubled=doubled)
        assert any(holds(plain, heard) for plain in term.undoubled()) == holds(term, heard)


def test_a_doubled_signal_is_found_again_in_the_text():
    echoes = {WIDTH * node: (Term((Quorum(1, BROADCAST),)),) for node in range(1, 7)}
    weighted = Term((Quorum(4, sum(1 << slot for slot in echoes)),), doubled=1 << WIDTH)
    net = Net(7, echoes | {delivery(node): (weighted,) for node in range(7)})
    [term] = to_net(to_protocol(net, locks_matter=True), doubling=True).gates[delivery(3)]
    assert (term.quorums[0].least, term.quorums[0].signals.bit_count(), term.doubled.bit_count()) == (4, 6, 1)


def started(n, faults, counts, following):
    walk = Walk(Group(goal_for(n, faults, 0).models, n), DOUBLING, None, 1)
    walk.roam(DOUBLING, following=following)
    assert walk.start(two_rounds(n, counts))
    return walk


@pytest.mark.parametrize("following", [False, True])
@pytest.mark.parametrize(("n", "faults", "counts"), STARTS, ids=str)
def test_what_such_a_walk_proves_the_checker_verifies(n, faults, counts, following):
    walk = started(n, faults, counts, following)
    proved = Random(1).sample(proved_by(walk, 150), 6)
    assert any(term.doubled for one in proved for gate in one.net().gates.values() for term in gate)
    for one in proved:
        for verdict in verdicts(one.net(), walk.group.models):
            assert verdict.outcome == "verified"
            assert verdict.messages <= one.messages
            assert verdict.steps <= one.steps


def test_following_keeps_a_net_right_against_liars():
    for one in proved_by(started(*STARTS[0], following=False), 100)[::5]:
        walk = Walk(one.group, DOUBLING, None, 2)
        walk.roam(DOUBLING, following=True)
        walk.resume(one)
        walk.prove()
        while not (walk.progress.proofs or walk.progress.refutations):
            walk.run(1)
        assert (walk.progress.refutations, walk.last().messages) == (0, one.messages)
        assert walk.last().net() != one.net()
