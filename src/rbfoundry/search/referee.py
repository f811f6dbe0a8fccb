"""Takes the searches' improvements to the checker, sparingly, and says which verdicts are worth saving.

A descent passes through many costs in a few milliseconds, and each answer costs a check, a proof and a write
to the ledger. So an improvement that nobody awaits is held back for a moment, in case a better one follows.
"""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from random import Random

from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Outcome, Verdict
from rbfoundry.language.canonical import Canonical, canonical
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import written
from rbfoundry.search.front import Front
from rbfoundry.search.goal import Checked, Found, Goal, Harvest
from rbfoundry.search.tidy import polish

HOLD_SECONDS = 0.15
"""The longest that an improvement waits if checks are quick. It is in seconds of search."""
FAILURE_SECONDS = 60.0
"""One failure is saved in this long, and one for each note. With its trace it takes about 3.5 KB."""
_UNPOLISHED_SECONDS, _POLISH_SHARE, _MOST_POLISH_SECONDS = 0.4, 0.05, 0.3
_FAILURE_SHARE = 0.03  # of a search's time, for checking failures; one check counts as at most the next line
_CHECK_SECONDS = 0.25
_SLOW_SECONDS, _REST = 0.05, 4  # after a check that slow, the search has so many times as long to itself
_CHECK_STATES = 1_000_000
_SHORT_CHECK_STATES = 20_000


@dataclass(frozen=True, eq=False)
class Candidate:
    """The cost is the search's own estimate. `refuted` is called if it proves wrong."""

    messages: int
    steps: int
    build: Callable[[], Protocol]
    refuted: Callable[[], None]
    due: float = math.inf


class Referee:
    def __init__(self, goal: Goal, check: Callable[..., Verdict], random: Random) -> None:
        self._goal, self._check, self._random = goal, check, random
        self.front = Front(goal)
        self.harvest, self.clock = Harvest(), 0.0
        self._rejected: set[str] = set()
        self.is_sampling = True
        self.has_note = False  # It waits for a failure, which carries it to the ledger.
        self._held: list[Candidate] = []
        self._oversized: dict[str, tuple[int, int]] = {}  # they bar only their own cost, as they may fail
        self._failure_due = self._rested = self._examined = 0.0

    def reject(self, source: str) -> None:
        self._rejected.add(source)
        self.front.points.pop(source, None)
        self._oversized.pop(source, None)

    def wants(self, messages: int, steps: int) -> bool:
        """Whether `offer` would keep a candidate of this cost."""
        if not self.front.wants(messages, steps) or (messages, steps) in self._oversized.values():
            return False
        return not any(held.messages <= messages and held.steps <= steps for held in self._held)

    def offer(self, candidate: Candidate) -> None:
        """It takes the place of those that it beats, and is due when the first of them was."""
        messages, steps = candidate.messages, candidate.steps
        if not self.wants(messages, steps):
            return
        beaten = [held for held in self._held if messages <= held.messages and steps <= held.steps]
        due = min(
            (held.due for held in beaten), default=self.clock + HOLD_SECONDS * self._random.uniform(0.5, 1)
        )
        self._held = [held for held in self._held if held not in beaten] + [replace(candidate, due=due)]

    def hand_over(self, *, everything: bool = False) -> None:
        """Check the candidates that are awaited or due, and harvest those that are right."""
        for held in sorted(self._held, key=lambda held: held.messages):
            wanted = self.front.wants(held.messages, held.steps)
            if (
                not wanted
                or everything
                or max(held.due, self._rested) <= self.clock
                or self.front.is_awaited(held.messages, held.steps)
            ):
                self._held.remove(held)
                if wanted and not self._judge(held):
                    held.refuted()

    @property
    def wants_a_failure(self) -> bool:
        return self.is_sampling and (self.has_note or self.clock >= self._failure_due)

    def examine(self, near_miss: Callable[[], Protocol | None]) -> None:
        """Has the checker find the counterexample to a candidate that a walk refuted, so that it is saved."""
        began = time.thread_time()
        if not self.wants_a_failure or self.clock < self._examined or not (protocol := near_miss()):
            return
        with suppress(InputError):  # It is past a limit of the language.
            self._verdicts(canonical(replace(protocol, signed=self._goal.signed)), _SHORT_CHECK_STATES)
        self._examined = self.clock + min(time.thread_time() - began, _CHECK_SECONDS) / _FAILURE_SHARE
        self._postpone_failures()

    def _judge(self, candidate: Candidate) -> bool:
        """False if it is wrong, or cannot be served."""
        models = self._goal.models
        try:
            built = replace(candidate.build(), signed=self._goal.signed)
            for seconds in self._polish_seconds(candidate), 0:  # Polish may make it a text that was rejected.
                protocol = polish(built, models, seconds)
                messages, steps = reckoned = cost(protocol, max(models, key=lambda model: model.f))
                if (source := written(protocol, reckoned)) not in self._rejected:
                    break
            form = canonical(parse(source, models[0], may_be_signed=self._goal.signed))
            if steps is None or source in self._rejected or any(floodable(protocol, one) for one in models):
                return False
            began, outcome = time.thread_time(), self._verdicts(form)[-1].outcome
            if (taken := time.thread_time() - began) > _SLOW_SECONDS:
                self._rested = self.clock + _REST * taken
        except InputError:  # It is past a limit of the language.
            return False
        if outcome is Outcome.FAILED or not self.front.wants(messages, steps):
            return False
        found = Found(source, messages, steps, tuple(form.key(model) for model in models))
        if outcome is Outcome.VERIFIED:
            self.front.points[source] = messages, steps
            self.harvest.found.append(found)
        else:
            self._oversized[source] = candidate.messages, candidate.steps
            self.harvest.oversized.append(found)
        return True

    def _polish_seconds(self, candidate: Candidate) -> float:
        """A request may close on a find that it awaits, before a worker could be asked to shorten it."""
        if self.clock < _UNPOLISHED_SECONDS or not self.front.is_awaited(candidate.messages, candidate.steps):
            return 0
        return min(_POLISH_SHARE * self.clock, _MOST_POLISH_SECONDS)

    def _verdicts(self, form: Canonical, states: int = _CHECK_STATES) -> list[Verdict]:
        """Under each model, up to the first that is not a pass."""
        verdicts = []
        for model in self._goal.models:
            key = form.key(model)
            verdicts.append(
                self._check(form.protocol, model, max_states=states, seconds=_CHECK_SECONDS, key=key)
            )
            if verdicts[-1].outcome is Outcome.FAILED and self.wants_a_failure:
                self.harvest.checked.append(Checked(key, model, form.text, verdicts[-1]))
                self._postpone_failures()
                self.has_note = False
            if verdicts[-1].outcome is not Outcome.VERIFIED:
                break
        return verdicts

    def _postpone_failures(self) -> None:
        """A young search saves them more often, since most searches are short."""
        self._failure_due = self.clock + min(max(self.clock, 1), FAILURE_SECONDS)
