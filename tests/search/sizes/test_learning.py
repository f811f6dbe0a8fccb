"""The library of the ledger's protocols, and how a search adapts them. Records stand in for a ledger."""

import math
from pathlib import Path
from random import Random

import pytest

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.search.learning import library as library_module
from rbfoundry.search.learning.adapting import Adapter
from rbfoundry.search.learning.library import Faults, Library, Tolerance, family_of
from rbfoundry.search.learning.transposing import Template
from rbfoundry.search.nodes.export import to_protocol
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.tactics import Tactics, tactics_for
from rbfoundry.search.referee import Referee
from rbfoundry.search.searcher import Searcher
from testbed.records import RECORDS
from tests.search.support import gather, goal_for

BRACHA = """protocol bracha
on broadcast: send A to all
on A from origin: send B to all
on B from 5 of all: send C to all
on C from 3 of all: send C to all
on C from 5 of all: deliver
"""


def library_of(records):
    library = Library()
    for one in records:
        library.add(family_of(one.models), one.models[0].n, one.source, one.messages, one.steps)
    return library


def named(name):
    [record] = [record for record in RECORDS if record.name == name]
    return record


def searcher_with(library, goal, seed=0):
    searchers = (Searcher(goal, one, library.to_bytes()) for one in range(100 * seed, 100 * seed + 100))
    return next(searcher for searcher in searchers if searcher.heeds_weights)


def finds(searcher, generations):
    return gather(searcher, lambda total: total.found, generations).found


def test_an_example_is_costed_at_other_sizes():
    [example] = library_of([named("byzantine2-n16-80-at-3")]).examples
    assert [example.cost(n) for n in (14, 16, 32)] == [(70, 3), (80, 3), (160, 3)]
    assert not example.reaches(example.senders - 1, 1000, 9)


def test_every_record_is_matched_by_an_example_whatever_the_order():
    for seed in range(2):
        library = library_of(Random(seed).sample(RECORDS, len(RECORDS)))
        assert len(library.examples) < len(RECORDS)
        for record in (record for record in RECORDS if library_of([record]).examples):
            n, family = record.models[0].n, family_of(record.models)
            kin = [one for one in library.examples if one.family == family]
            assert any(one.reaches(n, record.messages, record.steps) for one in kin), record.name


def test_a_beaten_example_is_dropped():
    library, record = Library(), named("byzantine2-n7-56-at-3")
    library.add(family_of(record.models), 7, BRACHA, 90, 4)
    assert len(library.examples) == 1
    library.add(family_of(record.models), 7, record.source, record.messages, record.steps)
    assert [one.source for one in library.examples] == [record.source]


def test_a_full_library_forgets_from_its_largest_family(monkeypatch):
    monkeypatch.setattr(library_module, "MOST_EXAMPLES", 6)
    examples = library_of(RECORDS).examples
    assert len(examples) == 6
    assert {one.family for one in examples} == {family_of(record.models) for record in RECORDS}


@pytest.mark.parametrize("source", ["", "protocol mute\non broadcast: deliver\n", BRACHA + "#" * 10_000])
def test_a_text_that_is_no_use_is_left_out(source):
    library = Library()
    library.add((Faults(2, 0, False),), 7, source, 1, 1)
    assert library == Library()


def test_a_pass_under_some_faults_is_a_pass_under_those_that_they_cover():
    faults = ("byzantine:1", "byzantine:2", "byzantine:1,crash:1", "byzantine:1,crash:1,uniform", "crash:2")
    covered = 0
    for record in (record for record in RECORDS if record.models[0].n <= 8):
        for model in (Model.parse(record.models[0].n, fault) for fault in (*faults, "crash:2,uniform")):
            if any(Faults.of(own).cover(Faults.of(model)) for own in record.models):
                covered += 1
                assert check(parse(record.source, model), model).outcome == "verified"
    assert covered > 20
    assert not Faults(2, 0, False).cover(Faults(0, 1, True))


@pytest.mark.parametrize(("n", "liars"), [(4, 1), (10, 3)])
def test_a_regular_net_is_transposed_to_a_right_one(n, liars):
    template, model = Template(to_net(parse(BRACHA, Model(7))), Tolerance(2, 2)), Model(n, liars)
    nets = [template.transposed(Tolerance(liars, liars), n, Random(seed)) for seed in range(12)]
    assert {net.size for net in nets} == {n}
    assert any(check(to_protocol(net, locks_matter=True), model).outcome == "verified" for net in nets)


@pytest.mark.parametrize(
    ("example", "goal"),
    [
        ("byzantine2-n16-80-at-3", goal_for(20, "byzantine:2", 100, 3)),
        ("byzantine2-n16-80-at-3", goal_for(13, "byzantine:2 crash:2,uniform", 70)),
        ("byzantine2-n8-49-at-3", goal_for(10, "byzantine:1,crash:2", 82, 3)),
    ],
    ids=["another size", "uniform too", "other faults"],
)
def test_an_example_is_adapted(example, goal):
    """No other search runs."""
    referee = Referee(goal, check, random := Random(0))
    adapter = Adapter(goal, referee, lambda _: math.inf, tactics_for(goal.models), random)
    adapter.set_library(library_of([named(example)]))
    for _ in range(30_000):
        adapter.step()
        referee.hand_over()
        if referee.harvest.found:
            break
    [found] = referee.harvest.found
    for model in goal.models:
        assert check(parse(found.source, model), model).outcome == "verified"


def test_a_search_whose_examples_do_not_lead_gives_them_little_time():
    goal = goal_for(9, "byzantine:2", 1)
    adapter = Adapter(goal, Referee(goal, check, Random(0)), lambda _: 40, Tactics(), Random(0))
    adapter.set_library(library_of([named("byzantine2-n7-56-at-3")]))
    shares = []
    for _ in range(300):
        adapter.step()
        shares.append(adapter.share())
    assert shares[0] > 0.3
    assert shares[-1] < 0.05


def test_a_false_example_yields_no_false_answer_and_stops_no_search():
    library, goal = Library(), goal_for(7, "byzantine:2", 56)
    library.add(family_of(goal.models), 7, BRACHA.replace("from 5", "from 2"), 10, 2)
    [found] = finds(searcher_with(library, goal), 20_000)
    assert check(parse(found.source, goal.models[0]), goal.models[0]).outcome == "verified"


def test_a_library_can_come_and_go_during_a_search():
    searcher = searcher_with(Library(), goal_for(16, "byzantine:2", 80, 3))
    for library in (library_of([named("byzantine2-n7-56-at-3")]), Library()):
        searcher.set_weights(library.to_bytes())
        gather(searcher, lambda _: False, 40)
    searcher.set_weights(library_of([named("byzantine2-n16-80-at-3")]).to_bytes())
    assert finds(searcher, 400)


def test_weights_of_an_earlier_format_open_as_untrained():
    """Version 0.3 wrote them."""
    assert Library.from_bytes((Path(__file__).parents[2] / "data/weights-format-2").read_bytes()) == Library()


def test_some_searches_ignore_the_weights():
    heeding = sum(Searcher(goal_for(4, "byzantine:1", 9), seed).heeds_weights for seed in range(100))
    assert 75 < heeding < 97


@pytest.mark.parametrize(
    "damage", [lambda w: w[:5], lambda w: w[:-3], lambda w: b"\x04" + w, lambda w: w[::-1]]
)
def test_damaged_weights_are_refused(damage):
    with pytest.raises(InputError, match="weights"):
        Library.from_bytes(damage(library_of(RECORDS[:3]).to_bytes()))
