"""The bridge's side towards a controller: its socket, its own place in the events, and what they mean."""

import asyncio
import fcntl
import json
import logging
import os
import socket
import time


class RefusedRequest(ConnectionError):
    """Unlike other failures, it will not pass by itself."""


class Controller:
    """One connection to a controller's socket. docs/controller-io.md defines the messages."""

    def __init__(self, connection, reader, writer):
        self._connection, self._reader, self._writer = connection, reader, writer
        self._turn = asyncio.Lock()

    @classmethod
    async def connect(cls, path):
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(path)
        return cls(connection, *await asyncio.open_unix_connection(sock=connection))

    async def member(self):
        return (await self._ask(request="health"))["member"]

    async def report(self, **fields):
        """Broadcasts the fields as urgent JSON, and returns the id once the controller has it on its disk."""
        answer = await self._ask(request="send", text=json.dumps(fields), urgent=True)
        if answer["event"] != "accepted":
            raise ConnectionError(f"the controller did not accept {fields}: {answer}")
        return answer["id"]

    async def events(self, reader, after=None):
        """With no position, an event that the reader may have had comes as `replayed`."""
        await self._write(request="follow", reader=reader, after=after)
        while True:
            event = await self._read()
            self._connection.send(b"")  # This fails once the controller has gone, or another has the name.
            yield event
            await self._write(request="handled", position=event["position"])

    async def _ask(self, **fields):
        async def exchange():
            async with self._turn:
                await self._write(**fields)
                return await self._read()

        return await asyncio.shield(exchange())  # or a later request would get a cancelled one's answer

    async def _write(self, **fields):
        body = json.dumps(fields).encode()
        self._writer.write(len(body).to_bytes(4, "big") + body)
        await self._writer.drain()

    async def _read(self):
        length = int.from_bytes(await self._reader.readexactly(4), "big")
        message = json.loads(await self._reader.readexactly(length))
        if message["event"] == "error":
            is_final = not (message.get("busy") or message.get("superseded"))
            raise (RefusedRequest if is_final else ConnectionError)(
                f"the controller says: {message['error']}"
            )
        return message


async def follow(path, reader, position):
    """The events after the position. If the controller's folder is new or restored, it refuses that."""
    try:
        async for event in (await Controller.connect(path)).events(reader, position):
            yield event
    except RefusedRequest as error:
        if position is None:
            raise
        logging.warning("going on without the saved position, since %s", error)
        async for event in follow(path, reader, None):
            yield event


class State:
    """The last event that the bridge has taken, and the command that it may have passed on unanswered.

    It also has the ids of the unexpired commands that it has taken, since a controller that has lost its disk
    brings them again. Only one bridge can have the file, so one that was paused cannot act beside
    its successor.
    """

    def __init__(self, path):
        self._path = path
        try:
            self._lock = os.open(f"{path}.lock", os.O_CREAT | os.O_RDWR)
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            saved = json.loads(path.read_text()) if path.exists() else {"position": None, "command": None}
            self.position, self.command = saved["position"], saved["command"]
            self.taken = dict(saved.get("taken", {}))  # each with its expiry
        except BlockingIOError:
            raise SystemExit(f"{path}: another bridge is using it") from None
        except (OSError, ValueError, LookupError, TypeError) as error:
            raise SystemExit(f"{path}: cannot keep the bridge's state there: {error}") from None

    def save(self, position, command=None):
        self.position, self.command = position, command
        self.taken = {id: expires for id, expires in self.taken.items() if expires > time.time()}
        with open(draft := f"{self._path}.new", "w") as file:
            saved = {"position": position, "command": command, "taken": self.taken}
            print(json.dumps(saved), file=file, flush=True)
            os.fsync(file.fileno())
        os.replace(draft, self._path)
        folder = os.open(self._path.parent, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)


class Picture:
    """The indications that the bridge has broadcast, beside those that the group keeps for it."""

    def __init__(self, controller, names):
        self._controller, self._names = controller, names
        self._turn = asyncio.Lock()  # An indication may come back before its id is known.
        self._last, self._on_its_way = {}, {}  # by point: its state and quality, and the id of those
        self._highest, self._ids = {}, {}  # by point: a version with its id, and the id that should have it

    async def indicate(self, name, on, quality):
        async with self._turn:
            self._last[name] = on, quality
            self._ids.pop(name, None)
            self._on_its_way[name] = await self._controller.report(point=name, on=on, quality=quality)

    async def doubt(self, names):
        """Marks the points as `not_topical`, and as `invalid` too if this run has never had their state."""
        for name in names:
            on, quality = self._last.get(name, (False, ["invalid"]))
            if "not_topical" not in quality:
                await self.indicate(name, on, [*quality, "not_topical"])

    async def is_outranked(self, event):
        """Takes an event of the bridge's own member. A controller that has lost its disk may sign too low."""
        name = fields_of(event).get("point")
        if not isinstance(name, str) or name not in self._names:
            return False
        async with self._turn:
            self._highest[name] = max(self._highest.get(name, ()), (event["version"], event["id"]))
            if event["id"] == self._on_its_way.get(name):
                self._ids[name] = self._on_its_way.pop(name)
            return name in self._ids and self._ids[name] != self._highest[name][1]


def fields_of(event):
    """Those of a payload that is a JSON object."""
    try:
        fields = json.loads(event.get("text", ""))
    except (ValueError, RecursionError):
        return {}
    return fields if isinstance(fields, dict) else {}


def command_in(event, commands):
    """The name and state, if the payload is a well-formed command for one of these points. Otherwise None."""
    match fields_of(event):
        case {"command": str(name), "on": bool(on), **rest} if name in commands and not rest:
            return name, on
        case {"command": str(name)} if name in commands:
            logging.warning("not carried out, since it is malformed: %s from %s", name, event.get("origin"))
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
