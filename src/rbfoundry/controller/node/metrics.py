"""Serves a controller's health and traffic to Prometheus, at /metrics, for a bearer token."""

import asyncio
import hmac
import re
import socket
from collections.abc import Iterator
from typing import cast

from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Metric,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from rbfoundry.controller.controller import Controller
from rbfoundry.system.gate import Gate

_PREFIX = "rbfoundry_node_"
_MAX_CONNECTIONS = 8
_BEARER = re.compile(rb"\r\nauthorization: *bearer +(\S+) *\r\n", re.IGNORECASE)
_GAUGES = {
    "epoch": "The number of the certificate in force.",
    "faults_left": "Further faults that the proof allows. Below 0 the group may be outside it.",
    "unconfirmed": "Accepted broadcasts that a quorum does not have yet.",
    "backlog_bytes": "Bytes that wait for a slow link.",
}


class _Figures(Collector):
    def __init__(self, controller: Controller) -> None:
        self._controller = controller

    def collect(self) -> Iterator[Metric]:
        controller, health = self._controller, self._controller.health()
        for name, meaning in _GAUGES.items():
            yield GaugeMetricFamily(_PREFIX + name, meaning, getattr(health, name))
        yield GaugeMetricFamily(_PREFIX + "warnings", "Things that are wrong now.", len(health.warnings))
        yield CounterMetricFamily(_PREFIX + "alarms", "Alarms since the start.", controller.alarms_raised)
        members = GaugeMetricFamily(_PREFIX + "member", "Each member's state.", labels=["member", "state"])
        for member in health.members.items():
            members.add_metric(member, 1)
        yield members
        votes = CounterMetricFamily(_PREFIX + "messages", "The protocol's messages.", labels=["direction"])
        votes.add_metric(["sent"], health.messages_sent)
        votes.add_metric(["received"], health.messages_received)
        yield votes
        by_link = CounterMetricFamily(
            _PREFIX + "link_messages", "The same on each link.", labels=["peer", "direction"]
        )
        for name, key in {entry.name: key for key, entry in controller.machine.peers.items()}.items():
            for direction, count in zip(
                ("sent", "received"), controller.machine.votes_with(key), strict=True
            ):
                by_link.add_metric([name, direction], count)
        yield by_link
        for unit in "frames", "bytes":
            meaning = f"The {unit} on each link, without TCP's headers."
            family = CounterMetricFamily(f"{_PREFIX}link_{unit}", meaning, labels=["peer", "direction"])
            for peer, traffic in controller.links.traffic().items():
                for direction in "sent", "received":
                    family.add_metric([peer, direction], traffic[f"{unit}_{direction}"])
            yield family


class _Scrape(asyncio.Protocol):
    """One request. The gate bounds its size and its time."""

    def __init__(self, registry: CollectorRegistry, token: bytes) -> None:
        self._registry, self._token, self._request = registry, token, b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._request += data
        if b"\r\n\r\n" in self._request:
            status, body = "404 Not Found", b"expected GET /metrics\n"
            shown = _BEARER.search(self._request)
            if not (shown and hmac.compare_digest(shown[1], self._token)):
                status, body = "401 Unauthorized\r\nWWW-Authenticate: Bearer", b"expected the bearer token\n"
            elif self._request.startswith((b"GET /metrics ", b"GET /metrics?")):
                status, body = "200 OK", generate_latest(self._registry)
            head = f"Content-Type: {CONTENT_TYPE_LATEST}\r\nContent-Length: {len(body)}\r\nConnection: close"
            self._transport.write(f"HTTP/1.1 {status}\r\n{head}\r\n\r\n".encode() + body)
            self._transport.close()


def serve_metrics(controller: Controller, listening: socket.socket, token: bytes) -> Gate:
    registry = CollectorRegistry(auto_describe=False)
    registry.register(_Figures(controller))
    ProcessCollector(registry=registry)
    return Gate(listening, lambda: _Scrape(registry, token), None, _MAX_CONNECTIONS)
