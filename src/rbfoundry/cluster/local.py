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
import socket
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from rbfoundry.access import is_loopback
from rbfoundry.api import Engineer
from rbfoundry.cluster.credentials import AUTHORITY_FILE, Credentials, Role, ensure_credentials
from rbfoundry.cluster.layout import Address, Layout, listen
from rbfoundry.cluster.processes import Child, allow_many_files, fork, usable_cores
from rbfoundry.cluster.roles import WebLoader, own_name
from rbfoundry.cluster.supervisor import SHARD_PORTS, Plan, supervise
from rbfoundry.cluster.telemetry import first_error
from rbfoundry.cluster.tokens import Tokens
from rbfoundry.core.errors import InputError

DEFAULT_PORT = 7400
_SITE_PORTS, _COORDINATOR_PORTS, _REPLICA_PORTS = (0, 1), (10, 11), (21, 22, 23, 24, 25)


class Running(msgspec.Struct, frozen=True):
    """The contents of `run/cluster.json`. A `lasting` cluster was started by `up`."""

    pid: int
    lasting: bool
    addresses: tuple[str, ...]
    replicas: tuple[str, ...]
    coordinators: tuple[str, ...]
    ca_file: str | None
    format: int = 1


@dataclass(frozen=True, slots=True)
class Access:
    """How to call a local cluster. It is `shared` if it was running already."""

    addresses: tuple[str, ...]
    token: str
    ca_file: str | None
    shared: bool


@dataclass(frozen=True, slots=True)
class Lasting:
    """The settings of a cluster that outlives its command. With `port` 0 or None, free ports are taken."""

    host: str = "127.0.0.1"
    port: int | None = None
    advertise: str | None = None
    restart: bool = True


def data_folder(data: Path | None) -> Path:
    default = Path(os.environ.get("XDG_DATA_HOME") or Path.home() / ".local" / "share") / "rbfoundry"
    return (data or default).resolve()


@contextlib.contextmanager
def local_cluster(data: Path | None, workers: int | None, load_web: WebLoader) -> Iterator[Access]:
    """Use the cluster that runs in `data`, or start one, which stops when its last user has left.

    It forks, so enter it before starting any thread. It returns as soon as the ports listen.
    """
    data = _prepared(data)
    with _opened(data, "users") as users:
        fcntl.flock(users, fcntl.LOCK_SH)
        running, shared = _join_or_start(data, workers, load_web, None)
        try:
            with watching(data):
                yield _access(data, running, shared)
        finally:
            if not running.lasting:
                if _try_lock(users):
                    stop(data)
                else:  # Others use it, or its supervisor has seen us leave, and is stopping it.
                    fcntl.flock(users, fcntl.LOCK_SH)
                if not shared:
                    threading.Thread(target=os.waitpid, args=(running.pid, 0), daemon=True).start()


@contextlib.contextmanager
def watching(data: Path) -> Iterator[None]:
    """Interrupt the main thread with the reason if the cluster stops, instead of letting a client retry."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    since, left, guard = time.time() - 1, threading.Event(), threading.Lock()

    def watch() -> None:
        with contextlib.suppress(InputError), _opened(data, "supervisor") as supervisor:
            fcntl.flock(supervisor, fcntl.LOCK_SH)
        with guard:
            if not left.is_set():
                signal.pthread_kill(main, signal.SIGUSR1)

    def interrupt(*_: object) -> None:
        if not left.is_set():
            cause = first_error(data / "logs", since) or "it was shut down or killed"
            raise InputError(f"the cluster in {data} has stopped ({cause}); what it had saved is kept")

    main, before = threading.get_ident(), signal.signal(signal.SIGUSR1, interrupt)
    threading.Thread(target=watch, daemon=True).start()
    try:
        yield
    finally:
        with guard:
            left.set()
        signal.signal(signal.SIGUSR1, before)


def start(data: Path | None, workers: int | None, load_web: WebLoader, settings: Lasting) -> Access:
    """Start a cluster that runs until `stop`, unless one runs in `data` already."""
    data = _prepared(data)
    running, shared = _join_or_start(data, workers, load_web, settings)
    if not running.lasting:
        raise InputError(f"another command is running a cluster in {data}: try again when it has finished")
    return _access(data, running, shared)


def find(data: Path | None) -> Running | None:
    """The cluster that runs in `data` now."""
    data = data_folder(data)
    if not (data / "run" / "cluster.json").exists():
        return None
    with _opened(data, "supervisor") as supervisor:
        if _try_lock(supervisor, fcntl.LOCK_SH):
            return None
    return msgspec.json.decode((data / "run" / "cluster.json").read_bytes(), type=Running)


def stop(data: Path | None) -> Running | None:
    """Stop the cluster in `data`, and wait until every process is gone. Returns what was running."""
    if running := find(data):
        with contextlib.suppress(ProcessLookupError):
            os.kill(running.pid, signal.SIGTERM)
            os.kill(running.pid, signal.SIGCONT)
        with _opened(data_folder(data), "cluster") as cluster:
            fcntl.flock(cluster, fcntl.LOCK_SH)
    return running


def _prepared(data: Path | None) -> Path:
    data = data_folder(data)
    if str(data) != str(data).encode(errors="replace").decode():
        raise InputError(f"the data folder is {str(data)!r}: expected a path that is valid UTF-8")
    try:
        for part in ("run", "logs"):
            (data / part).mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"the data folder {data} cannot be used: {error.strerror}") from error
    return data


@contextlib.contextmanager
def _opened(data: Path, lock: str) -> Iterator[int]:
    try:
        descriptor = os.open(data / "run" / f"{lock}.lock", os.O_RDWR | os.O_CREAT, 0o600)
    except OSError as error:
        raise InputError(f"the data folder {data} cannot be used: {error.strerror}") from error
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


def _join_or_start(
    data: Path, workers: int | None, load_web: WebLoader, lasting: Lasting | None
) -> tuple[Running, bool]:
    with _opened(data, "start") as deciding:
        fcntl.flock(deciding, fcntl.LOCK_EX)
        if running := find(data):
            return running, True
        (data / "run" / "cluster.json").unlink(missing_ok=True)
        with _opened(data, "cluster") as cluster, _opened(data, "supervisor") as supervisor:
            fcntl.flock(cluster, fcntl.LOCK_EX)  # The last cluster's processes may still be dying.
            fcntl.flock(supervisor, fcntl.LOCK_EX)
            size = usable_cores() if workers is None else workers
            return _launch(data, size, load_web, lasting, cluster, supervisor), False


def _launch(
    data: Path, workers: int, load_web: WebLoader, lasting: Lasting | None, cluster: int, supervisor: int
) -> Running:
    allow_many_files()
    _require_readable(data / "credentials")
    settings = lasting or Lasting(port=0)
    with contextlib.ExitStack() as cleanup:
        gate, gate_keeper = os.pipe()
        cleanup.callback(os.close, gate)
        cleanup.callback(os.close, gate_keeper)
        plan = _plan(
            data, workers, load_web, settings, gate, cluster, cleanup, with_metrics=lasting is not None
        )
        keep = [gate, cluster, supervisor, *(sock.fileno() for sock in plan.sockets())]
        pid = fork(
            Child("supervisor", lambda: _supervise(plan, lasting is not None), keep), outlives_parent=True
        )
        try:
            running = _describe(plan, pid, lasting is not None)
            ensure_credentials(
                plan.layout.credentials, [plan.advertise, *filter(str.isascii, [socket.gethostname()])]
            )
        except BaseException:
            os.kill(pid, signal.SIGKILL)
            raise
    return running


def _require_readable(credentials: Path) -> None:
    """A role with a damaged certificate would die at every start, out of the user's sight."""
    if (credentials / AUTHORITY_FILE).exists():
        for role in Role:
            _ = Credentials(credentials, role).client_context


def _plan(
    data: Path,
    workers: int,
    load_web: WebLoader,
    settings: Lasting,
    gate: int,
    lock: int,
    cleanup: contextlib.ExitStack,
    with_metrics: bool,
) -> Plan:
    host, port = "127.0.0.1" if settings.host == "localhost" else settings.host, settings.port
    if port is None and not is_loopback(host):
        port = DEFAULT_PORT  # Other machines must find it in the same place after a restart.
    advertise = settings.advertise or own_name(host)

    def listener(offset: int) -> socket.socket:
        if port is None and offset in _SITE_PORTS:
            with contextlib.suppress(InputError):
                return cleanup.enter_context(listen(Address(host, DEFAULT_PORT + offset)))
        return cleanup.enter_context(listen(Address(host, port + offset if port else 0)))

    sites, coordinators, replicas = (
        [listener(offset) for offset in offsets]
        for offsets in (_SITE_PORTS, _COORDINATOR_PORTS, _REPLICA_PORTS)
    )
    counts = {"replica": len(replicas), "worker": workers}
    names = ["learner", *(f"{role}-{index + 1}" for role, count in counts.items() for index in range(count))]
    metrics = {name: cleanup.enter_context(listen(Address("127.0.0.1", 0))) for name in names if with_metrics}
    layout = Layout(
        data / "credentials", _addresses(replicas, advertise), _addresses(coordinators, advertise)
    )
    shards = Address(host, port + SHARD_PORTS if port else 0)
    sockets = replicas, coordinators, sites, metrics
    return Plan(data, layout, workers, load_web, *sockets, shards, advertise, settings.restart, gate, lock)


def _addresses(listeners: list[socket.socket], host: str) -> tuple[Address, ...]:
    return tuple(Address(host, Address.of(listener).port) for listener in listeners)


def _describe(plan: Plan, pid: int, lasting: bool) -> Running:
    """Write `cluster.json`, and the metrics' addresses in the form that Prometheus discovers."""
    secure = not is_loopback(Address.of(plan.sites[0]).host)
    running = Running(
        pid,
        lasting,
        tuple(f"{'https' if secure else 'http'}://{site}" for site in _addresses(plan.sites, plan.advertise)),
        tuple(map(str, plan.layout.replicas)),
        tuple(map(str, plan.layout.coordinators)),
        str(plan.layout.credentials / AUTHORITY_FILE) if secure else None,
    )
    targets = [
        {"targets": [str(Address.of(sock))], "labels": {"process": name}}
        for name, sock in plan.metrics.items()
    ]
    try:
        (plan.data / "run" / "metrics.json").write_bytes(msgspec.json.encode(targets))
        draft = plan.data / "run" / "cluster.draft"
        draft.write_bytes(msgspec.json.encode(running))
        draft.replace(plan.data / "run" / "cluster.json")
    except OSError as error:
        raise InputError(f"the data folder {plan.data} cannot be used: {error.strerror}") from error
    return running


def _supervise(plan: Plan, lasting: bool) -> None:
    os.setsid()  # Ctrl-C is for the command, which then stops the cluster in good order.
    with open(os.devnull) as nothing, open(plan.data / "logs" / "stderr.log", "a") as log:
        for file, descriptor in ((nothing, 0), (log, 1), (log, 2)):
            os.dup2(file.fileno(), descriptor)

    def stop_when_unused() -> None:
        users = os.open(plan.data / "run" / "users.lock", os.O_RDWR)
        fcntl.flock(users, fcntl.LOCK_EX)  # Held until this process ends, so that newcomers wait.
        os.kill(os.getpid(), signal.SIGTERM)

    supervise(
        plan,
        started=(lambda: None) if lasting else threading.Thread(target=stop_when_unused, daemon=True).start,
    )


def _access(data: Path, running: Running, shared: bool) -> Access:
    """Whoever can read the folder holds its credentials, so their token is an operator's."""
    ensure_credentials(data / "credentials")
    token = Tokens(data / "credentials").issue(Engineer(_user_name(), operator=True))
    return Access(running.addresses, token, running.ca_file, shared)


def _user_name() -> str:
    with contextlib.suppress(KeyError, OSError):
        if name := re.sub(r"[^A-Za-z0-9]+", "-", getpass.getuser()).strip("-")[:64]:
            return name
    return "operator"
