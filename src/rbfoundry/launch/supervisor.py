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
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import uvloop

from rbfoundry.launch import roles
from rbfoundry.launch.family import Family
from rbfoundry.launch.plan import Lasting, Plan, Running, describe, make_plan
from rbfoundry.ledger.storage.folder import prepare_ledger, replica_folders
from rbfoundry.net.credentials import AUTHORITY_FILE, Credentials, Role, ensure_credentials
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
        described, describing = os.pipe()
        cleanup.callback(os.close, described)
        cleanup.callback(os.close, describing)
        keep = [*locks, described, *(sock.fileno() for sock in plan.sockets.values())]
        run = partial(supervise, plan, locks, described)
        pid = fork(Child("supervisor", run, keep), outlives_parent=True)
        hosts = [plan.advertise, *filter(str.isascii, [socket.gethostname()])]
        ensure_credentials(plan.layout.credentials, hosts)
        running = describe(plan, pid)
        os.write(describing, b"!")
        return running


def supervise(plan: Plan, locks: Locks, described: int) -> None:
    """Run the cluster until this process is told to stop.

    The command writes a byte to the pipe `described` once other commands can find the cluster.
    """
    os.setsid()  # Ctrl-C is for the command, which then stops the cluster in good order.
    with open(os.devnull) as nothing, open(plan.data / "logs" / "stderr.log", "a") as log:
        for descriptor, file in enumerate((nothing, log, log)):
            os.dup2(file.fileno(), descriptor)
    _logged(plan, "supervisor", partial(_open_metrics, plan))
    gate, gate_keeper = os.pipe()
    fresh = not any(plan.data.glob("replica-*"))
    shared = [gate, locks.cluster, *(sock.fileno() for sock in plan.sockets.values())]
    kinds = Role.WORKER, Role.COORDINATOR, Role.REPLICA
    parents = [Child(f"{role}s", partial(_parent, plan, role, gate, locks.cluster), shared) for role in kinds]
    family = Family(parents, plan.restart, strict=True)
    try:
        _let_go(plan)
        prepare_ledger(plan.data)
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


def _open_metrics(plan: Plan) -> None:
    """A port for each role of a lasting cluster, listed in the form that Prometheus discovers."""
    counts = {"replica": len(plan.layout.replicas), "worker": plan.workers}
    names = ["learner", *(f"{role}-{index + 1}" for role, count in counts.items() for index in range(count))]
    targets = []
    for name in names if plan.lasting else ():
        sock = plan.sockets[f"metrics-{name}"] = listen(Address("127.0.0.1", 0))
        targets.append({"targets": [str(Address.of(sock))], "labels": {"process": name}})
    for number, site in enumerate(plan.sites, 1):  # Coordinators serve theirs to engineers.
        labels = {"process": f"coordinator-{number}", "__scheme__": plan.scheme}
        targets.append({"targets": [str(site)], "labels": labels})
    (plan.data / "run" / "metrics.json").write_bytes(msgspec.json.encode(targets))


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
    for sock in () if plan.restart else plan.sockets.values():
        sock.close()


def _parent(plan: Plan, role: Role, gate: int, lock: int) -> None:
    """The roles start once the pipe `gate` closes, and they all hold `lock`."""
    roles.preload(role, lasting=plan.lasting)
    children = []
    if plan.lasting and role is Role.WORKER:
        from rbfoundry.live.forker import template  # `preload` has loaded it, and only for these.

        children.append(template())
    for name, run, *ports in _roles(plan, role):
        sockets = [plan.sockets.get(port) for port in ports]
        keep = [lock, *(sock.fileno() for sock in sockets if sock)]
        main = partial(_logged, plan, name, partial(run, *sockets))
        children.append(Child(name, main, keep, needed=name != "learner"))
    os.read(gate, 1)
    family = Family(children, plan.restart, plan.data / "run")
    _let_go(plan)
    family.watch()


def _logged(plan: Plan, name: str, run: Callable[[], None]) -> None:
    start_logging(name, plan.data / "logs")
    _log.info("started", extra={"pid": os.getpid()})
    run()


def _roles(plan: Plan, role: Role) -> Iterator[tuple[str, Callable[..., None], *tuple[str, ...]]]:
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
        for number in range(1, plan.workers + 1):
            yield f"worker-{number}", partial(_run_worker, plan, number), f"metrics-worker-{number}"


def _run_worker(plan: Plan, number: int, metrics: socket.socket | None) -> None:
    shard = listen(Address(plan.shards.host, plan.shards.port and plan.shards.port + number))
    roles.run_worker(
        f"local-{number}", plan.layout, plan.data, shard, plan.advertise, metrics, training=plan.training
    )
