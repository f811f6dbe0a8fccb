"""The main function of each role, for a local cluster and for the commands that start one role.

Each imports its own package when it is called, so that no process waits for another role's libraries. A
parent that forks many imports it beforehand.
"""

import gc
import importlib
import os
import socket
import ssl
import sys
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import TYPE_CHECKING

import uvloop

from rbfoundry.access import is_loopback
from rbfoundry.net.credentials import CURVE, Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.telemetry import serve_metrics

if TYPE_CHECKING:
    from rbfoundry.coordinator.service import Service

WORKER_NICENESS = 10
"""Workers fill every core, and the replicas and the coordinator must never queue behind them."""
LEARNER_NICENESS = 5
GIL_SECONDS = 0.001
SHARD_MIB = 2048

_WORKER_MODULES = "rbfoundry.worker.process", "rbfoundry.worker.jobs", "rbfoundry.live", "numpy.random"

Web = Callable[["Service", socket.socket, ssl.SSLContext | None], AbstractAsyncContextManager[None]]
"""Serves a service over HTTP. It is passed in, because this package may not import the web's."""
WebLoader = Callable[[], Web]


def run_coordinator(
    number: int, layout: Layout, listener: socket.socket, web: Web, site: socket.socket
) -> None:
    """`site` takes engineers' calls: over TLS, unless it is on loopback."""
    from rbfoundry.coordinator.process import Coordinator
    from rbfoundry.coordinator.service import Service

    async def main() -> None:
        coordinator = Coordinator(number, layout)
        service, tls = Service(coordinator), None
        if not is_loopback(site.getsockname()[0]):
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.set_ecdh_curve(CURVE)  # With P-384, 180 new clients cost this loop 0.7 s.
            tls.load_cert_chain(Credentials(layout.credentials, Role.COORDINATOR).certificate_file)
        async with web(service, site, tls):
            await coordinator.run(listener)

    uvloop.run(main())


def preload_worker() -> None:
    """Load once what each worker would otherwise load during its first request."""
    for module in _WORKER_MODULES:
        importlib.import_module(module)


def preload_metrics() -> None:
    importlib.import_module("rbfoundry.net.metrics")


def run_worker(
    name: str,
    layout: Layout,
    folder: Path,
    shard: socket.socket,
    advertise: str,
    metrics: socket.socket | None,
    shard_mib: int = SHARD_MIB,
) -> None:
    from rbfoundry.worker.process import Worker

    os.nice(WORKER_NICENESS)
    sys.setswitchinterval(GIL_SECONDS)
    worker = Worker(name, layout, folder)
    serve_metrics(metrics, worker.samples)
    uvloop.run(worker.run(shard, advertise, shard_mib << 20))


def run_learner(layout: Layout, folder: Path, metrics: socket.socket | None) -> None:
    from rbfoundry.learner.process import LearnerProcess

    os.nice(LEARNER_NICENESS)
    gc.set_threshold(50_000, 20, 20)  # Pages make many short-lived objects, and no cycles.
    learner = LearnerProcess(layout, folder)
    serve_metrics(metrics, learner.samples)
    uvloop.run(learner.run())
