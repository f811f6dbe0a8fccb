"""A group size with its fault model, and how a fault model is written. Knows nothing of protocols."""

import re
from dataclasses import dataclass

from rbfoundry.core.errors import InputError

MAX_NODES = 32

_PART = re.compile(r"(byzantine|crash)\s*:\s*([0-9]{1,6})")
_FORMS = "crash:C, byzantine:B or byzantine:B,crash:C, each with an optional ,uniform"


@dataclass(frozen=True, slots=True, order=True)
class Model:
    """`n` nodes, of which up to `liars` lie and up to `crashes` others crash."""

    n: int
    liars: int = 0
    crashes: int = 0
    uniform: bool = False

    def __post_init__(self) -> None:
        if not 1 <= self.n <= MAX_NODES:
            raise InputError(f"n is {self.n}: expected a group of 1 to {MAX_NODES} nodes")
        if self.liars < 0 or self.crashes < 0:
            raise InputError(f"{self.liars} liars and {self.crashes} crashes: neither may be negative")
        if self.f > self.n:
            raise InputError(f"{self.fault} has {self.f} faulty nodes: expected at most n = {self.n}")

    @classmethod
    def parse(cls, n: int, fault: str) -> "Model":
        """Read a model such as `byzantine:1,crash:1,uniform`."""
        if "@" in fault or "outage" in fault.lower() or "cut" in fault.lower():
            raise InputError(
                f"the fault model is {fault[:80]!r}, but `@`, `outage` and `cut` need a network file, given "
                f"with --network: without one, expected {_FORMS}"
            )
        parts = [part.strip() for part in fault.lower().split(",")]
        counted = [_PART.fullmatch(part) for part in parts if part != "uniform"]
        counts = {match[1]: int(match[2]) for match in counted if match}
        if not counts or len(counts) != len(counted) or parts.count("uniform") > 1:
            raise InputError(f"the fault model is {fault[:80]!r}: expected {_FORMS}")
        return cls(n, counts.get("byzantine", 0), counts.get("crash", 0), "uniform" in parts)

    @property
    def f(self) -> int:
        return self.liars + self.crashes

    @property
    def fault(self) -> str:
        """The model as `parse` reads it."""
        parts = [f"byzantine:{self.liars}"] if self.liars else []
        if self.crashes or not self.liars:
            parts.append(f"crash:{self.crashes}")
        if self.uniform:
            parts.append("uniform")
        return ",".join(parts)

    def is_quorum(self, members: int) -> bool:
        """Whether these ranks include every node outside some placement's faulty ones."""
        return members.bit_count() >= self.n - self.f

    def is_honest_set(self, members: int) -> bool:
        """Whether in every placement one of these ranks does not lie."""
        return members.bit_count() > self.liars
