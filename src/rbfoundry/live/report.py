"""The result of a live run, and the folder that it leaves."""

import shutil
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec
from msgspec import UNSET, UnsetType

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.files import FORMAT
from rbfoundry.live.audit import Finding

KEPT_RUNS = 100  # of each outcome
_ABANDONED_SECONDS = 86_400


class Storm(msgspec.Struct, frozen=True):
    """One placement of the faults on real nodes, and the kinds of fault that were seen to happen under it."""

    models: list[str]  # that allow this placement, and for which it was drawn
    liars: list[int]
    crashers: list[int]
    cut: list[tuple[int, int]]  # pairs of nodes whose connection was kept down
    faults: list[str]

    def summary(self) -> str:
        placed = f"liars {self.liars}, crashers {self.crashers}" + f", cut {self.cut}" * bool(self.cut)
        return f"{placed}; injected: {', '.join(self.faults) or 'nothing'}"


class Logs(NamedTuple):
    """What one storm leaves: the script's notes with their times, and the files by node and name."""

    timeline: list[tuple[float, str]]
    files: Mapping[tuple[int, str], bytes]


class LiveResult(msgspec.Struct, frozen=True, kw_only=True):
    """An `unfinished` run says nothing about its protocol, for or against."""

    format: int = FORMAT
    outcome: Literal["confirmed", "violated", "unfinished"]
    violation: str | None
    reason: str
    findings: list[Finding]
    checked: str | None = None  # what the checkers said, if they were asked
    seed: int
    n: int
    fault: str
    liars: list[int]  # of the first storm
    crashers: list[int]
    faults: list[str]  # the kinds that were seen to happen, in any storm
    storms: list[Storm] = []
    drills: int  # single broadcasts that were judged, each with its own faulty nodes
    placements: int = 0  # ways in which to choose the model's faulty nodes
    placements_covered: int = 0  # by those drills
    broadcasts: int
    deliveries: int  # by correct nodes
    messages: int | None  # counted on the wire, for one broadcast with no fault
    expected_messages: int  # on a network, both are the mean of its origins
    nodes: tuple[str, ...] | UnsetType = UNSET  # a network's, in the order of their numbers
    prices: dict[str, int] | UnsetType = UNSET  # by origin, counted as `messages` are
    speed: float | UnsetType = UNSET  # by which the links' delays were divided
    hosts: int
    seconds: float
    folder: str

    def to_json(self) -> dict[str, Any]:
        fields: dict[str, Any] = msgspec.to_builtins(self)
        return fields

    def summary(self) -> str:
        headline = self.outcome if self.violation is None else f"{self.outcome}: {self.violation}"
        lines = [
            f"{headline} (n={self.n}, {self.fault}, seed {self.seed}, {self.seconds:.1f} s)",
            self.reason,
            *(f"{finding.violation}: {finding.detail}" for finding in self.findings[1:]),
            *(
                f"under {' and '.join(storm.models)}: " * (len(self.storms) > 1) + storm.summary()
                for storm in self.storms
            ),
        ]
        if self.nodes:
            lines.append(f"the nodes are {', '.join(f'{at} {name}' for at, name in enumerate(self.nodes))}")
        if self.placements:
            lines.append(
                f"{self.drills:,} drills covered {self.placements_covered:,} of the {self.placements:,} "
                "placements of the faulty nodes"
                + ", as some nodes are interchangeable"
                * (self.drills < self.placements_covered)
            )
        if self.checked == "inconclusive":
            lines.append("neither checker decided it in time, so only blind attacks were tried")
        if self.prices:
            counted = ", ".join(f"{price} from {origin}" for origin, price in self.prices.items())
            lines.append(f"the price of a broadcast, as counted on the wire: {counted}")
        elif self.messages is not None:
            lines.append(
                f"{self.messages} messages on the wire for a broadcast; its cost is {self.expected_messages}"
            )
        return "\n".join(lines)


def write_folder(result: LiveResult, bundle: Bundle, storms: Sequence[Logs]) -> None:
    """The nodes' files of each storm after the first go into a subfolder."""
    folder = Path(result.folder)
    if bundle.origins:
        (folder / "plans.json").write_bytes(msgspec.json.encode({"plans": bundle.origins}))
    else:
        (folder / "protocol.rbp").write_text(bundle.source, encoding="utf-8")
    story = ""
    for number, (timeline, files) in enumerate(storms, 1):
        home = folder
        if number > 1:
            (home := folder / f"storm-{number}").mkdir(exist_ok=True)
            story += f"\nOn new nodes, whose files are in {home.name}:\n"
        for (node, name), data in files.items():
            if data or name == "log":
                (home / (f"node-{node}.jsonl" if name == "log" else f"node-{node}.txt")).write_bytes(data)
        story += "".join(f"{seconds:8.3f}  {text}\n" for seconds, text in timeline)
    (folder / "report.txt").write_text(f"{result.summary()}\n\n{story}", encoding="utf-8")
    (folder / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(result)) + b"\n")


class _Outcome(msgspec.Struct):
    outcome: str


@lru_cache(maxsize=4 * KEPT_RUNS)
def _outcome_in(folder: Path, _changed: float) -> str:
    return msgspec.json.decode((folder / "report.json").read_bytes(), type=_Outcome).outcome


def prune_runs(parent: Path, keep: int = KEPT_RUNS) -> None:
    """Keep the newest runs of each outcome in `parent`, so that confirmed ones never push out a violation.

    A folder without a report may be in use, and is kept for a day. Several processes may call this at once.
    """
    runs = []
    for folder in parent.glob("*/"):
        with suppress(OSError):
            runs.append((folder.stat().st_mtime, folder))
    seen: Counter[str] = Counter()
    for changed, folder in sorted(runs, reverse=True):
        try:
            outcome = _outcome_in(folder, changed)
        except (OSError, msgspec.DecodeError):
            expired = time.time() - changed > _ABANDONED_SECONDS
        else:
            seen[outcome] += 1
            expired = seen[outcome] > keep
        if expired:
            shutil.rmtree(folder, ignore_errors=True)
