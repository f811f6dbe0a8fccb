"""What a local cluster is made of: its settings, its ports, and the description that other commands read."""

import contextlib
import socket
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from rbfoundry.access import is_loopback
from rbfoundry.cluster.layout import Address, Layout, listen, own_name
from rbfoundry.core.errors import InputError

if TYPE_CHECKING:
    from rbfoundry.cluster.roles import WebLoader

SHARD_PORTS = 100
"""With fixed ports, the first worker's shard port is this far above the cluster's."""
DEFAULT_PORT = 7400
_SITE_PORTS, _COORDINATOR_PORTS, _REPLICA_PORTS = (0, 1), (10, 11), (21, 22, 23, 24, 25)


class Running(msgspec.Struct, frozen=True):
    """The contents of `run/cluster.json`. A `lasting` cluster was started by `up`."""

    pid: int
    lasting: bool
    addresses: tuple[str, ...]
    replicas: tuple[str, ...]
    coordinators: tuple[str, ...]
    ca_file: str | None
    format: int = 1


@dataclass(frozen=True, slots=True)
class Lasting:
    """The settings of a cluster that outlives its command. With `port` 0 or None, free ports are taken."""

    host: str = "127.0.0.1"
    port: int | None = None
    advertise: str | None = None
    restart: bool = True


@dataclass(frozen=True, slots=True)
class Plan:
    """Everything that a local cluster is made of. `metrics` has a socket for each role that serves them.

    Roles wait until `gate`, a pipe, closes: the credentials are being made meanwhile. They all hold `lock`.
    """

    data: Path
    layout: Layout
    workers: int
    load_web: "WebLoader"
    replicas: list[socket.socket]
    coordinators: list[socket.socket]
    sites: list[socket.socket]
    metrics: dict[str, socket.socket]
    shards: Address
    advertise: str
    restart: bool
    gate: int
    lock: int

    def sockets(self) -> list[socket.socket]:
        return [*self.replicas, *self.coordinators, *self.sites, *self.metrics.values()]


def make_plan(
    data: Path,
    workers: int,
    load_web: "WebLoader",
    settings: Lasting,
    gate: int,
    lock: int,
    cleanup: contextlib.ExitStack,
    with_metrics: bool,
) -> Plan:
    """Binds every port. `cleanup` closes this process's copies."""
    host, port = "127.0.0.1" if settings.host == "localhost" else settings.host, settings.port
    if port is None and not is_loopback(host):
        port = DEFAULT_PORT  # Other machines must find it in the same place after a restart.
    advertise = settings.advertise or own_name(host)

    def listener(offset: int) -> socket.socket:
        if port is None and offset in _SITE_PORTS:
            with contextlib.suppress(InputError):
                return cleanup.enter_context(listen(Address(host, DEFAULT_PORT + offset)))
        return cleanup.enter_context(listen(Address(host, port + offset if port else 0)))

    sites, coordinators, replicas = (
        [listener(offset) for offset in offsets]
        for offsets in (_SITE_PORTS, _COORDINATOR_PORTS, _REPLICA_PORTS)
    )
    counts = {"replica": len(replicas), "worker": workers}
    names = ["learner", *(f"{role}-{index + 1}" for role, count in counts.items() for index in range(count))]
    metrics = {name: cleanup.enter_context(listen(Address("127.0.0.1", 0))) for name in names if with_metrics}
    layout = Layout(data / "credentials", addresses(replicas, advertise), addresses(coordinators, advertise))
    shards = Address(host, port + SHARD_PORTS if port else 0)
    sockets = replicas, coordinators, sites, metrics
    return Plan(data, layout, workers, load_web, *sockets, shards, advertise, settings.restart, gate, lock)


def addresses(listeners: list[socket.socket], host: str) -> tuple[Address, ...]:
    return tuple(Address(host, Address.of(listener).port) for listener in listeners)
