"""Tests a whole cluster from outside: record what clients see while faults strike, then judge the record."""

import os
from pathlib import Path


def with_testbed() -> dict[str, str]:
    """The environment for a process that must find `testbed` from any working directory."""
    paths = filter(None, [os.environ.get("PYTHONPATH"), str(Path(__file__).parents[2])])
    return os.environ | {"PYTHONPATH": os.pathsep.join(paths)}
