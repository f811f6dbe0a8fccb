"""Forks a local cluster's supervisor, and makes the credentials while that loads its libraries.

Whatever is imported before the fork delays every role, so the rest is imported on the side that needs it.
"""

import contextlib
import fcntl
import os
import signal
import socket
import threading
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from rbfoundry.access import is_loopback
from rbfoundry.cluster.layout import Address
from rbfoundry.cluster.plan import Lasting, Plan, Running, addresses, make_plan
from rbfoundry.cluster.processes import Child, allow_many_files, fork, usable_cores
from rbfoundry.core.errors import InputError

if TYPE_CHECKING:
    from rbfoundry.cluster.roles import WebLoader


def launch(
    data: Path,
    workers: int | None,
    load_web: "WebLoader",
    lasting: Lasting | None,
    cluster: int,
    supervisor: int,
) -> Running:
    """`cluster` and `supervisor` are the locks that the new processes inherit."""
    allow_many_files()
    size, settings = usable_cores() if workers is None else workers, lasting or Lasting(port=0)
    with contextlib.ExitStack() as cleanup:
        gate, gate_keeper = os.pipe()
        cleanup.callback(os.close, gate)
        cleanup.callback(os.close, gate_keeper)
        plan = make_plan(
            data, size, load_web, settings, gate, cluster, cleanup, with_metrics=lasting is not None
        )
        keep = [gate, cluster, supervisor, *(sock.fileno() for sock in plan.sockets())]
        pid = fork(
            Child("supervisor", lambda: _supervise(plan, lasting is not None), keep), outlives_parent=True
        )
        try:
            _provide_credentials(plan)
            return _describe(plan, pid, lasting is not None)
        except BaseException:
            os.kill(pid, signal.SIGKILL)
            raise


def _provide_credentials(plan: Plan) -> None:
    """A role with a damaged certificate would die at every start, out of the user's sight."""
    from rbfoundry.cluster.credentials import Credentials, Role, ensure_credentials

    folder = plan.layout.credentials
    if not ensure_credentials(folder, [plan.advertise, *filter(str.isascii, [socket.gethostname()])]):
        for role in Role:
            _ = Credentials(folder, role).client_context


def _describe(plan: Plan, pid: int, lasting: bool) -> Running:
    """Write `cluster.json`, and the metrics' addresses in the form that Prometheus discovers."""
    from rbfoundry.cluster.credentials import AUTHORITY_FILE

    secure = not is_loopback(Address.of(plan.sites[0]).host)
    running = Running(
        pid,
        lasting,
        tuple(f"{'https' if secure else 'http'}://{site}" for site in addresses(plan.sites, plan.advertise)),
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

    from rbfoundry.cluster.supervisor import supervise

    def stop_when_unused() -> None:
        users = os.open(plan.data / "run" / "users.lock", os.O_RDWR)
        fcntl.flock(users, fcntl.LOCK_EX)  # Held until this process ends, so that newcomers wait.
        os.kill(os.getpid(), signal.SIGTERM)

    supervise(
        plan,
        started=(lambda: None) if lasting else threading.Thread(target=stop_when_unused, daemon=True).start,
    )
