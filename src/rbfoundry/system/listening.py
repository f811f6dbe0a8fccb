"""Binds the socket for a host and a port. Knows nothing of what is served there."""

import ipaddress
import socket

from rbfoundry.core.errors import InputError


def bind(host: str, port: int, *, own_name: bool = False) -> socket.socket:
    """On IPv4, if the host has such an address. With `own_name`, it is what other machines call this one.

    Debian and Ubuntu map a machine's own name to loopback, which is not what other machines mean by it.
    Such a name stands for all of the machine's addresses.
    """
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        family, *_, where = min(found, key=lambda one: one[0] != socket.AF_INET)
        place, both = host if ":" in host else str(where[0]), False
        if own_name and host not in (place, "localhost") and ipaddress.ip_address(place).is_loopback:
            place, both = "", socket.has_dualstack_ipv6()
        family = socket.AF_INET6 if both else family
        return socket.create_server((place, port), family=family, backlog=4096, dualstack_ipv6=both)
    except (OSError, UnicodeError) as error:
        address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        raise InputError(f"cannot listen on {address}: {getattr(error, 'strerror', error)}") from error
