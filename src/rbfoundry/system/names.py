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

_HEAD_START_SECONDS = 0.25

_under_way: dict[str, Future[list[str]]] = {}
os.register_at_fork(after_in_child=_under_way.clear)


async def connect(host: str, attempt: Callable[[str], Awaitable[Connection]]) -> Connection:
    """Make `attempt` with each of the host's addresses, until one works. Raises OSError or UnicodeError.

    A silent address does not hold up the next (RFC 8305). An attempt must clean up when it is cancelled.
    """
    untried = list(await _addresses(host))
    if len(untried) == 1:
        return await attempt(untried[0])
    running: set[asyncio.Task[Connection]] = set()

    async def race(address: str) -> Connection:
        connection = await attempt(address)
        for other in running - {asyncio.current_task()}:  # at once, so that only one can connect
            other.cancel()
        return connection

    try:
        while True:
            if untried:
                running.add(asyncio.create_task(race(untried.pop(0))))
            patience = _HEAD_START_SECONDS if untried else None
            done, running = await asyncio.wait(running, timeout=patience, return_when=asyncio.FIRST_COMPLETED)
            errors = {task: task.exception() for task in done if not task.cancelled()}
            for task, error in sorted(errors.items(), key=lambda each: each[1] is not None):
                was_reached = isinstance(error, ssl.SSLError) or not isinstance(error, OSError)
                if was_reached or not (untried or running):
                    return task.result()
    finally:
        for task in running:
            task.cancel()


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
