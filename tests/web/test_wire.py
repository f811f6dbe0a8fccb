"""HTTP as other clients write it, and as nobody should."""

import http.client
import json
import socket

import pytest

from rbfoundry.web import wire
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
    chunks = b"1\r\n \r\n" * wire.MAX_HEAD_BYTES + b"%x\r\n%s\r\n0\r\n\r\n" % (len(BODY), BODY)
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
    monkeypatch.setattr(wire, "ARRIVAL_SECONDS", 0.05)
    send(line, head("PUT", "/api/v1/requests/a", LENGTH) + BODY[:9])
    assert line.read() == b""


def test_head_gets_no_body(line):
    send(line, head("HEAD", "/") + head("GET", "/api/v1/me"))
    status, headers = receive(line, has_body=False)
    assert (status, headers["X-Content-Type-Options"]) == (200, "nosniff")
    assert receive(line)[1]["name"] == "engineer"


def test_the_connection_is_usable_after_a_body_that_is_too_large(line):
    size = 3 * wire.MAX_BODY_BYTES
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
        (head("CONNECT", "here:80"), 405),
        (b"GET / HTTP/1.1\r\nEndless: ".ljust(wire.MAX_HEAD_BYTES + 1, b"x"), 431),
    ],
    ids=["not HTTP", "two framings", "two lengths", "a tunnel", "an endless header"],
)
def test_what_is_no_call_is_refused_and_ends_the_connection(line, service, sent, status):
    send(line, sent)
    assert receive(line)[0] == status
    assert line.read() == b""
    assert not service.saved


@pytest.mark.parametrize(
    "path", ["/static/../api/v1/me", "/static/..%2Fapi%2Fv1%2Fme", "/static/..%2Fwire.py"]
)
def test_the_public_paths_lead_nowhere_else(line, path):
    send(line, f"GET {path} HTTP/1.1\r\n\r\n".encode())
    assert receive(line)[0] == 404
