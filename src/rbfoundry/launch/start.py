"""A command's part in starting a local cluster: its ports, its credentials, and forking its supervisor."""

import contextlib
import os
import socket
from functools import partial
from pathlib import Path

import msgspec

from rbfoundry.core.errors import InputError
from rbfoundry.launch.plan import Lasting, Plan, Running, make_plan
from rbfoundry.launch.roles import WebLoader
from rbfoundry.launch.supervisor import Locks, supervise
from rbfoundry.net.credentials import AUTHORITY_FILE, Credentials, Role, ensure_credentials
from rbfoundry.system.processes import Child, allow_many_files, fork, usable_cores


def launch(
    data: Path, workers: int | None, load_web: WebLoader, lasting: Lasting | None, locks: Locks
) -> Running:
    """The new processes take over `locks`. They load their code, and then wait for the files made here."""
    workers = usable_cores() if workers is None else workers
    allow_many_files(workers)
    with contextlib.ExitStack() as cleanup:
        plan, listeners = make_plan(data, workers, lasting, cleanup)
        _check_credentials(plan.layout.credentials)
        described, describing = os.pipe()
        cleanup.callback(os.close, described)
        cleanup.callback(os.close, describing)
        run = partial(supervise, plan, listeners, locks, load_web, described)
        keep = [*locks, described, *(sock.fileno() for sock in listeners.values())]
        pid = fork(Child("supervisor", run, keep), outlives_parent=True)
        hosts = [plan.advertise, *filter(str.isascii, [socket.gethostname()])]
        ensure_credentials(plan.layout.credentials, hosts)
        running = _describe(plan, pid)
        os.write(describing, b"!")
        return running


def _check_credentials(folder: Path) -> None:
    """A role with a damaged or expired certificate would fail out of the user's sight."""
    if (folder / AUTHORITY_FILE).exists():
        for role in Role:
            Credentials(folder, role).check()


def _describe(plan: Plan, pid: int) -> Running:
    """Write `cluster.json`."""
    running = Running(
        pid,
        plan.lasting,
        tuple(f"{plan.scheme}://{site}" for site in plan.addresses("site")),
        tuple(map(str, plan.layout.replicas)),
        tuple(map(str, plan.layout.coordinators)),
        str(plan.layout.credentials / AUTHORITY_FILE) if plan.scheme == "https" else None,
    )
    try:
        draft = plan.data / "run" / "cluster.draft"
        draft.write_bytes(msgspec.json.encode(running))
        draft.replace(plan.data / "run" / "cluster.json")
    except OSError as error:
        raise InputError(f"the data folder {plan.data} cannot be used: {error.strerror}") from error
    return running
