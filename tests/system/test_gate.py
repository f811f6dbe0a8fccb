"""What connections can cost before they sign in, and who is dropped when a port is full."""

import asyncio
import contextlib

import pytest

from rbfoundry.net.layout import Address, listen
from rbfoundry.system import gate, timeouts
from rbfoundry.system.gate import Entrant, Gate


class Greeter(asyncio.Protocol):
    """Echoes a name, and signs in under it. Anything else is only counted."""

    def __init__(self, sizes):
        self.sizes = sizes

    def connection_made(self, transport):
        self.transport = transport
        transport.write(b">")

    def data_received(self, data):
        self.sizes.append(len(data))
        if data.isalpha():
            Entrant.of(self.transport).sign_in(data.decode())
            self.transport.write(data)


class Port(contextlib.ExitStack):
    def __init__(self, max_anonymous=4):
        super().__init__()
        listener, self.sizes = listen(Address("127.0.0.1", 0)), []
        self.address = Address.of(listener)
        self.callback(Gate(listener, lambda: Greeter(self.sizes), None, max_anonymous).close)

    async def connect(self, source="127.0.0.1"):
        reader, writer = await asyncio.open_connection(*self.address, local_addr=(source, 0))
        self.callback(writer.transport.abort)
        assert await reader.read(1) == b">"
        return reader, writer


async def is_served(connection, name=b"ada"):
    with contextlib.suppress(OSError):
        connection[1].write(name)
        return await connection[0].read(100) == name
    return False


@pytest.fixture(autouse=True)
def no_deadline(monkeypatch):
    monkeypatch.setattr(timeouts, "SIGN_IN", 3600)


async def test_a_flood_from_one_address_pushes_out_only_its_own():
    with Port() as port:
        slow = await port.connect("127.0.0.2")
        flood = [await port.connect() for _ in range(9)]
        assert await is_served(slow)
        assert [await is_served(one) for one in flood] == [False] * 6 + [True] * 3


async def test_a_burst_of_honest_callers_waits_its_turn(monkeypatch):
    monkeypatch.setattr(timeouts, "EVICTION_GRACE", 1.0)

    async def call():
        return await is_served(await port.connect())

    with Port() as port:
        assert all(await asyncio.gather(*(call() for _ in range(12))))


async def test_only_a_connection_that_signs_in_outlasts_the_deadline(monkeypatch):
    monkeypatch.setattr(timeouts, "SIGN_IN", 2.0)
    with Port() as port:
        known = await port.connect()
        assert await is_served(known)
        idle = await port.connect()
        assert await idle[0].read() == b""
        assert await is_served(known)


async def test_little_is_read_before_signing_in(monkeypatch):
    monkeypatch.setattr(timeouts, "SIGN_IN", 1.0)
    with Port() as port:
        reader, writer = await port.connect()
        writer.write(bytes(8 << 20))
        with contextlib.suppress(ConnectionError):
            await reader.read()
        assert sum(port.sizes[:-1]) <= gate.MAX_ANONYMOUS_BYTES
        assert sum(port.sizes) < 1 << 20


async def test_one_name_cannot_take_the_connections_of_another(monkeypatch):
    monkeypatch.setattr(gate, "MAX_NAMED", 3)
    with Port() as port:
        connections = []
        for name in (b"ada", *[b"script"] * 5):
            connections.append(await port.connect())
            assert await is_served(connections[-1], name)
        assert [await is_served(one) for one in connections] == [True, False, False, False, True, True]
