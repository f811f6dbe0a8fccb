"""The learner's promise. The judge works out the feed for itself, and trains a second learner on it."""

from collections import Counter, deque
from contextlib import suppress

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import Page
from rbfoundry.cluster.training import Training
from rbfoundry.core.errors import InputError
from rbfoundry.learner.student import Student
from rbfoundry.search.policy.notes import Note
from rbfoundry.search.policy.training import Trainer
from testbed.chaos.history import Ended, Restored, Stored, Unlearned
from testbed.chaos.judge.facts import Facts
from testbed.chaos.judge.findings import Finding

LEAST_ROUNDS = 5


def counts_each_once(facts: Facts, finding: Finding) -> None:
    sent = Counter(mark for write in facts.accepted for mark in write.verdicts)
    finding.rests_on(sent.total() - len(sent), "verdicts sent again")
    finding.rests_on(facts.faults("learner"), "faults of the learner")
    for (key, build), count in Counter((mark.key, mark.build) for mark in facts.marks.values()).items():
        finding.demand(count == 1, f"the verdict on {key[:16]} by {build} is saved {count} times")
    _each_is_new_once(facts, finding)
    states = _states(facts)
    said = next((state.learning for state in states if state.learning), None)
    if said and said.start == "file":
        finding.rests_on(0, "learners whose first policy the judge knows")
        return
    training = Training(said.start, library=said.examples is not None) if said else Training()
    calm, trains = _CalmReading(training, facts.stored), training.is_on
    rounds = [calm.compare(state, finding).rounds for state in states] or [0]
    finding.rests_on(calm.fed, "verdicts learned", 100)
    finding.rests_on(len(states), "states of the learner")
    finding.rests_on(rounds[-1] - rounds[0], "rounds closed between them", LEAST_ROUNDS * trains)
    finding.rests_on(calm.stale, "stale lessons", int(trains))
    families = learning.families if (learning := calm.status().learning) else ()
    finding.rests_on(sum(one.switches for one in families), "switches of the guard", 0)
    for after in facts.history.of(Unlearned):
        stored = [*facts.stored, *(Stored(*one) for one in after.later)]
        rest = [one for one in stored if one.record.key != after.key]
        _CalmReading(training, rest).compare(after.learner, finding)
    finding.rests_on(len(facts.history.of(Unlearned)), "disputes after the final reading", 0)


class _CalmReading:
    """The twin would share a bug in what counts as stale, so another trainer gets only fresh lessons."""

    def __init__(self, training: Training, stored: list[Stored]) -> None:
        feed: dict[str, Stored] = {}
        for one in stored:
            if one.record.note is not None:
                feed.setdefault(one.record.key, one)
        self.twin, self._unread, self.fed, self.stale = Student(None, training), deque(feed.values()), 0, 0
        self._trainer, self._trains = Trainer(training.first_policy()), training.is_on

    def compare(self, state: api.LearnerStatus, finding: Finding) -> api.Learning:
        """States must come in the order of their positions."""
        verdicts = []
        while self._unread and self._unread[0].position < state.position:
            one = self._unread.popleft()
            verdicts.append((one.position, one.record))
            if one.record.note and self._trains:
                self._fold_if_fresh(one.record.note)
        self.twin.read(Page(verdicts, self.twin.position, state.position, state.position, ""))
        self.fed, status = self.fed + len(verdicts), self.status()
        clean, progress, at = status.digest, status.learning, f"{state.position:,}"
        assert progress
        finding.demand(
            (state.learned, state.digest, state.learning) == (self.fed, clean, progress),
            f"at position {at} the learner had weights {state.digest} from {state.learned:,} verdicts, "
            f"and a clean reading gives {clean} from {self.fed:,}",
        )
        finding.demand(
            progress.version == (version := self._trainer.policy().version),
            f"at position {at} the policy is {progress.version}, but fresh notes give {version}",
        )
        return progress

    def status(self) -> api.LearnerStatus:
        return self.twin.snapshot()[1].status

    def _fold_if_fresh(self, data: bytes) -> None:
        with suppress(InputError):
            note, policy = Note.from_bytes(data), self._trainer.policy()
            fresh = tuple(one for one in note.lessons if policy.rounds(one.head) - one.rounds <= 1)
            self.stale += len(note.lessons) - len(fresh)
            self._trainer.fold(replace(note, lessons=fresh).to_bytes())


def _each_is_new_once(facts: Facts, finding: Finding) -> None:
    """Of all the writes that held a verdict, exactly one is not told that it is a repeat."""
    withdrawn = {call.build for call in facts.withdrawals}
    unsure = {
        mark.key
        for write in facts.writes
        for mark in write.verdicts
        if write.got is None or mark.build in withdrawn or mark not in facts.saved_at
    }
    taken = Counter(mark.key for write in facts.accepted for mark in write.verdicts)
    taken.subtract(key for write in facts.accepted if write.got for key in write.got.repeated)
    for key, count in Counter(mark.key for mark in facts.saved_at).items():
        finding.demand(
            key in unsure or taken[key] == count,
            f"the {count} verdicts on {key[:16]} were taken for new {taken[key]} times",
        )
    ledgers: list[Ended | Restored] = [*facts.history.of(Ended), *facts.history.of(Restored)]
    for key in (key for ledger in ledgers for key in ledger.unknown):
        finding.breaches.append(f"a ledger held {key[:16]}, and did not know it for a repeat")
    finding.rests_on(len(ledgers), "ledgers read and sent back")


def _states(facts: Facts) -> list[api.LearnerStatus]:
    """All that it published once it had read past the last alarm. Before that, the feed was another.

    The last alone would not do: a learner that loses its checkpoint reads again, and its slips are gone.
    """
    if (end := facts.end) is None:
        return []
    counts = [status.counts for status in facts.statuses if status.counts]
    settled = min((c.verdicts for c in counts if c.alarms == len(end.alarms)), default=end.verdicts)
    published = [
        s.learner for s in facts.statuses if s.learner and settled < s.learner.position <= end.verdicts
    ]
    return sorted({one for one in (*published, end.learner) if one}, key=lambda one: one.position)
