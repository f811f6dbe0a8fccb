"""The per-node search against the checker: its nets, their texts, and the walk's own verdicts."""

import math
import threading
import time
from collections import Counter
from pathlib import Path
from random import Random

import pytest

from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.net import delivery, reads
from rbfoundry.search.nodes.starts import LEDGER, OWN, Start, Starts
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.nodes.walk import Group, Symmetry, Walk
from rbfoundry.search.searcher import Searcher
from testbed.records import RECORDS, read_records
from tests.search.for_sizes import STARTS, proved_by, two_rounds, verdicts
from tests.search.support import CROSSED_RELAYS, first_found, gather, goal_for

SHIPPED = [
    one for one in read_records(Path(__file__).parents[3] / "examples/records") if one.models[0].n <= 10
]


@pytest.mark.parametrize("record", RECORDS + SHIPPED, ids=lambda record: record.name)
def test_a_record_is_the_same_protocol_after_being_a_net(record):
    for verdict in verdicts(to_net(parse(record.source, record.models[0])), record.models):
        assert (verdict.outcome, verdict.messages) == ("verified", record.messages)
        assert verdict.steps <= record.steps


@pytest.mark.parametrize("name", ["byzantine1-crash1-n9-44-at-3", "byzantine2-n9-50-at-3"])
def test_a_walk_keeps_a_relay_whose_tests_only_different_liars_could_meet(name):
    record = next(one for one in RECORDS if one.name == name)
    walk = Walk(Group(record.models, 9), Tactics(), None, 1)
    assert walk.start(to_net(parse(record.source, record.models[0]), doubling=True))
    walk.prove()
    while not (walk.progress.proofs or walk.progress.refutations):
        walk.run(1)
    assert (walk.progress.refutations, walk.last().messages) == (0, record.messages)


@pytest.mark.parametrize(
    "name", ["byzantine1-crash1-n9-36-at-4", "byzantine2-n7-38-at-6", "byzantine2-n9-44-at-4"]
)
def test_a_walk_honours_a_lock_that_signals_share(name):
    record = next(one for one in SHIPPED if one.name == name)
    protocol, group = parse(record.source, record.models[0]), Group(record.models, record.models[0].n)

    def walk_from(net):
        walk = Walk(group, Tactics(), None, 1)
        assert walk.start(net)
        walk.prove()
        while not (walk.progress.proofs or walk.progress.refutations):
            walk.run(1)
        return walk

    assert walk_from(to_net(protocol, share_locks=False)).progress.refutations
    walk = walk_from(to_net(protocol))
    assert (walk.progress.refutations, walk.last().messages) == (0, record.messages)
    for one in proved_by(walk, 100)[-5:]:
        assert {verdict.outcome for verdict in verdicts(one.net(), record.models)} == {"verified"}


@pytest.mark.parametrize(("extra", "limit"), [(0, None), (0, 3), (9, None)])
@pytest.mark.parametrize(("n", "faults", "counts"), STARTS, ids=str)
def test_what_a_walk_proves_the_checker_verifies_at_that_cost(n, faults, counts, extra, limit):
    group = Group(goal_for(n + extra, faults, 0).models, n)
    walk, proved, random = (
        Walk(group, Tactics(calm=0, full_calm=0, late_price=math.inf), limit, 1),
        [],
        Random(1),
    )
    for _ in range(200):
        if not walk.lows[0]:
            assert walk.start(two_rounds(n, counts).resized(group.size, group.degree, group.trusted, random))
        walk.run(2000)
        proved += [one for one in walk.take_cheapest() if not one.brief]
    assert len(proved) > 8
    for one in proved[:: len(proved) // 8 + 1]:
        for verdict in verdicts(one.net().with_copies(group.copies), group.models):
            assert verdict.outcome == "verified"
            assert verdict.messages <= one.messages
            assert verdict.steps <= one.steps <= (limit or one.steps)


@pytest.mark.parametrize(("n", "faults", "counts"), STARTS, ids=str)
def test_what_a_walk_refutes_the_checker_fails(n, faults, counts):
    models = goal_for(n, faults, 0).models
    walk, failed = Walk(Group(models, n), Tactics(), None, 2), []
    walk.start(two_rounds(n, counts))
    for _ in range(1000):
        walk.run(2000)
        if net := walk.last_refuted():
            failed.append(any(one.outcome == "failed" for one in verdicts(net, models)))
        if len(failed) == 30:
            break
    assert sum(failed) == 30


@pytest.mark.parametrize("seed", range(8))
def test_a_walk_proves_a_net_that_relies_on_a_relay_taking_an_empty_lock(seed):
    model = Model(6, liars=1)
    net = to_net(parse(CROSSED_RELAYS, model))
    assert [verdict.outcome for verdict in verdicts(net, (model,))] == ["verified"]
    walk = Walk(Group((model,), 6), Tactics(calm=0, full_calm=0), None, seed)
    assert walk.start(net)
    for _ in range(10_000):
        if walk.progress.proofs or walk.progress.moves:
            break
        walk.run(1)
    assert (walk.last_refuted(), walk.progress.proofs, walk.progress.moves) == (None, 1, 0)


@pytest.mark.parametrize(("length", "cycles"), [(2, 3), (3, 2), (3, 1), (6, 1)])
def test_a_symmetric_walk_keeps_its_rotation(length, cycles):
    start, tactics = two_rounds(7, (5, 3, 5)), Tactics(full_calm=0)
    assert start.like_nodes(7) == [[1, 2, 3, 4, 5, 6]]
    walk = Walk(Group((Model(7, liars=2),), 7), tactics, None, 4)
    walk.steer(tactics, Symmetry(length, cycles))
    walk.start(start)
    net = proved_by(walk, 40)[-1].net()
    turned = [node - length + 1 if node % length == 0 else node + 1 for node in range(1, length * cycles + 1)]
    rotated = net.among([0, *turned, *range(len(turned) + 1, 7)])
    assert net != start
    assert {slot: {*gate} for slot, gate in rotated.gates.items()} == {
        slot: {*gate} for slot, gate in net.gates.items()
    }


@pytest.mark.parametrize(("core", "imagined"), [(5, 8), (7, 2), (7, 10)])
def test_a_net_with_imagined_nodes_is_right_without_them(core, imagined):
    models = goal_for(5, "crash:2,uniform", 0).models
    group = Group(models, core, imagined)
    walk = Walk(group, Tactics(full_calm=0), None, 5)
    walk.start(two_rounds(5, (1, 1, 3)).resized(group.size, group.degree, 1, Random(1), told=1))
    fitting = [one for one in proved_by(walk, 60) if one.fits]
    assert fitting
    for one in fitting[:: len(fitting) // 8 + 1]:
        [verdict] = verdicts(one.whole_net(), models)
        assert verdict.outcome == "verified"
        assert verdict.messages <= one.messages
        assert verdict.steps <= one.steps


def test_a_start_over_the_limit_on_steps_is_brought_within_it():
    group = Group((Model(9, liars=2),), 7)
    start = two_rounds(7, (5, 3, 5)).resized(group.size, group.degree, 3, Random(1), told=1)
    [verdict] = verdicts(start.with_copies(group.copies), group.models)
    assert (verdict.outcome, verdict.steps) == ("verified", 4)
    assert reads(start.gates[delivery(7)]).bit_count() == group.degree
    timely = []
    for seed in range(12):
        walk = Walk(group, Tactics(full_calm=0), 3, seed)
        walk.start(start)
        walk.run(150_000)
        timely += [one for one in walk.take_cheapest() if one.steps <= 3]
    assert timely


def test_other_threads_run_during_a_walk():
    walk = Walk(Group((Model(7, liars=2),), 7), Tactics(), None, 3)
    walk.start(two_rounds(7, (5, 3, 5)))
    thread, seen = threading.Thread(target=walk.run, args=(1_000_000,)), set()
    thread.start()
    while thread.is_alive():
        seen.add(walk.progress.moves)
        time.sleep(0.001)
    assert len(seen) > 3


@pytest.mark.parametrize(
    "request_",
    [
        (7, "byzantine:2", 45),
        (32, "byzantine:2", 163),
        (9, "byzantine:2 crash:3", 88),
        (9, "byzantine:1,crash:1", 41, 4),
    ],
    ids=str,
)
def test_the_search_gets_below_what_six_roles_reached(request_):
    goal = goal_for(*request_)
    found = first_found(Searcher(goal, 1))
    for model in goal.models:
        verdict = prove(found.source, model)
        assert verdict.outcome == "verified"
        assert goal.admits(verdict.messages, verdict.steps)


def test_a_per_node_seed_of_another_size_is_grown():
    seed = next(record for record in RECORDS if record.name == "byzantine2-or-crash3-n9-76-at-9")
    searcher = Searcher(goal_for(12, "byzantine:2 crash:3", 76 + 3 * 6), 2)
    searcher.add_seed(seed.source, 9)
    assert first_found(searcher, generations=3000)


def test_an_improvement_that_nobody_awaits_is_held_back_until_a_flush():
    searcher = Searcher(goal_for(7, "byzantine:2", 1000), 3)
    searcher.raise_bar((900, 2))
    assert not gather(searcher, lambda total: total.found, generations=25).found
    assert searcher.flush().found


def test_the_first_protocol_to_meet_a_target_is_handed_over_at_once():
    searcher = Searcher(goal_for(7, "byzantine:2", 1000), 3)
    searcher.raise_bar((900, 2))
    searcher.aim([(800, None)])
    assert first_found(searcher, generations=25)


def test_a_search_is_settled_only_when_its_whole_front_is_at_the_bounds():
    searcher = Searcher(goal_for(7, "crash:3,uniform", 1000), 4)
    for point in ((36, 4), (42, 2), (37, 3)):
        assert not searcher.settled
        searcher.raise_bar(point)
    assert searcher.settled
    searcher.lower_bar((37, 3))
    assert not searcher.settled


@pytest.mark.parametrize("n", [1, 2, 3, 5, 32])
@pytest.mark.parametrize("faults", ["byzantine:1", "crash:1,uniform"])
def test_a_seed_that_cannot_be_made_right_only_costs_time(n, faults):
    searcher = Searcher(goal_for(7, faults, 1), 5, tactics=Tactics(seeded=100, repair=1, stall=1, trial=1))
    searcher.add_seed("protocol p\non broadcast: send A to all, deliver\non A from all: deliver\n", n)
    searcher.add_seed("protocol p\non broadcast: send A to all\non A from all: deliver, send A to all\n", n)
    assert not gather(searcher, lambda total: total.found, generations=120).found


def test_the_cheapest_seed_is_drawn_most_and_a_new_best_revives_its_kind():
    starts = Starts(Tactics(), Random(1))
    starts.add(OWN, Start(4, lambda: None))
    for messages in (60, 58, 56, 50):
        starts.add(LEDGER, Start(4, lambda: None, messages))
    for _ in range(40):
        starts.record(LEDGER, None, None)

    def drawn():
        return Counter(starts.choose(None, 50)[1].messages for _ in range(1000))

    assert drawn()[None] > 900
    starts.add(LEDGER, Start(4, lambda: None, 45))
    assert drawn()[45] > 400
