"""What a local cluster is made of: its settings, its ports, and the description that other commands read."""

import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct, json

from rbfoundry.access import is_loopback
from rbfoundry.cluster.training import Training
from rbfoundry.core.errors import InputError
from rbfoundry.net.credentials import AUTHORITY_FILE
from rbfoundry.net.layout import Address, Layout, listen, own_name

SHARD_PORTS = 100
"""With fixed ports, the first worker's shard port is this far above the cluster's."""
DEFAULT_PORT = 7400
_OFFSETS = {"site": (0, 1), "coordinator": (10, 11), "replica": (21, 22, 23, 24, 25)}


class Running(Struct, frozen=True):
    """The contents of `run/cluster.json`. A `lasting` cluster was started by `up`."""

    pid: int
    lasting: bool
    addresses: tuple[str, ...]
    replicas: tuple[str, ...]
    coordinators: tuple[str, ...]
    ca_file: str | None
    format: int = 1
    """2 from release 0.5.0 on."""


class Lasting(Struct, frozen=True):
    """The settings of a cluster that outlives its command. With `port` 0 or None, free ports are taken."""

    host: str = "127.0.0.1"
    port: int | None = None
    advertise: str | None = None
    restart: bool = True
    training: Training = Training()


class Plan(Struct, frozen=True):
    """A local cluster's settings. `sockets` are its listeners, by names such as "replica-1" and "site-2"."""

    data: Path
    workers: int
    lasting: bool
    restart: bool
    advertise: str
    scheme: str
    shards: Address
    sites: tuple[Address, ...]
    layout: Layout
    sockets: dict[str, socket.socket]
    training: Training


def make_plan(data: Path, workers: int, lasting: Lasting | None, cleanup: contextlib.ExitStack) -> Plan:
    """Binds the ports that others are told of. `cleanup` closes this process's copies."""
    settings = lasting or Lasting(port=0)
    host, port = "127.0.0.1" if settings.host == "localhost" else settings.host, settings.port
    if port is None and not is_loopback(host):
        port = DEFAULT_PORT  # Other machines must find it in the same place after a restart.

    def listener(offset: int) -> socket.socket:
        if port is None and offset in _OFFSETS["site"]:
            with contextlib.suppress(InputError):
                return listen(Address(host, DEFAULT_PORT + offset))
        return listen(Address(host, port + offset if port else 0))

    sockets = {
        f"{kind}-{number}": cleanup.enter_context(listener(offset))
        for kind, offsets in _OFFSETS.items()
        for number, offset in enumerate(offsets, 1)
    }
    advertise, shards = settings.advertise or own_name(host), Address(host, port + SHARD_PORTS if port else 0)
    scheme = "http" if is_loopback(bound := Address.of(sockets["site-1"]).host) else "https"
    if scheme == "http" and not is_loopback(advertise):
        if settings.advertise:
            raise InputError(
                f"--advertise is {advertise}, but the cluster would listen on {bound}, which no other "
                "machine can reach: expected --listen with another address, such as 0.0.0.0"
            )
        advertise = bound
    sites, coordinators, replicas = (
        tuple(Address(advertise, Address.of(sock).port) for name, sock in sockets.items() if kind in name)
        for kind in _OFFSETS
    )
    layout = Layout(data / "credentials", replicas, coordinators)
    return Plan(
        data,
        workers,
        bool(lasting),
        settings.restart,
        advertise,
        scheme,
        shards,
        sites,
        layout,
        sockets,
        settings.training,
    )


def describe(plan: Plan, pid: int) -> Running:
    """Write `cluster.json`."""
    running = Running(
        pid,
        plan.lasting,
        tuple(f"{plan.scheme}://{site}" for site in plan.sites),
        tuple(map(str, plan.layout.replicas)),
        tuple(map(str, plan.layout.coordinators)),
        str(plan.layout.credentials / AUTHORITY_FILE) if plan.scheme == "https" else None,
        format=2,
    )
    publish(plan.data, "cluster.json", json.encode(running))
    return running


def publish(data: Path, name: str, content: bytes) -> None:
    """Replace a file in `run/` at once. None of them matters after a power cut, so it is not synced."""
    with using(data):
        (draft := data / "run" / f"{name}.{os.getpid()}.draft").write_bytes(content)
        draft.replace(data / "run" / name)


@contextlib.contextmanager
def using(data: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"the data folder {data} cannot be used: {error.strerror}") from error
