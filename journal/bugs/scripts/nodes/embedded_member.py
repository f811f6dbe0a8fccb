"""A program that embeds a controller through the documented calls alone, and serves them as a node does."""

import argparse
import asyncio
import contextlib
import json
import signal
import sys
from pathlib import Path

import msgspec

from rbfoundry.controller.config import Limits
from rbfoundry.core.errors import InputError
from rbfoundry.live import Controller, ControllerStopped, Group, Keys, NotConfirmed, Removed, load_bundle

parser = argparse.ArgumentParser()
for name in "bundle", "group", "--keys", "--data", "--socket":
    parser.add_argument(name, type=Path)
for name in "--no-pipes", "--first-start":
    parser.add_argument(name, action="store_true")
parser.add_argument("--listen")
parser.add_argument("--history", type=int, default=1024)
options = parser.parse_args()


def load():
    group = Group.load(options.group)
    return load_bundle(options.bundle, group), group, Keys.load(options.keys)


async def serve(node, reader, writer):
    def reply(event=None, /, **fields):
        if event:
            fields = msgspec.structs.asdict(event) | {"event": type(event).__name__.lower()}
            if "payload" in fields:
                fields["text"] = fields.pop("payload").decode(errors="replace")
        data = json.dumps(fields).encode()
        if not writer.is_closing():
            writer.write(len(data).to_bytes(4) + data)

    async def send(line, request):
        with contextlib.suppress(ControllerStopped):
            marks = {key: request[key] for key in ("urgent", "expires_in", "confirm") if key in request}
            try:
                sent = await node.broadcast(request["text"].encode(), **marks)
            except InputError as error:
                return reply(event="refused", line=line, error=str(error))
            reply(event="accepted", line=line, id=sent)
            await confirmed(sent)

    async def confirmed(sent):
        try:
            await node.confirmed(sent)
            reply(event="confirmed", id=sent)
        except InputError as error:
            reply(
                event="unconfirmed" if isinstance(error, NotConfirmed) else "unknown",
                id=sent,
                error=str(error),
            )
        except ControllerStopped:
            pass

    async def follow(after):
        try:
            async for event in node.deliveries(after=after):
                reply(event)
                await writer.drain()
        except InputError as error:
            reply(event="error", error=str(error))
        except (ControllerStopped, ConnectionError):
            pass

    tasks, line = set(), 0
    with contextlib.suppress(EOFError, OSError, ControllerStopped, asyncio.CancelledError):
        while True:
            request = json.loads(await reader.readexactly(int.from_bytes(await reader.readexactly(4))))
            match request["request"]:
                case "send":
                    job = send(line := line + 1, request)
                case "follow":
                    job = follow(request.get("after"))
                case "confirmed":
                    job = confirmed(request["id"])
                case _:
                    reply(node.health())
                    continue
            tasks.add(task := asyncio.create_task(job))
            task.add_done_callback(tasks.discard)
    for task in tasks:
        task.cancel()
    writer.close()


async def main():
    loop, reload = asyncio.get_running_loop(), asyncio.Event()
    loop.add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    loop.add_signal_handler(signal.SIGHUP, reload.set)
    more = {"first_start": options.first_start, "listening": options.listen}
    async with Controller(
        *load(), options.data, limits=Limits(history_bytes=options.history << 20), **more
    ) as node:
        await asyncio.start_unix_server(lambda *ends: serve(node, *ends), options.socket)
        while node.health():
            await asyncio.sleep(0.1)
            if reload.is_set():
                reload.clear()
                try:
                    await node.reconfigure(*load())
                except InputError as error:
                    print(error, file=sys.stderr)


try:
    asyncio.run(main())
except asyncio.CancelledError:
    pass
except (ControllerStopped, InputError) as error:
    print(error, file=sys.stderr)
    sys.exit(3 if isinstance(error, Removed) else 2 if isinstance(error, InputError) else 1)
