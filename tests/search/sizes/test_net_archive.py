"""The per-node search's archive of outlines."""

from random import Random

from rbfoundry.check import check
from rbfoundry.search.nodes import archive as module
from rbfoundry.search.nodes.archive import Archive
from rbfoundry.search.nodes.export import to_protocol
from rbfoundry.search.nodes.search import NodeSearch
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.nodes.walk import Group, Walk
from rbfoundry.search.referee import Referee
from tests.search.for_sizes import proved_by, two_rounds, verdicts
from tests.search.support import goal_for

GROUP = Group(goal_for(7, "byzantine:2", 0).models, 7)


def proved(net, limit=None):
    walk = Walk(GROUP, Tactics(), limit, 1)
    assert walk.start(net)
    walk.prove()
    while not walk.progress.proofs:
        walk.run(1)
    return walk.last(), walk


def stocked(limit=None):
    archive = Archive(Tactics(), limit, Random(1))
    archive.adopt(*proved(two_rounds(7, (5, 3, 5)), limit))
    return archive


def test_an_outline_does_not_depend_on_the_order_of_the_nodes():
    start, walk = proved(two_rounds(7, (5, 3, 5)))
    net = proved_by(walk, 40)[-1].net()
    outlines = {proved(one)[0].outline for one in (net, net.among([0, 3, 6, 1, 5, 2, 4]))}
    assert len(outlines) == 1
    assert start.outline not in outlines


def test_visits_yield_ever_cheaper_nets_that_are_right_and_within_the_limit():
    archive, finds = stocked(limit=4), []
    for _ in range(60):
        for found in archive.visit(lambda net: not finds or net.messages < finds[-1].messages):
            finds.extend(net for net, _ in found)
    assert finds[-1].messages < finds[0].messages - 10
    for net in finds[-3:]:
        [verdict] = verdicts(net.net(), GROUP.models)
        assert verdict.outcome == "verified"
        assert verdict.messages <= net.messages
        assert verdict.steps <= 4


def test_an_archive_is_bounded_and_forgets_a_lineage_that_the_checker_failed(monkeypatch):
    monkeypatch.setattr(module, "_ENTRIES", 10)
    archive = stocked()
    finds = [one for _ in range(20) for found in archive.visit(lambda _: True) for one in found]
    assert 5 < len(archive) <= 10
    archive.drop(finds[0][1])
    assert (len(archive), archive.fewest) == (0, 0)


def test_an_aloof_search_takes_up_a_rivals_find_only_once_it_is_mature():
    goal = goal_for(7, "byzantine:2", 1)
    referee = Referee(goal, check, Random(1))
    search, referee.clock = NodeSearch(goal, referee, Tactics(aloof_share=1), Random(1)), 1
    search.add_seed(to_protocol(two_rounds(7, (5, 3, 5)), locks_matter=True), 90, 3)
    assert not search.ready
    referee.clock = 60
    assert search.ready
    for _ in range(200):
        search.step()
    assert search.reach.within(None) < 90
