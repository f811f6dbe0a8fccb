"""What the program beside one controller remembers: the lines that it gave, and the events that it got.

It does no I/O. All that it knows comes from the history's events, so a later start can work it out again.
"""

import hashlib
from dataclasses import dataclass, field
from typing import Any

import msgspec

from rbfoundry.chaos.history import DiskState, Event, NodeInput, NodeOutput, NodeStarted

TICK_SECONDS = 0.02
QUIET_SECONDS = 1.0
"""The last wait, in which a stray delivery would still be seen."""
MAX_UNACCEPTED = 500
MAX_BURST = 100
"""Lines in one write. A pipe takes a small write whole."""
_LONGEST_TEXT = 200


@dataclass(slots=True)
class Program:
    """One that `keeps_position` asks for each event exactly once."""

    name: str
    keeps_position: bool
    lies: bool = False
    attacking: bool = False
    large_bytes: int = 0
    position: int | None = None
    given: int = 0
    sent: list[str] = field(default_factory=list)
    """In this start of the controller."""
    accepted: list[str] = field(default_factory=list)
    got: set[str] = field(default_factory=set)
    """From this disk."""
    health: dict[str, Any] = field(default_factory=dict)

    def next_start(self, disk: DiskState) -> NodeStarted:
        resumes = self.keeps_position and disk == "kept" and not self.lies
        return NodeStarted(self.name, disk, self.position if resumes else None, self.lies)

    def next_input(self, rate: float) -> NodeInput | None:
        """One tick's lines, unless too many wait to be accepted."""
        if self.lies or len(self.sent) - len(self.accepted) >= MAX_UNACCEPTED:
            return None
        count = min(max(round(rate * TICK_SECONDS), 1), MAX_BURST)
        return NodeInput(self.name, [f"{self.name}/{self.given + offset}" for offset in range(count)])

    def note(self, event: Event) -> None:
        if isinstance(event, NodeStarted):
            self.sent, self.accepted, self.health, self.attacking = [], [], {}, False
            if event.disk != "kept":
                self.position, self.got = None, set()
        elif isinstance(event, NodeInput):
            self.sent += event.lines
            self.given += len(event.lines)
        elif isinstance(event, NodeOutput):
            printed = event.printed
            self.position = printed.get("position", self.position)
            if printed["event"] == "accepted":
                self.accepted.append(self.sent[printed["line"] - 1])
            elif printed["event"] == "health":
                self.health = printed
            elif printed["event"] == "attacking":
                self.attacking = True
            elif "text" in printed:
                self.got.add(printed["text"])
                self.large_bytes += printed.get("size", 0)


def read_output(name: str, line: bytes) -> NodeOutput:
    """Of a liar's long text, the history keeps the size and a hash."""
    printed = msgspec.json.decode(line)
    if len(text := printed.get("text", "")) > _LONGEST_TEXT:
        printed |= {"text": hashlib.sha256(text.encode()).hexdigest(), "size": len(text)}
    return NodeOutput(name, printed)


def start_command(start: NodeStarted) -> list[str]:
    """The `rbfoundry` command for this start, without its files."""
    command = ["chaos", "liar"] if start.lies else ["node"]
    if start.disk == "new":
        return [*command, "--first-start"]
    return command if start.after is None else [*command, f"--after={start.after}"]


def as_bytes(given: NodeInput) -> bytes:
    return "".join(f"{line}\n" for line in given.lines).encode()
