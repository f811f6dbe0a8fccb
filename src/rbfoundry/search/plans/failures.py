"""Has the checker fail circuits that the search has refuted, since a note is saved only with a verdict."""

import time

from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Outcome
from rbfoundry.search.goal import Checked
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.search import PlanSearch

_CHECK_SECONDS, _CHECK_STATES = 0.1, 100_000
_REST = 12  # times the CPU time that the last one took


class FailureReferee(PlanReferee):
    _due = 0.0

    def sample(self, search: PlanSearch) -> list[Checked]:
        """One at most."""
        self.harvest.checked = []
        if (began := time.thread_time()) >= self._due and (net := search.last_refuted()):
            self.judge(net)
            self._due = began + _REST * (time.thread_time() - began)
        return self.harvest.checked

    def judge_plan(
        self, source: str, ranks: tuple[str, ...], protocol: Protocol, *, is_new: bool = False
    ) -> None:
        adversary = self._problem.ranked(ranks).adversary
        verdict = self._check(protocol, adversary, max_states=_CHECK_STATES, seconds=_CHECK_SECONDS)
        if verdict.outcome is Outcome.FAILED:
            self.harvest.checked.append(Checked(verdict.key, adversary, source, verdict, ranks))
