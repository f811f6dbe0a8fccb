"""A learner that forgets equals one that never knew, and reads again only around what it forgets."""

from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.cluster.training import Training
from rbfoundry.learner import chapters, learner, student
from rbfoundry.learner.process import load_student, save_checkpoint
from rbfoundry.learner.student import Student
from rbfoundry.search.plans.shapes.library import Shelf
from rbfoundry.search.policy.guard import Finder
from tests.catalog.bench import Bench, altered, rebuilt
from tests.catalog.plans import proved
from tests.learner.feeding import HEAD, TUNED, caught_up, checkpoint, note, page, verdicts
from tests.learner.plans import SHELVES, dispute, plan

CHAPTER, TERM = 8, 32


@pytest.fixture(autouse=True)
def small(monkeypatch):
    monkeypatch.setattr(chapters, "CHAPTER", CHAPTER)
    monkeypatch.setattr(chapters, "MOST_NOTES", 12)
    monkeypatch.setattr(chapters, "RACES_IN_A_POINT", 2)
    monkeypatch.setattr(student, "TERM", TERM)
    monkeypatch.setattr(learner, "HEADS", (replace(HEAD, round_size=4, request_share=1),))


def drawn(draw):
    """A plan, a failure with a note, or a pass that names its finder."""
    if draw.random() < 0.3:
        return plan(draw)
    one, number = altered(draw.choice(verdicts()), key=draw.randbytes(32).hex()), draw.getrandbits(30)
    finder = Finder(number, "a", number % 2 == 0, True).to_bytes()
    return replace(one, note=note(number) if one.outcome == "failed" else finder)


def all_of(bench, one):
    """All that it publishes, once it has read again whatever it has lost."""
    while (caught_up(bench, one), one.shelves()) and not one.vouched:
        pass
    return one.snapshot()[1], one.shelves()


@pytest.mark.parametrize("seed", range(12))
def test_whatever_is_doubted_and_lost_it_equals_a_fresh_learner(tmp_path, seed):
    draw, bench, file, saved = Random(seed), Bench(), tmp_path / "checkpoint", []
    one, builds = load_student(file, TUNED), ["first", "second"]
    for turn in range(120):
        record = draw.choice(saved) if saved and draw.random() < 0.1 else drawn(draw)
        saved.append(record := altered(record, build=draw.choice(builds)))
        bench.save(record, drawn(draw))
        if draw.random() < 0.15:
            dispute(bench, draw.randrange(bench.counts.verdicts))
        if draw.random() < 0.05:
            builds.append(f"build-{turn}")
        elif draw.random() < 0.04 and len(builds) > 1 and builds[-1] in {one.build for one in saved}:
            bench.do(c.Withdraw(builds.pop(), "root", True))
        for _ in range(draw.choice([0, 1, 1, 3])):
            one.forget(bench.ask(c.GetDoubts(one.lineage)))
            one.read(page(bench, one.position, draw.randint(1, 20)))
            one.shelves()
        if draw.random() < 0.2:
            one.files.save()
            save_checkpoint(file, checkpoint(one))
        if draw.random() < 0.1:
            if (files := sorted(tmp_path.glob("chapters/*"))) and draw.random() < 0.3:
                draw.choice(files).write_bytes(b"damaged")
            one = load_student(file, TUNED)
        if turn % 20 == 19:
            fresh = all_of(bench, Student(None, TUNED))
            assert all_of(bench, one) == fresh
    news, shelves = fresh
    assert news.status.learning.rounds and news.status.learning.examples and len(shelves) == 2


def read_again(bench, one):
    one.forget(bench.ask(c.GetDoubts(one.lineage)))
    count = 0
    while one.position < bench.counts.verdicts:
        one.read(latest := page(bench, one.position, 1))
        count += latest.next - latest.start
    return count


@pytest.mark.parametrize("terms", [3, 12])
def test_a_dispute_costs_a_chapter_or_a_term_unless_it_trained_the_tables_in_an_earlier_one(terms):
    draw, bench, one = Random(0), Bench(), Student(None, TUNED)
    records = [drawn(draw) for _ in range(terms * TERM + 20)]
    bench.save(*records)
    assert read_again(bench, one) == len(records)
    for term, is_plan, most in (
        (0, True, CHAPTER),
        (1, True, CHAPTER),
        (terms, False, 20),
        (1, False, len(records)),
        (0, False, len(records)),
    ):
        dispute(
            bench, next(at for at in range(term * TERM, len(records)) if bool(records[at].plan) == is_plan)
        )
        assert 0 < read_again(bench, one) <= most
    bench.save(*(altered(drawn(draw), build="new") for _ in range(5)))
    read_again(bench, one)
    bench.do(c.Withdraw("new", "root"))
    assert read_again(bench, one) == 25
    assert all_of(bench, one) == all_of(bench, Student(None, TUNED))


def test_a_withdrawn_recheckers_passes_are_forgotten():
    bench, one = Bench(), Student(None, TUNED)
    piece = rebuilt(proved(note=plan(Random(0)).note), rechecker="bad")
    bench.save(piece.verdict)
    bench.do(c.SaveAudit(bench.stamp, "background", 0, 1, (c.Finding(0, recheck=piece.recheck),)))
    assert all_of(bench, one)[1]
    bench.do(c.Withdraw("bad", "root"))
    assert not all_of(bench, one)[1]


def test_a_disputed_plan_leaves_no_shape_and_no_lesson():
    draw, bench, one = Random(0), Bench(), Student(None, TUNED)
    bench.save(first := plan(draw, SHELVES[0]))
    before = all_of(bench, one)[1]
    bench.save(second := plan(draw, SHELVES[0]))
    both = Shelf.from_bytes(all_of(bench, one)[1][SHELVES[0]])
    assert [entry.key for entry in both.entries] == [first.key, second.key]
    dispute(bench, 1)
    assert all_of(bench, one)[1] == before


@pytest.mark.parametrize("library", [True, False])
def test_the_curve_follows_the_races_and_stays_short(library):
    draw, bench, one = Random(0), Bench(), Student(None, Training("tuned", library=library))
    bench.save(*(plan(draw, races=(-1, 1) * 2 if at < 100 else (2,) * 4) for at in range(200)))
    learning = all_of(bench, one)[0].status.learning
    first, *_, last = curve = learning.shapes.curve
    assert first.low < first.times == 1 < first.high and last.low == last.times == last.high == 4
    assert (last.plans, learning.shapes.shapes, learning.unused) == (200, 200 * library, 0)
    assert 8 <= len(curve) <= chapters.MOST_POINTS


def test_the_policy_keeps_what_each_term_taught_it():
    bench, one, rounds = Bench(), Student(None, TUNED), []
    failure = next(verdict for verdict in verdicts() if verdict.outcome == "failed")
    for start, end in pairwise((0, TERM, 2 * TERM - 1, 2 * TERM + 1, 4 * TERM + 1)):
        bench.save(*(replace(altered(failure, key=f"{at:064x}"), note=note(at)) for at in range(start, end)))
        rounds.append(caught_up(bench, one).status.learning.rounds)
    assert rounds == [16, 31, 32, 64]
