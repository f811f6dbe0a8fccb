"""Bridges an IEC 60870-5-104 outstation to a controller. README.md says what it does and does not promise.

It uses hat-drivers, which is under the Apache License 2.0 and is no part of rbfoundry.
"""

import argparse
import asyncio
import logging
import time
import tomllib
from pathlib import Path

from controller import Controller, command_in, objection
from hat.drivers import iec104, net

STATION = 20  # the qualifier of a general interrogation
ACTIVATION = iec104.CommandReqCause.ACTIVATION


async def report(rtu, controller, points):
    """Broadcasts the listed indications, and the outstation's answers to commands."""
    indications = {address: name for name, address in points["indications"].items()}
    commands = {point["address"]: name for name, point in points["commands"].items()}
    while True:
        for message in await rtu.receive():
            if message.is_test or message.asdu_address != points["common_address"]:
                continue
            match message:
                case iec104.DataMsg(io_address=address, data=iec104.SingleData(value, quality)):
                    if address in indications:
                        flags = [flag for flag, is_set in quality._asdict().items() if is_set]
                        await controller.report(
                            point=indications[address], on=bool(value.value), quality=flags
                        )
                case iec104.CommandMsg(io_address=address, command=iec104.SingleCommand(value), cause=cause):
                    if address in commands and cause is not iec104.CommandResCause.ACTIVATION_TERMINATION:
                        is_answer = cause is iec104.CommandResCause.ACTIVATION_CONFIRMATION
                        accepted = is_answer and not message.is_negative_confirm
                        await controller.report(
                            answer=commands[address], on=bool(value.value), accepted=accepted
                        )


async def operate(rtu, controller, points, reader):
    """Passes commands on one at a time, so that none can wait in a queue after its expiry was checked."""
    async for event in controller.events(reader):
        if event["event"] == "missed":
            logging.warning("missed at least %d broadcasts", event["count"])
        if (command := command_in(event, points["commands"])) is None:
            continue
        name, on = command
        point = points["commands"][name]
        if why := objection(event, point["origins"], time.time()):
            logging.warning("not carried out, since %s: %s on=%s from %s", why, name, on, event["origin"])
            continue
        message = iec104.CommandMsg(
            is_test=False,
            originator_address=0,
            asdu_address=points["common_address"],
            io_address=point["address"],
            command=iec104.SingleCommand(iec104.SingleValue(on), select=False, qualifier=0),
            is_negative_confirm=False,
            time=None,
            cause=ACTIVATION,
        )
        await rtu.send([message], wait_ack=True)


def read_points(path):
    points = {"indications": {}, "commands": {}} | tomllib.loads(path.read_text())
    for name, point in points["commands"].items():
        if not isinstance(point.get("address"), int) or not isinstance(point.get("origins"), list):
            raise SystemExit(f"{path}: the command {name} needs an address, and a list of origins")
    return points


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("points", type=Path, help="the list of points, as TOML")
    parser.add_argument("socket", help="the controller's socket")
    parser.add_argument("host", help="the outstation's address")
    parser.add_argument("port", type=int)
    parser.add_argument("--reader", default="iec104", help="a name that no other reader of the socket has")
    arguments = parser.parse_args()
    points = read_points(arguments.points)
    sending, following = [await Controller.connect(arguments.socket) for _ in range(2)]
    rtu = await iec104.connect(net.TcpAddress(arguments.host, arguments.port))
    await rtu.send([iec104.InterrogationMsg(False, 0, points["common_address"], STATION, False, ACTIVATION)])
    async with rtu, asyncio.TaskGroup() as tasks:
        tasks.create_task(report(rtu, sending, points))
        tasks.create_task(operate(rtu, following, points, arguments.reader))


if __name__ == "__main__":
    asyncio.run(main())
