"""The library of shapes: what it learns and forgets, where it places a shape, and how it is trained."""

import math
import zlib
from dataclasses import replace
from functools import cache
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner

from rbfoundry.cli.commands.cluster.train import command
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.search.plans._native import ffi
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.repairs import Repairs
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.shapes import library as shelves
from rbfoundry.search.plans.shapes.faults import distance, shelf_name
from rbfoundry.search.plans.shapes.library import Library, file_name, shipped
from rbfoundry.search.plans.shapes.outlines import OUTLINE
from rbfoundry.search.plans.shapes.placing import Placer
from rbfoundry.search.plans.shapes.ranker import FEATURES, GUESSED, fitted
from rbfoundry.search.plans.shapes.requests import drawn_request
from rbfoundry.search.plans.shapes.shape import (
    ENGINES,
    CommitteeRules,
    Lesson,
    NetRules,
    Note,
    WiringRules,
    read_note,
    unpacked_shape,
)
from rbfoundry.search.plans.solving import Budget
from rbfoundry.search.plans.tactics import PlanTactics
from testbed.networks.known import problem_of
from testbed.networks.topologies import ring
from tests.search.on_networks import ANY, assert_proven, finished, patient_check, searching, until

BRIEF = Budget(math.inf, 0.25, math.inf)
SHELF = "byzantine:1,crash:1"


@cache
def proven(origin):
    problem = problem_of("triangle-9").from_origin(origin)
    return problem, until(searching(problem, budget=BRIEF, library=Library()))[-1]


def taught(*origins):
    library = Library()
    for origin in origins:
        library = library.learned(origin, proven(origin)[1].note)
    return library


def test_a_shape_finds_its_place_among_the_same_nodes_in_another_order():
    problem, found = proven("b1")
    shuffled = problem.ranked(["b2", *Random(0).sample(sorted({*problem.ranks} - {"b2"}), problem.n - 1)])
    placed = next(Placer(Ground(shuffled, ANY, 0, PlanTactics()), taught("b1")).ranked())
    assert placed.fits and round(placed.price) <= 1.03 * found.charges.price
    ground = Ground(shuffled, ANY, 0, PlanTactics())
    line = finished(Repairs(ground, taught("b1")).next_line())
    finished(line.run(1, 0, math.inf))
    assert line.price <= round(placed.price)


@pytest.mark.parametrize("sizes", [[3, 3, 4], [4, 4, 4, 4], [2, 3, 3], [1, 3, 5]], ids=str)
def test_a_shape_is_repaired_for_sites_of_other_sizes(sizes):
    problem = ring(sizes, [SHELF])
    found = until(searching(problem, library=taught("b1")), bool, steps=400)[0]
    assert read_note(found.note).parent == taught("b1").shelf(SHELF).entries[0].digest
    assert_proven(problem, found)


def test_a_shapes_counterexamples_refute_a_thinner_wiring_before_any_search_for_attacks():
    problem, shape = proven("b1")[0], read_note(proven("b1")[1].note).shape

    def flaws(tactics):
        line = finished(Repairs(Ground(problem, ANY, 0, tactics), taught("b1")).next_line())
        heard, flipped = line._best.wiring
        thinner = ([*heard[:at], heard[at] & heard[at] - 1, *heard[at + 1 :]] for at in range(1, len(heard)))
        line._annealer._tactics.audit_states = 0
        return sum(line._annealer.flaws(line._best._replace(wiring=(one, flipped))) for one in thinner)

    assert shape.rules.traces
    assert flaws(PlanTactics()) > flaws(PlanTactics(moves_traces=False))


def test_learning_changes_no_earlier_library_and_counts_a_shape_once():
    first = taught("a1")
    second = first.learned("b1", proven("b1")[1].note).learned("again", proven("b1")[1].note)
    assert [one.key for one in first.shelf(SHELF).entries] == ["a1"]
    assert [one.key for one in second.shelf(SHELF).entries] == ["a1", "b1"]


def test_a_full_shelf_keeps_the_shapes_that_win(monkeypatch):
    monkeypatch.setattr(shelves, "MOST_SHAPES", 10)
    library, shape = taught("a1"), read_note(proven("b1")[1].note).shape
    winner = library.shelf(SHELF).entries[0].digest
    for number in range(30):
        note = Note(SHELF, msgspec.structs.replace(shape, slowness=number / 4), winner * (number == 0), ())
        library = library.learned(str(number), note.to_bytes())
    keys = [one.key for one in library.shelf(SHELF).entries]
    assert len(keys) <= 10 and (keys[0], keys[-1]) == ("a1", "29")
    assert (
        len(library.shelf(SHELF).outlines)
        == len(keys) * OUTLINE.itemsize
        == len(keys) * ffi.sizeof("Outline")
    )


def test_a_note_that_cannot_be_read_teaches_nothing():
    library, note = Library(), proven("b1")[1].note
    fields = msgspec.msgpack.decode(zlib.decompress(note))
    outside, short = ["../x", *fields[1:]], [fields[0], [fields[1][0][:-1], *fields[1][1:]], *fields[2:]]
    for bad in (
        b"",
        b"\x01text",
        note[:-40],
        *(zlib.compress(msgspec.msgpack.encode(one)) for one in (outside, short)),
    ):
        assert library.learned("key", bad) is library


def test_the_ranker_finds_the_weights_in_spite_of_wild_outcomes():
    random, truth = np.random.default_rng(0), np.array(GUESSED) + 0.5
    features = random.integers(0, 4, (2000, len(FEATURES)))
    outcomes = features @ truth + 50 * (random.random(2000) < 0.03)
    lessons = [Lesson(0, tuple(row), outcome) for row, outcome in zip(features, outcomes, strict=True)]
    assert np.allclose(fitted(GUESSED, lessons), truth, atol=0.05)


def test_a_shelf_is_named_after_what_fails_together_and_not_after_the_domains():
    vendors = problem_of("vendors-12")
    renamed = Problem.on_network(vendors.network_text.replace("vendor", "firmware"), ["byzantine:1@firmware"])
    assert shelf_name(vendors) == shelf_name(renamed) == "byzantine:1@domain"
    assert (
        shelf_name(replace(ring([1] * 7, ["outage:1@site,byzantine:1,cut:1"]), signed=True))
        == f"{SHELF}+cut+signed"
    )
    assert distance(SHELF, f"{SHELF}+signed") < distance(SHELF, "byzantine:2") < distance(SHELF, "crash:3")


@pytest.mark.parametrize("engine", range(len(ENGINES)))
def test_each_engine_has_shipped_shapes_that_lead_to_proven_plans(engine):
    name = "byzantine:2 crash:3" if engine else "byzantine:2"
    shelf = shipped().shelf(name)
    own = [at for at, one in enumerate(shelf.entries) if unpacked_shape(one.shape).engine == engine]
    library = Library().with_shelves({name: shelf._only(own)})
    problem = Problem.on_network(problem_of("mesh-12").network_text, name.split())
    found = until(searching(problem, library=library), bool)[0]
    assert read_note(found.note).parent
    assert_proven(problem, found)


def test_the_shipped_library_is_whole_and_at_most_20_megabytes():
    assert all(shipped().shelf(name).entries for name in shipped().names)
    files = Path(shelves.__file__).with_name("shipped").iterdir()
    assert 0 < sum(file.stat().st_size for file in files) <= 20_000_000


def test_a_damaged_shelf_is_named(tmp_path):
    (tmp_path / file_name(SHELF)).write_bytes(taught("a1").shelf(SHELF).to_bytes()[:-9] + b"x" * 9)
    with pytest.raises(InputError, match=f"{tmp_path}.*damaged"):
        Library(tmp_path).shelf(SHELF)


def test_a_drawn_request_depends_only_on_its_name():
    assert drawn_request("one") == drawn_request("one") != drawn_request("other")


def test_training_builds_a_library_from_nothing_and_goes_on_with_it(tmp_path):
    def train(*options):
        words = f"--folder={tmp_path / 'own'}", "--requests=4", "--cores=2", "--fault=byzantine:1", *options
        assert CliRunner().invoke(command, words, catch_exceptions=False).exit_code == 0
        library = Library(tmp_path / "own")
        return sum(library.shelf(name).notes for name in library.names)

    assert 0 < train() < train(f"--export={tmp_path / 'out'}")
    exported = Library(tmp_path / "out")
    assert exported.names and not any(exported.shelf(name).lessons for name in exported.names)


@pytest.mark.parametrize("fault", ["byzantine:1@site,crash:9@site", "crash:1@rack", ""])
def test_training_refuses_faults_that_no_drawn_network_can_have(fault, tmp_path):
    with pytest.raises(InputError, match="no drawn network"):
        CliRunner().invoke(command, [f"--folder={tmp_path}", f"--fault={fault}"], catch_exceptions=False)


@pytest.mark.parametrize("gates", [b"[", b'{"99": []}', b'{"9": [[[[1, 1]], false, 4294967296, 0]]}'])
def test_a_net_that_could_not_be_placed_teaches_nothing(gates):
    shelf, shape, *rest = msgspec.msgpack.decode(zlib.decompress(proven("b1")[1].note))

    def note(gates):
        return zlib.compress(msgspec.msgpack.encode([shelf, [*shape[:-1], [2, gates]], *rest]))

    assert read_note(note(b'{"9": [[[[1, 1]], false, 0, 0]]}')) and not read_note(note(gates))


def garbled(shelf, shape, random):
    """A note that can be read, but with one part of its shape drawn at random."""
    n, rules, change = len(shape.heard), shape.rules, msgspec.structs.replace
    slots = [random.getrandbits(4 * n) for _ in range(4 * n)]
    gates = {
        random.randrange(-8, 200): [
            [[[random.randrange(-1, 20), random.getrandbits(140)]] * random.randrange(4)]
        ]
    }
    wrong_rules = [
        WiringRules(tuple(slots), True, random.randbytes(random.randrange(999))),
        CommitteeRules(tuple(random.randrange(64) for _ in slots), False),
        NetRules(random.choice([b"{", msgspec.json.encode(gates)])),
    ]
    parts = {
        "heard": tuple(slots[:n]),
        "site": tuple(random.randrange(16) for _ in range(n)),
        "core": random.getrandbits(n),
        "voters": tuple(random.choices(range(n), k=random.randrange(20))),
        "rules": random.choice([wrong_rules[ENGINES.index(type(rules))], random.choice(wrong_rules)]),
    }
    name = random.choice([*parts, "rules"])
    try:
        return Note(shelf, change(shape, **{name: parts[name]}), b"", ())
    except (ValueError, msgspec.DecodeError):  # No note can have it.
        return garbled(shelf, shape, random)


@pytest.mark.parametrize("seed", range(12))
def test_a_garbled_shape_costs_only_time(seed):
    random, name = Random(seed), ["byzantine:2", "byzantine:2 crash:3"][seed % 2]
    problem = Problem.on_network(problem_of("mesh-12").network_text, name.split())
    placed, entries = 0, shipped().shelf(name).entries
    for tried, entry in enumerate(random.sample(entries, len(entries))):
        if tried >= 5 and placed:
            break
        note = garbled(name, unpacked_shape(entry.shape), random)
        library = Library().learned("key", note.to_bytes())
        assert library.shelf(name).entries
        repairs = Repairs(Ground(problem, ANY, seed, PlanTactics()), library)
        if line := finished(repairs.next_line()):
            placed += 1
            finished(line.run(1, 0, math.inf))
            referee = PlanReferee(problem, ANY, patient_check)
            if line.charges and (net := line.net()) and referee.judge(net):
                assert_proven(problem, *referee.harvest.found)
    assert placed, "no garbled shape was ever placed"


def test_a_plan_that_is_too_large_for_the_sweep_is_handed_over_only_once_and_last(monkeypatch):
    monkeypatch.setattr("rbfoundry.search.plans.referee._FEW_PLACEMENTS", 0)
    monkeypatch.setattr("rbfoundry.search.plans.referee.SWEPT_COUNTERS", 0)
    problem = problem_of("triangle-9")
    harvests = list(searching(problem, budget=BRIEF))
    prices = [found.charges.price for harvest in harvests for found in harvest.found]
    assert len(prices) > 1 and min(prices[:-1]) > 1.15 * prices[-1]
    assert_proven(problem, *harvests[-1].found)
