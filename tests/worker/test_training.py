"""Which policy a worker's search runs on, and how its notes reach the ledger within its allowance."""

from collections import Counter
from random import Random
from types import SimpleNamespace
from unittest.mock import create_autospec

import pytest
from msgspec.structs import replace

from rbfoundry.catalog.verdicts.admission import flaw_in, flaw_in_depth
from rbfoundry.catalog.verdicts.parcels import wrap
from rbfoundry.cluster import messages as m
from rbfoundry.cluster.training import Training
from rbfoundry.core.problem import Problem
from rbfoundry.learner.learner import Learner
from rbfoundry.search.crowds.tactics import TABLE
from rbfoundry.search.goal import Checked, Goal, Harvest
from rbfoundry.search.policy.guard import Finder
from rbfoundry.search.policy.notes import NOTE_BYTES, Lesson, Note, Sample
from rbfoundry.search.policy.weights import UNTRAINED, Policy, Table, shipped
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker import searching, session, training
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.searching import WorkerSearch
from rbfoundry.worker.training import MOST_WASTED, NOTE_SECONDS, Trainee
from tests.catalog.bench import evidence, order_for
from tests.worker.stand_ins import Ledger, session_on

ORDER = order_for(Problem.named("byzantine:1/05"), None, 0, m.Advice(), has_rival=True)
TABLES = {"test": Table(1, (1,))}


def chosen(published, searches=800, order=ORDER):
    """Each search's policy, whether it takes notes, and the note on its finds."""
    for seed in range(searches):
        told, trainee = [], Trainee(order, seed, session_on(Ledger()))
        trainee.prepare(
            SimpleNamespace(sample_failures=id, set_policy=told.append, take_notes=told.append),
            replace(published, is_young=True),
        )
        yield told[0], bool(told[1]), Finder.named_in(trainee.finder)


@pytest.mark.parametrize(
    ("off", "trained"), [((), 700), (("another",), 700), (("threshold, one liar",), 100)]
)
def test_one_search_in_eight_does_the_opposite_of_the_rest_and_its_finds_say_so(off, trained):
    searches = list(chosen(m.Policy(tables=Policy(TABLES, off).to_bytes())))
    for policy, takes_notes, finder in searches:
        assert (policy, takes_notes) == ((Policy(TABLES), True) if finder.is_trained else (UNTRAINED, False))
    assert abs(sum(finder.is_trained for *_, finder in searches) - trained) < 30
    assert abs(sum(finder.is_control for *_, finder in searches) - 100) < 30


@pytest.mark.parametrize(("off", "policy"), [((), Policy(TABLES)), (("threshold, one liar",), UNTRAINED)])
def test_the_first_search_of_a_problem_is_never_a_control_and_never_counts_as_a_winner(off, policy):
    searches = chosen(m.Policy(tables=Policy(TABLES, off).to_bytes()), 100, replace(ORDER, has_rival=False))
    assert [(policy, finder) for policy, _, finder in searches] == [(policy, None)] * 100


def test_a_search_whose_family_is_switched_off_drops_its_tables_and_its_random_turns():
    trainee = Trainee(replace(ORDER, has_rival=False), 1, session_on(Ledger()))
    searcher = Searcher(Goal(ORDER.problem.n, ORDER.problem.thresholds), 1)
    for off in (), ("threshold, one liar",):
        trainee.prepare(searcher, m.Policy(tables=Policy(TABLES, off).to_bytes(), is_young=True))
        searcher.run(0)
        assert (searcher._dials.table == TABLE) == (searcher._guide.policy == UNTRAINED) == bool(off)


def test_until_the_learner_is_heard_a_worker_goes_by_its_own_option():
    assert list(chosen(Training("none").until_published(), 20)) == [(UNTRAINED, False, None)] * 20
    for option, first in ((Training(), Policy(shipped().tables)), (Training("tuned"), UNTRAINED)):
        searches = chosen(option.until_published(), 20)
        assert {policy.version for policy, takes_notes, _ in searches if takes_notes} == {first.version}


def test_a_whole_note_rides_once_on_the_next_failure_though_the_allowance_ends_meanwhile():
    trainee, searcher = Trainee(ORDER, 1, own := SimpleNamespace()), create_autospec(Searcher, instance=True)
    failure = evidence("wrong-init-from-anyone").verdict
    checked = [Checked(failure.key, failure.model, failure.source, failure.result())]
    stub, whole = (Note("", name, True, 0, 0, 0, 0, (Lesson("", 0, (), ()),)).to_bytes() for name in "ab")

    def step(may_save, **harvest):
        own.wants_notes = own.wants_failures = may_save
        trainee.prepare(searcher, m.Policy(is_young=True))
        return [record.note for record in trainee.records(Harvest(**harvest))]

    assert step(True, notes=[stub], checked=checked) == [b""]
    assert step(False, checked=checked) == step(False, notes=[whole]) == []
    assert step(False, checked=checked * 2) == [
        replace(Note.from_bytes(whole), lineage=shipped().lineage).to_bytes()
    ]
    assert step(False, checked=checked) == []
    searcher.take_notes.assert_called_with(None)
    for _ in range(MOST_WASTED):
        step(True, notes=[whole])
    searcher.take_notes.assert_called_with(NOTE_SECONDS)
    step(True)
    searcher.take_notes.assert_called_with(None)


def test_rare_samples_survive_while_full_notes_wait_for_a_failure():
    common, waiting = Lesson("common", 0, (), (Sample(bytes(30), b"", 0),) * 90), None
    for number in range(10):
        rare = Lesson("rare", 0, (), (Sample(bytes(100), b"", number),))
        waiting = training._gathered(waiting, Note("", "request", True, 0, 0, 0, 0, (common, rare)))
    assert 0.9 * NOTE_BYTES < len(waiting.to_bytes()) <= NOTE_BYTES
    assert {one.samples[0].target for one in waiting.lessons if one.head == "rare"} == set(range(10))
    assert training._gathered(waiting, Note("", "another", True, 0, 0, 0, 0)) is None


def test_problems_take_turns_to_be_studied_by_all_their_workers_but_not_under_a_seed(monkeypatch):
    own, published, noting, now = session_on(Ledger()), m.Policy(), [], 0
    monkeypatch.setattr(training, "time", SimpleNamespace(time=lambda: now))
    orders = (
        ORDER,
        ORDER,
        order_for(Problem.named("byzantine:2/09"), None, 0, m.Advice(), True),
        replace(ORDER, seed=1),
    )
    for seed, order in enumerate(orders):
        trainee, periods = Trainee(order, seed, own), []
        for now in range(3200):  # noqa: B007
            trainee.prepare(
                SimpleNamespace(sample_failures=id, set_policy=id, take_notes=periods.append), published
            )
            trainee._owes_a_note = False
        assert Finder.named_in(trainee.finder).is_trained
        noting.append({second for second, period in enumerate(periods) if period})
    assert noting[0] == noting[1] != noting[2]
    assert list(map(len, noting)) == [300, 300, 300, 0]


def test_a_real_search_saves_notes_on_failures_that_an_audit_accepts(monkeypatch):
    monkeypatch.setattr(searching, "_seed", lambda _: 16)
    problem = Problem.named("byzantine:2/10")
    advice = m.Advice()
    search = WorkerSearch(order_for(problem, None, 0, advice), session_on(Ledger()), Offload(), lambda: None)
    learner = Learner(None, Training("tuned"))
    search.resume(advice, learner.policy())
    for record in (record for _ in range(2000) for record in search._slice()[2]):
        assert (record.outcome, flaw_in(record), flaw_in_depth(record)) == ("failed", None, None)
        learner.learn(record)
        if learner.progress().notes == 3:
            return
    pytest.fail(f"the learner got too few notes: {learner.progress()}")


@pytest.mark.parametrize("is_young", [False, True])
@pytest.mark.parametrize("workers", [6, 500, 2000])
def test_a_day_of_training_saves_under_a_gigabyte(monkeypatch, workers, is_young):
    """Each note is as large as can be and does not compress, and the policy stays young for ever."""
    failure = replace(evidence("wrong-init-from-anyone").verdict, note=Random(0).randbytes(NOTE_BYTES))
    now, saved = 0, Counter()
    monkeypatch.setattr(session, "time", SimpleNamespace(monotonic=lambda: now))
    own = session_on(Ledger())
    own.writers = workers
    for now in range(2 * 86_400):
        saved[now // 86_400] += own.wants_notes
        own.add([failure] * own.wants_notes, is_young)
        own._take_batch()
    size = session.RECORD_BYTES + len(wrap([failure], [None], compress=True)[0].content)
    assert 1e8 < workers * saved[1] * size <= workers * saved[0] * size < 1e9
    assert (saved[0] > 1.2 * saved[1]) == is_young
    assert not own.is_full


@pytest.mark.parametrize("wanted", [True, False])
def test_a_search_samples_failures_only_while_its_worker_has_an_allowance(wanted):
    own = session_on(Ledger())
    own.add([evidence("wrong-init-from-anyone").verdict] * (0 if wanted else 2000))
    search = WorkerSearch(ORDER, own, Offload(), lambda: None)
    search.resume(m.Advice(), m.Policy())
    search._slice()
    assert search._searcher._referee.is_sampling == wanted
