"""The threshold searches follow the policy, and their notes teach it the right way."""

import math
from random import Random
from statistics import geometric_mean

import pytest

from rbfoundry.core.verdict import Outcome
from rbfoundry.search.crowds.archive import Archive, Lineage
from rbfoundry.search.crowds.tactics import TABLE, draw
from rbfoundry.search.dials import Dials
from rbfoundry.search.nodes.line import SLICE
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.notes import Note
from rbfoundry.search.policy.threshold_heads import EXCURSIONS, HEADS, SEARCH_DIALS, SEARCHES
from rbfoundry.search.policy.training import Folded, Trainer
from rbfoundry.search.policy.weights import ONE, UNTRAINED, Policy, Table
from rbfoundry.search.searcher import Searcher
from tests.search.for_sizes import finds
from tests.search.support import first_found, gather, goal_for

GOAL = goal_for(8, "byzantine:2", 999)
ZEROS = Policy({head.name: Table(0, (0,) * head.contexts * head.features) for head in HEADS})
TACTICS = draw(TABLE, 5, Random(1))


def noting_dials(policy, seed):
    guide = Guide("family", seed, policy)
    guide.period = 1
    guide.set_request(str(seed % 10))
    dials = Dials(GOAL, guide, TABLE, Tactics(), seed)
    dials.prepare(is_new=True)
    return guide, dials


def trained_on(search, head, seed=0):
    """The dials, with no random turns, after one round of such searches."""
    trainer = Trainer(ZEROS)
    while not trainer.policy().rounds(head.name):
        guide, dials = noting_dials(ZEROS, seed := seed + 1)
        search(dials, Random(seed))
        assert trainer.fold(*guide.notes(1)) is not Folded.MALFORMED
    dials = Dials(GOAL, Guide("family", 0, trainer.policy()), TABLE, Tactics(), 0)
    dials.prepare(is_new=True)
    return dials


def test_an_untrained_search_keeps_the_tuned_constants():
    dials = Dials(GOAL, Guide("family", 1, UNTRAINED), TABLE, Tactics(), 1)
    dials.prepare(is_new=True)
    assert (dials.table, dials.tactics, dials.for_excursion(TACTICS)) == (TABLE, Tactics(), (TACTICS, []))


def test_a_search_tries_random_turns_from_the_first_round_and_only_while_it_takes_notes():
    guide, dials = noting_dials(UNTRAINED, 1)
    assert dials.table != TABLE
    guide.period = None
    dials.prepare(is_new=False)
    assert dials.table == TABLE


def test_dials_move_towards_the_searches_that_ended_cheaper():
    def search(dials, random):
        helps = (dials.table["youth"] < TABLE["youth"]) + (dials.tactics.fresh_share > Tactics().fresh_share)
        dials.note_step(0.8, 50 - 3 * helps + random.randrange(4))

    dials = trained_on(search, SEARCHES)
    assert dials.table["youth"][0] < TABLE["youth"][0] / 3
    assert dials.tactics.fresh_share > (1 + Tactics().fresh_share) / 2


def test_dials_move_towards_more_gains_a_second_and_not_an_excursion():
    def search(dials, random):
        dials.note_step(0.3, 50)
        for _ in range(200):
            tactics, turns = dials.for_excursion(TACTICS)
            length, help_ = (tactics[name] / TACTICS[name] for name in ("stall", "patience"))
            gained = random.random() < 0.05 * math.sqrt(length) * help_
            dials.note_excursion(turns, 0.02 * length, has_gained=gained)

    rounds = [trained_on(search, EXCURSIONS, 1000 * at).for_excursion(TACTICS) for at in range(12)]
    stalls = [TACTICS["stall"] / tactics["stall"] for tactics, _ in rounds]
    assert min(stalls) > 1.2
    assert geometric_mean(stalls) > 1.3
    assert all(tactics["patience"] > TACTICS["patience"] * 2 and not turns for tactics, turns in rounds)


@pytest.mark.parametrize("toll", ["lineage_toll", "idle_toll"])
def test_a_toll_gives_a_dearer_lineage_its_turn(toll):
    def visits_to_the_dearer(tactics):
        archive, young, random = Archive(8), Lineage(), Random(1)
        archive.add(found, 100, Lineage())
        archive.add(found, 112, young)
        for _ in range(100):
            archive.draw(TACTICS | {"tolerance": 1} | tactics, random)
        return young.visits

    [(found, _), *_] = finds(GOAL, 1)
    assert visits_to_the_dearer({}) < 2 < visits_to_the_dearer({toll: 0.08})


def test_a_search_has_lessons_for_every_head_and_a_failure_to_carry_them():
    def heads_in(harvest):
        return {lesson.head for note in harvest.notes for lesson in Note.from_bytes(note).lessons}

    searcher, names = Searcher(GOAL, 1, policy=ZEROS), {head.name for head in HEADS}
    searcher.take_notes(0.2)
    harvest = gather(searcher, lambda total: heads_in(total) == names)
    assert heads_in(harvest) == names
    assert Folded.MALFORMED not in map(Trainer(ZEROS).fold, harvest.notes)
    later = gather(searcher, lambda total: len(total.checked) == 5, 8000)
    assert [one.verdict.outcome for one in later.checked] == [Outcome.FAILED] * 5


def test_no_policy_starves_the_per_node_search_for_long(monkeypatch):
    weights = [9 * ONE * name.startswith("time.") for name in SEARCH_DIALS]
    table = Table(1, (*weights, *[0] * (SEARCHES.contexts - 1) * SEARCHES.features))
    searcher, slices = Searcher(GOAL, 1, policy=Policy({SEARCHES.name: table})), []
    monkeypatch.setattr(searcher._nodes, "step", lambda: slices.append(SLICE) or SLICE)
    gather(searcher, lambda total: total.screened > 2e6)
    slices.clear()
    assert gather(searcher, lambda total: total.screened > 5e5).screened < 3 * sum(slices)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize(("n", "faults", "steps"), [(7, "byzantine:2", None), (16, "byzantine:3,crash:1", 4)])
def test_no_weights_can_break_a_search(n, faults, steps, seed):
    random, extremes = Random(seed), (-(1 << 31), 1 << 31)
    tables = {
        name: Table(1, tuple(random.choices(extremes, k=len(one.weights))))
        for name, one in ZEROS.tables.items()
    }
    searcher = Searcher(goal_for(n, faults, 999, steps), seed, policy=Policy(tables))
    searcher.take_notes(0.1)
    assert first_found(searcher).steps <= (steps or 99)
    assert gather(searcher, lambda _: False, 250).screened
