"""Forking, and keeping forked processes running. Knows nothing of what they do.

Roles are forked rather than started afresh, so that each library is imported once. The kernel kills a child
when its parent dies, so no way of ending a command leaves an orphan.
"""

import contextlib
import ctypes
import gc
import logging
import os
import resource
import signal
import sys
import time
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

from setproctitle import setproctitle

from rbfoundry.core.errors import InputError

RESTART_SECONDS = 0.25
LONGEST_RESTART_SECONDS = 8.0
STARTING_SECONDS = 15.0
OPEN_FILES = 65536
AT_ONCE, RAMP_DELAY_SECONDS, RAMP_SECONDS = 9, 0.1, 0.008
"""Children past the first few start one by one. Together, their TLS handshakes delay the first request."""

_FAILED = 1
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}
_libc = ctypes.CDLL(None)
_log = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Child:
    """`keep` are the file descriptors that it inherits, beside the standard three and the log's.

    A family that cannot start most of its `needed` children gives up.
    """

    name: str
    run: Callable[[], object]
    keep: Collection[int] = ()
    needed: bool = True


def fork(child: Child, *, outlives_parent: bool = False) -> int:
    """Call from the main thread: the kernel ties a child to the thread that forked it."""
    parent = os.getpid()
    sys.stdout.flush()
    sys.stderr.flush()
    # Until the child has dropped the parent's handlers, a signal would run them in the wrong process.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    try:
        if pid := os.fork():
            return pid
    finally:
        if os.getpid() == parent:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    status = _FAILED
    try:
        if not outlives_parent:
            _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if outlives_parent or os.getppid() == parent:
            _become(child)
            child.run()
            status = 0
    except InputError as error:
        _log.error(str(error))
    except BaseException:
        _log.exception("the process failed")
    finally:
        os._exit(status)


def _become(child: Child) -> None:
    gc.freeze()  # The parent's objects stay on shared pages, and none is collected to close a reused file.
    signal.set_wakeup_fd(-1)
    for number in (*_STOP_SIGNALS, signal.SIGCHLD):
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    first = 3
    logs = [handler.stream for handler in logging.root.handlers if isinstance(handler, logging.FileHandler)]
    for kept in sorted({*child.keep, *(log.fileno() for log in logs if log), os.sysconf("SC_OPEN_MAX")}):
        if first < kept:
            os.closerange(first, kept)
        first = max(first, kept + 1)
    setproctitle(f"rbfoundry {child.name}")


def _prctl(option: int, value: int) -> None:
    if sys.platform == "linux":
        _libc.prctl(option, ctypes.c_ulong(value), 0, 0, 0)


class Family:
    """Children that are started together, and started again if they die. `pids` gets a file for each.

    A `strict` family gives up as soon as one child cannot start.
    """

    def __init__(
        self, children: Sequence[Child], restart: bool = True, pids: Path | None = None, strict: bool = False
    ) -> None:
        self._restart, self._pids = restart, pids
        needed = sum(child.needed for child in children)
        self._tries, self._fatal = (1, 1) if strict else (2, needed // 2 + 1)
        self._running: dict[int, tuple[Child, float]] = {}
        self._pauses: dict[str, float] = {}
        self._failures = {child.name: 0 for child in children if child.needed}
        self._born = time.monotonic()
        signal.pthread_sigmask(signal.SIG_BLOCK, {*_STOP_SIGNALS, signal.SIGCHLD})
        _prctl(_PR_SET_CHILD_SUBREAPER, 1)
        for child in children[:AT_ONCE]:
            self._start(child)
        now = time.monotonic() + RAMP_DELAY_SECONDS
        self._later = [(now + RAMP_SECONDS * turn, child) for turn, child in enumerate(children[AT_ONCE:])]

    def _start(self, child: Child) -> None:
        pid = fork(child)
        self._running[pid] = child, time.monotonic()
        if self._pids is not None:
            with contextlib.suppress(OSError):  # A full disk must not keep a role from running.
                (self._pids / f"{child.name}.pid").write_text(f"{pid}\n")

    def watch(self) -> None:
        """Returns when this process is told to stop."""
        due = self._later
        while True:
            wait = min((at for at, _ in due), default=time.monotonic() + 3600) - time.monotonic()
            caught = signal.sigtimedwait({*_STOP_SIGNALS, signal.SIGCHLD}, max(wait, 0.0))
            if caught is not None and caught.si_signo in _STOP_SIGNALS:
                return
            now = time.monotonic()
            due += [(now + self._pause(child, now - born), child) for child, born in self._reap()]
            for at, child in due:
                if at <= now:
                    self._start(child)
            due = [(at, child) for at, child in due if at > now]

    def _reap(self) -> list[tuple[Child, float]]:
        ended = []
        with contextlib.suppress(ChildProcessError):
            while (waited := os.waitpid(-1, os.WNOHANG))[0]:
                if entry := self._running.pop(waited[0], None):
                    status = os.waitstatus_to_exitcode(waited[1])
                    _log.warning("a process ended", extra={"child": entry[0].name, "status": status})
                    ended.append(entry)
                    if status == _FAILED:
                        self._note_failure(entry[0])
        return ended if self._restart else []

    def _note_failure(self, child: Child) -> None:
        """Only at the start: later on, whatever worked once may well work again."""
        if child.needed and time.monotonic() - self._born < STARTING_SECONDS:
            self._failures[child.name] += 1
            if sum(count >= self._tries for count in self._failures.values()) >= self._fatal:
                raise InputError(f"{child.name} fails at every start")

    def _pause(self, child: Child, lived: float) -> float:
        """Longer each time for a child that keeps dying young."""
        last = self._pauses.get(child.name, 0.0) if lived < 1.0 else 0.0
        self._pauses[child.name] = min(max(RESTART_SECONDS, 2 * last), LONGEST_RESTART_SECONDS)
        return self._pauses[child.name]

    def kill(self, names: Collection[str] | None = None) -> None:
        """Every role is built to be killed, so none is asked to tidy up."""
        for pid, (child, _) in list(self._running.items()):
            if names is None or child.name in names:
                os.kill(pid, signal.SIGKILL)
                del self._running[pid]

    def end(self) -> None:
        """Kill them all, and wait until they and their descendants are gone."""
        self.kill()
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()


def keep_running(children: Sequence[Child], restart: bool = True, pids: Path | None = None) -> None:
    family = Family(children, restart, pids)
    try:
        family.watch()
    finally:
        family.end()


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
