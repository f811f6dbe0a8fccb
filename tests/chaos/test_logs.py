import subprocess
import sys
from pathlib import Path

import pytest

from testbed.chaos.logs import bugs_in

pytestmark = pytest.mark.slow

ROLE = """
import asyncio, os
from rbfoundry.net.telemetry import start_logging
from rbfoundry.core.errors import InputError

def refuse():
    raise InputError("expected a number") from ValueError("handled")

def fail_together():
    raise ExceptionGroup("tasks", [IndexError("slot"), OSError()])

async def serve():
    for slip in (lambda: {}["seat"], lambda: os.stat(""), refuse, fail_together):
        asyncio.get_running_loop().call_soon(slip)
    await asyncio.sleep(0)

start_logging("role")
asyncio.run(serve())
"""


def test_a_bug_that_the_event_loop_swallowed_is_found(tmp_path: Path) -> None:
    logged = subprocess.run([sys.executable, "-c", ROLE], capture_output=True, check=True).stderr
    assert logged.count(b"Traceback") == 4
    (tmp_path / "log").write_bytes(logged + b'{"exception": "cut short by a full disk\xff')
    assert bugs_in(tmp_path / "log") == {"KeyError: 'seat'", "IndexError: slot"}
