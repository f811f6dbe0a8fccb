"""Keeping forked processes running, and ending them. Knows nothing of what they do."""

import contextlib
import logging
import os
import signal
import time
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.system import timeouts
from rbfoundry.system.processes import FAILED, STOP_SIGNALS, Child, adopt_orphans, fork

AT_ONCE, RAMP_DELAY_SECONDS, RAMP_SECONDS = 8, 0.1, 0.008
"""Children past the first few start one by one. Together, their TLS handshakes delay the first request."""
LOOK_SECONDS = 0.2

_log = logging.getLogger(__name__)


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
        self._names = {child.name for child in children}
        self._pauses: dict[str, float] = {}
        self._failures = {child.name: 0 for child in children if child.needed}
        self._born = time.monotonic()
        signal.pthread_sigmask(signal.SIG_BLOCK, {*STOP_SIGNALS, signal.SIGCHLD})
        adopt_orphans()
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

    def watch(self, wanted: Callable[[], Sequence[Child]] | None = None) -> None:
        """Returns when this process is told to stop.

        `wanted` names the children from now on. One that it drops is left to end by itself.
        """
        due = self._later
        while True:
            wait = min((at for at, _ in due), default=time.monotonic() + 3600) - time.monotonic()
            wait = min(wait, LOOK_SECONDS) if wanted else wait
            caught = signal.sigtimedwait({*STOP_SIGNALS, signal.SIGCHLD}, max(wait, 0.0))
            if caught is not None and caught.si_signo in STOP_SIGNALS:
                return
            now = time.monotonic()
            ended = self._reap(may_retire=wanted is not None)
            due += [(now + self._pause(child, now - born), child) for child, born in ended]
            if wanted is not None:
                known = self._names | {child.name for child, _ in self._running.values()}
                known |= {child.name for _, child in due}
                children = wanted()
                new = (child for child in children if child.name not in known)
                due += [(now + RAMP_SECONDS * turn, child) for turn, child in enumerate(new)]
                self._names = {child.name for child in children}
                due = [(at, child) for at, child in due if child.name in self._names]
            for at, child in due:
                if at <= now:
                    self._start(child)
            due = [(at, child) for at, child in due if at > now]

    def _reap(self, may_retire: bool) -> list[tuple[Child, float]]:
        ended = []
        with contextlib.suppress(ChildProcessError):
            while (waited := os.waitpid(-1, os.WNOHANG))[0]:
                if entry := self._running.pop(waited[0], None):
                    status = os.waitstatus_to_exitcode(waited[1])
                    level = logging.WARNING if status else logging.INFO
                    _log.log(level, "a process ended", extra={"child": entry[0].name, "status": status})
                    if self._restart or (may_retire and not status):  # It may be wanted again by now.
                        ended.append(entry)
                    if status == FAILED:
                        self._note_failure(entry[0])
        return ended

    def _note_failure(self, child: Child) -> None:
        """Only at the start: later on, whatever worked once may well work again."""
        if child.name in self._failures and time.monotonic() - self._born < timeouts.STARTING:
            self._failures[child.name] += 1
            if sum(count >= self._tries for count in self._failures.values()) >= self._fatal:
                raise InputError(f"{child.name} fails at every start")

    def _pause(self, child: Child, lived: float) -> float:
        """Longer each time for a child that keeps dying young."""
        last = self._pauses.get(child.name, 0.0) if lived < 1.0 else 0.0
        self._pauses[child.name] = min(max(timeouts.RESTART_PAUSE, 2 * last), timeouts.LONGEST_RESTART_PAUSE)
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


def keep_running(children: Sequence[Child]) -> None:
    family = Family(children)
    try:
        family.watch()
    finally:
        family.end()
