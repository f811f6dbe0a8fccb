"""The learner's promise. The judge works out the feed for itself, and trains a second learner on it."""

from collections import Counter, deque
from contextlib import suppress

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.chaos.history import Ended, Restored, Stored
from rbfoundry.chaos.judge.facts import Facts
from rbfoundry.chaos.judge.findings import Finding
from rbfoundry.core.errors import InputError
from rbfoundry.learner.learner import Learner
from rbfoundry.net.training import Training, short_digest
from rbfoundry.search.policy.notes import Note
from rbfoundry.search.policy.training import Trainer

LEAST_ROUNDS = 5


def counts_each_once(facts: Facts, finding: Finding) -> None:
    sent = Counter(mark for write in facts.accepted for mark in write.verdicts)
    finding.rests_on(sent.total() - len(sent), "verdicts sent again")
    finding.rests_on(facts.faults("learner"), "faults of the learner")
    for (key, build), count in Counter((mark.key, mark.build) for mark in facts.marks.values()).items():
        finding.demand(count == 1, f"the verdict on {key[:16]} by {build} is saved {count} times")
    _each_is_new_once(facts, finding)

    feed: dict[str, Stored] = {}
    for one in facts.stored:
        if one.record.note is not None:
            feed.setdefault(one.record.key, one)
    _weights_are_those_of_a_calm_reading(facts, finding, list(feed.values()))


def _weights_are_those_of_a_calm_reading(facts: Facts, finding: Finding, feed: list[Stored]) -> None:
    """The twin shares any bug in what counts as stale, so the judge also sifts the notes itself."""
    states = _states(facts)
    said = next((state.learning for state in states if state.learning), None)
    if said and said.start == "file":
        finding.rests_on(0, "learners whose first policy the judge knows")
        return
    training = Training(said.start, library=said.examples is not None) if said else Training()
    trains = training.is_on and bool(said and said.heads)
    twin, sieve, unread, rounds = Learner(None, training), _Sieve(training), deque(feed), []
    for state in states:
        while unread and unread[0].position < state.position:
            twin.learn(record := unread.popleft().record)
            sieve.learn(record.note or b"")
        clean, fed = short_digest(twin.weights()), len(feed) - len(unread)
        finding.demand(
            (state.learned, state.digest, state.learning) == (fed, clean, progress := twin.progress()),
            f"at position {state.position:,} the learner had weights {state.digest} from "
            f"{state.learned:,} verdicts, and a clean reading gives {clean} from {fed:,}",
        )
        finding.demand(
            progress.version == (version := sieve.trainer.policy().version),
            f"at position {state.position:,} the policy is {progress.version}, but fresh notes give "
            f"{version}",
        )
        rounds.append(progress.rounds)
    finding.rests_on(len(feed) - len(unread), "verdicts learned", 100)
    finding.rests_on(len(states), "states of the learner")
    finding.rests_on(
        rounds[-1] - rounds[0] if rounds else 0, "rounds closed between them", LEAST_ROUNDS * trains
    )
    finding.rests_on(sieve.stale, "stale lessons", int(trains))
    finding.rests_on(sum(one.switches for one in twin.progress().families), "switches of the guard", 0)


class _Sieve:
    """A trainer that is never shown a lesson from a table more than one round old."""

    def __init__(self, training: Training) -> None:
        self.trainer, self.stale, self._is_on = Trainer(training.first_policy()), 0, training.is_on

    def learn(self, data: bytes) -> None:
        with suppress(InputError):
            note, policy = Note.from_bytes(data), self.trainer.policy()
            fresh = tuple(one for one in note.lessons if policy.rounds(one.head) - one.rounds <= 1)
            self.stale += len(note.lessons) - len(fresh)
            if self._is_on:
                self.trainer.fold(replace(note, lessons=fresh).to_bytes())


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
