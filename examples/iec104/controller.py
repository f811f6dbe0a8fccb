"""The bridge's side towards a controller: its socket, and which events may become commands."""

import asyncio
import json


class Controller:
    """One connection to a controller's socket. docs/controller-io.md defines the messages."""

    def __init__(self, reader, writer):
        self._reader, self._writer = reader, writer

    @classmethod
    async def connect(cls, path):
        return cls(*await asyncio.open_unix_connection(path))

    async def report(self, **fields):
        """Broadcasts the fields as urgent JSON, and returns once the controller has that on its disk."""
        await self._write(request="send", text=json.dumps(fields), urgent=True)
        if (answer := await self._read())["event"] != "accepted":
            raise ConnectionError(f"the controller did not accept {fields}: {answer}")

    async def events(self, reader):
        """The controller saves this reader's position. An unfinished event comes again as `replayed`."""
        await self._write(request="follow", reader=reader)
        while True:
            yield (event := await self._read())
            await self._write(request="handled", position=event["position"])

    async def _write(self, **fields):
        body = json.dumps(fields).encode()
        self._writer.write(len(body).to_bytes(4, "big") + body)
        await self._writer.drain()

    async def _read(self):
        length = int.from_bytes(await self._reader.readexactly(4), "big")
        message = json.loads(await self._reader.readexactly(length))
        if message["event"] == "error":
            raise ConnectionError(f"the controller says: {message['error']}")
        return message


def command_in(event, commands):
    """The name and state, if the payload is a well-formed command for one of these points. Otherwise None."""
    try:
        match json.loads(event.get("text", "")):
            case {"command": str(name), "on": bool(on), **rest} if name in commands and not rest:
                return name, on
    except (ValueError, RecursionError):
        pass
    return None


def objection(event, origins, now):
    """Why a command must not be carried out, or None if it may be."""
    if event["origin"] not in origins:
        return "its origin may not operate this point"
    if event["event"] != "delivery":
        return f"it is {event['event']}"
    if event["late"]:
        return "it is late"
    if event.get("expires") is None:
        return "it has no expiry"
    if event["expires"] <= now:  # It may have waited in the socket.
        return "it is expired"
    return None
