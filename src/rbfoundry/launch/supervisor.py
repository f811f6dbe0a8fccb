"""The process at the top of a local cluster: starts every role, keeps it running, and stops it.

It forks one parent for each kind of role, and those import their libraries side by side before they fork the
roles. Every port listens before any of that, so no role ever has to retry a connection at the start.
"""

import contextlib
import fcntl
import logging
import os
import signal
import socket
import threading
from collections.abc import Callable, Iterator
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import uvloop

from rbfoundry.core.errors import InputError
from rbfoundry.launch import roles
from rbfoundry.launch.family import Family
from rbfoundry.launch.plan import Lasting, Plan, Running, describe, make_plan, publish, using
from rbfoundry.launch.workers import WorkerCount, worker_name
from rbfoundry.ledger.storage.folder import prepare_ledger, replica_folders, tell_name
from rbfoundry.net.credentials import (
    AUTHORITY_FILE,
    Credentials,
    Role,
    ensure_credentials,
    ensure_metrics_token,
)
from rbfoundry.net.layout import Address, listen
from rbfoundry.net.ledger_client import LedgerClient
from rbfoundry.net.telemetry import start_logging
from rbfoundry.replica.starts import note_stop
from rbfoundry.system import timeouts
from rbfoundry.system.processes import Child, allow_many_files, fork, usable_cores

_log = logging.getLogger(__name__)


class Locks(NamedTuple):
    """The file descriptors of `cluster.lock` and `supervisor.lock`."""

    cluster: int
    supervisor: int


def launch(data: Path, workers: int | None, lasting: Lasting | None, locks: Locks) -> Running:
    """Fork a supervisor, which takes over `locks`. Its roles load their code while their files are made."""
    workers = usable_cores() if workers is None else workers
    allow_many_files(workers)
    if (data / "credentials" / AUTHORITY_FILE).exists():
        for role in Role:  # One with a damaged or expired certificate would fail out of the user's sight.
            Credentials(data / "credentials", role).check()
    with contextlib.ExitStack() as cleanup:
        plan = make_plan(data, workers, lasting, cleanup)
        WorkerCount(data).write(workers)
        described, describing = os.pipe()
        cleanup.callback(os.close, described)
        cleanup.callback(os.close, describing)
        keep = [*locks, described, *(sock.fileno() for sock in plan.sockets.values())]
        run = partial(supervise, plan, locks, described, fresh=not any(data.glob("replica-*")))
        pid = fork(Child("supervisor", run, keep), outlives_parent=True)
        hosts = [plan.advertise, *filter(str.isascii, [socket.gethostname()])]
        ensure_credentials(plan.layout.credentials, hosts)
        prepare_ledger(data)
        with using(data):
            tell_name(data, plan.layout.credentials)
            ensure_metrics_token(plan.layout.credentials)
        running = describe(plan, pid)
        os.write(describing, b"!")
        return running


def supervise(plan: Plan, locks: Locks, described: int, *, fresh: bool) -> None:
    """Run the cluster until this process is told to stop.

    The command writes a byte to the pipe `described` once other commands can find the cluster.
    """
    os.setsid()  # Ctrl-C is for the command, which then stops the cluster in good order.
    with open(os.devnull) as nothing, open(plan.data / "logs" / "stderr.log", "a") as log:
        for descriptor, file in enumerate((nothing, log, log)):
            os.dup2(file.fileno(), descriptor)
    metrics = _MetricsPorts(plan)
    _logged(plan, "supervisor", partial(metrics.open, workers=0))
    gate, gate_keeper = os.pipe()
    shared = [gate, locks.cluster, *(sock.fileno() for sock in plan.sockets.values())]
    kinds = Role.WORKER, Role.COORDINATOR, Role.REPLICA
    parents = [
        Child(f"{role}s", partial(_parent, plan, role, gate, locks.cluster, metrics), shared)
        for role in kinds
    ]
    family = Family(parents, plan.restart, strict=True)
    try:
        _let_go(plan)
        if not os.read(described, 1):
            return  # It died before it wrote `cluster.json`, so nobody could find this cluster or stop it.
        os.close(gate_keeper)
        if not plan.lasting:
            threading.Thread(target=_stop_when_unused, args=(plan,), daemon=True).start()
        family.watch()
        _log.info("stopping")
        family.kill(["workers", "coordinators"])
        if not fresh:
            uvloop.run(_settle(plan))
    finally:
        family.end()
        for folder in replica_folders(plan.data):
            note_stop(folder)
        _log.info("stopped")
    # An exit may free `users.lock` first, and a newcomer would then join this cluster.
    os.close(locks.supervisor)


class _MetricsPorts:
    """A port for each role of a lasting cluster, listed in the form that Prometheus discovers."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._addresses: dict[str, Address] = {}

    def open(self, workers: int) -> None:
        """Adds those that are missing to the plan's sockets."""
        plan, targets = self._plan, []
        counts = {"replica": len(plan.layout.replicas), "worker": workers}
        names = ["learner", *(f"{role}-{at + 1}" for role, count in counts.items() for at in range(count))]
        for name in names if plan.lasting else ():
            if name not in self._addresses:
                sock = plan.sockets[f"metrics-{name}"] = listen(Address("127.0.0.1", 0))
                self._addresses[name] = Address.of(sock)
            targets.append({"targets": [str(self._addresses[name])], "labels": {"process": name}})
        for number, site in enumerate(plan.sites, 1):  # Coordinators serve theirs to engineers.
            labels = {"process": f"coordinator-{number}", "__scheme__": plan.scheme}
            targets.append({"targets": [str(site)], "labels": labels})
        with contextlib.suppress(InputError):  # A full disk must not keep a role from running.
            publish(plan.data, "metrics.json", msgspec.json.encode(targets))


def _stop_when_unused(plan: Plan) -> None:
    users = os.open(plan.data / "run" / "users.lock", os.O_RDWR)
    fcntl.flock(users, fcntl.LOCK_EX)  # Held until this process ends, so that newcomers wait.
    os.kill(os.getpid(), signal.SIGTERM)


async def _settle(plan: Plan) -> None:
    """Let every replica catch up, so that each run heals a folder that was lost or old."""
    ledger = LedgerClient(plan.layout.replicas, Credentials(plan.layout.credentials, Role.OPERATOR))
    if all(replica.running for replica in (await ledger.health()).replicas):
        await ledger.settle(timeouts.SETTLE)


def _let_go(plan: Plan) -> None:
    """The port of a role that will not be started again must refuse callers, not queue them."""
    for name, sock in () if plan.restart else plan.sockets.items():
        if not name.startswith("metrics-worker"):  # A worker may yet be started for the first time.
            sock.close()


def _parent(plan: Plan, role: Role, gate: int, lock: int, metrics: _MetricsPorts) -> None:
    """The roles start once the pipe `gate` closes, and they all hold `lock`."""
    roles.preload(role, lasting=plan.lasting)
    count, may_resize = WorkerCount(plan.data, plan.workers), plan.lasting and role is Role.WORKER
    helpers = [roles.live_template()] if role is Role.WORKER else []

    @lru_cache(maxsize=1)
    def children(workers: int) -> list[Child]:
        if may_resize:
            metrics.open(workers)
        made = []
        for name, run, *ports in _roles(plan, role, workers):
            sockets = [plan.sockets.get(port) for port in ports]
            keep = [lock, *(sock.fileno() for sock in sockets if sock)]
            main = partial(_logged, plan, name, partial(run, *sockets))
            made.append(Child(name, main, keep, needed=name != "learner"))
        return [*helpers, *made]

    os.read(gate, 1)
    family = Family(children(count.read()), plan.restart, plan.data / "run")
    _let_go(plan)
    family.watch((lambda: children(count.read())) if may_resize else None)


def _logged(plan: Plan, name: str, run: Callable[[], None]) -> None:
    start_logging(name, plan.data / "logs")
    _log.info("started", extra={"pid": os.getpid()})
    run()


def _roles(
    plan: Plan, role: Role, workers: int
) -> Iterator[tuple[str, Callable[..., None], *tuple[str, ...]]]:
    """Each one's name, its main function, and the names of the sockets that are passed to that."""
    layout = plan.layout
    if role is Role.REPLICA:
        for number, folder in enumerate(replica_folders(plan.data), 1):
            name = f"replica-{number}"
            yield name, partial(roles.run_replica, number, layout, folder), name, f"metrics-{name}"
    elif role is Role.COORDINATOR:
        for number in range(1, len(layout.coordinators) + 1):
            name = f"coordinator-{number}"
            yield name, partial(roles.run_coordinator, number, layout), name, f"site-{number}"
    else:
        learn = partial(roles.run_learner, layout, plan.data / "learner", plan.training)
        yield "learner", learn, "metrics-learner"
        for number in range(1, workers + 1):
            yield f"worker-{number}", partial(_run_worker, plan, number), f"metrics-worker-{number}"


def _run_worker(plan: Plan, number: int, metrics: socket.socket | None) -> None:
    shard = listen(Address(plan.shards.host, plan.shards.port and plan.shards.port + number))
    count = WorkerCount(plan.data, number)
    roles.run_worker(
        worker_name(number),
        plan.layout,
        plan.data,
        shard,
        plan.advertise,
        metrics,
        training=plan.training,
        is_wanted=lambda: number <= count.read(),
        count=count.read,
    )
