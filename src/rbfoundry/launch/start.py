"""A command's part in starting a local cluster: the ports, and the credentials while the roles load."""

import contextlib
import socket
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from rbfoundry.access import is_loopback
from rbfoundry.core.errors import InputError
from rbfoundry.launch import nursery
from rbfoundry.launch.plan import Lasting, Plan, Running, make_plan
from rbfoundry.net.credentials import AUTHORITY_FILE, Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Address
from rbfoundry.system.processes import usable_cores

if TYPE_CHECKING:
    from rbfoundry.launch.roles import WebLoader


def launch(
    data: Path,
    workers: int | None,
    load_web: "WebLoader",
    lasting: Lasting | None,
    cluster: int,
    supervisor: int,
) -> Running:
    """`cluster` and `supervisor` are the locks that the new processes take over."""
    with contextlib.ExitStack() as cleanup:
        plan, sockets = make_plan(data, usable_cores() if workers is None else workers, lasting, cleanup)
        files = [cluster, supervisor, *(sock.fileno() for sock in sockets)]
        with nursery.starting(plan, files, load_web) as pid:
            _provide_credentials(plan)
            return _describe(plan, pid, secure=not is_loopback(Address.of(sockets[0]).host))


def _provide_credentials(plan: Plan) -> None:
    """A role with a damaged certificate would die at every start, out of the user's sight."""
    folder = plan.layout.credentials
    if not ensure_credentials(folder, [plan.advertise, *filter(str.isascii, [socket.gethostname()])]):
        for role in Role:
            _ = Credentials(folder, role).client_context


def _describe(plan: Plan, pid: int, secure: bool) -> Running:
    """Write `cluster.json`."""
    running = Running(
        pid,
        plan.lasting,
        tuple(f"{'https' if secure else 'http'}://{site}" for site in plan.addresses("site")),
        tuple(map(str, plan.layout.replicas)),
        tuple(map(str, plan.layout.coordinators)),
        str(plan.layout.credentials / AUTHORITY_FILE) if secure else None,
    )
    try:
        draft = plan.data / "run" / "cluster.draft"
        draft.write_bytes(msgspec.json.encode(running))
        draft.replace(plan.data / "run" / "cluster.json")
    except OSError as error:
        raise InputError(f"the data folder {plan.data} cannot be used: {error.strerror}") from error
    return running
