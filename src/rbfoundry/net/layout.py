"""Where a cluster's processes are."""

import ipaddress
import socket
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from rbfoundry.core.errors import InputError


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
    family, host = _resolved(address)
    return _bound(address, family, host)


def listen_as(own: Address) -> socket.socket:
    """Listen where the others look for a role. Only peers with a certificate are served there.

    Debian and Ubuntu map a machine's own name to loopback, which is not what other machines mean by it.
    Such a name stands for all of the machine's addresses.
    """
    family, host = _resolved(own)
    if host == own.host or own.host == "localhost" or not ipaddress.ip_address(host).is_loopback:
        return _bound(own, family, host)
    both = socket.has_dualstack_ipv6()
    return _bound(own, socket.AF_INET6 if both else family, "", both)


def _resolved(address: Address) -> tuple[socket.AddressFamily, str]:
    """IPv4, if the host has such an address."""
    try:
        found = socket.getaddrinfo(address.host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot listen on {address}: {getattr(error, 'strerror', error)}") from error
    family, *_, where = min(found, key=lambda one: one[0] != socket.AF_INET)
    return family, address.host if ":" in address.host else str(where[0])


def _bound(address: Address, family: socket.AddressFamily, host: str, both: bool = False) -> socket.socket:
    try:
        return socket.create_server((host, address.port), family=family, backlog=4096, dualstack_ipv6=both)
    except OSError as error:
        raise InputError(f"cannot listen on {address}: {error.strerror}") from error


def own_name(listening_on: str) -> str:
    """What others should call a process that listens on this host."""
    return socket.gethostname() if listening_on in ("0.0.0.0", "::") else listening_on
