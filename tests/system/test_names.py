"""A name that is slow to look up holds up no other."""

import asyncio
import socket
import threading
from functools import partial

import pytest
import uvloop

from rbfoundry.system import names


def test_names_that_hang_take_one_look_up_each_and_leave_the_others_free(monkeypatch):
    released, asked = threading.Event(), []

    def look_up(host, *_, **__):
        asked.append(host)
        if host.startswith("lost"):
            released.wait(600)
            raise socket.gaierror("no answer")
        return [(0, 0, 0, "", (address, 0)) for address in ("127.0.0.2", "127.0.0.1")]

    async def main(port: int) -> None:
        attempt = partial(asyncio.open_connection, port=port)
        for number in range(50):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(names.connect(f"lost-{number % 10}", attempt), 0.001)
        _, writer = await names.connect("healthy", attempt)
        assert writer.get_extra_info("peername") == ("127.0.0.1", port)
        writer.close()

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    with socket.create_server(("127.0.0.1", 0)) as server:
        try:
            uvloop.run(main(server.getsockname()[1]))
            assert len(asked) == len(set(asked))
        finally:
            released.set()


def test_a_silent_address_does_not_hold_up_the_next(monkeypatch):
    tried = {}

    async def attempt(address):
        tried[address] = asyncio.current_task()
        if address == "refuses":
            raise ConnectionRefusedError
        await (asyncio.Event().wait() if address == "silent" else asyncio.sleep(0))
        return address

    async def main():
        assert await asyncio.wait_for(names.connect("host", attempt), 60) == "listens"
        await asyncio.sleep(0)
        assert tried["silent"].cancelled()

    entries = [(0, 0, 0, "", (address, 0)) for address in ("silent", "refuses", "listens")]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: entries)
    uvloop.run(main())
