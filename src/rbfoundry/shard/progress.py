"""How far a sharded check has come. For people to watch; no verdict depends on it."""

from dataclasses import asdict, dataclass, replace
from typing import Any, Self


@dataclass(frozen=True, slots=True)
class Progress:
    """`states` falls when a shard is lost. `regenerating` counts states still to be expanded again."""

    states: int = 0
    frontier: int = 0
    regenerating: int = 0
    shards: int = 0
    fenced: int = 0
    stayed: tuple[str, ...] = ()
    """The hosts that have held their share from the start. A lost one's ranges stay with the others."""
    slowest: str | None = None
    """The address of the shard with the most work waiting."""
    slowest_frontier: int = 0
    seconds: float = 0.0
    rate: float = 0.0
    """New states a second, since the report before."""

    def after(self, earlier: Self, seconds: float) -> Self:
        """This progress, seen `seconds` into the check."""
        gained = max(self.states - earlier.states, 0)
        return replace(self, seconds=seconds, rate=gained / max(seconds - earlier.seconds, 1e-3))

    def to_json(self) -> dict[str, Any]:
        return {name: value for name, value in asdict(self).items() if name != "stayed"}

    def __str__(self) -> str:
        parts = [f"{self.states:,} states", f"frontier {self.frontier:,}", f"{self.rate:,.0f}/s"]
        parts.append(f"{self.shards} shards" + (f" ({self.fenced} fenced)" if self.fenced else ""))
        if self.regenerating:
            parts.append(f"regenerating from {self.regenerating:,}")
        if self.slowest:
            parts.append(f"slowest {self.slowest} with {self.slowest_frontier:,} waiting")
        return ", ".join(parts)


def in_words(state: str, progress: dict[str, Any]) -> str:
    """An open check on a cluster, in one line."""
    if delay := progress.get("delay"):
        return f"{state}: {delay}"
    if "shards" in progress:
        return str(
            Progress(**{name: value for name, value in progress.items() if name in Progress.__slots__})
        )
    if "states" in progress:
        return f"{progress['phase']}: {progress['states']:,} states, {progress['seconds']:,.0f} s"
    return state
