from pathlib import Path

import pytest

import rbfoundry.search
from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.verdict import Reason
from rbfoundry.language.cost import floodable
from rbfoundry.language.lint import slips
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove
from rbfoundry.search.crowds.walk import ring_of
from rbfoundry.search.searcher import Searcher
from tests.search.support import first_found, gather, goal_for

REQUESTS = [
    (7, "byzantine:2", 66),
    (16, "byzantine:2", 120),
    (12, "byzantine:1", 33),
    (16, "crash:3", 60),
    (9, "crash:1", 16),
    (9, "crash:2,uniform", 45),
    (8, "byzantine:1,crash:1", 72),
    (9, "crash:3 byzantine:2", 144),
    (9, "byzantine:2", 64, 2),
    (32, "byzantine:1", 93),
    (1, "crash:0", 0),
    (2, "crash:1", 2),
    (3, "crash:3", 6),
    (5, "crash:0", 4),
    (4, "byzantine:1", 10**12),
    (12, "byzantine:2", 90, 10**9),
    (2, "byzantine:1", 1, 1),
    (1, "crash:0", 0, 0),
    (16, "byzantine:2", 79),
    (13, "byzantine:2 crash:3", 92),
    (22, "byzantine:7", 800),
]


@pytest.mark.parametrize("request_", REQUESTS, ids=str)
def test_an_answer_is_proven_within_bounds(request_):
    goal = goal_for(*request_)
    found = first_found(Searcher(goal, seed=1))
    assert goal.admits(found.messages, found.steps)
    verdicts = [prove(found.source, model) for model in goal.models]
    assert {verdict.outcome for verdict in verdicts} == {"verified"}
    assert tuple(verdict.key for verdict in verdicts) == found.keys
    assert (found.messages, found.steps) == (verdicts[0].messages, max(v.steps for v in verdicts))
    protocol = parse(found.source, goal.models[0])
    for model in goal.models:
        assert parse(found.source, model) == protocol
        assert not floodable(protocol, model)
        assert not slips(protocol, model)


def test_each_answer_improves_the_front_and_respects_the_bar():
    searcher = Searcher(goal_for(9, "byzantine:2", 400), 4)
    searcher.raise_bar((100, 3))
    found = gather(searcher, lambda total: {2, 3} <= {one.steps for one in total.found}).found
    assert {2, 3} <= {one.steps for one in found}
    points = [(100, 3)]
    for one in found:
        assert not any(messages <= one.messages and steps <= one.steps for messages, steps in points)
        points.append((one.messages, one.steps))


def test_a_rejected_answer_is_not_offered_again_and_bars_nothing():
    searcher = Searcher(goal_for(7, "crash:1", 12, 1), 5)
    rejected = first_found(searcher)
    searcher.reject(rejected.source)
    assert first_found(searcher).source != rejected.source


@pytest.mark.parametrize(
    "request_", [(7, "byzantine:2", 500, 2), (4, "crash:2,uniform", 99), (6, "byzantine:2", 999)]
)
def test_nothing_is_found_where_a_theorem_forbids_it(request_):
    total = gather(Searcher(goal_for(*request_), 7), lambda total: total.found, generations=200)
    assert total.screened
    assert not total.found


def test_a_candidate_over_the_state_cap_is_handed_back_unproven():
    goal = goal_for(7, "byzantine:2", 200)
    searcher = Searcher(goal, 8, checker=lambda protocol, model, **_: check(protocol, model, max_states=1))
    total = gather(searcher, lambda total: total.oversized)
    assert not total.found
    assert goal.admits(total.oversized[0].messages, total.oversized[0].steps)
    assert check(parse(total.oversized[0].source, goal.models[0]), goal.models[0]).states > 1


@pytest.mark.parametrize(("n", "crashes", "proposed"), [(32, 6, True), (27, 7, True), (28, 7, False)])
def test_rings_are_proposed_wherever_the_checker_takes_them(n, crashes, proposed):
    source = (
        f"protocol p\non broadcast: send A to all\non A from all: deliver, send A to next {crashes} of all\n"
    )
    [model] = models = goal_for(n, f"crash:{crashes}", 0).models
    assert bool(ring_of(models)) == proposed
    try:
        taken = check(parse(source, model), model, max_states=1).reason != Reason.TOO_LARGE
    except InputError:
        taken = False
    assert taken == proposed


def test_an_answer_for_one_size_grows_to_another():
    small = first_found(Searcher(goal_for(9, "crash:2", 24), 9))
    searcher = Searcher(goal_for(14, "crash:2", 39), 9)
    searcher.add_seed(small.source, 9)
    assert first_found(searcher, generations=3).messages <= 39


@pytest.mark.parametrize("n", [1, 2, 5, 32])
def test_a_wrong_or_unfitting_seed_does_no_harm(n):
    goal = goal_for(7, "byzantine:1", 18)
    searcher = Searcher(goal, 10)
    searcher.add_seed("not a protocol", n)
    searcher.add_seed("protocol p\non broadcast: send A to all\non A from 200 of all: deliver\n", n)
    searcher.add_seed("protocol p\non broadcast: send A to next 999 of all\non A from all: deliver\n", n)
    searcher.add_seed("protocol p\n" + "".join(f"on broadcast: send A{k} to all\n" for k in range(14)), n)
    assert prove(first_found(searcher).source, goal.models[0]).outcome == "verified"


def test_the_search_holds_no_protocol():
    package = Path(rbfoundry.search.__file__).parent
    assert not list(package.rglob("*.rbp"))
    for path in [*package.rglob("*.py"), *package.rglob("*.[ch]")]:
        assert not any(sign in path.read_text() for sign in (".rbp", "on broadcast:", "open(", "np.load"))
