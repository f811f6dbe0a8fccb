"""The one rule by which a controller's address is read. Resolves no name and opens no socket."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from functools import lru_cache
from ipaddress import IPv4Address, IPv6Address

from rbfoundry.core.errors import InputError

_ADDRESS = re.compile(r"(?P<host>[!-~]{1,255}):(?P<port>0|[1-9][0-9]{0,4})")
_LABEL = re.compile(r"\w([\w-]{0,61}\w)?", re.ASCII)
_NUMBER = re.compile(r"[0-9]+|0x[0-9a-f]*")
_ZONE = re.compile(r"[\w.-]{1,32}", re.ASCII)


@contextmanager
def short_name(path: str | os.PathLike[str]) -> Iterator[str]:
    """A name for a Unix socket, whose whole path may have only 107 bytes, however deep its folder lies."""
    folder, name = os.path.split(path)
    descriptor = os.open(folder or ".", os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}/{name}" if len(os.fsencode(path)) > 107 else os.fspath(path)
    finally:
        os.close(descriptor)


@lru_cache(maxsize=256)
def split_address(address: str) -> tuple[str, int]:
    """The host, in its usual spelling, and the port. Two spellings of one address give equal results."""
    match = _ADDRESS.fullmatch(address)
    if not match or int(match["port"]) > 65535:
        raise InputError(f"the address is {address[:80]!r}: expected HOST:PORT")
    try:
        return _host(match["host"]), int(match["port"])
    except ValueError as expected:
        raise InputError(f"the address is {address[:80]!r}: expected {expected}") from None


def _host(text: str) -> str:
    if ":" in text or text.startswith("["):
        return _ipv6(text[1:-1] if text.startswith("[") and text.endswith("]") else text)
    labels = text.lower().removesuffix(".").split(".")
    # The C library takes anything that ends in a number for IPv4, and reads 010 as 8 and 10.1 as 10.0.0.1.
    if _NUMBER.fullmatch(labels[-1]):
        try:
            return str(IPv4Address(text))
        except ValueError:
            raise ValueError("an IPv4 address of four numbers from 0 to 255, without leading zeros") from None
    if not all(map(_LABEL.fullmatch, labels)):
        raise ValueError("HOST:PORT, where HOST is a host name or an IP address")
    return text.lower()


def _ipv6(text: str) -> str:
    try:
        address = IPv6Address(text)
        if address.scope_id is None or _ZONE.fullmatch(address.scope_id):
            return str(address.ipv4_mapped or address)
    except ValueError:
        pass
    raise ValueError("HOST:PORT, with an IPv6 address written as in [fd00::1]:7001")
