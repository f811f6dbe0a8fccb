"""Reads what a node sends on its socket."""

import itertools
import json
from asyncio import to_thread
from contextlib import suppress


def replies(connection):
    with connection, connection.makefile("rb") as stream, suppress(ConnectionResetError):
        while prefix := stream.read(4):
            yield json.loads(stream.read(int.from_bytes(prefix)))


async def take(events, count):
    return await to_thread(list, itertools.islice(events, count))
