"""The entry point: readies a command's process, and hands over to `cli`."""

import atexit
import gc
import os
import signal
import sys


def main() -> None:
    if sys.argv[1:2] == ["node"]:  # A reload that comes during the start waits until the node can obey it.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
    _open_closed_streams()
    # Imports make almost no garbage, yet collecting during them is a fifth of a short command.
    gc.set_threshold(100_000, 50, 100)
    atexit.register(gc.freeze)  # Python would search every object for cycles on its way out.
    # Each worker has one core, and a thread pool in each would only fight over it.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from rbfoundry.cli.main import cli

    cli(prog_name="rbfoundry")


def _open_closed_streams() -> None:
    """Otherwise a socket or a lock would take the number of one, and be written to."""
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:
            setattr(sys, name, open(os.devnull, mode))  # noqa: SIM115


if __name__ == "__main__":
    main()
