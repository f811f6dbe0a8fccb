"""Calls over mutual TLS, and what the server does with peers and frames that it should not accept."""

import asyncio
import contextlib
import datetime
import gc
import os
import pickle
import socket
import ssl
import struct
from unittest import mock

import msgspec
import pytest
import uvloop

from rbfoundry.core.errors import InputError
from rbfoundry.net import transport
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Address, listen
from rbfoundry.net.transport import (
    MAX_FRAME_BYTES,
    MAX_UNSENT_BYTES,
    Channel,
    Droppable,
    Refused,
    Server,
    Unreachable,
)

PATIENCE = 60


class Echo(msgspec.Struct, tag=True):
    text: str


async def answer(request: Echo, peer):
    if request.text == "never":
        await asyncio.Future()
    if request.text == "refuse":
        raise Refused("as asked")
    return f"{request.text} from a {peer.role}"


def served(body):
    """Make a test of `async def body(folder, channel)`, after which the server must still work."""

    def test(tmp_path):
        async def main():
            folder = tmp_path / "credentials"
            ensure_credentials(folder)
            listener = listen(Address("127.0.0.1", 0))
            channel = Channel(Address.of(listener), Credentials(folder, Role.WORKER), Role.COORDINATOR)
            server = Server(Credentials(folder, Role.COORDINATOR), Echo, answer)
            await server.start(listener)
            await body(folder, channel)
            assert await channel.call(Echo("hello"), str, PATIENCE) == "hello from a worker"
            channel.close()
            server.close()

        uvloop.run(main())

    return test


@served
async def test_calls_overlap_and_fail_separately(folder, channel):
    calls = [
        channel.call(Echo(text), str, t) for text, t in (("never", 0.2), ("refuse", 60), ("x" * 10**7, 60))
    ]
    silent, refused, large = await asyncio.gather(*calls, return_exceptions=True)
    assert (type(silent), type(refused), len(large)) == (Unreachable, Refused, 10**7 + 14)


@served
async def test_work_that_may_be_dropped_ends_when_its_caller_stops_waiting_or_leaves(folder, channel):
    began, dropped = asyncio.Queue(), asyncio.Queue()

    async def work(name: str) -> None:
        try:
            await began.put(name)
            await asyncio.Future()
        finally:
            dropped.put_nowait(name)

    def handle(echo: Echo, peer) -> object:
        return work(echo.text) if echo.text == "kept" else Droppable(work(echo.text))

    server = Server(Credentials(folder, Role.COORDINATOR), Echo, handle)
    await server.start(listener := listen(Address("127.0.0.1", 0)))
    own = Channel(Address.of(listener), channel.credentials, Role.COORDINATOR)
    calls = [asyncio.create_task(own.call(Echo(name), str, None)) for name in ("kept", "given up", "left")]
    async with asyncio.timeout(PATIENCE):
        for _ in calls:
            await began.get()
        calls[0].cancel(), calls[1].cancel()
        assert await dropped.get() == "given up"
        own.close()
        assert await dropped.get() == "left" and dropped.empty()
    await asyncio.gather(*calls, return_exceptions=True)
    server.close()


def test_a_large_reply_reaches_tls_in_pieces():
    """Its buffer grows to the largest write, and a connection keeps that memory."""

    async def main():
        transport._Outbox(writer).put(bytes(5 << 20))

    writer = mock.Mock(is_closing=lambda: False)
    uvloop.run(main())
    sizes = [len(call.args[0]) for call in writer.write.mock_calls]
    assert sum(sizes) == 5 << 20 and max(sizes) <= 256 << 10


@served
async def test_closing_fails_open_calls(folder, channel):
    waiting = asyncio.create_task(channel.call(Echo("never"), str, 3600))
    await channel.call(Echo("hello"), str, PATIENCE)
    channel.close()
    with pytest.raises(Unreachable):
        await waiting


@served
async def test_wrong_types_and_sizes_are_refused(folder, channel):
    for request in ({"type": "Echo", "text": 7}, pickle.dumps(Echo("hello")), Echo("x" * MAX_FRAME_BYTES)):
        with pytest.raises(Refused):
            await channel.call(request, str, PATIENCE)


@served
async def test_a_server_that_stops_reading_costs_bounded_memory_and_calls_wait_for_it(folder, channel):
    credentials, listener = Credentials(folder, Role.WORKER), listen(Address("127.0.0.1", 0))
    received = []
    server = Server(credentials, Echo, lambda echo, peer: received.append(len(echo.text)))
    await server.start(listener)
    stalled = Channel(Address.of(listener), credentials, Role.WORKER)
    await stalled.call(Echo(""), None, PATIENCE)
    (entrant,) = server._gate.entrants
    entrant._transport.pause_reading()
    for _ in range(200):
        stalled.send(Echo("x" * 2**20))
        await asyncio.sleep(0)
    last = asyncio.create_task(stalled.call(Echo("last"), None, PATIENCE))
    await asyncio.sleep(0.05)
    entrant._transport.resume_reading()
    await last
    assert received[-1] == len("last")
    assert MAX_UNSENT_BYTES <= sum(received) < 2 * MAX_UNSENT_BYTES
    stalled.close()
    server.close()


async def reply_to(address: Address, context: ssl.SSLContext, frame: bytes) -> bytes:
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection(*address, ssl=context)
        with contextlib.closing(writer):
            writer.write(frame)
            return await reader.read(100)
    return b""


@served
async def test_a_bad_frame_ends_its_connection(folder, channel):
    context = Credentials(folder, Role.WORKER).client_context
    for size, kind, payload in ((MAX_FRAME_BYTES + 1, 2, b""), (0, 99, b""), (1, 1, b"\xc1")):
        assert await reply_to(channel.address, context, struct.pack("!IBQ", size, kind, 1) + payload) == b""


@served
async def test_both_ends_need_the_right_certificate(folder, channel):
    ensure_credentials(folder.parent / "other")
    payload = msgspec.msgpack.encode(Echo("hello"))
    frame = struct.pack("!IBQ", len(payload), 2, 1) + payload
    for certificate, accepted in ((None, False), ("other", False), (folder.name, True)):
        context = ssl.create_default_context(cafile=folder / "authority.pem")
        if certificate:
            context.load_cert_chain(folder.parent / certificate / "worker.pem")
        assert bool(await reply_to(channel.address, context, frame)) == accepted

    expecting_a_replica = Channel(channel.address, Credentials(folder, Role.WORKER), Role.REPLICA)
    with pytest.raises(Unreachable, match="expected a replica, found a coordinator"):
        await expecting_a_replica.call(Echo("hello"), str, PATIENCE)


def test_credentials_are_private_and_made_once(tmp_path):
    assert [ensure_credentials(tmp_path / "set") for _ in range(2)] == [True, False]
    assert {path.stat().st_mode & 0o077 for path in (tmp_path / "set").iterdir()} == {0}
    with pytest.raises(InputError, match=r"worker\.pem"):
        _ = Credentials(tmp_path, Role.WORKER).client_context


@pytest.mark.parametrize("text", ["", "host", ":1", "host:port", "host:65536", "host:-1", "host:²"])
def test_bad_addresses(text):
    with pytest.raises(InputError, match="HOST:PORT"):
        Address.parse(text)


def test_a_connection_given_up_while_its_server_hangs_up_logs_nothing(tmp_path, caplog):
    ensure_credentials(tmp_path / "credentials")
    credentials = Credentials(tmp_path / "credentials", Role.WORKER)

    async def give_up_after(turns: int) -> None:
        with listen(Address("127.0.0.1", 0)) as listener, contextlib.ExitStack() as accepted:
            listener.setblocking(False)
            channel = Channel(Address.of(listener), credentials, Role.COORDINATOR)
            channel.send(Echo("hello"))
            for _ in range(turns):
                await asyncio.sleep(0)
                with contextlib.suppress(BlockingIOError):
                    accepted.enter_context(listener.accept()[0]).shutdown(socket.SHUT_WR)
            channel.close()
            await asyncio.sleep(0.01)

    for turns in range(8):
        uvloop.run(give_up_after(turns))
    gc.collect()
    assert caplog.messages == []


def test_a_connection_given_up_as_its_handshake_ends_logs_nothing(tmp_path, caplog, monkeypatch):
    """The client is paused in the turn in which it says hello. It wakes to the answer and to its timeout."""
    ensure_credentials(tmp_path / "credentials")
    credentials, wrap = Credentials(tmp_path / "credentials", Role.WORKER), ssl.SSLContext.wrap_bio

    async def main(listener: socket.socket, accepted: contextlib.ExitStack) -> None:
        channel = Channel(Address.of(listener), credentials, Role.WORKER)

        def answered_at_once(context, incoming, hello, **options):
            client, answer = wrap(context, incoming, hello, **options), ssl.MemoryBIO()
            for end in (client, wrap(credentials.server_context, hello, answer, server_side=True)):
                with contextlib.suppress(ssl.SSLWantReadError):
                    end.do_handshake()
            accepted.enter_context(listener.accept()[0]).sendall(answer.read())
            asyncio.get_running_loop().call_soon(channel.close)
            return client

        monkeypatch.setattr(ssl.SSLContext, "wrap_bio", answered_at_once)
        with pytest.raises(Unreachable):
            await channel.call(Echo("hello"), str, PATIENCE)
        await asyncio.sleep(0.01)

    with listen(Address("127.0.0.1", 0)) as listener, contextlib.ExitStack() as accepted:
        uvloop.run(main(listener, accepted))
    gc.collect()
    assert caplog.messages == []


def test_new_credentials_are_synced_with_their_folder_and_its_name(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    ensure_credentials(tmp_path / "new" / "set")
    assert {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))} <= synced


def test_files_from_two_sets_are_refused(tmp_path):
    for name in "ab":
        ensure_credentials(tmp_path / name)
    (tmp_path / "b" / "worker.pem").replace(tmp_path / "a" / "worker.pem")
    with pytest.raises(InputError, match="one set"):
        Credentials(tmp_path / "a", Role.WORKER).check()


@served
async def test_a_server_whose_certificate_has_expired_is_reported_as_such(folder, channel):
    with mock.patch("rbfoundry.net.credentials.VALID_FOR", datetime.timedelta(days=-1)):
        ensure_credentials(folder.parent / "old")
    with mock.patch(
        "rbfoundry.net.credentials.Credentials._require_in_date"
    ):  # Both started before it expired.
        old, listener = Credentials(folder.parent / "old", Role.WORKER), listen(Address("127.0.0.1", 0))
        server = Server(old, Echo, answer)
        await server.start(listener)
        with pytest.raises(Unreachable, match="has expired: check this machine's clock"):
            await Channel(Address.of(listener), old, Role.WORKER).call(Echo("hello"), str, PATIENCE)
    server.close()
