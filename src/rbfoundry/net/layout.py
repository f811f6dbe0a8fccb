"""Where a cluster's processes are."""

import socket
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from rbfoundry.core.errors import InputError
from rbfoundry.system.listening import bind


class Address(NamedTuple):
    host: str
    port: int

    @classmethod
    def parse(cls, text: str) -> "Address":
        host, _, port = text.strip().rpartition(":")
        if not host or not (port.isascii() and port.isdigit() and len(port) <= 5) or int(port) > 65535:
            raise InputError(f"address {text!r}: expected HOST:PORT, with a port up to 65535")
        return cls(host.strip("[]"), int(port))

    @classmethod
    def of(cls, listener: socket.socket) -> "Address":
        return cls(*listener.getsockname()[:2])

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class Layout(Struct, frozen=True):
    """Every process of a cluster is given the same addresses in the same order."""

    credentials: Path
    replicas: tuple[Address, ...]
    coordinators: tuple[Address, ...]


def listen(address: Address) -> socket.socket:
    """Bind now and serve later, perhaps in a child process. Callers queue meanwhile. Port 0 picks a port."""
    return bind(*address)


def listen_as(own: Address) -> socket.socket:
    """Listen where the others look for a role. Only peers with a certificate are served there."""
    return bind(*own, own_name=True)


def own_name(listening_on: str) -> str:
    """What others should call a process that listens on this host."""
    return socket.gethostname() if listening_on in ("0.0.0.0", "::") else listening_on
