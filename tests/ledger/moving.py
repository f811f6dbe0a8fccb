"""Moves, copies and forks of real replicas."""

import asyncio
import itertools
import shutil
import signal
from contextlib import asynccontextmanager, closing, suppress

from rbfoundry.ledger.health import ReplicaStatus
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.directory import Directory
from rbfoundry.net.layout import Address
from rbfoundry.net.transport import Channel, Unreachable
from testbed.ledger.rig import ALL, read, write
from tests.ledger.replicas import PATIENCE, assert_silent, command, fill, start_settled, until


def start_elsewhere(rig, number: int, address: Address | None = None) -> Address:
    """Only this process is told the address."""
    listed = list(rig.addresses)
    address = rig.addresses[number - 1] = address or rig.new_address()
    rig.start(number)
    rig.addresses = listed
    return address


async def until_listening(rig, address: Address) -> None:
    """A client would be led away from an address that was left."""
    with closing(Channel(address, Credentials(rig.credentials, Role.OPERATOR), Role.REPLICA)) as direct:
        async with asyncio.timeout(PATIENCE):
            while True:
                with suppress(Unreachable):
                    if (await direct.call(wire.Inspect(), ReplicaStatus, PATIENCE)).running:
                        return
                await asyncio.sleep(0.02)


async def move(rig, number: int, address: Address, *options: str):
    await until_listening(rig, address)
    return await command("move", number, address, *rig.options, *options)


async def replace_machine(rig, number: int, *options: str) -> Address:
    rig.kill(number), rig.wipe(number)
    result = await move(rig, number, address := start_elsewhere(rig, number), *options)
    assert result.exit_code == 0, result.output
    return address


@asynccontextmanager
async def under_load(rig):
    """Its client never asks for the replicas' health, which would tell it of moves too."""
    saved, is_over = {}, False

    async def keep_writing(writer: int) -> None:
        for number in itertools.count():
            pair = {b"%d-%d" % (writer, number): b"value"}
            assert await write(client, pair) == 1 and await read(client, pair) == pair
            saved.update(pair)
            if is_over:
                return

    with closing(rig.client()) as client:
        async with asyncio.TaskGroup() as writers:
            for writer in range(4):
                writers.create_task(keep_writing(writer))
            yield saved
            is_over = True
        assert await read(client, saved) == saved


async def until_running(client, *numbers: int):
    return await until(client, lambda health: all(health.replicas[n - 1].running for n in numbers))


def tell_no_moves() -> None:
    """So only the rule of a cold start stands in the way, and no address book."""
    Directory.learn = lambda *_: None


def copy_elsewhere(rig, *numbers: int) -> None:
    rig.addresses, rig.folders = list(rig.addresses), list(rig.folders)
    for number in numbers:
        rig.addresses[number - 1] = rig.new_address()
        rig.folders[number - 1] = shutil.copytree(rig.folders[number - 1], rig.data / f"copy-{number}")


async def run_and_stop(rig, saved: dict[bytes, bytes]) -> dict[bytes, bytes]:
    with closing(rig.client()) as told:
        await start_settled(rig, told, *ALL)
        saved = saved | await fill(told, f"after {len(saved)}", 5)
        assert await read(told, saved) == saved
    rig.kill(*ALL)
    return saved


async def assert_no_start(rig, words: str) -> None:
    """Left folders are kept in reach, so that only the rule of a cold start stands in their way."""
    rig.start(*ALL, prepare=tell_no_moves if "left behind" in words else None)
    with closing(rig.client()) as told:
        await asyncio.gather(*(until_listening(rig, address) for address in rig.addresses))
        await assert_silent(told)
        assert words in (await told.health()).summary


async def run(rig, label: str, count: int) -> dict[bytes, bytes]:
    with closing(rig.client()) as client:
        await start_settled(rig, client, *ALL)
        saved = await fill(client, label, count)
        await until(client, lambda health: all(r.applied == r.head > count for r in health.replicas))
        await asyncio.sleep(0.2)
    rig.kill(*ALL, signal_number=signal.SIGTERM)
    return saved


async def fork(rig, *numbers: int, starts: int = 1) -> dict[bytes, bytes]:
    """Returns what the original has saved, whose disks with those numbers are now the copy's."""
    original = rig.addresses, rig.folders
    copy_elsewhere(rig, *ALL)
    for start in range(starts):
        await run(rig, f"only in the copy {start}", 3)
    copies, (rig.addresses, rig.folders) = rig.folders, original
    saved = await run(rig, "saved", 20)
    rig.wipe(*numbers)
    for number in numbers:
        shutil.copytree(copies[number - 1], rig.folders[number - 1])
    return saved


def set_aside(rig) -> list[int]:
    return [number for number in ALL if any(rig.folders[number - 1].glob("set-aside-*"))]
