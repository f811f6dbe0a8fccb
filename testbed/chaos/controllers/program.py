"""The program beside one controller: it gives lines, reads events, and adds both to the history.

All that it remembers comes from the history's events, so a later start can work it out again.
"""

import asyncio
import contextlib
import hashlib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

import msgspec

from rbfoundry.controller.node import messages
from testbed.chaos.history import DiskState, Event, NodeInput, NodeOutput, NodeStarted, Recorder
from testbed.chaos.judge.controllers import URGENT

TICK_SECONDS = 0.02
QUIET_SECONDS = 1.0
"""The last wait, in which a stray delivery would still be seen."""
MAX_UNACCEPTED, MAX_BURST = 500, 100
"""Lines, in all and in one write. They fit in a pipe, so no write waits."""
_LONGEST_TEXT = 200


@dataclass(slots=True)
class Program:
    """One that `keeps_position` asks for each event exactly once. The controller prints to a file."""

    name: str
    history: Recorder
    output: Path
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
    ids: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """By origin, from any disk."""
    missed: Counter[str | None] = field(default_factory=Counter)
    health: dict[str, Any] = field(default_factory=dict)
    pipe: IO[bytes] | None = None
    is_paused: bool = False
    _read: int = 0
    _piped: list[int] = field(default_factory=list)
    """For each line of the pipe, its number among those of all writers, which is what the history has."""

    def begin(self, disk: DiskState) -> list[str]:
        """Returns the `rbfoundry` command for the controller's next start, without its files."""
        after = self.position if self.keeps_position and disk == "kept" and not self.lies else None
        self._add(NodeStarted(self.name, disk, after, self.lies))
        self.output.write_bytes(b"")
        self._read, self._piped = 0, []
        command = ["chaos", "liar"] if self.lies else ["node", "--one-writer"]
        return command + ["--first-start"] * (disk == "new") + [f"--after={after}"] * (after is not None)

    def feed(self, rate: float) -> None:
        """Give one tick's lines, unless too many wait to be accepted."""
        if not (self.lies or self.is_paused) and len(self.sent) - len(self.accepted) < MAX_UNACCEPTED:
            count = min(max(round(rate * TICK_SECONDS), 1), MAX_BURST)
            self.give([f"{self.name}/{self.given + offset}" for offset in range(count)])

    def give(self, lines: list[str]) -> None:
        """They are recorded first, so that no line is delivered that the history lacks."""
        if self.pipe:
            self._piped += range(len(self.sent) + 1, len(self.sent) + len(lines) + 1)
            self._add(NodeInput(self.name, lines))
            with contextlib.suppress(BrokenPipeError):
                self.pipe.write("".join(f"{line}\n" for line in lines).encode())

    async def give_on_socket(self, path: Path, count: int, urgent: bool) -> asyncio.Task[None]:
        """As a further writer. Returns once the node has read the lines, with a task for the answers."""
        reader, writer = await asyncio.open_unix_connection(path)
        before, owed = len(self.sent), count + 1
        lines = [f"{URGENT * urgent}{self.name}/{self.given + offset}" for offset in range(count)]
        self._add(NodeInput(self.name, lines))
        requests = *(messages.Send(line, urgent=urgent) for line in lines), messages.AskHealth()
        writer.writelines(messages.prefixed(messages.encode(request)) for request in requests)

        async def take_replies() -> None:
            nonlocal owed
            while owed:
                length, owed = int.from_bytes(await reader.readexactly(messages.LENGTH_BYTES)), owed - 1
                printed = msgspec.json.decode(await reader.readexactly(length))
                if printed["event"] != "health":
                    self._add(NodeOutput(self.name, printed | {"line": before + printed["line"]}))
                elif owed:
                    return
            writer.close()

        await take_replies()
        return asyncio.create_task(take_replies())

    def listen(self) -> None:
        """Of a liar's long text, the history keeps the size and a hash."""
        with self.output.open("rb") as file:
            file.seek(self._read)
            *lines, _ = file.read().split(b"\n")
        for line in lines:
            self._read += len(line) + 1
            printed = msgspec.json.decode(line)
            if len(text := printed.get("text", "")) > _LONGEST_TEXT:
                printed |= {"text": hashlib.sha256(text.encode()).hexdigest(), "size": len(text)}
            if "line" in printed and not self.lies:
                printed["line"] = self._piped[printed["line"] - 1]
            self._add(NodeOutput(self.name, printed))

    def _add(self, event: Event) -> None:
        self.history.add(event)
        self.note(event)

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
            if "version" in printed:
                self.ids[printed["origin"]].add(printed["id"])
            if printed["event"] == "missed":
                self.missed[printed["origin"]] += printed["count"]
            elif printed["event"] == "accepted":
                self.accepted.append(self.sent[printed["line"] - 1])
            elif printed["event"] == "health":
                self.health = printed
            elif printed["event"] == "attacking":
                self.attacking = True
            elif "text" in printed:
                self.got.add(printed["text"])
                self.large_bytes += printed.get("size", 0)
