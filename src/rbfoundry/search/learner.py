"""Turns saved verdicts, with their notes and traces, into weights. Equal inputs give equal bytes."""

from rbfoundry.core.trace import Trace
from rbfoundry.search.lessons import Attack, Lessons, Note, Weights, sign

_FAMILIES = 64  # the one that was least recently heard of is forgotten
_ATTACKS = 32  # the newest, for each family


class Learner:
    def __init__(self, weights: bytes | None = None) -> None:
        self._weights = Weights.from_bytes(weights)

    @property
    def verdicts(self) -> int:
        """How many verdicts it has been given, with or without a note."""
        return self._weights.verdicts

    def weights(self) -> bytes:
        """The whole state: a `Learner` made from it carries on exactly as this one would."""
        return self._weights.to_bytes()

    def learn(self, note: bytes, verified: bool, trace: Trace | None) -> None:
        """The races in a note move the values, and a failure's trace joins the pool of attacks."""
        self._weights.verdicts += 1
        if (report := Note.read(note)) is None:
            return
        families = self._weights.families
        lessons = families[report.family] = families.pop(report.family, Lessons())
        if len(families) > _FAMILIES:
            del families[next(iter(families))]
        lessons.races += len(report.races)
        for race in report.races:
            lessons.leads = [lead + race.lead * sign(race.signs, at) for at, lead in enumerate(lessons.leads)]
        # With a correct origin the adversary has no choice to make, and every pool has those runs already.
        if not verified and trace is not None and 0 in (*trace.liars, *trace.crashers):
            attack = Attack.of(trace, report.uniform)
            lessons.attacks = [*(old for old in lessons.attacks if old != attack), attack][-_ATTACKS:]
