"""One node of a live run: a real controller, a program that logs its deliveries, and the orders it obeys."""

import asyncio
import gc
import hmac
import os
import shutil
import socket
import sys
import traceback
from pathlib import Path
from typing import Literal

import msgspec
import uvloop
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.channel import framed
from rbfoundry.controller.config import Config
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Event, Missed, Replayed
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.scratch import Scratch
from rbfoundry.controller.wire import encode
from rbfoundry.core.protocol import mask
from rbfoundry.language.parse import parse
from rbfoundry.live import orders
from rbfoundry.live.drills.wire import pack
from rbfoundry.live.faults import DisturbedRuntime
from rbfoundry.live.liar import LyingRuntime
from rbfoundry.live.orders import Delivered, Line, Reply, Setup, Status, fingerprint
from rbfoundry.live.steering import Refused, SteeredRuntime

LOG, ERRORS, DATA, OLD_DATA = "log.jsonl", "errors.txt", "data", "old-data"


class Actor(Controller):
    """Runs any protocol, proven or not: catching a wrong one is the point."""

    _runtime: DisturbedRuntime

    def __init__(self, setup: Setup, folder: Path, listening: socket.socket) -> None:
        self._setup = setup
        self._log = (folder / LOG).open("a+b", buffering=0)
        self._lines: list[Line] = []
        self._idle_at = -1  # the durable position when the program last had nothing to read
        bundle = Bundle(setup.source, len(setup.group.members), ())
        super().__init__(
            bundle,
            setup.group,
            setup.keys,
            folder / DATA,
            first_start=setup.first_start,
            listening=listening,
            on_alarm=lambda text: print("alarm:", text, file=sys.__stderr__, flush=True),
        )

    def _configure(self, bundle: Bundle, group: Group, keys: Keys) -> Config:
        return Config(parse(bundle.source, group.models[0]), group, keys, self._limits)

    def _make_runtime(self, config: Config, scratch: Scratch) -> DisturbedRuntime:
        setup = self._setup
        kind = LyingRuntime if setup.liar else SteeredRuntime if setup.steered else DisturbedRuntime
        runtime = kind(config, self._history, scratch, self._lives, self)
        runtime.prepare(setup.seed)
        if isinstance(runtime, LyingRuntime):
            runtime.deaf = setup.steered
        runtime.record, runtime.before_death = self._record, self._write_log
        return runtime

    def _record(self, line: Line) -> None:
        if not self._lines:
            asyncio.get_running_loop().call_soon(self._write_log)
        self._lines.append(line)

    def _write_log(self) -> None:
        if self._lines:
            self._log.write(msgspec.json.Encoder().encode_lines(self._lines))
            self._lines.clear()
            if self._setup.sync_log:
                os.fsync(self._log.fileno())

    async def log_deliveries(self) -> None:
        """Go on from the last position that was logged, as a program that wants each delivery once does."""
        self._log.seek(0)
        data = self._log.read()
        self._log.truncate(data.rfind(b"\n") + 1)
        positions = [line.position for line in orders.read_log(data) if isinstance(line, Delivered)]
        after = max(positions, default=0) if self._setup.disk == "current" else None
        self._idle_at = self._bookmark.handled if after is None else after
        self._record(orders.Started(self._setup.disk))
        async for event in self.deliveries(after):
            self._record(_line_of(event))

    def _read(self, position: int) -> tuple[list[Event], int]:
        events, self._idle_at = super()._read(position)
        return events, self._idle_at

    async def obey(self, order: orders.Order) -> Status:
        runtime = self._runtime
        if isinstance(order, orders.Broadcast):
            await asyncio.gather(*[await self.submit(payload) for payload in order.payloads])
        elif isinstance(order, orders.Disturb):
            runtime.disturb(order)
        elif isinstance(order, orders.Park):
            runtime.park(order)
        elif isinstance(order, orders.Cut):
            runtime.cut(order)
        elif isinstance(order, orders.Drills):
            runtime.begin_drills(order)
        elif isinstance(order, orders.Phase):
            runtime.enter_phase(order.number)
        elif isinstance(order, orders.EndDrills):
            self._record(orders.Drilled(*map(pack, runtime.player.deliver())))
        elif isinstance(order, orders.Attack) and isinstance(runtime, LyingRuntime):
            runtime.attack(order)
        elif isinstance(order, orders.Step) and isinstance(runtime, LyingRuntime):
            runtime.say(order.stream, 0, order.kind, order.value, order.nodes)
        elif isinstance(order, orders.Step) and isinstance(runtime, SteeredRuntime):
            await runtime.engine.take(order)
            runtime.flush_soon()
        return self._status()

    def _status(self) -> Status:
        runtime, links = self._runtime, self._runtime.links.by_peer
        status = Status(
            busy=runtime.busy or bool(self._lines) or self._idle_at < self._durable,
            connected=mask(runtime.links.connected()),
            unacknowledged=mask(peer for peer, link in links.items() if link.outbox.backlog_bytes),
            frames=sum(link.received + link.outbox.last for link in links.values()),
            health=self.health(),
        )
        if isinstance(runtime, SteeredRuntime):
            status.stream, status.value = runtime.engine.stream, runtime.engine.value
        return status


def _line_of(event: Event) -> Delivered:
    if isinstance(event, Missed):
        return Delivered(event.position, event.origin or "", "", "", "missed")
    kind: Literal["delivery", "late", "replayed"]
    kind = "replayed" if isinstance(event, Replayed) else "late" if event.late else "delivery"
    return Delivered(event.position, event.origin, event.id, fingerprint(event.payload), kind)


async def act(folder: Path, control: socket.socket, listening: socket.socket) -> None:
    """Read the setup, then obey orders until the host goes away."""
    reader, writer = await asyncio.open_unix_connection(sock=control)
    setup = msgspec.msgpack.decode(await orders.read_framed(reader), type=Setup)
    if setup.disk != "current":
        shutil.rmtree(folder / DATA, ignore_errors=True)
    if setup.disk == "old" and (folder / OLD_DATA).exists():
        (folder / OLD_DATA).rename(folder / DATA)
    decode = msgspec.msgpack.Decoder(orders.Order).decode
    async with Actor(setup, folder, listening) as actor, asyncio.TaskGroup() as tasks:
        tasks.create_task(actor.log_deliveries())
        writer.write(framed(encode(Reply())))
        while True:
            try:
                reply = Reply(encode(await actor.obey(decode(await orders.read_framed(reader)))))
            except Refused as error:
                reply = Reply(error=str(error))
            except ConnectionError:
                os._exit(0)
            writer.write(framed(encode(reply)))


def warm_up() -> None:
    """Each library sets itself up once, before the nodes are forked."""
    AESGCM(hmac.digest(b"", b"", "sha256")).encrypt(bytes(12), b"", None)
    "".encode("idna")


def be_node(folder: Path, control: int, listening: int) -> None:
    try:
        errors = os.open(folder / ERRORS, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    except FileNotFoundError:
        return  # its run was cancelled while it was being started
    os.dup2(errors, 1)
    os.dup2(errors, 2)
    gc.set_threshold(50_000)
    try:
        # The host sees the end only when `control` itself closes, which is after any traceback is written.
        uvloop.run(act(folder, socket.socket(fileno=os.dup(control)), socket.socket(fileno=listening)))
    except BaseException:
        os.write(errors, traceback.format_exc().encode(errors="replace"))
