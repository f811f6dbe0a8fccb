"""One node of a live run: a real controller, a program that logs its deliveries, and the orders it obeys."""

import asyncio
import math
import os
import shutil
import signal
import socket
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from operator import add, lt
from pathlib import Path
from random import Random
from typing import Any, Literal, cast

import msgspec

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Delivery, Event, Missed
from rbfoundry.controller.group import Group
from rbfoundry.controller.keys import Keys, verify
from rbfoundry.controller.sending import Broadcast
from rbfoundry.controller.storage.store import MemoryStore, Store
from rbfoundry.controller.streams.member import Machine
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.live import orders
from rbfoundry.live.drills.wire import MARK, pack
from rbfoundry.live.liar import Liar
from rbfoundry.live.machine import DisturbedMachine, SteeredMachine
from rbfoundry.live.orders import WINDOW, Delivered, Setup, Status, encode, fingerprint
from rbfoundry.system.durable import write_file

LOG, ERRORS, DATA, OLD_DATA = "log.jsonl", "errors.txt", "data", "old-data"

# A node whose clock stands still sends no heartbeats, so no silence may close a connection.
_TIMING = Timing(pace=0, lag=0, redial=0.01)
_LIMITS = Limits(window=WINDOW, silence_seconds=1e9, timing=_TIMING)
_AWAIT_SECONDS = 0.05
_POSE_SECONDS = 10  # a dead node's host keeps its port open


class Actor(Controller):
    """Runs any protocol, proven or not: catching a wrong one is the point.

    Its clock stands still until the run finds everything quiet, and then jumps. So no timeout fires only
    because the machine is busy, and no run waits for one.
    """

    machine: DisturbedMachine

    def __init__(self, setup: Setup, folder: Path, listening: socket.socket) -> None:
        kind = SteeredMachine if setup.values else DisturbedMachine
        self.machine_class = cast(type[Machine], partial(kind, setup=setup))
        certificate = setup.group.certificate
        plans = zip(certificate.keys, setup.bundle.plans(certificate), strict=True)
        self._signers = {key for key, plan in plans if plan.protocol.signed}
        self.surroundings = self.surroundings._replace(monotonic=lambda: self._now, verify=self._verify)
        self._setup, self._names = setup, setup.group.names
        self._now, self._unanswered = 0.0, 0
        self._awaited: tuple[Callable[[], bool], asyncio.Future[None]] | None = None
        super().__init__(
            setup.bundle,
            setup.group,
            setup.keys,
            folder / DATA,
            first_start=setup.disk is None,
            listening=listening,
            limits=_LIMITS,
            on_alarm=lambda text: complain(f"alarm: {text}\n"),
        )

    def _verify(self, key: bytes, purpose: bytes, data: bytes, signature: bytes) -> bool:
        """Unless an origin's protocol is `signed`, a forgery reaches the rules as if it had signed that."""
        return key not in self._signers or verify(key, purpose, data, signature)

    def check_bundle(self, bundle: Bundle, group: Group) -> None:
        """A protocol for two nodes and a Byzantine fault gets a live run, though controllers refuse it."""
        bundle.check(group.certificate)

    def open_store(self, folder: Path) -> Store:
        return super().open_store(folder) if self._setup.keeps_disk else MemoryStore()

    def _run(self, action: Callable[..., object], *arguments: Any) -> None:
        """A frame that waits to be read gives the machine nothing to do, and so no turn."""
        if self._running and action == self.machine.receive and self.machine.puts_off(*arguments):
            return self._stir()
        super()._run(action, *arguments)

    def set_timer(self) -> None:
        if self.machine.deadline <= self._now:
            self.wake()
        self._stir()

    def fail(self, error: Exception) -> None:
        super().fail(error)
        self._stir()

    def start_program(self) -> None:
        """It goes on from the last position that was logged, as one that wants each delivery once does."""
        machine, disk = self.machine, self._setup.disk
        self.links.second_dial_seconds = math.inf
        self.links.split = lambda frame: [frame]  # type: ignore[method-assign]  # The run counts frames.
        self._lines = machine.voting.lines
        self._log = self._resources.enter_context(self.folder.with_name(LOG).open("a+b"))
        self._log.seek(0)
        data = self._log.read()
        self._log.truncate(data.rfind(b"\n") + 1)
        positions = [line.position for line in orders.read_log(data) if isinstance(line, Delivered)]
        self._reader = machine.open_reader(max(positions, default=0) if disk == "current" else None)
        self._lines.append(orders.Started(disk or "current"))

    def _add_delays(self) -> None:
        """Each frame waits here for its link's delay, except the drills', on which timing has no effect."""
        send, channels, setup = self.links.send, self.links.channels, self._setup
        links = dict(zip(setup.group.certificate.keys, setup.links, strict=True))
        under_way: defaultdict[bytes, deque[tuple[Channel | None, bytes]]] = defaultdict(deque)

        def arrive(key: bytes) -> None:
            channel, frame = under_way[key].popleft()
            if channels.get(key) is channel:  # or else it was lost with its connection
                send(key, frame)

        def depart(key: bytes, frame: bytes) -> None:
            if frame[:1] == MARK or not (link := links[key]):
                return send(key, frame)
            under_way[key].append((channels.get(key), frame))
            self._loop.call_later(link.delay / 1000 / setup.speed, arrive, key)

        self.links.send = depart  # type: ignore[method-assign]

    def _on_answer(self, _: Broadcast, answer: str | Exception) -> None:
        if isinstance(answer, Exception) and self._running:
            raise answer
        self._unanswered -= 1

    def _write_log(self) -> None:
        while events := self._reader.read():
            self._lines += map(_line_of, events)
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
                if not any(machine.unread):
                    return
                machine.read()
            case orders.Tick():
                self._now += order.seconds
            case orders.Broadcast():
                await self._until(self._is_at_rest)  # so that these make a batch of their own
                self._unanswered += len(order.payloads)
                for payload in order.payloads:
                    self.offer(self.prepare(payload, False, None, False, self._on_answer))
            case orders.Do("CopyDisk"):
                await self._until(self._is_at_rest)
                self._copy_disk()
            case orders.Disturb():
                machine.reorders = True
                machine.voting.crashers = mask(order.crashers)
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
                await self.reconfigure(self._setup.bundle, order.group, self._setup.keys)
            case orders.Do("AddDelays"):
                self._add_delays()
            case orders.Drills():
                machine.begin_drills(order)
            case orders.Phase():
                machine.enter_phase(order.number)
            case orders.Do("EndDrills"):
                delivered = machine.players.deliver().items()
                self._lines.append(
                    orders.Drilled({at: (pack(zero), pack(one)) for at, (zero, one) in delivered})
                )
            case orders.Listen():
                machine.liar = Liar(machine, order.keys, self._setup.seed)
            case orders.Pose():
                await self._pose(order)
            case orders.Do("Attack") if machine.liar:
                machine.withholds_votes = True
                machine.liar.attack()
                machine.voting.log_faults(*sorted(machine.liar.made))
            case orders.Do("Straddle") if machine.liar:
                machine.liar.straddle_epochs()
                machine.liar.replay_across_streams()
            case orders.Step() if isinstance(machine, SteeredMachine):
                machine.take(order)
        self.wake()

    async def _pose(self, order: orders.Pose) -> None:
        """Connect to one honest node in the name of another, with the only key at hand."""
        group = self._setup.group
        target, keys = group.members[order.target], self._setup.keys
        owner = Owner(Keys(member=self._names[order.posed], secret=keys.secret), group.certificate.group)
        owner.admits = lambda _: True  # type: ignore[method-assign, assignment]
        channel = Channel(owner, target.name)
        with suppress(OSError):
            await asyncio.get_running_loop().create_connection(
                lambda: channel, *split_address(target.address)
            )
            await asyncio.wait_for(channel.greeted.wait(), _POSE_SECONDS)
            if channel.is_open:
                raise RuntimeError(f"{target.name} has let an impostor in")
            self.machine.voting.log_faults("posing")

    def _die(self) -> None:
        """Be killed half way through writing a frame, if it still has a connection."""
        rng, channels = Random(self._setup.seed), list(self.links.channels.values())
        channel = rng.choice(channels) if channels else None
        if channel and channel.transport is not None and not channel.transport.is_closing():
            sealed = channel.seal(encode([]))
            with suppress(OSError):  # its peer has just cut it off
                descriptor = channel.transport.get_extra_info("socket").fileno()
                os.write(descriptor, sealed[: rng.randrange(1, len(sealed))])
                self.machine.voting.log_faults("kill in mid-send")
        self.machine.voting.log_faults("kill")
        self._write_log()
        self._lines.append(orders.Died())
        self._write_log()
        os.kill(os.getpid(), signal.SIGKILL)

    async def _await(self, order: orders.Await) -> None:
        def has_all() -> bool:
            arrived = map(add, self.machine.received, map(len, self.machine.unread))
            return not any(map(lt, arrived, order.frames)) and self._connected() == order.peers

        if has_all():
            return
        try:
            async with asyncio.timeout(_AWAIT_SECONDS):
                await self._until(has_all)
        except TimeoutError:
            for node in ranks(self._connected() & ~order.peers):  # a machine that lost power closed nothing
                self.links.drop(self._names[node])

    def _connected(self) -> int:
        return mask(map(self._setup.group.certificate.index.__getitem__, self.links.channels))

    async def _until(self, holds: Callable[[], bool]) -> None:
        """It is tested after each turn. To wake this task for that would cost another round of the loop."""
        while not holds():
            self._check_running()
            self._awaited = holds, self._loop.create_future()
            try:
                await self._awaited[1]
            finally:
                self._awaited = None
        self._check_running()

    def _stir(self) -> None:
        if self._awaited is not None:
            holds, future = self._awaited
            if not future.done() and (holds() or not self._running):
                future.set_result(None)

    def _is_at_rest(self) -> bool:
        return not (self._turn_due or self._syncing)

    async def status(self) -> Status:
        await self._until(self._is_at_rest)
        machine = self.machine
        self._write_log()
        return Status(
            connected=self._connected(),
            sent=machine.sent,
            received=machine.received,
            reconnections=machine.reconnections,
            midway=bool(self._unanswered) or machine.midway,
            votes=machine.votes,
            prices=machine.prices,
        )


def _line_of(event: Event) -> Delivered:
    if isinstance(event, Missed):
        return Delivered(event.position, event.origin or "", "", "", "missed")
    kind: Literal["delivery", "late", "replayed"]
    kind = "replayed" if not isinstance(event, Delivery) else "late" if event.late else "delivery"
    return Delivered(event.position, event.origin, event.id, fingerprint(event.payload), kind, event.version)


def _copy_durably(source: str, target: str) -> None:
    write_file(Path(target), Path(source).read_bytes())


def complain(text: str) -> None:
    os.write(2, text.encode(errors="replace"))
