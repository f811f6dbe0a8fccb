"""A pause takes hold whatever its victim is doing."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

import psutil
import pytest

from testbed.chaos.processes import Processes

pytestmark = pytest.mark.slow

# Its child blocks on the named pipe before it executes anything, and meanwhile the parent cannot stop.
SPAWNING = """
import os, sys, time
opening = os.POSIX_SPAWN_OPEN, 0, sys.argv[1], os.O_RDONLY, 0
os.posix_spawn(sys.executable, [sys.executable, "-c", ""], {}, file_actions=[opening])
time.sleep(600)
"""


def test_a_process_is_paused_while_it_spawns_another(tmp_path):
    class One(Processes):
        def _start(self, name):
            words = sys.executable, "-c", SPAWNING, tmp_path / "pipe"
            self._processes[name] = subprocess.Popen(words, start_new_session=True)

    def pause():
        with processes.paused(["a"]):
            seen.append(victim.status())

    os.mkfifo(tmp_path / "pipe")
    with contextlib.ExitStack() as cleanup:
        processes, seen = One(tmp_path, ["a"], cleanup, images=False), []
        processes.start(["a"])
        process = cleanup.enter_context(processes._processes["a"])
        cleanup.callback(os.killpg, process.pid, signal.SIGKILL)
        victim = psutil.Process(process.pid)
        while not victim.children():
            time.sleep(0.01)
        (pausing := threading.Thread(target=pause)).start()
        pausing.join(0.5)
        cleanup.callback(os.close, os.open(tmp_path / "pipe", os.O_RDWR))
        pausing.join(30)
        assert seen == [psutil.STATUS_STOPPED]
