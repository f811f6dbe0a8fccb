"""Runs `replication.pml` under Spin. Spin exits with 0 whatever it finds, so this reads its report."""

import re
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from rbfoundry.core.errors import InputError

MODEL = Path(__file__).with_name("replication.pml")
PLANTS = sorted(set(re.findall(r"\bPLANT_([A-Z_]+)", MODEL.read_text())))


class Bounds(NamedTuple):
    campaigns: int
    restarts: int
    outages: int


class Result(NamedTuple):
    outcome: str
    """holds, violated or incomplete."""
    states: int


def check_model(bounds: Bounds, plant: str | None = None, memory_mb: int = 2000) -> Result:
    if bounds.campaigns < 2:
        raise InputError(f"{bounds}: expected at least two campaigns, since the first has already been won")
    macros = [f"-D{name.upper()}={value}" for name, value in bounds._asdict().items()]
    macros += [f"-DPLANT_{plant}"] if plant else []
    with tempfile.TemporaryDirectory() as folder:

        def run(*command: str) -> str:
            return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout

        (Path(folder) / MODEL.name).write_text(MODEL.read_text())
        run("spin", *macros, "-a", MODEL.name)
        run("cc", "-O2", "-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={memory_mb}", "-o", "pan", "pan.c")
        report = run("./pan", "-n", f"-w{13 + memory_mb.bit_length()}")
    stored = re.search(r"([0-9.e+]+) states, stored", report)
    states = int(float(stored.group(1))) if stored else 0
    if "assertion violated" in report:
        return Result("violated", states)
    complete = "errors: 0" in report and not re.search("not completed|depth too small|MEMLIM", report)
    return Result("holds" if complete else "incomplete", states)
