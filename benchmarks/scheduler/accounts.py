"""Where a local cluster's time went: its jobs by their logs, and each kind of process by its CPU time."""

import json
import re
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import psutil


def jobs_in(data: Path) -> str:
    seconds = defaultdict(list)
    for log in data.rglob("worker-*.log"):
        for line in log.read_text().splitlines():
            if '"event": "a job ' in line and "seconds" in (entry := json.loads(line)):
                kind = entry["job"].partition("/")[0] + ("" if "done" in entry["event"] else " (stopped)")
                seconds[kind].append(entry["seconds"])
    kinds = (
        f"{len(all_)} {kind} {sum(all_):.1f} (max {max(all_):.1f})" for kind, all_ in sorted(seconds.items())
    )
    return f"seconds of jobs: {', '.join(kinds)}"


class CpuTimes:
    """Of the processes that last. Call `read` now and then while they run."""

    def __init__(self) -> None:
        self._latest: dict[int, tuple[str, float]] = {}

    def read(self, processes: list[psutil.Process]) -> None:
        for process in processes:
            with suppress(psutil.Error):
                title = " ".join(process.cmdline())
                if kind := re.search(r"^rbfoundry (worker|learner|\w+-\d)|(fleet|spawn_main)", title):
                    self._latest[process.pid] = kind[1] or kind[2], sum(process.cpu_times()[:2])

    def __str__(self) -> str:
        totals = Counter[str]()
        for kind, seconds in self._latest.values():
            totals[kind] += seconds
        return (
            f"CPU-seconds: {', '.join(f'{kind} {seconds:.0f}' for kind, seconds in sorted(totals.items()))}"
        )
