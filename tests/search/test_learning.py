import json
from pathlib import Path

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rbfoundry.core.errors import InputError
from rbfoundry.core.trace import Trace
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.learner.process import load_student
from rbfoundry.search.learner import Learner
from rbfoundry.search.lessons import VALUES, Attack, Lessons, Note, Race, Weights, perturbed
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.tactics import Tactics, Values
from rbfoundry.search.nodes.walk import Group, Walk
from rbfoundry.search.searcher import Searcher
from testbed.search import saved_failures
from tests.search.support import gather, goal_for

DATA = Path(__file__).parents[1] / "data"


@pytest.fixture(scope="module")
def failures():
    return saved_failures(40)


@pytest.fixture(scope="module")
def feed(failures):
    return [(one.note, False, one.verdict.trace) for one in failures]


def trained(feed, saved=None):
    learner = Learner(saved)
    for item in feed:
        learner.learn(*item)
    return learner


def lessons_from(feed, family="byzantine:2"):
    return Weights.from_bytes(trained(feed).weights()).lessons_for(family)


def test_a_saved_failure_fits_its_text_and_tells_of_races(failures):
    for one in failures:
        protocol = parse(one.source, one.model)
        assert canonical(protocol).key(one.model) == one.key == one.verdict.key
        assert one.verdict.outcome == "failed"
        assert one.verdict.flaw(protocol) is None
        assert Note.read(one.note).races


def test_a_search_saves_ever_fewer_verdicts():
    total = gather(Searcher(goal_for(7, "byzantine:2", 1), 1), lambda _: False, generations=1500)
    assert 1 <= len(total.checked) <= 4
    assert any(Note.read(one.note).races for one in total.checked)


def test_a_checkpoint_carries_on_exactly(feed):
    resumed = trained(feed[17:], trained(feed[:17]).weights())
    assert resumed.weights() == trained(feed).weights() != Learner().weights()
    assert resumed.verdicts == len(feed)


def test_races_move_the_value_that_wins_them_and_no_other():
    """The side whose first value was raised always wins."""
    races = [Race(signs, 1 if signs & 1 else -1) for signs in range(64)]
    lessons = lessons_from([(Note(3, "byzantine:2", False, races).to_bytes(), True, None)])
    learned, untrained = (perturbed(Values(), one, 0, 0) for one in (lessons, Lessons()))
    assert learned.signal_terms > untrained.signal_terms
    assert msgspec.structs.replace(learned, signal_terms=untrained.signal_terms) == untrained == Values()


def test_races_carry_over_to_like_families_and_attacks_do_not(feed):
    own, like, unlike = (
        lessons_from(feed, name) for name in ("byzantine:2", "byzantine:1", "crash:2,uniform")
    )
    assert own.attacks
    assert own.races > like.races > 0
    assert not like.attacks
    assert unlike == Lessons()


def test_a_saved_trace_beats_its_net_in_the_pool_with_no_probe(failures):
    def probes(one, attacks):
        walk = Walk(Group((one.model,), one.model.n), Tactics(), None, 0)
        for attack in attacks:
            walk.remember(attack)
        walk.start(to_net(parse(one.source, one.model)))
        walk.run(1)
        return walk.progress.probes

    subtle = [one for one in failures if probes(one, [])]
    caught = [one for one in subtle if not probes(one, [Attack.of(one.verdict.trace, False)])]
    assert len(caught) > len(subtle) / 2 > 1


def test_some_searches_ignore_the_weights():
    heeding = sum(Searcher(goal_for(4, "byzantine:1", 9), seed).heeds_weights for seed in range(100))
    assert 75 < heeding < 97


def test_the_weights_stay_small(feed):
    notes = [Note(3, f"byzantine:{k}", False, [Race(k, 2)]).to_bytes() for k in range(200)]
    assert len(trained([(note, False, trace) for note in notes for _, _, trace in feed]).weights()) < 40_000


def test_a_format_1_folder_opens_as_if_its_ledger_were_read_again():
    """Version 0.1 wrote the checkpoint, after reading the verdicts beside it."""
    lines = [json.loads(line) for line in (DATA / "learner-format-1/feed.jsonl").read_text().splitlines()]
    again = trained(
        (bytes.fromhex(line["note"]), not line["trace"], line["trace"] and Trace.from_json(line["trace"]))
        for line in lines
    )
    opened = load_student(DATA / "learner-format-1/checkpoint").checkpoint()
    assert (opened.position, opened.learned, opened.weights) == (len(lines), len(lines), again.weights())


def test_weights_of_format_2_open_as_untrained():
    """Version 0.3 wrote them, after 12 verdicts."""
    assert Weights.from_bytes((DATA / "weights-format-2").read_bytes()) == Weights(12)


@given(st.binary(max_size=60))
def test_a_foreign_note_is_counted_and_teaches_nothing(note):
    assert Weights.from_bytes(trained([(note, True, None)]).weights()) == Weights(1)


@pytest.mark.parametrize(
    "damage",
    [
        lambda w: w[:5],
        lambda w: w[:-9],
        lambda w: b"\x04" + w[1:],
        lambda w: w[::-1],
        lambda _: Weights(1, {"crash:1": Lessons(1, [0] * (VALUES - 1))}).to_bytes(),
    ],
)
def test_damaged_weights_are_refused(feed, damage):
    with pytest.raises(InputError, match="weights"):
        Learner(damage(trained(feed).weights()))
