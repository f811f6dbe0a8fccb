"""The policy is a function of the verdicts that stand, and the guard switches it only on real evidence."""

import asyncio
import threading
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.cluster.training import Training
from rbfoundry.learner import learner, process
from rbfoundry.learner.learner import Learner
from rbfoundry.learner.process import LearnerProcess, load_student, save_checkpoint
from rbfoundry.learner.student import Student
from rbfoundry.learner.trial import MOST_POINTS, Trial
from rbfoundry.search.policy.guard import Finder, Guard
from rbfoundry.search.policy.notes import Note
from rbfoundry.search.policy.weights import UNTRAINED, Policy
from tests.catalog.bench import Bench, altered
from tests.learner.feeding import HEAD, TUNED, caught_up, checkpoint, library_of, note, page, verdicts


@pytest.fixture(autouse=True)
def one_small_head(monkeypatch):
    monkeypatch.setattr(learner, "HEADS", (HEAD,))


def noted():
    """Failures have notes, and passes name their finders."""
    return [
        replace(
            one, note=note(at) if one.outcome == "failed" else Finder(at, "a", at % 2 == 0, True).to_bytes()
        )
        for at, one in enumerate(verdicts())
    ]


def calm(records, training=TUNED):
    twin = Learner(None, training)
    for record in records:
        twin.learn(record)
    return twin


@pytest.mark.parametrize("seed", range(5))
def test_repeats_late_pages_and_restarts_inside_rounds_give_the_calm_policy(tmp_path, seed):
    draw, bench, file, student = Random(seed), Bench(), tmp_path / "checkpoint", Student(None, TUNED)
    for at, record in enumerate(records := noted()):
        bench.save(record, replace(draw.choice(records[: at + 1]), note=note(-1)))
        student.read(page(bench, draw.randint(0, at), draw.randint(1, 30)))
        if draw.random() < 0.3:
            save_checkpoint(file, checkpoint(student))
        if draw.random() < 0.3:
            student = load_student(file, TUNED)
    twin = calm(records)
    assert (caught_up(bench, student).policy.tables, student._learner.weights()) == (
        twin.policy().tables,
        twin.weights(),
    )
    assert twin.progress().rounds >= 5


def test_a_withdrawal_or_dispute_leaves_the_policy_that_the_rest_give():
    bench, student, records = Bench(), Student(None, TUNED), noted()
    bench.save(*(altered(record, build="buggy") for record in records[:40]), *records[40:])
    tables = {caught_up(bench, student).policy.tables}
    bench.do(c.Withdraw("buggy", "root"))
    tables.add(caught_up(bench, student).policy.tables)
    assert student._learner.weights() == calm(records[40:]).weights()
    at = next(at for at in range(40, 120) if records[at].outcome == "failed")
    bench.do(c.SaveAudit(bench.stamp, "background", at, at + 1, (c.Finding(at, flaw="wrong"),)))
    tables.add(caught_up(bench, student).policy.tables)
    assert student._learner.weights() == calm(records[40:at] + records[at + 1 :]).weights()
    assert len(tables) == 3


@pytest.mark.parametrize(("rounds_old", "teaches"), [(0, True), (1, True), (2, False)])
def test_a_note_from_old_weights_teaches_nothing(rounds_old, teaches):
    twin = calm(noted())
    before = twin.progress()
    for at, record in enumerate(verdicts()[:8]):
        twin.learn(replace(record, note=note(500 + at, before.rounds - rounds_old)))
    assert (twin.progress().version != before.version) == teaches
    assert teaches or (twin.progress().stale, twin.progress().heads) == (8, before.heads)


def test_junk_in_notes_teaches_nothing_and_survives_a_checkpoint():
    draw, whole = Random(0), [note(1), Finder(1, "a", True, True).to_bytes()]
    junk = [draw.choice(whole)[: draw.randint(1, 8)] + draw.randbytes(20) for _ in verdicts()]
    twin = calm(replace(record, note=data) for record, data in zip(verdicts(), junk, strict=True))
    progress = Learner(twin.weights(), TUNED).progress()
    assert (progress.version, progress.unused, progress.curve) == (UNTRAINED.version, 120, ())


def test_with_no_policy_nothing_is_learned_and_workers_are_told_so():
    twin = calm(noted(), Training("none"))
    assert twin.policy() == Learner(None, Training("none")).policy()
    assert (Policy.from_bytes(twin.policy().tables), twin.policy().trains) == (UNTRAINED, False)


def test_the_library_can_be_left_out_alone():
    (bench := Bench()).save(*noted())
    both, alone = Student(None, TUNED), Student(None, Training("tuned", library=False))
    assert caught_up(bench, both).policy.tables == caught_up(bench, alone).policy.tables
    assert library_of(both).examples and not library_of(alone).examples


@pytest.mark.parametrize("other", [Training("none"), Training("tuned", library=False)])
def test_other_options_mean_reading_again(tmp_path, other):
    (bench := Bench()).save(*noted())
    caught_up(bench, student := Student(None, TUNED))
    save_checkpoint(tmp_path / "checkpoint", checkpoint(student))
    assert [load_student(tmp_path / "checkpoint", one).position for one in (TUNED, other)] == [120, 0]


async def test_heartbeats_go_on_while_a_fit_does_not_end(tmp_path, monkeypatch):
    monkeypatch.setattr(process, "PUBLISH_SECONDS", 0.001)
    running, fitted, heard = LearnerProcess(None, tmp_path, TUNED), threading.Event(), asyncio.Queue()
    publishing = asyncio.create_task(running._publish(SimpleNamespace(call=lambda one, *_: heard.put(one))))
    await heard.get()
    running._thread.submit(fitted.wait)
    running._thread.submit(running._student.read, c.Page([], 0, 7, 7, ""))
    running._place = "", 7
    try:
        assert [(await heard.get()).status.position for _ in range(5)] == [0] * 5
    finally:
        fitted.set()
    while (await heard.get()).status.position != 7:
        pass
    publishing.cancel()


def winner(draw, is_on, advantage, family="a"):
    """A trained search is `advantage` times as likely to win as an untrained one."""
    (is_trained,) = draw.choices([True, False], [7 * advantage, 1] if is_on else [advantage, 7])
    return Finder(draw.getrandbits(63), family, is_trained != is_on, is_trained)


def switches_in(wins, advantage, seed, is_on=True):
    draw, guard = Random(seed), Guard(is_on)
    for _ in range(wins):
        guard.count(winner(draw, guard.is_on, advantage))
    return guard.switches


def test_the_guard_switches_a_loser_off_and_a_winner_on_but_seldom_by_chance():
    assert {switches_in(1000, 0.5, seed) for seed in range(50)} == {1}
    assert {switches_in(1000, 2, seed, is_on=False) for seed in range(50)} == {1}
    assert sum(switches_in(1000, 1.3, seed) for seed in range(100)) == 0
    assert sum(switches_in(1000, 1, seed) for seed in range(100)) <= 6


def test_a_family_that_loses_is_switched_off_alone_and_workers_are_told():
    draw, twin = Random(0), Learner(None, Training("tuned", library=False))
    passed = next(one for one in verdicts() if one.outcome == "verified")
    for _ in range(1000):
        for family, advantage in (("loses", 0.5), ("wins", 2)):
            twin.learn(replace(passed, note=winner(draw, True, advantage, family).to_bytes()))
    assert Policy.from_bytes(twin.policy().tables).switched_off == ("loses",)
    assert [(one.on, one.switches) for one in twin.progress().families] == [(False, 1), (True, 0)]


def test_a_family_that_is_off_in_the_first_policy_stays_off_until_trained_searches_win():
    draw, training = Random(0), Training("file", Policy(switched_off=("a",)).to_bytes(), library=False)
    twin = Learner(Learner(None, training).weights(), training)
    assert Policy.from_bytes(twin.policy().tables).switched_off == ("a",)
    assert [(one.name, one.on) for one in twin.progress().families] == [("a", False)]
    passed = next(one for one in verdicts() if one.outcome == "verified")
    for _ in range(1000):
        twin.learn(replace(passed, note=winner(draw, False, 2).to_bytes()))
    assert Policy.from_bytes(twin.policy().tables).switched_off == ()


def test_one_lucky_search_counts_once_and_a_failed_find_never():
    twin = calm(replace(one, note=Finder(1, one.outcome, True, False).to_bytes()) for one in verdicts())
    assert [(one.name, one.on, one.advantage.wins) for one in twin.progress().families] == [
        ("verified", True, 1)
    ]


def test_the_curve_stays_short_and_its_intervals_hold_the_truth():
    draw, trial = Random(0), Trial()
    for number in range(19_000):
        trial.count(winner(draw, number % 3 > 0, 1.5), number)
    curve = [point.advantage for point in trial.curve()]
    assert (len(curve), sum(one.wins for one in curve)) == (MOST_POINTS, 19_000)
    assert sum(one.low <= 1.5 <= one.high < 2.5 for one in curve) >= 21


def test_what_was_noted_under_another_starting_policy_is_not_learned():
    def under(lineage):
        parsed = ((one, Finder.named_in(one.note) or Note.from_bytes(one.note)) for one in noted())
        return calm([replace(one, note=replace(own, lineage=lineage).to_bytes()) for one, own in parsed])

    own, other = under(UNTRAINED.lineage), under("another").progress()
    assert own.progress().rounds and own.progress().curve and not own.progress().stale
    assert Policy.from_bytes(own.policy().tables).lineage == UNTRAINED.lineage
    assert other.stale and not (other.notes or other.rounds or other.curve)
