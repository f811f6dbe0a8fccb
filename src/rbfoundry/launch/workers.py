"""How many workers a local cluster is to have, which `up` may change while it runs.

The number is in a file. The workers' parent starts those that are missing, and each worker above the number
finishes what it holds and exits. Both only compare the file with what is, so no change can be missed.
"""

import contextlib
import os
from pathlib import Path

from rbfoundry.launch.plan import using


class WorkerCount:
    def __init__(self, data: Path, initial: int = 0) -> None:
        self.file = data / "run" / "workers"
        self._data, self._count = data, initial

    def read(self) -> int:
        """A file that cannot be read changes nothing."""
        with contextlib.suppress(OSError, ValueError):
            self._count = int(self.file.read_text())
        return self._count

    def write(self, count: int) -> None:
        with using(self._data):
            (draft := self.file.with_suffix(f".{os.getpid()}")).write_text(f"{count}\n")
            draft.replace(self.file)
