"""The entry point: how a command's process begins and ends. What it does between is in `cli`."""

import atexit
import gc
import os
import sys
from itertools import pairwise


def main() -> None:
    _open_closed_streams()
    status: list[object] = []
    atexit.register(_leave, status)
    # Imports make almost no garbage, yet collecting during them is a fifth of a short command.
    gc.set_threshold(100_000, 50, 100)
    # Each worker has one core, and a thread pool in each would only fight over it.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    _anticipate(sys.argv[1:])

    from rbfoundry.cli.main import cli

    try:
        cli(prog_name="rbfoundry")
    except SystemExit as end:
        status.append(end.code)
        raise


def _open_closed_streams() -> None:
    """Otherwise a socket or a lock would take the number of one, and be written to."""
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:
            setattr(sys, name, open(os.devnull, mode))  # noqa: SIM115


def _anticipate(arguments: list[str]) -> None:
    """Let a cluster load while the command does, if one seems to be needed. A wrong guess costs only time."""
    words = [word for argument in arguments for word in argument.split("=", 1)]
    if words[:1] == ["search"] and {"--cluster", "--help", "-h"}.isdisjoint(words):
        from rbfoundry.cli.web import load_web
        from rbfoundry.launch.local import anticipate

        anticipate(dict(pairwise(words)).get("--data"), load_web)


def _leave(status: list[object]) -> None:
    """Runs after the threads and the other handlers. Python would go on to free its objects one by one."""
    if status and isinstance(status[0], int):
        try:
            sys.stdout.flush()
            sys.stderr.flush()
        except (OSError, ValueError):
            return  # Python's own exit deals with a stream that is full or closed.
        os._exit(status[0])


if __name__ == "__main__":
    main()
