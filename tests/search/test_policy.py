"""The policy's weights, notes and trainer, on heads whose right weights are known."""

from random import Random

import pytest
from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.search.policy.families import threshold_family
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.head import Head
from rbfoundry.search.policy.notes import NOTE_BYTES, Note, Sample
from rbfoundry.search.policy.training import Folded, Trainer
from rbfoundry.search.policy.weights import HEADS, ONE, UNTRAINED, Policy, Table, shipped

TRUTH = (1.0, -2.0, 0.0, 0.5)
GAIN = Head("gain", 4, contexts=2, round_size=2000, damping=1)


def notes_for(head, count, policy=UNTRAINED, requests=1000):
    """The right weights are TRUTH where the second context is 1, and 0 where it is -1."""
    random, notes = Random(1), []
    for number in range(count):
        guide, sign = Guide("some", number, policy), number % 2 * 2 - 1
        guide.period = 1
        guide.set_request(str(number % requests))
        for _ in range(100):
            features = {feature: random.randint(-4, 4) / 4 for feature in range(4)}
            score = sum(TRUTH[feature] * value for feature, value in features.items()) * (sign > 0)
            guide.record(head, (1, sign), Sample.of(features, score + number % 7))
        notes += guide.notes(1)
    return notes


def trained(head, notes):
    trainer = Trainer(UNTRAINED, [head])
    return trainer, [trainer.fold(note) for note in notes]


def test_two_rounds_find_the_weights_for_each_context():
    trainer, results = trained(GAIN, notes_for(GAIN, 40))
    assert results == ([Folded.LEARNED] * 19 + [Folded.CLOSED]) * 2
    guide = Guide("some", 0, Policy.from_bytes(trainer.policy().to_bytes()))
    assert guide.weights(GAIN, (1, 1)) / 2 == pytest.approx(TRUTH, abs=0.3)
    assert guide.weights(GAIN, (1, -1)) == pytest.approx([0] * 4, abs=0.3)


def test_the_same_notes_give_the_same_bytes_on_every_machine():
    assert trained(GAIN, notes_for(GAIN, 40))[0].policy().version == "db63c1fce06a37b5"


def test_a_restart_after_every_note_changes_nothing():
    notes, trainer = notes_for(GAIN, 30), Trainer(UNTRAINED, [GAIN])
    for note in notes:
        trainer.fold(note)
        trainer = Trainer.restore(trainer.checkpoint(), [GAIN])
    assert trainer.checkpoint() == trained(GAIN, notes)[0].checkpoint()
    with pytest.raises(InputError, match="other heads"):
        Trainer.restore(trainer.checkpoint(), [replace(GAIN, features=3)])


def test_notes_from_old_weights_teach_nothing():
    trainer, _ = trained(GAIN, notes_for(GAIN, 40))
    before = trainer.checkpoint()
    assert trainer.fold(notes_for(GAIN, 1)[0]) is Folded.STALE
    assert trainer.checkpoint() == before
    assert trainer.fold(notes_for(GAIN, 1, trainer.policy())[0]) is Folded.LEARNED


def test_a_note_that_closes_one_head_and_feeds_another_counts_as_closing():
    guide, heads = (
        Guide("some", 0, UNTRAINED),
        [GAIN, replace(GAIN, name="other", round_size=1, request_share=1)],
    )
    guide.period = 1
    for head in heads:
        guide.record(head, (1, 1), Sample.of({0: 1}, 1))
    assert Trainer(UNTRAINED, heads).fold(*guide.notes(1)) is Folded.CLOSED


def test_a_policy_with_tables_of_other_heads_is_trained_and_restored_without_them():
    trainer = Trainer(Policy({"gain": Table(0, (ONE,) * 10), "gone": Table(3, (ONE,))}), [GAIN])
    assert [trainer.fold(note) for note in notes_for(GAIN, 20)][-1] is Folded.CLOSED
    assert (
        Trainer.restore(trainer.checkpoint(), [GAIN]).policy()
        == trained(GAIN, notes_for(GAIN, 20))[0].policy()
    )


def test_no_flood_of_notes_takes_a_mature_table_far_or_wears_it_away():
    head, start = (
        replace(GAIN, mature=5, keep=0.9, round_size=800),
        Policy({"gain": Table(5, (ONE,) * 4 + (0,) * 4)}),
    )
    trainer = Trainer(start, [head])
    for note in notes_for(head, 8, Policy({"gain": Table(1000, ())})) * 100:
        trainer.fold(note)
    guide = Guide("some", 0, Trainer.restore(trainer.checkpoint(), [head]).policy())
    assert guide.policy.rounds("gain") == 105
    assert (guide.weights(head, (1, 1)) - 1) / 3 == pytest.approx(TRUTH, abs=0.1)
    assert guide.weights(head, (1, -1)) == pytest.approx([1] * 4, abs=0.1)


def test_one_request_cannot_fill_a_round():
    trainer, results = trained(GAIN, notes_for(GAIN, 40, requests=1))
    assert results[-1] is Folded.UNUSED
    assert trainer.progress() == {"gain": (0, GAIN.request_share)}


def test_damaged_notes_never_stop_the_trainer():
    random, trainer, results = Random(2), Trainer(UNTRAINED, [GAIN]), set()
    for note in map(bytearray, notes_for(GAIN, 150)):
        for _ in range(random.randint(1, 3)):
            note[random.randrange(len(note))] = random.randrange(256)
        before = trainer.checkpoint()
        results.add(result := trainer.fold(bytes(note)))
        assert (trainer.checkpoint() != before) == (result in (Folded.LEARNED, Folded.CLOSED))
    assert {Folded.MALFORMED, Folded.CLOSED} <= results
    assert Policy.from_bytes(trainer.policy().to_bytes()) == trainer.policy()


def test_a_full_note_holds_an_even_draw_of_the_samples():
    guide = Guide("some", 0, UNTRAINED)
    guide.period = 0.5
    for number in range(10_000):
        guide.record(GAIN, (1, 1), Sample.of({0: 0.5, 1: 2, 2: 3}, number / 100))
    assert not guide.notes(0.4)
    (data,) = guide.notes(0.6)
    note = Note.from_bytes(data)
    targets = [sample.target / 256 for sample in note.lessons[0].samples]
    assert 0.9 * NOTE_BYTES < len(data) <= NOTE_BYTES
    assert (note.age, note.trained) == (500, False)
    assert sum(targets) / len(targets) == pytest.approx(50, abs=6)


def test_a_family_that_is_switched_off_is_searched_untrained():
    policy = Policy({"gain": Table(1, (99,) * 8)}, switched_off=("some",))
    assert not Guide("some", 0, policy).weights(GAIN, (1, 1)).any()
    assert Guide("other", 0, policy).weights(GAIN, (1, 1)).all()


def test_each_shipped_table_fits_a_head():
    sizes = {name: len(table.weights) for name, table in shipped().tables.items()}
    assert sizes.items() <= {head.name: head.contexts * head.features for head in HEADS}.items()


def test_each_shipped_table_is_mature_so_that_a_cluster_keeps_it_near():
    assert [head.name for head in HEADS if not 0 < head.mature <= shipped().rounds(head.name)] == []


def test_the_shipped_policy_is_off_for_one_liar_with_crashes():
    for faults, policy in ("byzantine:1,crash:2", UNTRAINED), ("byzantine:3", shipped()):
        assert Guide(threshold_family(Problem(10, (faults,)).thresholds), 0).policy == policy
