"""Shows where the time of one batch of requests went: its phases, its long tail, and what the workers did.

FOLDER has `batch.json` from `benchmarks.network_fleet --timeline` or `benchmarks.timeline.planners`.
It or its subfolders have each machine's `samples.jsonl` from `benchmarks.timeline.sampler`, and its logs.
"""

import json
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import median

import click
import msgspec

from benchmarks.timeline.sampler import Sample
from rbfoundry import api

SATURATED = 0.8
"""The share of one core from which a process with a single event loop holds others up."""
_ENDED = re.compile(r'"stages"|"job": "(?!task/).*"seconds"')
"""A task logs its stages, and then its total as any job does."""


class Asked(msgspec.Struct):
    faults: str
    n: int
    outcome: str | None
    submitted: float
    finished: float
    search_seconds: float

    @classmethod
    def of(cls, request: api.Request) -> "Asked":
        faults, effort = " or ".join(request.question.faults), request.effort.cpu_seconds
        return cls(
            faults,
            len(request.lower_bounds),
            request.answer.outcome,
            request.submitted,
            request.finished,
            effort,
        )


class Batch(msgspec.Struct):
    began: float
    ended: float
    requests: list[Asked]
    received: list[float] = []


def table(folder: Path) -> str:
    batch = msgspec.json.decode((folder / "batch.json").read_bytes(), type=Batch)
    decoder = msgspec.json.Decoder(Sample)
    machines = [decoder.decode_lines(file.read_bytes()) for file in folder.rglob("samples.jsonl")]
    most_done = _quantile([one.finished for one in batch.requests], 0.9)
    return "\n".join(
        [
            f"{len(batch.requests)} requests in {batch.ended - batch.began:.1f} s",
            *_phases(folder, batch),
            *_use(machines, batch.began, most_done),
            _roles(machines, batch),
            _memory(machines, batch),
            *_tail(batch, most_done),
        ]
    )


def _phases(folder: Path, batch: Batch) -> Iterator[str]:
    """When each request passed a phase, and when each worker ended its last job of a kind."""

    def row(name: str, times: Iterable[float]) -> str:
        since = [at - batch.began for at in times]
        return f"  {name}: " + ", ".join(f"{_quantile(since, share):.1f}" for share in (0.5, 0.9, 1))

    last, seconds, counts = defaultdict(dict), Counter[str](), Counter[str]()
    for worker, kind, at, lasted in _stages(folder):
        if batch.began < at < batch.ended:
            last[kind][worker] = at
            seconds[kind] += lasted
            counts[kind] += 1
    yield "Seconds until half, 90% and all:"
    yield row("requests saved", (one.submitted for one in batch.requests))
    for kind, ends in sorted(last.items(), key=lambda item: median(item[1].values())):
        yield row(f"{len(ends)} workers end {kind} ({counts[kind]} in {seconds[kind]:.0f} s)", ends.values())
    yield row("requests answered", (one.finished for one in batch.requests))
    if batch.received:
        yield row("answers received", batch.received)


def _stages(folder: Path) -> Iterator[tuple[tuple[Path, str], str, float, float]]:
    for log in folder.rglob("worker*.log"):
        for line in log.read_text().splitlines():
            if _ENDED.search(line) and "job" in (entry := json.loads(line)):
                worker, at = (log, entry["process"]), datetime.fromisoformat(entry["time"]).timestamp()
                stages = entry.get("stages") or {entry["job"].partition("/")[0]: entry["seconds"]}
                for kind, lasted in reversed(stages.items()):
                    yield worker, kind, at, lasted
                    at -= lasted


def _use(machines: list[list[Sample]], start: float, end: float) -> Iterator[str]:
    """The states of the workers' cores. Idle time is charged to the central process that was saturated."""
    central = [_saturation(samples) for samples in machines]
    states, sent = Counter[str](), 0
    for samples in (some for some in machines if any("worker-1" in one.own for one in some)):
        for before, after in pairwise(samples):
            if start <= (middle := (before.time + after.time) / 2) <= end:
                spent = {state: after.machine[state] - was for state, was in before.machine.items()}
                busy = [role for spans in central for began, ended, role in spans if began <= middle < ended]
                states["computing"] += spent["user"] + spent["nice"]
                states["in the kernel"] += spent["system"]
                states["moving packets"] += spent["irq"] + spent["softirq"]
                states["waiting for disk"] += spent["iowait"]
                states["taken by the host"] += spent["steal"]
                states[f"idle while {min(busy, default='no central process')} is saturated"] += spent["idle"]
                sent += after.sent_bytes - before.sent_bytes
    shares = (f"{state} {spent / states.total():.0%}" for state, spent in states.most_common() if spent)
    yield f"Workers' cores until 90% are answered: {', '.join(shares)}. They sent {sent >> 20} MiB."


def _saturation(samples: list[Sample]) -> list[tuple[float, float, str]]:
    return [
        (before.time, after.time, role.partition("-")[0])
        for before, after in pairwise(samples)
        for role, used in after.own.items()
        if not role.startswith("worker")
        and used - before.own.get(role, 0) > SATURATED * (after.time - before.time)
    ]


def _roles(machines: list[list[Sample]], batch: Batch) -> str:
    own, family = Counter[str](), Counter[str]()
    for samples in machines:
        times = [one.time for one in samples]
        first = max(0, bisect_left(times, batch.began) - 1)
        during = samples[first : bisect_left(times, batch.ended) + 1]
        was_running = during[0].time < batch.began
        for role in {role for one in during for role in one.own}:
            for totals, field in (own, "own"), (family, "family"):
                values = [getattr(one, field).get(role, 0) for one in during]
                totals["workers" if role.startswith("worker") else role] += (
                    max(values) - values[0] * was_running
                )
    each = (f"{role} {family[role]:.1f} ({own[role]:.1f})" for role in sorted(family))
    return f"CPU seconds, {family.total():.0f} in all (in the first process): {', '.join(each)}."


def _memory(machines: list[list[Sample]], batch: Batch) -> str:
    peaks = Counter[str]()
    for one in (one for samples in machines for one in samples if batch.began < one.time < batch.ended):
        for role, size in one.memory.items():
            peaks |= Counter({role.partition("-")[0]: size})
    return (
        f"Most MiB in a first process: {', '.join(f'{role} {size}' for role, size in sorted(peaks.items()))}."
    )


def _tail(batch: Batch, most_done: float) -> Iterator[str]:
    early = [one for one in batch.requests if one.finished <= most_done]
    late = sorted((one for one in batch.requests if one.finished > most_done), key=lambda one: one.finished)
    for name, some in ("first 90%", early), ("last 10%", late), ("last three", late[-3:]):
        if some:
            ((faults, count),) = Counter(one.faults for one in some).most_common(1)
            yield (
                f"The {name}: medians of {median(one.submitted for one in some) - batch.began:.1f} s until "
                f"saved, {median(one.search_seconds for one in some):.1f} CPU s of search and "
                f"{median(one.n for one in some):.0f} nodes; {count} of {len(some)} have {faults}; "
                f"{sum(one.outcome != 'found' for one in some)} have no plan."
            )


def _quantile(values: Sequence[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


@click.command(help=__doc__)
@click.argument("folder", type=Path)
def main(folder: Path) -> None:
    click.echo(table(folder))


if __name__ == "__main__":
    main()
