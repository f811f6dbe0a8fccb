"""The process at the top of a local cluster: starts every role, keeps it running, and stops it.

It forks one parent for each kind of role, and those import their libraries side by side before they fork the
roles. Every port listens before any of that, so no role ever has to retry a connection at the start.
"""

import logging
import os
import socket
import ssl
from collections.abc import Callable, Iterable
from functools import partial

import uvloop

from rbfoundry.cluster import roles
from rbfoundry.cluster.credentials import Credentials, Role
from rbfoundry.cluster.layout import Address, listen
from rbfoundry.cluster.ledger_client import LedgerClient
from rbfoundry.cluster.plan import Plan
from rbfoundry.cluster.processes import Child, Family
from rbfoundry.cluster.telemetry import start_logging

SETTLE_SECONDS = 30.0
_log = logging.getLogger(__name__)


def supervise(plan: Plan, started: Callable[[], None]) -> None:
    """Run the cluster until this process is told to stop."""
    start_logging("supervisor", plan.data / "logs")
    _log.info("started", extra={"pid": os.getpid()})
    fresh = not any(plan.data.glob("replica-*"))
    shared = [plan.gate, plan.lock, *(sock.fileno() for sock in plan.sockets())]
    kinds = {"coordinators": _coordinators, "workers": _workers, "replicas": _replicas}
    parents = [Child(name, partial(_parent, plan, make), shared) for name, make in kinds.items()]
    family = Family(parents, plan.restart, strict=True)
    try:
        _let_go(plan)
        started()
        family.watch()
        _log.info("stopping")
        family.kill(["workers", "coordinators"])
        if not fresh:
            uvloop.run(_settle(plan))
    finally:
        family.end()
        _log.info("stopped")


async def _settle(plan: Plan) -> None:
    """Let every replica catch up, so that each run heals a folder that was lost or old."""
    ledger = LedgerClient(plan.layout.replicas, Credentials(plan.layout.credentials, Role.OPERATOR))
    if all(replica.running for replica in (await ledger.health()).replicas):
        await ledger.settle(SETTLE_SECONDS)


def _let_go(plan: Plan) -> None:
    """The port of a role that will not be started again must refuse callers, not queue them."""
    if not plan.restart:
        for sock in plan.sockets():
            sock.close()


def _parent(plan: Plan, make: Callable[[Plan], Iterable[Child]]) -> None:
    children = list(make(plan))
    ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # OpenSSL sets itself up once here, not in each role.
    os.read(plan.gate, 1)
    family = Family(children, plan.restart, plan.data / "run")
    _let_go(plan)
    family.watch()


def _role(plan: Plan, name: str, run: Callable[[], None], *sockets: socket.socket | None) -> Child:
    def logged() -> None:
        start_logging(name, plan.data / "logs")
        _log.info("started", extra={"pid": os.getpid()})
        run()

    return Child(
        name, logged, [plan.lock, *(sock.fileno() for sock in sockets if sock)], needed=name != "learner"
    )


def _replicas(plan: Plan) -> Iterable[Child]:
    from rbfoundry.catalog.application import Catalog
    from rbfoundry.cluster.replica import run_replica
    from rbfoundry.ledger.storage.folder import prepare_ledger

    credentials = Credentials(plan.layout.credentials, Role.REPLICA)
    for number, (folder, listener) in enumerate(
        zip(prepare_ledger(plan.data), plan.replicas, strict=True), 1
    ):
        metrics = plan.metrics.get(f"replica-{number}")
        run = partial(
            run_replica, number, folder, plan.layout.replicas, credentials, Catalog(), listener, metrics
        )
        yield _role(plan, f"replica-{number}", run, listener, metrics)


def _coordinators(plan: Plan) -> Iterable[Child]:
    import rbfoundry.cluster.service  # noqa: F401

    web = plan.load_web()
    for number, (listener, site) in enumerate(zip(plan.coordinators, plan.sites, strict=True), 1):
        run = partial(roles.run_coordinator, number, plan.layout, listener, web, site)
        yield _role(plan, f"coordinator-{number}", run, listener, site)


def _workers(plan: Plan) -> Iterable[Child]:
    roles.preload_worker()

    def run_worker(number: int, metrics: socket.socket | None) -> None:
        shard = listen(Address(plan.shards.host, plan.shards.port and plan.shards.port + number))
        roles.run_worker(f"local-{number}", plan.layout, plan.data, shard, plan.advertise, metrics)

    metrics = plan.metrics.get("learner")
    yield _role(
        plan, "learner", partial(roles.run_learner, plan.layout, plan.data / "learner", metrics), metrics
    )
    for number in range(1, plan.workers + 1):
        metrics = plan.metrics.get(f"worker-{number}")
        yield _role(plan, f"worker-{number}", partial(run_worker, number, metrics), metrics)
