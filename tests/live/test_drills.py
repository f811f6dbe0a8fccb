"""The drills take the step function's steps, accuse no right protocol, and cover every placement."""

from collections import Counter
from math import comb
from random import Random

import numpy as np
import pytest

from rbfoundry.controller.streams.wire import MAX_FRAME_BYTES
from rbfoundry.core.accounts import tally_placements
from rbfoundry.core.model import Model
from rbfoundry.core.properties import violations
from rbfoundry.core.protocol import ranks
from rbfoundry.language.parse import parse
from rbfoundry.live.drills import placements
from rbfoundry.live.drills.judge import broken_drills
from rbfoundry.live.drills.wire import frames_of, messages_in
from testbed.drills import plan, play_all, play_one
from testbed.known import ANSWERS, DATA, load, source
from tests.catalog.bench import committee


def broken(protocol, model, seed=0):
    placed, parts = plan(protocol, model, seed)
    delivered = play_all(protocol, placed, parts, Random(seed))
    return {violation for violation, _ in broken_drills(placed, delivered)}


def test_each_drill_ends_as_it_does_on_the_step_function():
    rng, outcomes = Random(0), set()
    for seed, case in enumerate(rng.sample(ANSWERS, 120)):
        protocol, model = load(case)
        placed, parts = plan(protocol, model, seed)
        delivered = play_all(protocol, placed, parts, rng)
        judged = {violation for violation, _ in broken_drills(placed, delivered)}
        for drill in rng.sample(range(placed.drills), 12):
            expected = play_one(protocol, parts, drill)
            for node, (zero, one) in enumerate(delivered):
                value = expected.get(node)
                assert (zero >> drill & 1, one >> drill & 1) == (value == 0, value == 1), case
            crashers = frozenset(node for node in expected if parts[node].crashing >> drill & 1)
            assert set(violations(expected, crashers, uniform=model.uniform, final=True)) <= judged
            outcomes |= set(expected.values())
    assert outcomes == {0, 1, None}


def test_no_right_protocol_is_accused_and_nearly_all_wrong_ones_are():
    caught = []
    for case in ANSWERS[::4]:
        found = broken(*load(case))
        if case["verdict"] == "verified":
            assert not found, case
        else:
            caught.append(bool(found))
    assert sum(caught) > 0.95 * len(caught)


def test_one_node_of_a_per_node_protocol_that_trusts_two_senders_is_caught():
    model = Model.parse(16, "byzantine:2")
    text = (DATA / "records/n16/byzantine2-n16-80-at-3.rbp").read_text()
    assert not broken(parse(text, model), model)
    for pair in ("p1+p9", "p6+p14", "p13+p15"):
        assert "integrity" in broken(parse(f"{text}at p10 on C from 2 of {pair}: deliver\n", model), model)


@pytest.mark.parametrize(
    ("n", "fault", "possible"),
    [(16, "byzantine:2", 120), (16, "crash:3", 560), (9, "byzantine:1,crash:2", 252), (3, "crash:3", 6)],
)
def test_every_placement_is_drilled(n, fault, possible):
    model = Model.parse(n, fault)
    placed = placements.place(parse(source("eager"), model), model, Random(0))
    columns = [f"{drills:0{placed.drills}b}" for drills in (*placed.lying, *placed.crashing)]
    assert placed.covered == placed.possible == possible == len(set(zip(*columns, strict=True)))


def test_too_many_placements_are_counted_as_drawn():
    model = Model.parse(32, "crash:9")
    placed = placements.place(parse(source("ring"), model), model, Random(0))
    columns = [f"{drills:0{placed.drills}b}" for drills in placed.crashing]
    assert placed.covered == len(set(zip(*columns, strict=True))) < placed.possible == comb(32, 9)


@pytest.mark.parametrize(
    ("name", "n", "fault"),
    [("eager", 32, "crash:5"), ("ring", 32, "crash:5"), ("committee", 16, "byzantine:2,crash:4")],
)
def test_every_placement_is_drilled_though_there_are_very_many(name, n, fault):
    model = Model.parse(n, fault)
    protocol = parse(committee(n, core=7) if name == "committee" else source(name), model)
    placed = placements.place(protocol, model, Random(0))
    assert placed.covered == placed.possible > placements.MAX_SINGLY

    def counts(sets):
        """For each drill, how many nodes of each class are in it."""
        digits = [
            np.frombuffer(f"{drills:0{placed.drills}b}".encode(), np.uint8) - ord("0") for drills in sets
        ]
        return [sum(digits[node] for node in ranks(part)) for part in protocol.classes()]

    drilled = set(map(bytes, np.stack([*counts(placed.lying), *counts(placed.crashing)], axis=1)))
    assert len(drilled) == tally_placements(protocol.classes(), model, only_full=True).states


def test_a_set_of_drills_that_is_longer_than_a_frame_arrives_whole():
    sent, arrived = [(0, 1, Random(0).getrandbits(1_000_000)), (15, 0, 1), (3, 0, 1 << 500_000)], Counter()
    for frame in frames_of(sent):
        assert len(frame) <= MAX_FRAME_BYTES
        for kind, value, drills in messages_in(frame):
            arrived[kind, value] |= drills
    assert arrived == {(kind, value): drills for kind, value, drills in sent}
