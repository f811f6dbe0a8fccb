"""The entry point: how a command's process begins and ends. What it does between is in `cli`."""

import atexit
import gc
import os
import sys


def main() -> None:
    status: list[object] = []
    atexit.register(_leave, status)
    # Imports make almost no garbage, yet collecting during them is a fifth of a short command.
    gc.set_threshold(100_000, 50, 100)
    # Each worker has one core, and a thread pool in each would only fight over it.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if _may_start_cluster(sys.argv[1:]):
        from rbfoundry.cli.web import load_web
        from rbfoundry.cluster.nursery import expect

        expect(load_web)

    from rbfoundry.cli.main import cli

    try:
        cli(prog_name="rbfoundry")
    except SystemExit as end:
        status.append(end.code)
        raise


def _may_start_cluster(words: list[str]) -> bool:
    """A guess, which costs only time if it is wrong."""
    options = {word.partition("=")[0] for word in words}
    return words[:1] == ["search"] and options.isdisjoint(("--cluster", "--help", "-h"))


def _leave(status: list[object]) -> None:
    """Runs after the threads and the other handlers. Python would go on to free its objects one by one."""
    if status and isinstance(status[0], int):
        try:
            sys.stdout.flush()
            sys.stderr.flush()
        except (AttributeError, OSError, ValueError):
            return  # Python's own exit deals with a stream that is missing, full or closed.
        os._exit(status[0])


if __name__ == "__main__":
    main()
