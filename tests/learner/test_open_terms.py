"""An open bug: the policy keeps only what the first term and the present one taught it."""

from msgspec.structs import replace

from rbfoundry.learner import learner, student
from tests.catalog.bench import Bench, altered
from tests.learner.feeding import HEAD, TUNED, caught_up, note, verdicts
from tests.open_bugs import expect, open_bug

TERM = 32


@open_bug("policy-forgets-each-term")
def test_the_policy_keeps_what_its_second_term_taught_it(monkeypatch):
    monkeypatch.setattr(student, "TERM", TERM)
    monkeypatch.setattr(learner, "HEADS", (replace(HEAD, round_size=4, request_share=1),))
    bench, pupil, rounds = Bench(), student.Student(None, TUNED), []
    failure = next(verdict for verdict in verdicts() if verdict.outcome == "failed")
    for start, end in (0, TERM), (TERM, 2 * TERM - 1), (2 * TERM - 1, 2 * TERM + 1):
        bench.save(*(replace(altered(failure, key=f"{at:064x}"), note=note(at)) for at in range(start, end)))
        rounds.append(caught_up(bench, pupil).status.learning.rounds)
    assert 0 < rounds[0] < rounds[1]
    expect(rounds[2] >= rounds[1], f"its rounds of training went {rounds}")
