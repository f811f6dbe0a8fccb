"""Records what one machine and the roles on it do, twice a second, until it is stopped.

Run it on each machine of a cluster, and keep its file beside that machine's logs.
"""

import re
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import click
import msgspec
import psutil

EVERY_SECONDS = 0.5
_COMMANDS = "fleet", "study"
_ROLE = re.compile(r"rbfoundry (worker-\d+|replica[- ]\d|coordinator[- ]\d|learner|fleet|study)\b")


class Sample(msgspec.Struct):
    """Totals so far. `machine` has the kernel's CPU seconds by state, over all cores.

    A role's `own` CPU seconds are those of its first process, and its `family`'s include all that it started.
    Its `memory` is the first process's, in MiB.
    """

    time: float
    machine: dict[str, float]
    sent_bytes: int
    own: dict[str, float]
    family: dict[str, float]
    memory: dict[str, int]


def sample(root: psutil.Process) -> Sample:
    own, memory, family, roles = {}, {}, Counter[str](), dict[int, str | None]()
    for process in [root, *root.children(recursive=True)]:
        with suppress(psutil.Error), process.oneshot():
            role, times = roles.get(process.ppid()), process.cpu_times()
            named = role in (None, *_COMMANDS) and _ROLE.search(" ".join(process.cmdline()))
            if named and (name := named[1].replace(" ", "-")) != role:
                role, own[name] = name, times.user + times.system
                memory[name] = process.memory_info().rss >> 20
            roles[process.pid] = role
            if role in _COMMANDS:  # One that started the cluster inherits its roles, as they end.
                family[role] = own[role]
            elif role:
                family[role] += sum(times[:4])
    sent = psutil.net_io_counters().bytes_sent
    return Sample(time.time(), psutil.cpu_times()._asdict(), sent, own, family, memory)


def record(root: psutil.Process, file: Path) -> Iterator[None]:
    """Appends one sample to the file at each step."""
    with file.open("ab", buffering=0) as lines:
        while True:
            with suppress(psutil.Error):
                lines.write(msgspec.json.encode(sample(root)) + b"\n")
            yield


@click.command(help=__doc__)
@click.argument("folder", type=Path)
def main(folder: Path) -> None:
    for _ in record(psutil.Process(1), folder / "samples.jsonl"):
        time.sleep(EVERY_SECONDS)


if __name__ == "__main__":
    main()
