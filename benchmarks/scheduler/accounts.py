"""Where a local cluster's time went: its jobs by their logs, and each kind of process by its CPU time."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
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
    """Of the processes that last, less what the `running` ones have had. Call `read` before they end."""

    def __init__(self, running: Iterable[psutil.Process] = ()) -> None:
        self._before = {process.pid: sum(process.cpu_times()[:2]) for process in running}
        self._latest: dict[int, tuple[str, float]] = {}

    def read(self, processes: Iterable[psutil.Process]) -> None:
        for process in processes:
            with suppress(psutil.Error):
                if kind := _kind(process):
                    used = sum(process.cpu_times()[:2]) - self._before.get(process.pid, 0)
                    self._latest[process.pid] = kind, used

    def __str__(self) -> str:
        totals = Counter[str]()
        for kind, seconds in self._latest.values():
            totals[kind] += seconds
        return f"CPU-seconds: {', '.join(f'{kind} {used:.0f}' for kind, used in sorted(totals.items()))}"


def _kind(process: psutil.Process) -> str | None:
    title = " ".join(process.cmdline())
    if "spawn_main" in title:
        return f"{_kind(process.parent())}'s pool"
    kind = re.search(r"rbfoundry (worker|learner|fleet|\w+-\d)", title)
    return kind[1] if kind else f"{_kind(process.parent())}'s pool" if "rbfoundry" in title else None
