"""Takes candidates that passed the screens to the checker, and keeps the front of what it verified."""

from collections.abc import Callable
from dataclasses import replace
from enum import Enum, auto

from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Verdict
from rbfoundry.language.canonical import Canonical, canonical
from rbfoundry.language.cost import floodable
from rbfoundry.language.printer import render
from rbfoundry.search import codec, features, rows
from rbfoundry.search.goal import HINT_DIGITS, Checked, Found, Harvest
from rbfoundry.search.notes import FORMAT, Note, Story
from rbfoundry.search.policy import VOCABULARY, trail_of
from rbfoundry.search.rows import Entries
from rbfoundry.search.workshop import Workshop, ring_placements

_KNOWN_LIMIT = 100_000  # keys remembered; the older half is then forgotten
_CHECK_SECONDS = 0.5
_STATES_A_PLACEMENT = 16  # what listing and costing one placement of the faults takes, in states
_TRIES_TOLD = 64  # by each stage, in the story of an answer


class Ruling(Enum):
    VERIFIED = auto()
    FAILED = auto()
    TOO_LARGE = auto()


class Referee:
    def __init__(self, shop: Workshop, check: Callable[..., Verdict]) -> None:
        self._shop, self._goal, self._check = shop, shop.goal, check
        self.harvest = Harvest()
        self._known: dict[str, bool] = {}  # whether each key was verified
        self._front: dict[str, tuple[int, int]] = {}  # messages and steps, by the source that was handed over
        self._oversized: dict[str, tuple[int, int]] = {}
        self._rejected: set[str] = set()
        self._nearest: int | None = None

    def remember(self, key: str, verified: bool) -> None:
        if len(self._known) >= _KNOWN_LIMIT:
            self._known = dict(list(self._known.items())[_KNOWN_LIMIT // 2 :])
        self._known[key[:HINT_DIGITS]] = verified

    def raise_bar(self, messages: int, steps: int) -> None:
        self._front[f"{messages}@{steps}"] = messages, steps

    def reject(self, source: str) -> None:
        self._rejected.add(source)
        self._front.pop(source, None)
        self._oversized.pop(source, None)

    @property
    def front(self) -> list[tuple[int, int]]:
        return list(self._front.values())

    def wanted(self, messages: int, steps: int) -> bool:
        """Whether a verified protocol of this cost would be a new answer."""
        return self._goal.admits(messages, steps) and not _beaten(messages, steps, self._front)

    def wants(self, entry: Entries) -> bool:
        """The same for a costed entry, which must be of the whole group."""
        return not rows.absent(entry) and self.wanted(*rows.cost(entry))

    def nearer(self, messages: int, steps: int) -> bool:
        """Whether a protocol of this cost would be the best thing to show for a search with no answer."""
        fast_enough = self._goal.max_steps is None or steps <= self._goal.max_steps
        return not self._front and fast_enough and (self._nearest is None or messages < self._nearest)

    def audit(self, entry: Entries) -> Ruling:
        """Check a parent, so that the search does not build on what only the screens believe."""
        form = canonical(codec.decode(entry))
        return self._judge(entry, form, self._shop.settings.check_states, needs_cost=False)[0]

    def hand_over(self, entry: Entries) -> Ruling:
        """Check a would-be answer under every model, and put it in the harvest if it is one."""
        form = canonical(codec.decode(entry))
        if any(floodable(form.protocol, model) for model in self._goal.models):
            return Ruling.FAILED
        messages, steps = rows.cost(entry)
        # While a candidate this good is away on a long check, others get only a short one.
        covered = _beaten(messages, steps, self._oversized) or not self._goal.admits(messages, steps)
        states = self._shop.settings.check_states if covered else self._shop.settings.answer_states
        ruling, verdicts = self._judge(entry, form, states, needs_cost=True)
        if ruling is Ruling.FAILED:
            return ruling
        if verdicts:
            messages, steps = verdicts[0].messages, max(verdict.steps or 0 for verdict in verdicts)
        source = render(replace(form.protocol, name=f"n{self._goal.n}-{messages}-messages-{steps}-steps"))
        if source in self._rejected:
            return Ruling.FAILED
        found = Found(source, messages, steps, tuple(form.key(model) for model in self._goal.models))
        if ruling is Ruling.TOO_LARGE:
            if not covered:
                self._oversized[source] = messages, steps
                self.harvest.oversized.append(found)
        elif self.wanted(messages, steps):
            self._front[source] = messages, steps
            self.harvest.found.append(found)
        elif not self._goal.admits(messages, steps) and self.nearer(messages, steps):
            self._nearest, self.harvest.nearest = messages, found
        return ruling

    def _judge(
        self, entry: Entries, form: Canonical, states: int, *, needs_cost: bool
    ) -> tuple[Ruling, list[Verdict]]:
        goal = self._goal.for_group(form.protocol.n)
        if form.protocol.uses_next and ring_placements(goal.models) * _STATES_A_PLACEMENT > states:
            return Ruling.TOO_LARGE, []
        verdicts = []
        for model in goal.models:
            key = form.key(model)
            known = self._known.get(key[:HINT_DIGITS]) if self._shop.settings.keys else None
            if known is False:
                return Ruling.FAILED, []
            if known and not needs_cost:
                continue
            verdict = self._check(form.protocol, model, max_states=states, seconds=_CHECK_SECONDS, key=key)
            if verdict.outcome is Outcome.INCONCLUSIVE:
                return Ruling.TOO_LARGE, []
            if known is None:
                self._record(entry, form, model, verdict)
            if verdict.outcome is Outcome.FAILED:
                return Ruling.FAILED, []
            verdicts.append(verdict)
        return Ruling.VERIFIED, verdicts

    def _record(self, entry: Entries, form: Canonical, model: Model, verdict: Verdict) -> None:
        self.remember(verdict.key, verdict.outcome is Outcome.VERIFIED)
        note = self._note(entry, form, verdict)
        self.harvest.checked.append(Checked(verdict.key, model, form.text, verdict, note))
        if verdict.trace is not None and self._shop.settings.traces:
            self._shop.screens.learn(form.trace_from_canonical(verdict.trace), model, codec.TYPE_NUMBERS)

    def _note(self, entry: Entries, form: Canonical, verdict: Verdict) -> bytes:
        """Only a would-be answer, a nearest miss or a failure has anything to teach."""
        shop, story = self._shop, None
        if self.wants(entry) or (not rows.absent(entry) and self.nearer(*rows.cost(entry))):
            tries = shop.climbing.sample_tries(_TRIES_TOLD) + shop.descending.sample_tries(_TRIES_TOLD)
            story = Story(VOCABULARY, trail_of(entry), tries)
        elif verdict.trace is None:
            return b""
        names = {
            codec.TYPE_NUMBERS[old]: new for old, new in zip(form.old_types, form.protocol.types, strict=True)
        }
        values, tested = features.describe(entry)
        rules = [
            (names.get(kind, ""), bytes(row))
            for kind, row in zip(tested.tolist(), values.tolist(), strict=True)
        ]
        return Note(FORMAT, shop.family, [], rules, story).to_bytes()


def _beaten(messages: int, steps: int, points: dict[str, tuple[int, int]]) -> bool:
    return any(fewest <= messages and fastest <= steps for fewest, fastest in points.values())
