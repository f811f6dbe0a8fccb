"""Five real replicas, and the steps and planted behaviours that their tests share."""

import asyncio
import inspect
import os
from pathlib import Path

import pytest
import uvloop
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from rbfoundry.ledger import election
from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.disk import Identity
from rbfoundry.ledger.health import Health, ReplicaStatus
from rbfoundry.ledger.machine import Lag
from rbfoundry.ledger.service import Service
from rbfoundry.ledger.storage import segments, volume
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.replica import incarnation as replica_incarnation
from rbfoundry.replica.incarnation import Incarnation
from testbed.ledger.rig import Rig, obey_cuts, read, write
from tests.chaos.runs import rbfoundry_command

PATIENCE = 120


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path / "data") as rig:
        yield rig


def trial(body):
    """Make a test of `async def body(rig, client, *parameters)`."""

    def test(rig, **parameters):
        async def main():
            client = rig.client()
            try:
                await body(rig, client, **parameters)
            finally:
                client.close()

        uvloop.run(main())

    taken = inspect.signature(body)
    test.__signature__ = taken.replace(
        parameters=[p for p in taken.parameters.values() if p.name != "client"]
    )
    return test


async def fill(client: LedgerClient, label: str, count: int = 100, size: int = 20) -> dict[bytes, bytes]:
    pairs = {f"{label}-{number}".encode(): os.urandom(size) for number in range(count)}
    assert await asyncio.gather(*(write(client, {k: value}) for k, value in pairs.items())) == [1] * count
    return pairs


async def until(client: LedgerClient, condition) -> Health:
    async with asyncio.timeout(PATIENCE):
        while not condition(health := await client.health()):
            await asyncio.sleep(0.02)
    return health


async def leader_of(client: LedgerClient) -> int:
    """A replica that is slow for a moment can set off an election at any time."""
    return (await until(client, lambda health: health.leader)).leader


async def start_settled(rig: Rig, client: LedgerClient, *numbers: int, **options) -> None:
    rig.start(*numbers, **options)
    assert await client.settle(PATIENCE)


async def assert_silent(client: LedgerClient) -> None:
    """Long enough for any timer of the protocol to run out."""
    attempts = write(client, {b"probe": b""}, timeout=3), read(client, [b"probe"], timeout=3)
    results = await asyncio.gather(*attempts, return_exceptions=True)
    assert [type(result) for result in results] == [LedgerUnavailable] * 2


async def command(*arguments):
    """A second --replicas takes the place of the rig's own."""
    if arguments.count("--replicas") > 1:
        arguments = *arguments[: (first := arguments.index("--replicas"))], *arguments[first + 2 :]
    return await asyncio.to_thread(CliRunner().invoke, cli, ["ledger", *map(str, arguments)])


def never_flush() -> None:
    Incarnation._checkpoint = lambda _: None


def keep_little_log():
    segments.SEGMENT_BYTES = volume.MIN_LOG_BYTES = 4096
    volume.MAX_LOG_BYTES = 4096
    replica_incarnation.CHECKPOINT_TICKS = 1


def cannot_lend_while_marked():
    keep_little_log()
    volume.Volume.has_room_to_copy = lambda self: not (self.folder / "full").exists()


async def attest(rig, current: str, *options: str):
    return await command("attest", *rig.options, *options, "--current", current)


async def running(client, count: int):
    return await until(client, lambda health: sum(r.running for r in health.replicas) == count)


def statuses(*states: str, **fields) -> list[ReplicaStatus]:
    fields = {"identity": Identity("test"), "format": FORMAT_VERSION, "free_bytes": 1 << 40} | fields
    return [
        ReplicaStatus(number, state, **({} if state == "unreachable" else fields))
        for number, state in enumerate(states, 1)
    ]


def obey_stalls(data: Path) -> None:
    """While `data` holds a file stall-N, replica N applies nothing. The limits are small.

    While it holds a file `steady`, only replica 1 stands, which wins the cold start. A slow moment could
    otherwise give the lead to one that is stalled and not yet behind, which would never answer.
    """
    should_stand = election.should_stand
    election.should_stand = lambda own, reports, defer: (
        (own.header.sender == 0 or not (data / "steady").exists()) and should_stand(own, reports, defer=defer)
    )
    replica_incarnation.LAG_BYTES = {Lag.SOME: 20_000, Lag.MUCH: 50_000, Lag.HOPELESS: 500_000}
    obey_cuts(data)
    advance = Service.advance
    Service.advance = lambda own: not (data / f"stall-{own.machine.index + 1}").exists() and advance(own)


def run(*arguments: object) -> str:
    done = rbfoundry_command(*arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()
