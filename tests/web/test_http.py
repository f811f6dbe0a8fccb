"""HTTP as other clients write it, and as nobody should."""

import http.client
import json
import socket
import time

import pytest

from rbfoundry import api
from rbfoundry.api.batches import MAX_BODY_BYTES
from rbfoundry.client import Client
from rbfoundry.net.scans import READER
from rbfoundry.system import timeouts
from rbfoundry.system.gate import MAX_ANONYMOUS_BYTES
from tests.web.staged import TOKEN

BODY = b'{"n": 7, "faults": ["crash:1"], "budget": 12}'
LENGTH = f"Content-Length: {len(BODY)}"


def head(method, path, *headers):
    lines = [f"{method} {path} HTTP/1.1", "Host: here", f"Authorization: Bearer {TOKEN}", *headers]
    return "\r\n".join([*lines, "", ""]).encode()


@pytest.fixture
def line(address):
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), 30) as sock, sock.makefile("rwb") as file:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        yield file


def send(line, data):
    line.write(data)
    line.flush()


def receive(line, has_body=True):
    status = int(line.readline().split()[1])
    headers = http.client.parse_headers(line)
    return status, json.loads(line.read(int(headers["Content-Length"]))) if has_body else headers


def test_a_call_may_come_a_byte_at_a_time(line):
    for byte in head("PUT", "/api/v1/requests/a", LENGTH) + BODY:
        send(line, bytes([byte]))
    assert receive(line)[1]["id"] == "a"


def test_calls_sent_together_are_answered_in_order(line):
    send(line, b"".join(head("PUT", f"/api/v1/requests/{name}", LENGTH) + BODY for name in "abc"))
    assert [receive(line)[1]["id"] for _ in range(3)] == list("abc")


def test_a_body_may_come_in_chunks(line):
    chunks = b"".join(b"%x\r\n%s\r\n" % (len(part), part) for part in (BODY[:9], BODY[9:], b""))
    send(line, head("PUT", "/api/v1/requests/a", "Transfer-Encoding: chunked") + chunks)
    assert receive(line)[1]["question"]["budget"] == 12


def test_the_framing_of_many_small_chunks_is_not_taken_for_headers(line):
    chunks = b"1\r\n \r\n" * MAX_ANONYMOUS_BYTES + b"%x\r\n%s\r\n0\r\n\r\n" % (len(BODY), BODY)
    send(line, head("PUT", "/api/v1/requests/a", "Transfer-Encoding: chunked") + chunks)
    assert receive(line)[0] == 200


def test_a_client_that_asks_before_sending_its_body_is_told_to(line):
    send(line, head("PUT", "/api/v1/requests/a", LENGTH, "Expect: 100-continue"))
    assert receive(line, has_body=False)[0] == 100
    send(line, BODY)
    assert receive(line)[0] == 200


def test_an_offer_of_http_2_is_passed_over(line):
    offer = "Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c", "HTTP2-Settings: AAMAAABk"
    for name in "ab":
        send(line, head("PUT", f"/api/v1/requests/{name}", LENGTH, *offer) + BODY)
        assert receive(line)[1]["id"] == name


def test_a_call_that_stops_halfway_is_not_held_for_long(line, monkeypatch):
    monkeypatch.setattr(timeouts, "BODY_ARRIVAL", 0.05)
    send(line, head("PUT", "/api/v1/requests/a", LENGTH) + BODY[:9])
    assert receive(line)[0] == 408
    assert line.read() == b""


def test_head_gets_no_body(line):
    send(line, head("HEAD", "/api/v1/me") + head("GET", "/api/v1/me"))
    status, headers = receive(line, has_body=False)
    assert (status, headers["X-Content-Type-Options"]) == (200, "nosniff")
    assert receive(line)[1]["name"] == "engineer"


def test_the_connection_is_usable_after_a_body_that_is_too_large(line):
    size = 3 * MAX_BODY_BYTES
    send(line, head("PUT", "/api/v1/requests/a", f"Content-Length: {size}") + b" " * size)
    assert receive(line)[0] == 413
    send(line, head("GET", "/api/v1/me"))
    assert receive(line)[0] == 200


@pytest.mark.parametrize(
    ("sent", "status"),
    [
        (b"SSH-2.0-other\r\n", 400),
        (head("PUT", "/api/v1/requests/a", LENGTH, "Transfer-Encoding: chunked") + BODY, 400),
        (head("PUT", "/api/v1/requests/a", LENGTH, "Content-Length: 1") + BODY, 400),
        (b"GET / HTTP/1.1\r\n\r\n", 400),
        (head("GET", "/", "Host: there"), 400),
        (b"GET / HTTP/1.1\r\nHost: a b/c\r\n\r\n", 400),
        (b"CONNECT here:80 HTTP/1.1\r\nHost: here\r\n\r\n", 401),
        (b"GET / HTTP/1.1\r\nEndless: ".ljust(MAX_ANONYMOUS_BYTES + 100, b"x"), 400),
    ],
    ids=[
        "not HTTP",
        "two framings",
        "two lengths",
        "no host",
        "two hosts",
        "a bad host",
        "a tunnel",
        "an endless header",
    ],
)
def test_what_is_no_call_is_refused_and_ends_the_connection(line, service, sent, status):
    send(line, sent)
    assert int(line.read().split()[1]) == status
    assert not service.saved


@pytest.mark.parametrize(
    "path", ["/static/../api/v1/me", "/static/..%2Fapi%2Fv1%2Fme", "/static/..%2Fcalls.py"]
)
def test_the_public_paths_lead_nowhere_else(line, path):
    send(line, f"GET {path} HTTP/1.1\r\nHost: here\r\n\r\n".encode())
    assert receive(line)[0] in (401, 404)


def test_a_token_in_a_trailer_is_no_token(line, service):
    start = b"PUT /api/v1/requests/a HTTP/1.1\r\nHost: here\r\nTransfer-Encoding: chunked\r\n\r\n"
    send(
        line, start + b"%x\r\n%s\r\n0\r\nAuthorization: Bearer %s\r\n\r\n" % (len(BODY), BODY, TOKEN.encode())
    )
    assert receive(line)[0] == 401
    assert not service.saved


@pytest.mark.parametrize("sent", [9, MAX_BODY_BYTES])
def test_a_call_without_a_token_is_refused_whether_or_not_its_body_comes(line, sent):
    send(
        line,
        b"PUT /api/v1/requests/a HTTP/1.1\r\nHost: here\r\nContent-Length: %d\r\n\r\n" % MAX_BODY_BYTES
        + b" " * sent,
    )
    assert receive(line)[0] == 401
    assert line.read() == b""


def test_the_largest_body_may_come_with_the_first_call(line):
    send(
        line,
        head("PUT", "/api/v1/requests/a", f"Content-Length: {MAX_BODY_BYTES}") + BODY.ljust(MAX_BODY_BYTES),
    )
    assert receive(line)[0] == 200


def test_released_clients_keep_their_http_1_0_connection(line):
    for _ in range(2):
        send(line, head("GET", "/api/v1/me", "Connection: keep-alive").replace(b"HTTP/1.1", b"HTTP/1.0"))
        status, headers = receive(line, has_body=False)
        assert (status, headers["Connection"]) == (200, "keep-alive")
        line.read(int(headers["Content-Length"]))


def test_a_client_that_does_not_read_is_dropped(address, service, monkeypatch):
    monkeypatch.setattr(timeouts, "SILENT_PEER", 1)
    service.health = api.Status(True, ("x" * (32 << 20),), (), ())
    host, port = address.split(":")
    with socket.create_connection((host, int(port))) as sock, pytest.raises(ConnectionError):
        sock.sendall(head("GET", "/api/v1/status"))
        for _ in range(600):
            time.sleep(0.1)
            sock.sendall(b"\r\n")


def test_a_field_that_is_given_twice_is_refused(line, service):
    body = BODY.replace(b"{", b'{"faults": ["byzantine:2"], ')
    send(line, head("PUT", "/api/v1/requests/a", f"Content-Length: {len(body)}") + body)
    assert receive(line) == (400, {"error": "the field 'faults' is given twice: expected it once"})
    assert not service.saved


def test_a_call_reads_in_its_engineers_turn(service, address):
    async def atlas(after):
        return api.Atlas((), READER.get())

    service.atlas = atlas
    with Client(address, TOKEN) as client:
        assert client._call("GET", "atlas", api.Atlas).next == "engineer"
