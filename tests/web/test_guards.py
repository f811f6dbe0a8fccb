"""The coordinator's own service behind its HTTP server, with a ledger that each test plays."""

import asyncio
import http.client
import json
import math
import queue
import socket
import time
from contextlib import contextmanager
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.client import Client
from rbfoundry.coordinator.serving import service as services
from rbfoundry.core.errors import InputError
from rbfoundry.net.credentials import ensure_credentials
from rbfoundry.net.tokens import Tokens, token_id
from rbfoundry.system import timeouts
from testbed.known import source
from tests.web.staged import serving

QUESTION = api.Question(7, ("crash:1",), 12)
DONE = api.Request("r", "ada", QUESTION, "done", 0.0)
BODY = b'{"n": 7, "faults": ["crash:1"], "budget": 12}'


@pytest.fixture
def rig(tmp_path, monkeypatch):
    """`rig.ledger` answers commands and queries. The coordinator is up to date while `read_at` is."""
    ensure_credentials(folder := tmp_path / "credentials")
    catalog = Mock(submit=AsyncMock(), query=AsyncMock())
    catalog.ledger.health = AsyncMock(return_value=Mock(lost=False))
    catalog.ledger.directory.ledger = "first"
    monkeypatch.setattr(services, "CatalogClient", lambda *_: catalog)

    async def read_since(moment):
        while coordinator.read_at < moment:
            await asyncio.sleep(0.01)

    coordinator = Mock(catalog=catalog, revoked=set(), restored_as="", read_at=math.inf, withdrawn=())
    coordinator.layout.credentials, coordinator.read_since = folder, read_since
    coordinator.overview.return_value = Mock(delays={}, searching={}, confirming=())
    token = Tokens(folder).issue(api.Engineer("ada"), "first")
    with serving(services.Service(coordinator)) as address, Client(address, token, patience=0) as client:
        revoke = lambda: coordinator.revoked.add(token_id(token))  # noqa: E731
        yield SimpleNamespace(
            ledger=catalog,
            coordinator=coordinator,
            address=address,
            client=client,
            token=token,
            revoke=revoke,
        )


@contextmanager
def connection(rig):
    host, port = rig.address.split(":")
    with socket.create_connection((host, int(port)), 60) as sock:
        yield sock


def head(rig, method, path, *headers):
    lines = [
        f"{method} /api/v1/{path} HTTP/1.1",
        "Host: here",
        f"Authorization: Bearer {rig.token}",
        *headers,
    ]
    return "\r\n".join([*lines, "", ""]).encode()


def status(sock):
    with http.client.HTTPResponse(sock) as response:
        response.begin()
        response.read()
        return response.status


def test_a_token_that_is_revoked_during_a_wait_reads_nothing(rig):
    rig.ledger.query.side_effect = lambda *_: rig.revoke() or DONE
    with pytest.raises(api.Unauthorized):
        rig.client.request("r", wait=1)


def test_a_token_that_is_revoked_before_its_body_comes_saves_nothing(rig, monkeypatch):
    reading, read = queue.Queue(), services.Service.catch_up
    monkeypatch.setattr(services.Service, "catch_up", lambda self: reading.put(1) or read(self))
    rig.ledger.submit.side_effect = api.Unavailable("it was sent")
    with connection(rig) as sock:
        sock.sendall(head(rig, "PUT", "requests/r", f"Content-Length: {len(BODY)}"))
        reading.get(timeout=60)
        rig.client.whoami()  # By now the first call waits for its body.
        rig.revoke()
        sock.sendall(BODY)
        assert status(sock) == 401
    rig.ledger.submit.assert_not_called()


def test_a_coordinator_that_is_behind_reads_the_revocations_before_whoami(rig, monkeypatch):
    monkeypatch.setattr(services, "REVOCATION_SECONDS", 60)
    rig.coordinator.read_at, rig.coordinator.read_since = (
        -math.inf,
        AsyncMock(side_effect=lambda _: rig.revoke()),
    )
    with pytest.raises(api.Unauthorized):
        rig.client.whoami()


def test_a_new_ledger_under_the_same_credentials_refuses_the_tokens_of_the_last(rig):
    assert rig.client.whoami().name == "ada"
    rig.ledger.ledger.directory.ledger = "second"
    for call in rig.client.whoami, rig.client.requests:
        with pytest.raises(api.Unauthorized, match="another ledger"):
            call()


@pytest.mark.parametrize("lost", [False, True])
def test_a_token_is_refused_that_was_revoked_at_three_replicas_out_of_reach(rig, monkeypatch, lost):
    monkeypatch.setattr(timeouts, "LEDGER_CALL", 0.01)
    rig.coordinator.read_at = -math.inf
    rig.ledger.ledger.health.return_value = Mock(lost=lost, explanation="secret")
    client = rig.client
    for call in client.whoami, client.status, client.requests, client.atlas, lambda: client.cancel_task("a"):
        with pytest.raises(
            InputError if lost else api.Unavailable, match="lost" if lost else "no quorum"
        ) as told:
            call()
        assert "secret" not in str(told.value)
    rig.ledger.query.assert_not_called(), rig.ledger.submit.assert_not_called()


def test_a_wait_ends_with_its_connection(rig):
    events = queue.Queue()

    async def hold(query, wait, timeout):
        events.put(wait)
        try:
            await asyncio.Future()
        finally:
            events.put("ended")

    rig.ledger.query.side_effect = hold
    with connection(rig) as sock:
        sock.sendall(head(rig, "GET", "requests/r?wait=60"))
        assert events.get(timeout=60) <= timeouts.LEDGER_POLL
    assert events.get(timeout=10) == "ended"


def test_a_wait_goes_on_past_one_read_of_the_ledger(rig):
    rig.ledger.query.side_effect = [replace(DONE, state="searching")] * 2 + [DONE]
    with connection(rig) as sock, http.client.HTTPResponse(sock) as response:
        sock.sendall(head(rig, "GET", "requests/r?wait=60"))
        response.begin()
        assert json.load(response)["state"] == "done"


@pytest.mark.parametrize("calls_before", [0, 1])
@pytest.mark.parametrize("is_finished", [False, True])
def test_headers_are_limited_together(rig, calls_before, is_finished):
    call = head(rig, "GET", "me", *(f"X-{number}: {'a' * 30_000}" for number in range(9)))
    with connection(rig) as sock:
        for _ in range(calls_before):
            sock.sendall(head(rig, "GET", "me", f"X: {'a' * 60_000}"))
            assert status(sock) == 200
        sock.settimeout(20)
        sock.sendall(call if is_finished else call[:-4])
        assert status(sock) == 400


def test_an_unknown_expectation_ends_the_connection(rig):
    with connection(rig) as sock, sock.makefile("rb") as file:
        sock.sendall(b"GET /api/v1/me HTTP/1.1\r\nHost: here\r\nExpect: x\r\n\r\n" * 3)
        assert file.read().count(b"HTTP/1.1 417") == 1


def test_a_cancel_is_seen_through_if_the_submit_before_it_is_in_doubt(rig, monkeypatch):
    monkeypatch.setattr(timeouts, "LEDGER_CALL", 0.01)
    rig.ledger.submit.side_effect = api.Unavailable("no quorum")
    with pytest.raises(api.Unavailable):
        rig.client.submit(QUESTION, "r")
    rig.coordinator.read_at = -math.inf
    for name in ("r", "other"):
        with pytest.raises(api.Unavailable):
            rig.client.cancel(name)
    saved = queue.Queue()
    rig.ledger.submit.side_effect, rig.coordinator.read_at = saved.put, math.inf
    assert saved.get(timeout=10) == c.Submit("r", "ada", QUESTION, None)
    assert saved.get(timeout=10) == c.Cancel("r", api.Engineer("ada"))


def test_a_long_scan_is_served_in_parts_and_nothing_is_scanned_twice(rig, monkeypatch):
    clock, calls = Mock(wraps=time), []
    clock.monotonic.side_effect = lambda: 10.0 * rig.ledger.query.call_count
    monkeypatch.setattr(services, "time", clock)
    send = rig.client._connections.send
    monkeypatch.setattr(rig.client._connections, "send", lambda *call: calls.append(call) or send(*call))
    rig.ledger.query.side_effect = [c.Listing([], "a"), c.Listing([DONE], "b"), c.Listing([DONE], "c")]
    assert rig.client.requests(outcome="cancelled", limit=2) == [DONE, DONE]
    asked = [(call.args[0].before, call.args[0].limit) for call in rig.ledger.query.call_args_list]
    assert (asked, len(calls)) == ([(None, 2), ("a", 2), ("b", 1)], 3)


def test_a_check_has_at_most_the_shards_that_a_director_uses(rig):
    with pytest.raises(InputError, match="expected 1 to 1,024"):
        rig.client.submit_check(api.CheckQuestion(source("ring"), 4, "crash:1", shards=1025))
