"""What the machine takes from its surroundings, and what it asks of them."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from rbfoundry.controller import keys


class Surroundings(NamedTuple):
    """The machine's only clocks, its only randomness, and its only check of a member's signature."""

    monotonic: Callable[[], float]
    time_ns: Callable[[], int]
    random_bytes: Callable[[int], bytes]
    verify: Callable[[bytes, bytes, bytes, bytes], bool] = keys.verify  # key, purpose, data and signature
    fingerprint: str = ""  # whatever a copy of the store would not share with it
    processor_seconds: Callable[[], float] = float  # that its thread has used. No rule depends on it.


@dataclass(slots=True)
class Effects:
    """All that these depend on is on disk. Peers are named by their public keys."""

    frames: list[tuple[bytes, bytes]] = field(default_factory=list)  # peer and frame; send them in order
    hang_up: list[bytes] = field(default_factory=list)  # close these connections, after their frames
    accepted: list[tuple[int, str]] = field(default_factory=list)  # ticket and id
    refused: list[tuple[int, str]] = field(default_factory=list)  # ticket and reason
    confirmed: list[str] = field(default_factory=list)  # ids
    unconfirmed: list[tuple[str, str]] = field(default_factory=list)  # ids that never will be, and why
    alarms: list[str] = field(default_factory=list)
    readable: bool = False  # a reader may have new events
    regrouped: bool = False  # `Machine.peers`, `chain`, `epoch` or `removed` has changed

    def extend(self, later: "Effects") -> None:
        self.frames += later.frames
        self.hang_up += later.hang_up
        self.accepted += later.accepted
        self.refused += later.refused
        self.confirmed += later.confirmed
        self.unconfirmed += later.unconfirmed
        self.readable |= later.readable
        self.regrouped |= later.regrouped
