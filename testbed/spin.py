"""Runs a Promela model under Spin. Spin exits with 0 whatever it finds, so this reads its report."""

import re
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple


class Result(NamedTuple):
    outcome: str
    """holds, violated or incomplete."""
    states: int


def run_spin(model: Path, macros: list[str], memory_mb: int = 2000) -> Result:
    with tempfile.TemporaryDirectory() as folder:

        def run(*command: str) -> str:
            return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout

        (Path(folder) / model.name).write_text(model.read_text())
        run("spin", *(f"-D{macro}" for macro in macros), "-a", model.name)
        run("cc", "-O2", "-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={memory_mb}", "-o", "pan", "pan.c")
        report = run("./pan", "-n", f"-w{13 + memory_mb.bit_length()}")
    stored = re.search(r"([0-9.e+]+) states, stored", report)
    states = int(float(stored.group(1))) if stored else 0
    if "assertion violated" in report:
        return Result("violated", states)
    complete = "errors: 0" in report and not re.search("not completed|depth too small|MEMLIM", report)
    return Result("holds" if complete else "incomplete", states)
