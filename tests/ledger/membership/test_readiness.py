"""A replica passes its readiness probe only while `status` would count it as current."""

import asyncio
import http.client
import socket
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from rbfoundry.ledger.messages import Ack
from rbfoundry.net.layout import Address
from rbfoundry.net.transport import Channel
from rbfoundry.replica import process
from rbfoundry.system.syncer import Syncer
from testbed.ledger.rig import ALL
from tests.ledger.replicas import PATIENCE, fill, leader_of, rig, start_settled, trial, until

__all__ = ["rig"]


def lose_its_acknowledgements(flag: Path) -> None:
    send = Channel.send
    Channel.send = lambda self, sent: (isinstance(sent, Ack) and flag.exists()) or send(self, sent)


def wait_out(flag: Path) -> None:
    while flag.exists():
        time.sleep(0.01)


def hang_its_syncs(flag: Path) -> None:
    start = Syncer.start
    Syncer.start = lambda self, sync, done: start(self, lambda: wait_out(flag) or sync(), done)


def hang_its_loop(flag: Path) -> None:
    send = Channel.send
    Channel.send = lambda self, sent: wait_out(flag) or send(self, sent)


def with_probes(address: Address, fault, flag: Path) -> None:
    serve = process.serve_metrics
    process.serve_metrics = lambda _, *rest: serve(socket.create_server(address), *rest)
    fault(flag)


async def until_probe_gives(address: Address, status: int) -> None:
    async with asyncio.timeout(PATIENCE / 4):
        while True:
            with closing(http.client.HTTPConnection(*address)) as connection:
                connection.request("GET", "/readyz")
                if connection.getresponse().status == status:
                    return
            await asyncio.sleep(0.05)


@pytest.mark.parametrize("fault", [lose_its_acknowledgements, hang_its_syncs, hang_its_loop])
def test_a_follower_that_saves_nothing_is_not_ready(rig, fault):
    async def body(rig, client):
        await start_settled(rig, client, *ALL)
        number, address, flag = await leader_of(client) % 5 + 1, rig.new_address(), rig.data / "fault"
        rig.kill(number)
        await start_settled(rig, client, number, prepare=partial(with_probes, address, fault, flag))
        await until_probe_gives(address, 200)
        flag.touch()
        await fill(client, "saved", 5)
        await until(client, lambda health: health.margin < 2)
        await until_probe_gives(address, 503)
        flag.unlink()
        await until_probe_gives(address, 200)

    trial(body)(rig)
