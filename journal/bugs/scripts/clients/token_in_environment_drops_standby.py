"""With another token in RBFOUNDRY_TOKEN, a command forgets the second coordinator of a saved login."""

import os
import signal
import subprocess

from clients_rig import CONTROL, DATA, finish, must, rbf, up

cluster = up()
token = cluster["token"] if CONTROL else must("token", "ada", "--data", DATA).split()[0]
first = int((DATA / "run/coordinator-1.pid").read_text())
os.kill(first, signal.SIGSTOP)
try:
    code = rbf(
        "requests", "--cluster", cluster["address"], env={"RBFOUNDRY_TOKEN": token}, timeout=20
    ).returncode
except subprocess.TimeoutExpired:
    code = None
finally:
    os.kill(first, signal.SIGCONT)
finish(
    code != 0, f"with one coordinator paused, `requests` {'hung' if code is None else f'exited with {code}'}"
)
