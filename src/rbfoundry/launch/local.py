"""A whole cluster in one folder on this machine: starting it, sharing it between commands, and stopping it.

File locks carry all the coordination, because the kernel releases them however their holder dies:

    start.lock       one command at a time decides whether to start the cluster or to join it
    users.lock       shared by the commands that use it; one that `up` did not start stops when none does
    supervisor.lock  held while the supervisor lives, so that `cluster.json` can be believed
    cluster.lock     held while any process of the cluster lives
"""

import contextlib
import fcntl
import getpass
import os
import re
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from rbfoundry.api import Engineer
from rbfoundry.core.errors import ClusterStopped, InputError
from rbfoundry.launch.plan import Lasting, Running, using
from rbfoundry.launch.supervisor import Locks, launch
from rbfoundry.launch.workers import WorkerCount
from rbfoundry.ledger.storage.folder import origin_of, require_data_folder
from rbfoundry.net.telemetry import first_error
from rbfoundry.net.tokens import Tokens
from rbfoundry.system.processes import allow_many_files

WATCH_SECONDS = 0.05


class Access(msgspec.Struct, frozen=True):
    """How to call a local cluster. It is `shared` if it was running already."""

    addresses: tuple[str, ...]
    token: str
    ca_file: str | None
    shared: bool
    running: Running


class _Stopped(BaseException):
    """Raised by a signal handler, perhaps inside a library that would swallow an InputError."""


def data_folder(data: Path | None) -> Path:
    default = Path(os.environ.get("XDG_DATA_HOME") or Path.home() / ".local" / "share") / "rbfoundry"
    return (data or default).resolve()


@contextlib.contextmanager
def local_cluster(data: Path | None, workers: int | None) -> Iterator[Access]:
    """Use the cluster that runs in `data`, or start one, which stops when its last user has left.

    It forks, so enter it before starting any thread. It returns as soon as the ports listen.
    """
    data = _prepared(data)
    with _opened(data, "users") as users:
        fcntl.flock(users, fcntl.LOCK_SH)
        running, shared = _join_or_start(data, workers, None)
        try:
            with watching(data, running):
                yield _access(data, running, shared)
        finally:
            if not running.lasting:
                if _try_lock(users):
                    with contextlib.suppress(InputError):  # One out of reach stops by itself, once unused.
                        stop(data, running)
                else:  # Others use it, or its supervisor has seen us leave, and is stopping it.
                    fcntl.flock(users, fcntl.LOCK_SH)
                if not shared:
                    threading.Thread(target=os.waitpid, args=(running.pid, 0), daemon=True).start()


@contextlib.contextmanager
def watching(data: Path, running: Running) -> Iterator[None]:
    """Interrupt the main thread with the reason if the cluster stops, instead of letting a client retry."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    since, left, guard = time.time() - 1, threading.Event(), threading.Lock()

    def watch() -> None:
        with contextlib.suppress(InputError):
            while not left.wait(WATCH_SECONDS) and find(data) == running:
                pass
        with guard:
            if not left.is_set():
                signal.pthread_kill(main, signal.SIGUSR1)

    def interrupt(*_: object) -> None:
        if not left.is_set():
            raise _Stopped

    main, before = threading.get_ident(), signal.signal(signal.SIGUSR1, interrupt)
    try:
        try:
            threading.Thread(target=watch, daemon=True).start()
            yield
        finally:
            with guard:
                left.set()
    except _Stopped:
        cause = first_error(data / "logs", since) or "it was shut down or killed"
        raise ClusterStopped(
            f"the cluster in {data} has stopped ({cause}); what it had saved is kept"
        ) from None
    finally:
        signal.signal(signal.SIGUSR1, before)


def start(data: Path | None, workers: int | None, settings: Lasting) -> Access:
    """Start a cluster that runs until `stop`. One that runs already only gets `workers`, if given."""
    data = _prepared(data)
    running, shared = _join_or_start(data, workers, settings)
    if not running.lasting:
        raise InputError(f"another command is running a cluster in {data}: try again when it has finished")
    access = _access(data, running, shared)
    if shared and workers is not None:
        if not (count := WorkerCount(data)).file.exists():
            raise InputError(f"the cluster in {data} is of an earlier release, and cannot be resized")
        allow_many_files(workers)
        if count.read() != workers:
            count.write(workers)
    return access


def find(data: Path | None) -> Running | None:
    """The cluster that runs in `data` now."""
    data = data_folder(data)
    if not (data / "run" / "cluster.json").exists():
        return None
    with _opened(data, "supervisor") as supervisor:
        if _try_lock(supervisor, fcntl.LOCK_SH):
            return None
    with contextlib.suppress(FileNotFoundError):  # Another is only just starting.
        return msgspec.json.decode((data / "run" / "cluster.json").read_bytes(), type=Running)
    return None


def stop(data: Path | None, only: Running | None = None) -> Running | None:
    """Stop the cluster in `data`, and wait until every process is gone. Returns what was running.

    With `only`, any other cluster that has taken that one's place is left alone.
    """
    data = data_folder(data)
    if (running := find(data)) is None or only not in (None, running):
        return None
    if _supervises(running.pid, data):
        with contextlib.suppress(ProcessLookupError):
            os.kill(running.pid, signal.SIGTERM)
            os.kill(running.pid, signal.SIGCONT)
    elif find(data) == running:
        raise InputError(
            f"the cluster in {data} runs in another container, on another machine or as another user: "
            "stop it from there"
        )
    with _opened(data, "cluster") as cluster:
        while not _try_lock(cluster, fcntl.LOCK_SH) and find(data) in (None, running):
            time.sleep(WATCH_SECONDS / 10)
    return running


def _supervises(pid: int, data: Path) -> bool:
    """A lock is seen from other containers and machines, where its holder's pid names another process."""
    locks = {os.path.realpath(data / "run" / f"{name}.lock") for name in ("supervisor", "cluster")}
    with contextlib.suppress(OSError):  # Loading psutil for this would add 10 ms to every command.
        return locks <= set(map(_target, Path(f"/proc/{pid}/fd").iterdir()))
    return False


def _target(descriptor: Path) -> str | None:
    with contextlib.suppress(FileNotFoundError):  # It was closed after it was listed.
        return os.readlink(descriptor)
    return None


def require_ledger(data: Path) -> None:
    require_data_folder(data)
    if not (find(data) or any(data.glob("replica-*"))):
        raise InputError(
            f"{data} holds no ledger: expected a folder that `search` or `up` has used as --data"
        )


def _prepared(data: Path | None) -> Path:
    data = data_folder(data)
    require_data_folder(data)
    if str(data) != str(data).encode(errors="replace").decode():
        raise InputError(f"the data folder is {str(data)!r}: expected a path that is valid UTF-8")
    with using(data):
        for part in ("run", "logs"):
            (data / part).mkdir(parents=True, exist_ok=True)
    return data


@contextlib.contextmanager
def _opened(data: Path, lock: str) -> Iterator[int]:
    with using(data):
        descriptor = os.open(data / "run" / f"{lock}.lock", os.O_RDWR | os.O_CREAT, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _try_lock(descriptor: int, mode: int = fcntl.LOCK_EX) -> bool:
    try:
        fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _join_or_start(data: Path, workers: int | None, lasting: Lasting | None) -> tuple[Running, bool]:
    with _opened(data, "start") as deciding:
        fcntl.flock(deciding, fcntl.LOCK_EX)
        if running := find(data):
            return running, True

        (data / "run" / "cluster.json").unlink(missing_ok=True)
        with _opened(data, "cluster") as cluster, _opened(data, "supervisor") as supervisor:
            fcntl.flock(cluster, fcntl.LOCK_EX)  # The last cluster's processes may still be dying.
            fcntl.flock(supervisor, fcntl.LOCK_EX)
            return launch(data, workers, lasting, Locks(cluster, supervisor)), False


def _access(data: Path, running: Running, shared: bool) -> Access:
    """Whoever can read the folder holds its credentials, so their token is an operator's."""
    ledger = origin_of(data) or "lost"  # With all five folders empty, its coordinators say what to do.
    token = Tokens(data / "credentials").issue(Engineer(_user_name(), operator=True), ledger)
    return Access(running.addresses, token, running.ca_file, shared, running)


def _user_name() -> str:
    with contextlib.suppress(KeyError, OSError):
        if name := re.sub(r"[^A-Za-z0-9]+", "-", getpass.getuser()).strip("-")[:64]:
            return name
    return "operator"
