"""The main function of each role, for a local cluster and for the commands that start one role.

Each imports its own package when it is called. The workers' and the coordinators' take 0.2 s each to load,
and a local cluster loads them side by side, in a parent for each kind of role.
"""

import asyncio
import importlib
import os
import socket
import ssl
import sys
from collections.abc import Callable
from pathlib import Path

import uvloop

from rbfoundry.access import is_loopback
from rbfoundry.cluster.training import Training
from rbfoundry.net.credentials import CURVE, Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.telemetry import serve_metrics
from rbfoundry.system import template
from rbfoundry.system.processes import Child

WORKER_NICENESS = 10
"""Workers fill every core, and the replicas and the coordinator must never queue behind them."""
GIL_SECONDS = 0.001
SHARD_MIB = 2048

_MODULES = {
    Role.REPLICA: ["rbfoundry.replica.process", "rbfoundry.catalog.application"],
    Role.COORDINATOR: ["rbfoundry.web.server"],
    Role.WORKER: ["rbfoundry.worker.process"],
}
_WORKERS_LATER_MODULES = ["rbfoundry.search.plans.solving"]


def preload(role: Role, *, lasting: bool = True) -> None:
    """Load once what each forked child would. Only `lasting` ones get what a first answer does without."""
    if role is Role.COORDINATOR:  # Importing aiohttp would read the system's authorities for 40 ms.
        os.environ["SSL_CERT_FILE"] = os.devnull
    later = ["rbfoundry.net.metrics", *_WORKERS_LATER_MODULES * (role is Role.WORKER)] if lasting else []
    for module in ["_strptime", *_MODULES[role], *later]:  # `ssl` loads the first for a certificate's dates.
        importlib.import_module(module)


def live_template() -> Child:
    """Its runners make the live runs. Keep it running beside the workers that this process will fork."""
    program = "from rbfoundry.live import runner; runner.serve_template(sys.argv[1])"
    return template.child("live-template", program)


def run_replica(
    number: int, layout: Layout, folder: Path, listener: socket.socket, metrics: socket.socket | None
) -> None:
    from rbfoundry.replica import process
    from rbfoundry.upgrade import UpgradingCatalog

    credentials = Credentials(layout.credentials, Role.REPLICA)
    process.run_replica(
        number,
        folder,
        layout.replicas,
        credentials,
        UpgradingCatalog(),
        listener,
        metrics,
        is_local=True,
    )


def run_coordinator(number: int, layout: Layout, listener: socket.socket, site: socket.socket) -> None:
    """`site` takes engineers' calls: over TLS, unless it is on loopback."""
    from rbfoundry.coordinator.process import Coordinator
    from rbfoundry.coordinator.serving.service import Service
    from rbfoundry.study.supervising import supervise
    from rbfoundry.web.server import serving

    async def main() -> None:
        coordinator = Coordinator(number, layout)
        service, tls = Service(coordinator), None
        if not is_loopback(site.getsockname()[0]):
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.set_ecdh_curve(CURVE)  # With P-384, 180 new clients cost this loop 0.7 s.
            tls.load_cert_chain(Credentials(layout.credentials, Role.COORDINATOR).certificate_file)
        async with serving(service, site, tls):
            await asyncio.gather(coordinator.run(listener), supervise(coordinator))

    uvloop.run(main())


def run_worker(
    name: str,
    layout: Layout,
    folder: Path,
    shard: socket.socket,
    advertise: str,
    metrics: socket.socket | None,
    shard_mib: int = SHARD_MIB,
    training: Training | None = None,
    is_wanted: Callable[[], bool] = lambda: True,
    count: Callable[[], int | None] = lambda: None,
) -> None:
    """Returns once the worker is not wanted, and has finished what it held."""
    from rbfoundry.worker.process import Worker

    os.nice(WORKER_NICENESS)
    sys.setswitchinterval(GIL_SECONDS)
    worker = Worker(name, layout, folder, training.until_published() if training else None, is_wanted, count)
    serve_metrics(metrics, worker.samples, layout.credentials)
    uvloop.run(worker.run(shard, advertise, shard_mib << 20))


def run_learner(layout: Layout, folder: Path, training: Training, metrics: socket.socket | None) -> None:
    from rbfoundry.learner.process import LearnerProcess

    os.nice(WORKER_NICENESS)
    learner = LearnerProcess(layout, folder, training)
    serve_metrics(metrics, learner.samples, layout.credentials)
    uvloop.run(learner.run())
