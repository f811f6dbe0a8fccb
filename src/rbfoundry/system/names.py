"""Connecting by name, so that a name which is slow to look up holds up no other.

An event loop's own look-ups share a small pool, and cannot be cancelled. The names of two lost machines would
fill it.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
import ssl
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import TypeVar

Connection = TypeVar("Connection")

_under_way: dict[str, Future[list[str]]] = {}
os.register_at_fork(after_in_child=_under_way.clear)


async def connect(host: str, attempt: Callable[[str], Awaitable[Connection]]) -> Connection:
    """Make `attempt` with each of the host's addresses, until one works. Raises OSError or UnicodeError."""
    *first, last = await _addresses(host)
    for address in first:
        try:
            return await attempt(address)
        except ssl.SSLError:
            raise  # The host was reached.
        except OSError:
            continue
    return await attempt(last)


async def _addresses(host: str) -> list[str]:
    """Each name has at most one look-up under way, on a thread of its own."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return [host]
    if (found := _under_way.get(host)) is None:
        found = _under_way[host] = Future()
        found.set_running_or_notify_cancel()  # A caller that gives up does not cancel it for the others.
        try:
            threading.Thread(target=_look_up, args=(host, found), daemon=True).start()
        except RuntimeError as error:
            _under_way.pop(host, None)
            found.set_exception(OSError(f"cannot look up {host}: {error}"))
    return await asyncio.wrap_future(found)


def _look_up(host: str, found: Future[list[str]]) -> None:
    try:
        entries = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except Exception as error:
        _under_way.pop(host, None)
        found.set_exception(error)
    else:
        _under_way.pop(host, None)
        found.set_result(list(dict.fromkeys(str(entry[4][0]) for entry in entries)))
