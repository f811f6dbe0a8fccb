"""The coordinator holds what the learner says against the ledger."""

from rbfoundry.api import LearnerStatus
from rbfoundry.cluster.messages import Overview, Policy, Publish
from rbfoundry.coordinator.learner_watch import STUCK_SECONDS, LearnerWatch


def publish(position, lineage):
    return Publish(LearnerStatus(position, position, 0, 0.0, ""), Policy(f"from {lineage}"), lineage)


def test_a_learner_that_is_cut_off_is_behind_and_its_outdated_policy_goes_to_nobody():
    watch = LearnerWatch()
    watch.saw("old", 10, 0)
    assert watch.heard(publish(10, "old"), 1, 0)
    watch.saw("old", 15, 100)
    watch.heard(publish(10, "old"), 1, 100)
    seen = watch.added_to(Overview(), 100)
    assert (seen.learner.behind, seen.warnings) == (5, ())
    watch.saw("new", 15, 101)
    watch.heard(publish(10, "old"), 1, now := 101 + STUCK_SECONDS)
    seen = watch.added_to(Overview(), now)
    assert (seen.learner.behind, len(seen.warnings), watch.policy.digest) == (15, 1, "")
    assert watch.heard(publish(15, "new"), 1, now) and not watch.added_to(Overview(), now).warnings
