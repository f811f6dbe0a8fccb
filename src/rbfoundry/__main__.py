"""The entry point: readies a command's process, and hands over to `cli`."""

import atexit
import gc
import io
import os
import signal
import sys
import threading

_AFTER_A_DESTRUCTOR_SECONDS = 0.02


def main(name: str = "rbfoundry") -> None:
    if sys.argv[1:2] == ["node"]:  # A reload that comes during the start waits until the node can obey it.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
        for number in (signal.SIGTERM, signal.SIGINT):  # until the node has something to save
            signal.signal(number, lambda *_: sys.exit(0))
    sys.unraisablehook = _repeat_interrupt
    _open_closed_streams()
    _buffer_output()
    # Imports make almost no garbage, yet collecting during them is a fifth of a short command.
    gc.set_threshold(100_000, 50, 100)
    atexit.register(gc.freeze)  # Python would search every object for cycles on its way out.
    # Each worker has one core, and a thread pool in each would only fight over it.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        from rbfoundry.cli.main import cli
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
    cli(prog_name=name)


def _repeat_interrupt(ignored: "sys.UnraisableHookArgs") -> None:
    """Python ignores what a destructor raises, so a Ctrl-C that comes during one is sent again."""
    if ignored.exc_type is KeyboardInterrupt:
        again = threading.Timer(_AFTER_A_DESTRUCTOR_SECONDS, os.kill, (os.getpid(), signal.SIGINT))
        again.daemon = True
        again.start()
    else:
        sys.__unraisablehook__(ignored)


def _open_closed_streams() -> None:
    """Otherwise a socket or a lock would take the number of one, and be written to."""
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:
            setattr(sys, name, open(os.devnull, mode))  # noqa: SIM115


def _buffer_output() -> None:
    """With PYTHONUNBUFFERED, Python drops the rest of a write that is cut short. A buffer writes it."""
    for name in ("stdout", "stderr"):
        stream = getattr(sys, name)
        if isinstance(stream.buffer, io.RawIOBase):
            by_lines = open(stream.fileno(), "w", 1, stream.encoding, stream.errors, closefd=False)  # noqa: SIM115
            setattr(sys, name, by_lines)


if __name__ == "__main__":
    main()
