"""The learner's promise. The judge works out the feed for itself, and trains a second learner on it."""

import hashlib
from collections import Counter, deque

from rbfoundry.chaos.history import Ended, Restored, Stored
from rbfoundry.chaos.judge.facts import Facts
from rbfoundry.chaos.judge.findings import Finding
from rbfoundry.learner.learner import Learner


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
    states = _states(facts)
    twin, unread = Learner(), deque(feed.values())
    for position, learned, digest in states:
        while unread and unread[0].position < position:
            twin.learn(unread.popleft().record)
        clean, fed = hashlib.sha256(twin.weights()).hexdigest()[:16], len(feed) - len(unread)
        finding.demand(
            learned == fed and digest == clean,
            f"at position {position:,} the learner had weights {digest} from {learned:,} verdicts, "
            f"and a clean reading gives {clean} from {fed:,}",
        )
    finding.rests_on(len(feed) - len(unread), "verdicts learned", 100)
    finding.rests_on(len(states), "states of the learner")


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


def _states(facts: Facts) -> list[tuple[int, int, str]]:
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
    return sorted({(one.position, one.learned, one.digest) for one in (*published, end.learner) if one})
