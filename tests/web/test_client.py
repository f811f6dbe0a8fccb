"""The client and the server against each other: tokens, bad calls, retries and failing over."""

import asyncio
import datetime
import http.client
import json
import socket
import ssl
import stat
import threading
from contextlib import contextmanager
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry import api
from rbfoundry.api.batches import MAX_BODY_BYTES
from rbfoundry.client import Client, forget, remember
from rbfoundry.core.errors import InputError
from rbfoundry.net import credentials
from rbfoundry.net.credentials import AUTHORITY_FILE, ensure_credentials
from rbfoundry.web import routes, server, studies
from tests.web.staged import TOKEN, serving

QUESTION = api.Question(7, ("byzantine:2",), 90)


def raw(address, method, path, body=None, token=TOKEN):
    connection = http.client.HTTPConnection(address)
    connection.request(method, path, body, {"Authorization": f"Bearer {token}"} if token else {})
    response = connection.getresponse()
    status, reply = response.status, json.loads(response.read())
    connection.close()
    return status, reply


@contextmanager
def replying(reply):
    """A server that answers one call with these bytes."""
    with socket.create_server(("127.0.0.1", 0)) as server:

        def answer():
            with server.accept()[0] as connection:
                connection.recv(4096)
                connection.sendall(reply)

        threading.Thread(target=answer).start()
        yield f"127.0.0.1:{server.getsockname()[1]}"


@pytest.fixture
def closed_port():
    with socket.socket() as sock:
        sock.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{sock.getsockname()[1]}"


@pytest.fixture
def paused_coordinator():
    """Takes connections and never answers."""
    with socket.create_server(("127.0.0.1", 0)) as sock:
        yield f"127.0.0.1:{sock.getsockname()[1]}"


@pytest.mark.parametrize("token", [None, "forged"])
def test_every_call_needs_a_token(address, token):
    calls = [
        (route.method, route.path.replace("{name}", "x"))
        for route in (*routes.table, *studies.table)
        if route.path not in ("/healthz", "/readyz")
    ]
    for method, path in [*calls, ("GET", "/console/requests")]:
        assert raw(address, method, path, token=token)[0] == 401, path


@pytest.mark.parametrize(
    ("method", "path", "body", "status", "words"),
    [
        ("PUT", "requests/a", "{", 400, "not a valid Question"),
        ("PUT", "requests/a", b'{"n": 7, "faults": ["\xff"], "budget": 9}', 400, "not a valid Question"),
        ("PUT", "requests/a", '{"n": 7, "faults": ["crash:1"], "budget": "abc"}', 400, "$.budget"),
        ("PUT", "requests/a", '{"n": 7, "faults": ["crash:1"], "budget": 9, "bugdet": 1}', 400, "bugdet"),
        ("PUT", "requests/a", '{"n": 1000, "faults": ["crash:1"], "budget": 9}', 400, "n is 1000"),
        ("PUT", "requests/a%20b", "{}", 400, "expected 1 to 64 letters"),
        pytest.param("PUT", "requests/a", " " * (MAX_BODY_BYTES + 1), 413, "size", id="too large"),
        ("GET", "requests/a?wait=nan", None, 400, "'wait' cannot be 'nan': expected seconds from 0"),
        ("GET", "requests?limit=0", None, 400, "'limit' cannot be '0': expected a whole number from 1"),
        ("GET", "requests?open=maybe", None, 400, "'open' cannot be 'maybe'"),
        ("GET", "requests?enginer=ada", None, 400, "enginer"),
        ("GET", "requests/missing", None, 404, "no request"),
        ("GET", "nothing", None, 404, "Not Found"),
        ("DELETE", "requests/a", None, 405, "Not Allowed"),
    ],
)
def test_bad_calls_get_their_cause_and_save_nothing(address, service, method, path, body, status, words):
    got, reply = raw(address, method, f"/api/v1/{path}", body)
    assert got == status
    assert words in reply["error"]
    assert not service.saved


def test_calls_as_other_tools_write_them(address):
    body = '\ufeff{"n": 7, "faults": ["crash:1"], "budget": 12}'.encode()
    assert raw(address, "PUT", "/api/v1/requests/a", body)[0] == 200
    assert len(raw(address, "GET", "/api/v1/requests?open=True")[1]) == 1
    raw(address, "POST", "/api/v1/requests/a/cancel")
    assert raw(address, "GET", "/api/v1/requests?open=True") == (200, [])


def test_a_submit_whose_reply_was_lost_stays_one_request(address, service):
    service.troubles += [api.Unavailable("no quorum")] * 3
    with Client(address, TOKEN) as client:
        assert [client.submit(QUESTION).id] == list(service.saved)
    assert not service.troubles


def test_fails_over_from_a_dead_and_a_paused_coordinator(address, closed_port, paused_coordinator):
    with Client([closed_port, paused_coordinator, address], TOKEN) as client:
        assert client.submit(QUESTION).question == QUESTION
        assert str(client.endpoint) == f"http://{address}"


def test_a_late_reply_is_still_taken_when_the_other_coordinator_is_paused(
    address, service, paused_coordinator, monkeypatch
):
    async def slowly(engineer, question, request_id, wait):
        calls.append(request_id)
        await asyncio.sleep(0.5)
        return api.Request(request_id, engineer.name, question, "cancelled", 0.0)

    calls = []
    monkeypatch.setattr(service, "submit", slowly)
    for addresses in ([address, paused_coordinator], [paused_coordinator, address]):
        with Client(addresses, TOKEN, patience=0) as client:
            assert client.submit(QUESTION, "r", wait=0.01).closed
    assert calls == ["r", "r"]


def test_a_submit_that_does_not_wait_is_sent_to_the_other_coordinator_before_the_first_is_given_up(
    address, paused_coordinator, monkeypatch
):
    monkeypatch.setattr("rbfoundry.system.timeouts.FIRST_GRACE", 3600)
    with Client([paused_coordinator, address], TOKEN) as client:
        assert client.submit(QUESTION).question == QUESTION


def test_following_survives_the_coordinator_that_it_began_on(service, address):
    with serving(service) as first:
        client = Client([first, address], TOKEN)
        updates = client.follow(client.submit(QUESTION, "r1").id)
        assert next(updates).state == "searching"
    service.change("r1", state="cancelled")
    assert [request.state for request in updates] == ["cancelled"]


def test_a_wrong_address_is_reported(closed_port):
    with pytest.raises(api.Unavailable, match="Connection refused"):
        Client(closed_port, TOKEN).status()


def test_errors_keep_their_types(address):
    with pytest.raises(api.Unauthorized):
        Client(address, "forged").status()
    with pytest.raises(api.NotFound):
        Client(address, TOKEN).request("missing")


def test_a_remembered_login_brings_the_token_and_the_other_coordinator(address, closed_port, tmp_path):
    remember([closed_port, address], TOKEN)
    assert Client(closed_port.replace("127.0.0.1", "localhost")).whoami().name == "engineer"
    assert {stat.S_IMODE(file.stat().st_mode) for file in (tmp_path / "config").rglob("*.json")} == {0o600}
    forget([closed_port, address])
    with pytest.raises(api.Unauthorized, match="no token is known"):
        Client(address)


def test_tokens_never_cross_a_network_in_clear(service):
    """Neither side opens a socket here."""
    with pytest.raises(InputError, match="in clear"):
        Client("http://foundry.invalid:7420", TOKEN)
    assert Client("foundry.invalid:7420", TOKEN).endpoint.scheme == "https"
    everywhere = Mock(getsockname=lambda: ("0.0.0.0", 7420))
    with pytest.raises(InputError, match="in clear"):
        asyncio.run(server.serving(service, everywhere, None).__aenter__())


@pytest.mark.parametrize(
    "reply",
    [
        b"",
        b"SSH-2.0-other\r\n",
        b"HTTP/1.0 200 OK\r\n\r\n{}",
        b"HTTP/1.0 200 OK\r\nContent-Length: 99\r\n\r\n{}",
        b"HTTP/1.0 200 OK\r\nContent-Length: 999999999999\r\n\r\n",
        b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 2\r\n\r\nno",
    ],
)
def test_a_broken_reply_is_never_taken_for_an_answer(address, reply):
    with replying(reply) as broken:
        assert Client([broken, address], TOKEN).whoami().name == "engineer"


@pytest.mark.parametrize(
    "reply",
    [
        b'HTTP/1.0 200 OK\r\n\r\n{"name": "ada"}',
        b'HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nf\r\n{"name": "ada"}\r\n0\r\n\r\n',
    ],
    ids=["until it closes", "in chunks"],
)
def test_a_proxys_reply_needs_no_length(reply):
    with replying(reply) as proxy:
        assert Client(proxy, TOKEN, patience=0).whoami().name == "ada"


def test_calls_share_one_connection(address, monkeypatch):
    connect = Mock(wraps=socket.getaddrinfo)
    monkeypatch.setattr(socket, "getaddrinfo", connect)
    with Client(address, TOKEN) as client:
        client.request(client.submit(QUESTION).id)
    assert connect.call_count == 1


def test_tls_trusts_only_the_clusters_own_authority(service, tmp_path):
    for folder in ("ours", "theirs"):
        ensure_credentials(tmp_path / folder, ["127.0.0.1"])
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "ours" / "coordinator.pem")
    with serving(service, tls) as address:
        assert Client(address, TOKEN, tmp_path / "ours" / AUTHORITY_FILE).whoami().name == "engineer"
        with pytest.raises(InputError, match=r"is not trusted.*another authority"):
            Client(address, TOKEN, tmp_path / "theirs" / AUTHORITY_FILE).whoami()


@pytest.mark.parametrize(
    ("setting", "words"), [("VALID_FOR", "has expired"), ("CLOCK_ALLOWANCE", "is not valid yet")]
)
def test_a_certificate_that_is_out_of_date_is_named_as_such(service, tmp_path, monkeypatch, setting, words):
    monkeypatch.setattr(credentials, setting, datetime.timedelta(days=-1))
    ensure_credentials(tmp_path / "set")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "set" / "coordinator.pem")
    with (
        serving(service, tls) as address,
        pytest.raises(InputError, match=f"{words}: check this machine's clock"),
    ):
        Client(address, TOKEN, tmp_path / "set" / AUTHORITY_FILE).whoami()


def test_a_certificate_for_another_host_is_not_blamed_on_the_authority(service, tmp_path):
    ensure_credentials(tmp_path / "set")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "set" / "coordinator.pem")
    with (
        serving(service, tls, "127.0.0.2") as address,
        pytest.raises(InputError, match="another host name") as error,
    ):
        Client(address, TOKEN, tmp_path / "set" / AUTHORITY_FILE).whoami()
    assert "RBFOUNDRY_CA" not in str(error.value)


def test_the_atlas_is_joined_from_its_pages(address, service):
    async def atlas(after):
        n = int(after or 4)
        return api.Atlas((api.Cell(n, ("crash:1",), None),), str(n + 1) if n < 6 else None)

    service.atlas = atlas
    assert [cell.n for cell in Client(address, TOKEN).atlas().cells] == [4, 5, 6]


def test_filters_on_requests_reach_the_service(address, service):
    service.requests = AsyncMock(return_value=[])
    Client(address, TOKEN).requests(text="Mill & Lane+", n=7, outcome="found")
    (query,) = service.requests.call_args.args
    assert (query.text, query.n, query.outcome) == ("Mill & Lane+", 7, "found")
