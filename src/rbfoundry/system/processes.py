"""The one way to start a process of rbfoundry's own, and the limits that a process runs under.

Children are forked rather than started afresh, so that each library is imported once. The kernel kills a
child when its parent dies, so no way of ending a command leaves an orphan. A process with threads must not
fork, since a lock that one of them holds would stay held in the child. It calls `spawn` instead, and the new
interpreter forks on its behalf.
"""

import contextlib
import ctypes
import gc
import logging
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Callable, Collection
from pathlib import Path

from msgspec import Struct
from setproctitle import setproctitle

from rbfoundry.core.errors import InputError

OPEN_FILES = 65536
LEAST_FILES, FILES_A_WORKER = 192, 4
"""Anonymous connections may take half of them. A replica needs about 65, and 2 for each worker."""
FAILED = 1
STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}

_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36


class Child(Struct, frozen=True):
    """`keep` are the file descriptors that it inherits, beside the standard three and the log's.

    A family gives up if it cannot start most of its `needed` children.
    """

    name: str
    run: Callable[[], object]
    keep: Collection[int] = ()
    needed: bool = True


def fork(child: Child, *, outlives_parent: bool = False) -> int:
    """Returns the child's process id. It exits with 0 if `run` returns, or logs why not and exits with 1.

    Call from the main thread: the kernel ties a child to the thread that forked it.
    """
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
            end_with_parent(parent)
        _become(child)
        child.run()
        status = 0
    except BaseException as error:
        if isinstance(error, InputError):
            logging.getLogger(__name__).error(str(error))
        else:
            logging.getLogger(__name__).exception("the process failed")
    finally:
        os._exit(status)


def spawn(run: Callable[..., object], *arguments: str, keep: Collection[int] = ()) -> subprocess.Popen[bytes]:
    """Call `run(*arguments)`, a function at the top of its module, in a new interpreter. Raises OSError.

    It inherits standard error and the file descriptors in `keep`, and leads its own process group, out of the
    reach of Ctrl-C. Keep one end of a socket pair, and let `run` return when the other end closes. Then it
    ends with the caller, however that ends, and what it has forked ends with it.
    """
    program = (
        f"import sys; sys.path[:] = {sys.path!r}; "
        f"from {run.__module__} import {run.__name__} as run; run(*sys.argv[1:])"
    )
    return subprocess.Popen(
        [sys.executable, "-P", "-c", program, *arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        pass_fds=tuple(keep),
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        process_group=0,
    )


def _become(child: Child) -> None:
    gc.freeze()  # The parent's objects stay on shared pages.
    signal.set_wakeup_fd(-1)
    for number in (*STOP_SIGNALS, signal.SIGCHLD):
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    logs = [handler.stream for handler in logging.root.handlers if isinstance(handler, logging.FileHandler)]
    null = os.open(os.devnull, os.O_RDWR)
    kept = {0, 1, 2, null, *child.keep, *(log.fileno() for log in logs if log)}
    # The numbers stay taken. After each fork libuv closes a pipe by its number, whatever has that by then.
    for descriptor in set(map(int, os.listdir("/dev/fd"))) - kept:
        os.dup2(null, descriptor, inheritable=False)
    setproctitle(f"rbfoundry {child.name}")


def end_with_parent(parent: int) -> None:
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(FAILED)


def adopt_orphans() -> None:
    """Descendants that lose their parent become this process's children, so that it can wait for them."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def _prctl(option: int, value: int) -> None:
    if sys.platform == "linux":
        ctypes.pythonapi.prctl(option, ctypes.c_ulong(value), 0, 0, 0)


def allow_many_files(workers: int = 0) -> None:
    """Raise the limit on open files, which is usually 1,024. Refuse to go on if it stays too low."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard < (needed := LEAST_FILES + FILES_A_WORKER * workers):
        raise InputError(
            f"the hard limit on open files is {hard}: expected at least {needed}. "
            "Raise it with `ulimit -Hn`, or with LimitNOFILE in a systemd unit"
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(OPEN_FILES, hard)), hard))


def usable_cores() -> int:
    """The cores that this process may run on, or its container's quota if that is less."""
    cores = len(os.sched_getaffinity(0))
    with contextlib.suppress(OSError, ValueError):
        quota, period = map(int, Path("/sys/fs/cgroup/cpu.max").read_text().split())
        cores = min(cores, max(1, round(quota / period)))
    return cores
