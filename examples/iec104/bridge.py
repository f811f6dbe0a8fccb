"""Bridges an IEC 60870-5-104 outstation to a controller. README.md says what it does and does not promise.

It uses hat-drivers, which is under the Apache License 2.0 and is no part of rbfoundry.
"""

import argparse
import asyncio
import logging
import signal
import time
import tomllib
from contextlib import suppress
from pathlib import Path

from controller import Controller, Picture, State, command_in, follow, objection
from hat.drivers import iec104, net

STATION = 20  # the qualifier of a general interrogation
ORIGINATOR = 0
ACTIVATION = iec104.CommandReqCause.ACTIVATION
CONFIRMATION = iec104.CommandResCause.ACTIVATION_CONFIRMATION
TERMINATION = iec104.CommandResCause.ACTIVATION_TERMINATION
DEACTIVATION = iec104.CommandResCause.DEACTIVATION_CONFIRMATION
COMMAND_SECONDS, INTERROGATION_SECONDS = 15, 60  # for the outstation's answers
PAUSE_SECONDS = 1  # between two interrogations, two attempts to connect, and two saves without a command


class Bridge:
    def __init__(self, points, controller, state):
        self.points, self.controller, self.state = points, controller, state
        self.picture = Picture(controller, points["indications"])
        self.indications = {address: name for name, address in points["indications"].items()}
        self.commands = {point["address"]: name for name, point in points["commands"].items()}
        self.must_interrogate, self.interrogated = asyncio.Event(), asyncio.Event()
        self.unheard = set()  # the points that the running interrogation has yet to bring
        self.awaited, self.answered = None, asyncio.Event()  # the command that has been passed on
        self.running = set()  # commands that are confirmed, and have not been terminated

    async def run(self, address, events):
        """Whatever ends it, the group is told that its picture is no longer kept up."""
        await self.give_up_command()
        try:
            async with await self.connect(address) as rtu, asyncio.TaskGroup() as tasks:
                for job in self.listen(rtu), self.interrogate(rtu), self.operate(rtu, events):
                    tasks.create_task(job)
        finally:
            with suppress(ConnectionError, EOFError):
                await self.picture.doubt(self.indications.values())
                await self.give_up_command()

    async def connect(self, address):
        while True:
            try:
                return await iec104.connect(address)
            except OSError as error:
                logging.warning("cannot reach the outstation: %s", error)
            await self.picture.doubt(self.indications.values())
            await self.controller.member()  # which fails if the controller has gone
            await asyncio.sleep(PAUSE_SECONDS)

    async def listen(self, rtu):
        while True:
            try:
                messages = await rtu.receive()
            except ConnectionError:
                raise
            except Exception as error:  # The library decodes only some of the standard's types.
                logging.warning("skipped a message that cannot be decoded: %r", error)
                continue
            for message in messages:
                if not message.is_test and message.asdu_address == self.points["common_address"]:
                    await self.take(message)

    async def take(self, message):
        match message:
            case iec104.DataMsg(io_address=address, data=iec104.SingleData(value, quality)):
                if (name := self.indications.get(address)) is not None:
                    self.unheard.discard(name)
                    flags = [flag for flag, is_set in quality._asdict().items() if is_set]
                    await self.picture.indicate(name, bool(value.value), flags)
            case iec104.InitializationMsg():  # It reports no change for what has moved meanwhile.
                await self.picture.doubt(self.indications.values())
                self.must_interrogate.set()
                self.interrogated.set()
            case iec104.InterrogationMsg(originator_address=originator, request=request, cause=cause):
                is_refused = message.is_negative_confirm or cause not in (CONFIRMATION, TERMINATION)
                if (originator, request) == (ORIGINATOR, STATION) and (is_refused or cause is TERMINATION):
                    await self.end_interrogation("was refused" if is_refused else None)
            case iec104.CommandMsg(io_address=address, command=iec104.SingleCommand(value, select=False)):
                if message.originator_address == ORIGINATOR and message.cause is not DEACTIVATION:
                    await self.take_answer(self.commands.get(address), bool(value.value), message)

    async def interrogate(self, rtu):
        request = iec104.InterrogationMsg(
            False, ORIGINATOR, self.points["common_address"], STATION, False, ACTIVATION
        )
        while True:
            self.must_interrogate.clear()
            self.interrogated.clear()
            self.unheard = set(self.indications.values())
            await rtu.send([request])
            try:
                await asyncio.wait_for(self.interrogated.wait(), INTERROGATION_SECONDS)
            except TimeoutError:
                await self.end_interrogation("did not end")
            await self.must_interrogate.wait()
            await asyncio.sleep(PAUSE_SECONDS)

    async def end_interrogation(self, failure):
        for name in sorted(self.unheard):
            logging.warning("the interrogation %s: no state of %s", failure or "has ended", name)
            if name in self.unheard:  # Its state may come while another is marked.
                await self.picture.doubt([name])
        if failure:
            self.must_interrogate.set()
        self.interrogated.set()

    async def operate(self, rtu, events):
        """Passes commands on one at a time, so that none can wait in a queue after its expiry was checked."""
        member, save_at = await self.controller.member(), 0
        async for event in events:
            if event["event"] == "missed":
                logging.warning("missed at least %d broadcasts", event["count"])
            elif command := command_in(event, self.points["commands"]):
                await self.carry_out(rtu, event, *command)
            elif event["origin"] == member and await self.picture.is_outranked(event):
                self.must_interrogate.set()
            if time.monotonic() >= save_at:
                self.state.save(event["position"])
                save_at = time.monotonic() + PAUSE_SECONDS

    async def carry_out(self, rtu, event, name, on):
        if event["id"] in self.state.taken:
            return
        point = self.points["commands"][name]
        if objection(event | {"event": "delivery", "late": False}, point["origins"], time.time()) is None:
            self.state.taken[event["id"]] = event["expires"]
            self.state.save(event["position"], [name, on])  # From here on, its sender is owed an answer.
        if why := objection(event, point["origins"], time.time()):
            logging.warning("not carried out, since %s: %s on=%s from %s", why, name, on, event["origin"])
            await self.give_up_command()
            return
        message = iec104.CommandMsg(
            is_test=False,
            originator_address=ORIGINATOR,
            asdu_address=self.points["common_address"],
            io_address=point["address"],
            command=iec104.SingleCommand(iec104.SingleValue(on), select=False, qualifier=0),
            is_negative_confirm=False,
            time=None,
            cause=ACTIVATION,
        )
        self.answered.clear()
        self.awaited = name, on
        await rtu.send([message])
        try:
            await asyncio.wait_for(self.answered.wait(), COMMAND_SECONDS)
        except TimeoutError:  # On this connection, a late answer could pass for the next command's.
            raise ConnectionError(f"the outstation has not answered the command for {name}") from None

    async def take_answer(self, name, on, message):
        """The outstation also answers other stations, and it may fail after it has confirmed."""
        if message.cause is TERMINATION and (name, on) in self.running:
            self.running.remove((name, on))
            if message.is_negative_confirm:
                await self.controller.report(answer=name, on=on, accepted=False)
        elif (name, on) == self.awaited and (message.cause is not TERMINATION or message.is_negative_confirm):
            accepted, self.awaited = message.cause is CONFIRMATION and not message.is_negative_confirm, None
            if accepted:
                self.running.add((name, on))
            await self.controller.report(answer=name, on=on, accepted=accepted)
            self.state.save(self.state.position)
            self.answered.set()

    async def give_up_command(self):
        if self.state.command:
            name, on = self.state.command
            await self.controller.report(answer=name, on=on, accepted=None)
            self.state.save(self.state.position)


def read_points(path):
    def need(condition, expected):
        if not condition:
            raise SystemExit(f"{path}: expected {expected}")

    try:
        points = {"indications": {}, "commands": {}} | tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise SystemExit(f"{path}: {error}") from None
    station, indications, commands = points.get("common_address"), points["indications"], points["commands"]
    need(type(station) is int and 0 < station < 0xFFFF, "a common_address from 1 to 65,534")
    need(len(points) == 3, "only common_address, [indications] and [commands]")
    need(
        isinstance(indications, dict) and isinstance(commands, dict), "[indications] and [commands] as tables"
    )
    for name, point in commands.items():
        origins = point.get("origins") if isinstance(point, dict) else None
        is_list = isinstance(origins, list) and all(isinstance(origin, str) for origin in origins)
        need(is_list, f"a list of origins for the command {name}")
    for addresses in indications, {name: point.get("address") for name, point in commands.items()}:
        owners = {}
        for name, address in addresses.items():
            need(type(address) is int and 0 <= address < 1 << 24, f"a whole number as the address of {name}")
            need(
                owners.setdefault(address, name) == name,
                f"different addresses for {owners[address]} and {name}",
            )
    return points


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("points", type=Path, help="the list of points, as TOML")
    parser.add_argument("socket", help="the controller's socket")
    parser.add_argument("host", help="the outstation's address")
    parser.add_argument("port", type=int)
    parser.add_argument("--reader", default="iec104", help="a name that no other reader of the socket has")
    parser.add_argument("--state", type=Path, help="the bridge's own file, by default READER.state")
    arguments = parser.parse_args()
    points = read_points(arguments.points)
    state = State(arguments.state or Path(f"{arguments.reader}.state"))
    bridge = Bridge(points, await Controller.connect(arguments.socket), state)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    with suppress(asyncio.CancelledError):
        events = follow(arguments.socket, arguments.reader, state.position)
        await bridge.run(net.TcpAddress(arguments.host, arguments.port), events)


if __name__ == "__main__":
    asyncio.run(main())
