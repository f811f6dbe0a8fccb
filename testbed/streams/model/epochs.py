"""The certificates of a modelled group: the sizes of its sets, and which key holds each seat.

A key is one letter. A capital is the renewed key of the member with the small letter.
"""

from dataclasses import dataclass
from functools import cached_property


@dataclass(frozen=True)
class Epoch:
    roster: str
    faults: int = 1
    liars: int = 0
    gone: str = ""
    force: bool = False

    @cached_property
    def honest(self) -> int:
        return self.liars + 1

    @cached_property
    def quorum(self) -> int:
        return len(self.roster) - self.faults

    @cached_property
    def lasting(self) -> int:
        return max(self.quorum, self.faults + 1)

    @cached_property
    def strong(self) -> int:
        return max(self.quorum, (len(self.roster) + self.faults) // 2 + 1)


def keys_of(epochs: tuple[Epoch, ...]) -> str:
    return "".join(dict.fromkeys("".join(epoch.roster for epoch in epochs)))


def gone_by(epochs: tuple[Epoch, ...], number: int) -> str:
    return "".join(epoch.gone for epoch in epochs[: number + 1])


def holder(epochs: tuple[Epoch, ...], key: str, number: int) -> str | None:
    """The key that acts for `key` as of certificate `number`, if any does."""
    gone = gone_by(epochs, number)
    if key not in gone:
        return key
    return key.upper() if key.upper() in keys_of(epochs[: number + 1]) and key.upper() not in gone else None
