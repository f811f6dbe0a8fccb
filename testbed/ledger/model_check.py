"""Runs `replication.pml` under Spin."""

import re
from pathlib import Path
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from testbed.spin import Result, run_spin

MODEL = Path(__file__).with_name("replication.pml")
PLANTS = sorted(set(re.findall(r"\bPLANT_([A-Z_]+)", MODEL.read_text())))


class Bounds(NamedTuple):
    campaigns: int
    restarts: int
    outages: int
    invites: int = 0
    resumes: int = 0


def check_model(bounds: Bounds, plant: str | None = None, memory_mb: int = 2000) -> Result:
    if bounds.campaigns < 2:
        raise InputError(f"{bounds}: expected at least two campaigns, since the first has already been won")
    macros = [f"{name.upper()}={value}" for name, value in bounds._asdict().items()]
    macros += [f"PLANT_{plant}"] if plant else []
    return run_spin(MODEL, macros, memory_mb)
