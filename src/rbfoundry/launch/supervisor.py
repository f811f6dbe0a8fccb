"""The process at the top of a local cluster: starts every role, keeps it running, and stops it.

It forks one parent for each kind of role, and those import their libraries side by side before they fork the
roles. Every port listens before any of that, so no role ever has to retry a connection at the start.
"""

import fcntl
import logging
import os
import signal
import socket
import threading
from collections.abc import Callable, Iterable, Sequence
from functools import partial

import msgspec
import uvloop

from rbfoundry.catalog import commands
from rbfoundry.launch import roles
from rbfoundry.launch.family import Family
from rbfoundry.launch.plan import Plan
from rbfoundry.net import ledger_wire
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, listen
from rbfoundry.net.ledger_client import LedgerClient
from rbfoundry.net.telemetry import start_logging
from rbfoundry.system.processes import Child, allow_many_files

SETTLE_SECONDS = 30.0
SPARE_SECONDS = 0.5
"""In a command's own cluster, the roles that a first answer does not need start this much later."""
_log = logging.getLogger(__name__)


class _Cluster(msgspec.Struct, frozen=True):
    """Roles wait until `gate`, a pipe, closes: their files are being made meanwhile. They all hold `lock`."""

    plan: Plan
    fresh: bool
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
    plan: Plan, files: Sequence[int], load_web: roles.WebLoader, await_command: Callable[[], object]
) -> None:
    """Run the cluster until this process is told to stop. `files` are two locks and the plan's sockets."""
    start_logging("supervisor", plan.data / "logs")
    _log.info("started", extra={"pid": os.getpid()})
    allow_many_files()
    lock, own_lock, *ports = files
    listeners = {name: socket.socket(fileno=file) for name, file in zip(plan.ports, ports, strict=True)}
    gate, gate_keeper = os.pipe()
    fresh = not any(plan.data.glob("replica-*"))
    cluster = _Cluster(plan, fresh, load_web, listeners, _open_metrics(plan), gate, lock)
    shared = [gate, lock, *(sock.fileno() for sock in cluster.sockets())]
    kinds = {Role.WORKER: _workers, Role.REPLICA: _replicas, Role.COORDINATOR: _coordinators}
    parents = [
        Child(f"{role}s", partial(_parent, cluster, role, make), shared) for role, make in kinds.items()
    ]
    family = Family(parents, plan.restart, strict=True)
    try:
        from rbfoundry.ledger.storage.folder import prepare_ledger

        cluster.let_go()
        prepare_ledger(plan.data)
        if not await_command():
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
    os.close(own_lock)  # An exit may free `users.lock` first, and a newcomer would then join this cluster.


def _open_metrics(plan: Plan) -> dict[str, socket.socket]:
    """A port for each role of a lasting cluster, listed in the form that Prometheus discovers."""
    counts = {"replica": len(plan.layout.replicas), "worker": plan.workers}
    names = ["learner", *(f"{role}-{index + 1}" for role, count in counts.items() for index in range(count))]
    metrics = {name: listen(Address("127.0.0.1", 0)) for name in names if plan.lasting}
    targets = [
        {"targets": [str(Address.of(sock))], "labels": {"process": name}} for name, sock in metrics.items()
    ]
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
        await ledger.settle(SETTLE_SECONDS)


def _parent(cluster: _Cluster, role: Role, make: Callable[[_Cluster], Iterable[Child]]) -> None:
    children = list(make(cluster))
    os.read(cluster.gate, 1)
    Credentials(cluster.plan.layout.credentials, role).load()
    family = Family(children, cluster.plan.restart, cluster.plan.data / "run")
    cluster.let_go()
    family.watch()


def _role(
    cluster: _Cluster, name: str, run: Callable[[], None], *sockets: socket.socket | None, spare: bool = False
) -> Child:
    def logged() -> None:
        start_logging(name, cluster.plan.data / "logs")
        _log.info("started", extra={"pid": os.getpid()})
        run()

    keep = [cluster.lock, *(sock.fileno() for sock in sockets if sock)]
    delay = SPARE_SECONDS if spare and cluster.fresh and not cluster.plan.lasting else 0.0
    return Child(name, logged, keep, needed=name != "learner", delay=delay)


def _compile(*messages: object) -> None:
    """msgspec studies a type when it first reads one. A parent does that once for all its roles."""
    for message in messages:
        msgspec.msgpack.Decoder(message)


def _replicas(cluster: _Cluster) -> Iterable[Child]:
    from rbfoundry.catalog.application import Catalog
    from rbfoundry.ledger.storage.folder import replica_folders
    from rbfoundry.replica.process import run_replica

    _compile(ledger_wire.Request, commands.WorkerCommand | commands.CoordinatorCommand)
    layout = cluster.plan.layout
    credentials = Credentials(layout.credentials, Role.REPLICA)
    for number, folder in enumerate(replica_folders(cluster.plan.data), 1):
        name = f"replica-{number}"
        listener, metrics = cluster.listeners[name], cluster.metrics.get(name)
        run = partial(run_replica, number, folder, layout.replicas, credentials, Catalog(), listener, metrics)
        yield _role(cluster, name, run, listener, metrics)


def _coordinators(cluster: _Cluster) -> Iterable[Child]:
    import rbfoundry.coordinator.service  # noqa: F401
    from rbfoundry.net.messages import ToCoordinator

    _compile(ToCoordinator, commands.Changes)
    layout, web = cluster.plan.layout, cluster.load_web()
    for number in range(1, len(layout.coordinators) + 1):
        listener, site = cluster.listeners[f"coordinator-{number}"], cluster.listeners[f"site-{number}"]
        run = partial(roles.run_coordinator, number, layout, listener, web, site)
        yield _role(cluster, f"coordinator-{number}", run, listener, site, spare=number > 1)


def _workers(cluster: _Cluster) -> Iterable[Child]:
    roles.preload_worker(cluster.plan.lasting)
    plan, layout, data = cluster.plan, cluster.plan.layout, cluster.plan.data

    def run_worker(number: int, metrics: socket.socket | None) -> None:
        shard = listen(Address(plan.shards.host, plan.shards.port and plan.shards.port + number))
        roles.run_worker(f"local-{number}", layout, data, shard, plan.advertise, metrics)

    metrics = cluster.metrics.get("learner")
    run_learner = partial(roles.run_learner, layout, data / "learner", metrics)
    yield _role(cluster, "learner", run_learner, metrics, spare=True)
    for number in range(1, plan.workers + 1):
        metrics = cluster.metrics.get(f"worker-{number}")
        yield _role(cluster, f"worker-{number}", partial(run_worker, number, metrics), metrics)
