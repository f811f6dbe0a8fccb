"""Starts a template: a small interpreter of its own, which larger processes ask to fork for them.

It knows nothing of what the template runs, so a process can start one without loading that code.
"""

import os
import secrets
import sys
import time

from rbfoundry.system.processes import Child

socket_name: str | None = None
"""Where the template listens. The process that starts it knows this, and so do all its descendants."""


def child(name: str, program: str, delay: float) -> Child:
    """After `delay` seconds it runs the Python text `program`, whose one argument is `socket_name`."""
    global socket_name
    socket_name = f"rbfoundry-{name}-{secrets.token_hex(8)}"
    command = [sys.executable, "-P", "-c", f"import sys; sys.path[:] = {sys.path!r}; {program}", socket_name]

    def run() -> None:
        time.sleep(delay)
        os.execv(sys.executable, command)

    return Child(name, run, needed=False)
