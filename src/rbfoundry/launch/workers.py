"""How many workers a local cluster is to have, which `up` may change while it runs.

The number is in a file. The workers' parent starts those that are missing, and each worker above the number
finishes what it holds and exits. Both only compare the file with what is, so no change can be missed.
"""

import contextlib
from pathlib import Path

from rbfoundry.launch.plan import publish

MAX_WORKERS = 1000


def worker_name(number: int) -> str:
    return f"local-{number}"


class WorkerCount:
    def __init__(self, data: Path, initial: int = 0) -> None:
        self.file = data / "run" / "workers"
        self._data, self._count = data, initial

    def read(self) -> int:
        """A file that cannot be read changes nothing."""
        with contextlib.suppress(OSError, ValueError):
            self._count = min(int(self.file.read_text()), MAX_WORKERS)
        return self._count

    def write(self, count: int) -> None:
        publish(self._data, self.file.name, b"%d\n" % count)
