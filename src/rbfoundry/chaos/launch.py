"""Runs one `rbfoundry` command for the rig: it dies with the rig, its syncs are noted, and it has conditions.

python -m rbfoundry.chaos.launch NOTES CONDITIONS COMMAND...
"""

import ctypes
import runpy
import signal
import sys
from pathlib import Path

from rbfoundry.chaos.conditions import Conditions
from rbfoundry.chaos.disks import note_syncs

_PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL), 0, 0, 0)
    note_syncs(Path(sys.argv.pop(1)), Conditions(Path(sys.argv.pop(1))))
    runpy.run_module("rbfoundry", run_name="__main__")
