"""The process at the top of a local cluster: starts every role, keeps it running, and stops it.

It forks one parent for each kind of role, and those import their libraries side by side before they fork the
roles. That is why a role's own modules are imported inside functions here. Every port listens before any of
that, so no role ever has to retry a connection at the start.
"""

import fcntl
import logging
import os
import signal
import socket
import threading
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

import msgspec
import uvloop

from rbfoundry.launch import roles
from rbfoundry.launch.family import Family
from rbfoundry.launch.plan import Plan
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, listen
from rbfoundry.net.ledger_client import LedgerClient
from rbfoundry.net.telemetry import start_logging
from rbfoundry.system import timeouts
from rbfoundry.system.processes import Child

_log = logging.getLogger(__name__)


class Locks(NamedTuple):
    """The file descriptors of `cluster.lock` and `supervisor.lock`."""

    cluster: int
    supervisor: int


class _Cluster(msgspec.Struct, frozen=True):
    """Roles wait until `gate`, a pipe, closes: their files are being made meanwhile. They all hold `lock`."""

    plan: Plan
    load_web: roles.WebLoader
    listeners: dict[str, socket.socket]
    metrics: dict[str, socket.socket]
    gate: int
    lock: int

    def sockets(self) -> list[socket.socket]:
        return [*self.listeners.values(), *self.metrics.values()]

    def let_go(self) -> None:
        """The port of a role that will not be started again must refuse callers, not queue them."""
        if not self.plan.restart:
            for sock in self.sockets():
                sock.close()


def supervise(
    plan: Plan, listeners: dict[str, socket.socket], locks: Locks, load_web: roles.WebLoader, described: int
) -> None:
    """Run the cluster until this process is told to stop.

    The command writes a byte to the pipe `described` once other commands can find the cluster.
    """
    os.setsid()  # Ctrl-C is for the command, which then stops the cluster in good order.
    with open(os.devnull) as nothing, open(plan.data / "logs" / "stderr.log", "a") as log:
        for descriptor, file in enumerate((nothing, log, log)):
            os.dup2(file.fileno(), descriptor)
    start_logging("supervisor", plan.data / "logs")
    _log.info("started", extra={"pid": os.getpid()})
    gate, gate_keeper = os.pipe()
    fresh = not any(plan.data.glob("replica-*"))
    cluster = _Cluster(plan, load_web, listeners, _open_metrics(plan), gate, locks.cluster)
    if plan.lasting:
        roles.preload_metrics()
    shared = [gate, locks.cluster, *(sock.fileno() for sock in cluster.sockets())]
    kinds = {Role.WORKER: _workers, Role.REPLICA: _replicas, Role.COORDINATOR: _coordinators}
    parents = [Child(f"{role}s", partial(_parent, cluster, make), shared) for role, make in kinds.items()]
    family = Family(parents, plan.restart, strict=True)
    try:
        from rbfoundry.ledger.storage.folder import prepare_ledger  # RocksDB loads while the parents do.

        cluster.let_go()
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
        _log.info("stopped")
    # An exit may free `users.lock` first, and a newcomer would then join this cluster.
    os.close(locks.supervisor)


def _open_metrics(plan: Plan) -> dict[str, socket.socket]:
    """A port for each role of a lasting cluster, listed in the form that Prometheus discovers."""
    counts = {"replica": len(plan.layout.replicas), "worker": plan.workers}
    names = ["learner", *(f"{role}-{index + 1}" for role, count in counts.items() for index in range(count))]
    metrics = {name: listen(Address("127.0.0.1", 0)) for name in names if plan.lasting}
    targets = [
        {"targets": [str(Address.of(sock))], "labels": {"process": name}} for name, sock in metrics.items()
    ]
    for number, site in enumerate(plan.addresses("site"), 1):  # Coordinators serve theirs to engineers.
        labels = {"process": f"coordinator-{number}", "__scheme__": plan.scheme}
        targets.append({"targets": [str(site)], "labels": labels})
    (plan.data / "run" / "metrics.json").write_bytes(msgspec.json.encode(targets))
    return metrics


def _stop_when_unused(plan: Plan) -> None:
    users = os.open(plan.data / "run" / "users.lock", os.O_RDWR)
    fcntl.flock(users, fcntl.LOCK_EX)  # Held until this process ends, so that newcomers wait.
    os.kill(os.getpid(), signal.SIGTERM)


async def _settle(plan: Plan) -> None:
    """Let every replica catch up, so that each run heals a folder that was lost or old."""
    ledger = LedgerClient(plan.layout.replicas, Credentials(plan.layout.credentials, Role.OPERATOR))
    if all(replica.running for replica in (await ledger.health()).replicas):
        await ledger.settle(timeouts.SETTLE)


def _parent(cluster: _Cluster, make: Callable[[_Cluster], Iterable[Child]]) -> None:
    children = list(make(cluster))
    os.read(cluster.gate, 1)
    family = Family(children, cluster.plan.restart, cluster.plan.data / "run")
    cluster.let_go()
    family.watch()


def _role(cluster: _Cluster, name: str, run: Callable[[], None], *sockets: socket.socket | None) -> Child:
    def logged() -> None:
        start_logging(name, cluster.plan.data / "logs")
        _log.info("started", extra={"pid": os.getpid()})
        run()

    keep = [cluster.lock, *(sock.fileno() for sock in sockets if sock)]
    return Child(name, logged, keep, needed=name != "learner")


def _replicas(cluster: _Cluster) -> Iterable[Child]:
    from rbfoundry.catalog.application import Catalog
    from rbfoundry.ledger.storage.folder import replica_folders
    from rbfoundry.replica.process import run_replica

    layout = cluster.plan.layout
    credentials = Credentials(layout.credentials, Role.REPLICA)
    for number, folder in enumerate(replica_folders(cluster.plan.data), 1):
        name = f"replica-{number}"
        listener, metrics = cluster.listeners[name], cluster.metrics.get(name)
        run = partial(run_replica, number, folder, layout.replicas, credentials, Catalog(), listener, metrics)
        yield _role(cluster, name, run, listener, metrics)


def _coordinators(cluster: _Cluster) -> Iterable[Child]:
    layout, web = cluster.plan.layout, cluster.load_web()
    for number in range(1, len(layout.coordinators) + 1):
        listener, site = cluster.listeners[f"coordinator-{number}"], cluster.listeners[f"site-{number}"]
        run = partial(roles.run_coordinator, number, layout, listener, web, site)
        yield _role(cluster, f"coordinator-{number}", run, listener, site)


def _workers(cluster: _Cluster) -> Iterable[Child]:
    roles.preload_worker()
    plan, layout, data = cluster.plan, cluster.plan.layout, cluster.plan.data

    def run_worker(number: int, metrics: socket.socket | None) -> None:
        shard = listen(Address(plan.shards.host, plan.shards.port and plan.shards.port + number))
        roles.run_worker(f"local-{number}", layout, data, shard, plan.advertise, metrics)

    metrics = cluster.metrics.get("learner")
    run_learner = partial(roles.run_learner, layout, data / "learner", metrics)
    yield _role(cluster, "learner", run_learner, metrics)
    for number in range(1, plan.workers + 1):
        metrics = cluster.metrics.get(f"worker-{number}")
        yield _role(cluster, f"worker-{number}", partial(run_worker, number, metrics), metrics)
