"""One node of a live run: a real controller, a program that logs its deliveries, and the orders it obeys."""

import asyncio
import gc
import hmac
import os
import shutil
import signal
import socket
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from operator import lt
from pathlib import Path
from random import Random
from typing import Literal, cast

import msgspec
import uvloop
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.channel import Channel, Owner, framed
from rbfoundry.controller.config import Config, Limits, Timing
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Event, Missed, Replayed
from rbfoundry.controller.group import Group, Keys, split_address
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.store import MemoryStore, Store
from rbfoundry.controller.machine.wire import encode
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.live import orders
from rbfoundry.live.drills.wire import pack
from rbfoundry.live.faults import DisturbedMachine
from rbfoundry.live.liar import Liar
from rbfoundry.live.orders import WINDOW, Delivered, Reply, Setup, Status, fingerprint
from rbfoundry.live.steering import Refused, SteeredMachine
from rbfoundry.system.durable import write_file

LOG, ERRORS, DATA, OLD_DATA = "log.jsonl", "errors.txt", "data", "old-data"

# The quotas are small enough for a short flood to fill. A node whose clock stands still sends no heartbeats.
_LIMITS = Limits(window=WINDOW, slots=32, vote_bytes=16 << 10, silence_seconds=30, timing=Timing(redial=0.01))
_AWAIT_SECONDS = 0.05

_decode_setup = msgspec.msgpack.Decoder(Setup).decode
_decode_orders = msgspec.msgpack.Decoder(list[orders.Order]).decode


class Actor(Controller):
    """Runs any protocol, proven or not: catching a wrong one is the point."""

    machine: DisturbedMachine

    def __init__(self, setup: Setup, folder: Path, listening: socket.socket) -> None:
        later = Config(setup.protocol, setup.moved.group, setup.moved.keys, _LIMITS) if setup.moved else None
        kind = SteeredMachine if setup.steered else DisturbedMachine
        self.machine_class = cast(type[Machine], partial(kind, later=later))
        self._epoch = setup.group.epoch  # that all are known to have
        self._setup, self._names = setup, setup.group.names
        self._bundle = Bundle("", len(self._names), ())
        self._read_up_to = 0
        self._unsent: list[bytes] = []
        self._ordered = asyncio.Event()
        self._awaited: tuple[Callable[[], bool], asyncio.Future[None]] | None = None
        super().__init__(
            self._bundle,
            setup.group,
            setup.keys,
            folder / DATA,
            first_start=setup.disk is None,
            listening=listening,
            limits=_LIMITS,
            on_alarm=lambda text: _complain(f"alarm: {text}\n"),
        )

    def configure(self, bundle: Bundle, group: Group, keys: Keys) -> Config:
        return Config(self._setup.protocol, group, keys, _LIMITS)

    def open_store(self, folder: Path) -> Store:
        return super().open_store(folder) if self._setup.keeps_disk else MemoryStore()

    def start_program(self, tasks: asyncio.TaskGroup) -> None:
        """It goes on from the last position that was logged, as one that wants each delivery once does."""
        machine, disk = self.machine, self._setup.disk
        machine.prepare(self._setup.seed, self._stir)
        self._lines = machine.voting.lines
        machine.withholds_votes = self._setup.liar and self._setup.steered
        self._log = self._resources.enter_context(self.folder.with_name(LOG).open("a+b"))
        self._log.seek(0)
        data = self._log.read()
        self._log.truncate(data.rfind(b"\n") + 1)
        positions = [line.position for line in orders.read_log(data) if isinstance(line, Delivered)]
        after = max(positions, default=0) if disk in (None, "current") else None
        self._read_up_to = machine.bookmark.handled if after is None else machine.bookmark.entry(after)
        self._lines.append(orders.Started(disk or "current"))
        tasks.create_task(self._log_deliveries(after))
        tasks.create_task(self._send_broadcasts())

    async def _log_deliveries(self, after: int | None) -> None:
        async for event in self.deliveries(after):
            self._lines.append(_line_of(event))
            self._read_up_to = self.machine.bookmark.entry(event.position)
            self._stir()

    async def _send_broadcasts(self) -> None:
        while await self._ordered.wait():
            while self._unsent:
                await self.submit(self._unsent[0])
                del self._unsent[0]
            self._ordered.clear()

    def _write_log(self) -> None:
        if self._lines:
            self._log.write(msgspec.json.Encoder().encode_lines(self._lines))
            self._log.flush()
            self._lines.clear()

    def _copy_disk(self) -> None:
        """The copy must survive a power loss, and so must the log of what the copy counts as handled."""
        self._write_log()
        os.fdatasync(self._log.fileno())
        shutil.copytree(self.folder, self.folder.with_name(OLD_DATA), copy_function=_copy_durably)

    async def obey(self, order: orders.Order) -> None:
        machine = self.machine
        match order:
            case orders.Await():
                await self._await(order)
                return
            case orders.Tick():
                machine.move_clock(order.seconds)
            case orders.Broadcast():
                self._unsent += order.payloads
                self._ordered.set()
            case orders.Do("CopyDisk"):
                await self._until(self._is_at_rest)
                self._copy_disk()
            case orders.Disturb():
                machine.reorders = True
                machine.voting.crashers = tuple(self._names[node] for node in order.crashers)
            case orders.Do("Die"):
                await self._until(self._is_at_rest)
                self._die()
            case orders.Park():
                machine.park(order)
            case orders.Cut():
                self.links.blocked = {self._names[peer] for peer in order.peers}
                for name in self.links.blocked:
                    self.links.drop(name)
            case orders.Reconfigure():
                await self.reconfigure(self._bundle, order.group, order.keys)
                self._epoch = order.group.epoch
            case orders.Drills():
                machine.begin_drills(order)
            case orders.Phase():
                machine.enter_phase(order.number)
            case orders.Do("EndDrills"):
                self._lines.append(orders.Drilled(*map(pack, machine.end_drills())))
            case orders.Listen():
                machine.liar = Liar(machine, order.keys, self._setup.seed)
            case orders.Pose():
                await self._pose(order)
            case orders.Do("Attack") if machine.liar:
                machine.withholds_votes = True
                machine.liar.attack()
            case orders.Do("Straddle") if machine.liar:
                machine.liar.straddle_epochs()
            case orders.Step() if isinstance(machine, SteeredMachine):
                machine.take(order, lies=self._setup.liar)
        machine.unflushed = True
        self.wake()

    async def _pose(self, order: orders.Pose) -> None:
        """Connect to one honest node in the name of another, with the only key at hand."""
        config = self.machine.epochs.open[0].config
        target = config.group.members[order.target]
        channel = Channel(
            Owner(config.keys.pairs[target.name]), self._names[order.posed], config.digest, target.name
        )
        with suppress(OSError):
            await asyncio.get_running_loop().create_connection(
                lambda: channel, *split_address(target.address)
            )
            await channel.greeted.wait()
            if channel.is_open:
                raise RuntimeError(f"{target.name} has let an impostor in")

    def _die(self) -> None:
        """Be killed half way through writing a frame."""
        self._write_log()
        rng = Random(self._setup.seed)
        try:
            channel = rng.choice(list(self.links.channels.values()))
            sealed = channel.seal(encode([]))
            if channel.transport is not None:
                descriptor = channel.transport.get_extra_info("socket").fileno()
                os.write(descriptor, sealed[: rng.randrange(1, len(sealed))])
        finally:
            os.kill(os.getpid(), signal.SIGKILL)

    async def _await(self, order: orders.Await) -> None:
        def has_all() -> bool:
            return not any(map(lt, self.machine.received, order.frames)) and self._connected() == order.peers

        if has_all():
            return
        try:
            async with asyncio.timeout(_AWAIT_SECONDS):
                await self._until(has_all)
        except TimeoutError:
            for node in ranks(self._connected() & ~order.peers):  # a machine that lost power closed nothing
                self.links.drop(self._names[node])

    def _connected(self) -> int:
        """A connection under older keys is about to be replaced."""
        peers = self.machine.peers.connected()
        return mask(self._names.index(peer.name) for peer in peers if peer.epoch >= self._epoch)

    async def _until(self, holds: Callable[[], bool]) -> None:
        """It is tested after each flush. To wake this task for that would cost another turn of the loop."""
        while not holds():
            self._awaited = holds, self._loop.create_future()
            try:
                await self._awaited[1]
            finally:
                self._awaited = None

    def _stir(self) -> None:
        if self._awaited is not None:
            holds, future = self._awaited
            if not future.done() and holds():
                future.set_result(None)

    def _is_at_rest(self) -> bool:
        """Whether this node and its program have done all that they can."""
        machine = self.machine
        return not (
            machine.unflushed
            or machine.syncing
            or (machine.bookmark.ready and self._read_up_to < machine.log.durable)
            or (self._unsent and machine.has_room())
        )

    async def status(self) -> Status:
        await self._until(self._is_at_rest)
        self._write_log()
        machine = self.machine
        status = Status(
            connected=self._connected(),
            sent=machine.sent,
            received=machine.received,
            reconnections=machine.reconnections,
            wants_tick=machine.wants_tick,
            midway=bool(self._unsent) or machine.midway,
            votes=machine.voting.messages_received,
        )
        if isinstance(machine, SteeredMachine):
            status.stream, status.value = machine.voting.proposed
        return status


def _line_of(event: Event) -> Delivered:
    if isinstance(event, Missed):
        return Delivered(event.position, event.origin or "", "", "", "missed")
    kind: Literal["delivery", "late", "replayed"]
    kind = "replayed" if isinstance(event, Replayed) else "late" if event.late else "delivery"
    return Delivered(event.position, event.origin, event.id, fingerprint(event.payload), kind, event.version)


def _copy_durably(source: str, target: str) -> None:
    write_file(Path(target), Path(source).read_bytes())


def _complain(text: str) -> None:
    os.write(2, text.encode(errors="replace"))


async def act(folder: Path, control: socket.socket, listening: socket.socket) -> None:
    """Read the setup, then obey orders until the host goes away."""
    reader, writer = await asyncio.open_unix_connection(sock=control)
    setup = _decode_setup(await orders.read_framed(reader))
    if setup.disk in ("old", "empty"):
        shutil.rmtree(folder / DATA, ignore_errors=True)
    if setup.disk == "old" and (folder / OLD_DATA).exists():
        (folder / OLD_DATA).rename(folder / DATA)
    async with Actor(setup, folder, listening) as actor, asyncio.TaskGroup() as tasks:
        actor.start_program(tasks)
        writer.write(framed(encode(Reply())))
        while True:
            try:
                for order in _decode_orders(await orders.read_framed(reader)):
                    await actor.obey(order)
                reply = Reply(encode(await actor.status()))
            except Refused as error:
                reply = Reply(error=str(error))
            except ConnectionError:
                os._exit(0)
            writer.write(framed(encode(reply)))


def warm_up() -> None:
    """Each library sets itself up once, before the nodes are forked."""
    AESGCM(hmac.digest(b"", b"", "sha256")).encrypt(bytes(12), b"", None)
    "".encode("idna")
    split_address("127.0.0.1:1")  # compiles its patterns


def be_node(folder: Path, control: int, listening: int) -> None:
    try:
        errors = os.open(folder / ERRORS, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    except FileNotFoundError:
        return  # its run was cancelled while it was being started
    os.dup2(errors, 1)
    os.dup2(errors, 2)
    gc.disable()  # the process lives for a few hundred frames
    try:
        # The host sees the end only when `control` itself closes, which is after any traceback is written.
        uvloop.run(act(folder, socket.socket(fileno=os.dup(control)), socket.socket(fileno=listening)))
    except BaseException as error:
        with suppress(OSError):
            _complain(traceback.format_exc())
        _report_failure(socket.socket(fileno=os.dup(control)), error)


def _report_failure(control: socket.socket, error: BaseException) -> None:
    """The traceback may have met a full disk, and an end with no word would pass for an injected crash."""
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    with suppress(OSError):
        control.setblocking(True)
        control.sendall(framed(encode(Reply(error=repr(error), failed=True))))
        while control.recv(1 << 16):  # until the host has read it, and ends this process
            pass
