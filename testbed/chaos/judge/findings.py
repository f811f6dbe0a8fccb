"""What the judge says of one promise, and of a whole run."""

from typing import Literal

from msgspec import Struct

Outcome = Literal["held", "broken", "untested"]


class Finding(Struct):
    """A promise has held only if nothing breaches it and no kind of evidence is `lacking`."""

    promise: str
    outcome: Outcome = "untested"
    evidence: dict[str, int] = {}
    lacking: list[str] = []
    breaches: list[str] = []

    def rests_on(self, count: int, what: str, least: int = 1) -> None:
        self.evidence[what] = int(count)
        if count < least:
            self.lacking.append(f"{what}: {count:d}, and it takes {least}")

    def demand(self, condition: object, otherwise: str) -> None:
        if not condition:
            self.breaches.append(otherwise)

    def conclude(self) -> None:
        self.breaches = list(dict.fromkeys(self.breaches))
        self.outcome = "broken" if self.breaches else "untested" if self.lacking else "held"


class Report(Struct, frozen=True):
    outcome: Outcome
    summary: str
    findings: list[Finding]
