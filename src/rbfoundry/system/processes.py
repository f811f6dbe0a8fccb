"""Forking, and the limits that a process runs under.

Roles are forked rather than started afresh, so that each library is imported once. The kernel kills a child
when its parent dies, so no way of ending a command leaves an orphan. A command forks before it has read its
options, so what only the child needs is imported there.
"""

import contextlib
import gc
import os
import resource
import signal
import sys
from collections.abc import Callable, Collection
from pathlib import Path

from msgspec import Struct

from rbfoundry.core.errors import InputError

OPEN_FILES = 65536
FAILED = 1
STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}

_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36


class Child(Struct, frozen=True):
    """`keep` are the file descriptors that it inherits, beside the standard three and the log's.

    A family starts it after `delay` seconds, and gives up if it cannot start most of its `needed` children.
    """

    name: str
    run: Callable[[], object]
    keep: Collection[int] = ()
    needed: bool = True
    delay: float = 0.0


def fork(child: Child, *, outlives_parent: bool = False) -> int:
    """Call from the main thread: the kernel ties a child to the thread that forked it."""
    parent = os.getpid()
    sys.stdout.flush()
    sys.stderr.flush()
    # Until the child has dropped the parent's handlers, a signal would run them in the wrong process.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        if pid := os.fork():
            return pid
    finally:
        if os.getpid() == parent:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    status = FAILED
    try:
        if not outlives_parent:
            _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if outlives_parent or os.getppid() == parent:
            _become(child)
            child.run()
            status = 0
    except BaseException as error:
        import logging

        if isinstance(error, InputError):
            logging.getLogger(__name__).error(str(error))
        else:
            logging.getLogger(__name__).exception("the process failed")
    finally:
        os._exit(status)


def _become(child: Child) -> None:
    import logging

    from setproctitle import setproctitle

    gc.freeze()  # The parent's objects stay on shared pages, and none is collected to close a reused file.
    signal.set_wakeup_fd(-1)
    for number in (*STOP_SIGNALS, signal.SIGCHLD):
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    first = 3
    logs = [handler.stream for handler in logging.root.handlers if isinstance(handler, logging.FileHandler)]
    for kept in sorted({*child.keep, *(log.fileno() for log in logs if log), os.sysconf("SC_OPEN_MAX")}):
        if first < kept:
            os.closerange(first, kept)
        first = max(first, kept + 1)
    setproctitle(f"rbfoundry {child.name}")


def adopt_orphans() -> None:
    """Descendants that lose their parent become this process's children, so that it can wait for them."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def _prctl(option: int, value: int) -> None:
    import ctypes

    if sys.platform == "linux":
        ctypes.pythonapi.prctl(option, ctypes.c_ulong(value), 0, 0, 0)


def allow_many_files() -> None:
    """The usual limit of 1,024 is fewer connections than a large cluster has."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(OPEN_FILES, hard)), hard))


def usable_cores() -> int:
    """The cores that this process may run on, or its container's quota if that is less."""
    cores = len(os.sched_getaffinity(0))
    with contextlib.suppress(OSError, ValueError):
        quota, period = map(int, Path("/sys/fs/cgroup/cpu.max").read_text().split())
        cores = min(cores, max(1, round(quota / period)))
    return cores
