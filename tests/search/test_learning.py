import json
from pathlib import Path

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rbfoundry.core.errors import InputError
from rbfoundry.core.trace import Trace
from rbfoundry.learner.process import load_student
from rbfoundry.search import rows, weights
from rbfoundry.search.features import describe, family_of
from rbfoundry.search.learner import Learner
from rbfoundry.search.notes import Story, read_note
from rbfoundry.search.policy import CHOICES, EDITS, NAMES, VOCABULARY, Stage
from rbfoundry.search.rows import NEXT, Kind
from rbfoundry.search.searcher import Searcher
from rbfoundry.search.settings import Settings
from rbfoundry.search.weights import Weights
from tests.search.support import gather, goal_for, screened, shop_for

GOAL = goal_for(8, "byzantine:2", 90)
FORMAT_1 = Path(__file__).parents[1] / "data/learner-format-1"
CHAIN = (
    "protocol p\non broadcast: send A to all\non A from origin: send B to all\non B from {} of all: deliver\n"
)


@pytest.fixture(scope="module")
def feed():
    """Which candidates are audited depends on timing, so it runs until it holds what the tests need."""

    def enough(total):
        failures = sum(one.verdict.trace is not None for one in total.checked)
        return total.found and len(total.checked) >= 200 and failures >= 5

    return feed_of(Searcher(GOAL, 1), enough)


def feed_of(searcher, enough):
    checked = gather(searcher, enough).checked
    return [(one.note, one.verdict.trace is None, one.verdict.trace) for one in checked]


def stories_in(feed):
    return [note for item in feed if (note := read_note(item[0])) and note.story]


def trained(feed, saved=None):
    learner = Learner(saved)
    for item in feed:
        learner.learn(*item)
    return learner


def test_a_checkpoint_carries_on_exactly(feed):
    resumed = trained(feed[77:], trained(feed[:77]).weights())
    assert resumed.weights() == trained(feed).weights() != Learner().weights()
    assert resumed.verdicts == len(feed)


def test_passes_give_credit_and_traces_give_blame(feed):
    for verified in (True, False):
        learned = Weights.from_bytes(trained([item for item in feed if item[1] == verified]).weights())
        family = family_of(GOAL.models)
        assert learned.edit_counts(family).any() == learned.rule_answers.any() == verified
        assert learned.rule_blames[family].any() != verified


def test_a_feature_that_traces_blame_more_than_answers_use_counts_for_less():
    learned = Weights()
    learned.rule_answers[0, :3] = 1000
    assert learned.rule_evidence(0)[:3].tolist() == [1000] * 3
    learned.rule_blames[0, :3] = 0, 100, 900
    spared, seldom, often = learned.rule_evidence(0)[:3]
    assert spared == seldom == 1000 > 1.5 * often


def test_only_answers_near_misses_and_failures_carry_a_note(feed):
    assert all(read_note(note).rules for note, verified, _ in feed if not verified)
    passes = [note for note, verified, _ in feed if verified]
    assert b"" in passes
    assert all(read_note(note).story for note in passes if note)


def test_a_would_be_answer_that_fails_earns_nothing(feed):
    notes = [note.to_bytes() for note in stories_in(feed)]
    assert notes
    assert not Weights.from_bytes(trained([(note, False, None) for note in notes]).weights()).counts.any()


@pytest.mark.parametrize("change", [{"vocabulary": 1}, {"trail": [65_535]}])
def test_the_choices_of_another_policy_teach_nothing(feed, change):
    note = stories_in(feed)[0]
    foreign = msgspec.structs.replace(note, story=msgspec.structs.replace(note.story, **change))
    learned = Weights.from_bytes(trained([(foreign.to_bytes(), True, None)]).weights())
    assert learned.rule_answers.any()
    assert not learned.edit_counts(note.family).any()


def test_weights_of_another_policy_keep_their_rules(feed, monkeypatch):
    today = Weights.from_bytes(trained(feed).weights())
    with monkeypatch.context() as patch:
        patch.setattr(weights, "VOCABULARY", 1)
        saved = today.to_bytes()
    opened = Weights.from_bytes(saved)
    assert (opened.rule_answers == today.rule_answers).all()
    assert not opened.edit_counts(family_of(GOAL.models)).any()


def test_a_format_1_folder_opens_as_if_its_ledger_were_read_again():
    """Version 0.1 wrote the checkpoint, after reading the verdicts beside it."""
    lines = [json.loads(line) for line in (FORMAT_1 / "feed.jsonl").read_text().splitlines()]
    again = trained(
        (bytes.fromhex(line["note"]), not line["trace"], line["trace"] and Trace.from_json(line["trace"]))
        for line in lines
    )
    opened = load_student(FORMAT_1 / "checkpoint").checkpoint()
    assert (opened.position, opened.learned, opened.weights) == (len(lines), len(lines), again.weights())
    assert Weights.from_bytes(opened.weights).rule_blames.any()


def test_weights_of_version_0_2_open_with_all_that_is_still_used(feed):
    """It also counted the rules of every verified candidate, in the row before the blames."""
    today = trained(feed).weights()
    older = Weights.from_bytes(today)
    older.counts[: older.rule_blames.shape[1]] = 7
    assert older.to_bytes() != today == Learner(older.to_bytes()).weights()


def test_counts_fade_and_the_weights_stay_small(feed):
    learner = trained(feed + [(note.to_bytes(), True, None) for note in stories_in(feed)[:1]] * 31_000)
    assert 15_000 < Weights.from_bytes(learner.weights()).counts.max() <= 30_000
    assert len(learner.weights()) < 40_000


@given(st.binary(max_size=60))
def test_a_foreign_note_is_counted_and_teaches_nothing(note):
    learner = trained([(note, True, None)])
    assert learner.verdicts == 1
    assert not Weights.from_bytes(learner.weights()).counts.any()


@pytest.mark.parametrize(
    "damage", [lambda w: w[:5], lambda w: w[:-9], lambda w: b"\x03" + w[1:], lambda w: w[::-1]]
)
def test_damaged_weights_are_refused(feed, damage):
    with pytest.raises(InputError, match="weights"):
        Learner(damage(trained(feed).weights()))


def test_the_policy_learns_a_different_edit_for_each_counterexample():
    shop = shop_for(7, "byzantine:2")
    forgeable, starved = (screened(shop, CHAIN.format(count)) for count in (2, 6))
    assert (forgeable["kind"], starved["kind"]) == (Kind.INTEGRITY, Kind.VALIDITY)
    batch = rows.take(rows.join(forgeable, starved), np.arange(1000) % 2)
    right = np.array([NAMES.index("count +1"), NAMES.index("count -1")])[np.arange(1000) % 2]
    shares = []
    for _ in range(12):
        slots, choices = shop.descending.choose(batch)
        hits = (choices % EDITS == right) & (slots == 2)
        shop.descending.observe(choices)
        shop.descending.reward(choices[hits], 1.0)
        shares.append(hits.mean())
    assert shares[0] < 0.03
    assert shares[-1] > 0.15  # the policy keeps most of its tries for exploring


def test_answers_at_one_size_shift_the_rules_drawn_for_another():
    untimed = Settings()
    searchers = [Searcher(goal_for(9, "crash:2", 24, 1), seed, settings=untimed) for seed in range(6)]
    feed = [item for searcher in searchers for item in feed_of(searcher, lambda total: total.found)]
    shop = shop_for(15, "crash:2")
    before = (shop.sampler.lines(5000)[:, NEXT] == 2).mean()
    shop.adopt(trained(feed).weights())
    assert (shop.sampler.lines(5000)[:, NEXT] == 2).mean() > 1.3 * before


def test_the_trail_of_an_answer_shifts_the_edits_chosen_for_another_size(feed):
    note = stories_in(feed)[0]
    assert note.story.trail
    shop = shop_for(11, "byzantine:2")
    batch = rows.take(screened(shop, CHAIN.format(7)), np.zeros(5000, int))
    before = shop.climbing.choose(batch)[1]
    winner = int(before[before % EDITS == NAMES.index("delete")][0])
    stories = [Story(VOCABULARY, [winner], tries.tolist()) for tries in before[:640].reshape(10, 64)]
    notes = [msgspec.structs.replace(note, story=story).to_bytes() for story in stories]
    shop.adopt(trained([(note, True, None) for note in notes]).weights())
    assert (shop.climbing.choose(batch)[1] == winner).mean() > 10 * (before == winner).mean()


def test_every_choice_fits_in_a_trail():
    assert len(Stage) * CHOICES <= np.iinfo(rows.ENTRY["trail"].base).max


def test_a_count_near_the_size_of_its_set_is_the_same_feature_in_any_group():
    small, large = (screened(shop_for(n, "byzantine:2"), CHAIN.format(n - 2)) for n in (12, 20))
    assert (describe(small)[0] == describe(large)[0]).all()
