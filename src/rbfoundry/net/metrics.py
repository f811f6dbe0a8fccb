"""A role's metrics in Prometheus's format, and the port that serves them and the probes."""

import asyncio
import socket
import threading
from collections.abc import Iterable
from pathlib import Path

from aiohttp import web
from prometheus_client import CollectorRegistry, Metric, ProcessCollector, generate_latest
from prometheus_client.registry import Collector

from rbfoundry.net import http
from rbfoundry.net.credentials import METRICS_TOKEN_FILE, opens_metrics
from rbfoundry.net.telemetry import READY, Sampler

MAX_SCRAPERS = 128


class _Samples(Collector):
    def __init__(self, sampler: Sampler) -> None:
        self._sampler = sampler

    def collect(self) -> Iterable[Metric]:
        families: dict[str, Metric] = {}
        for sample in self._sampler():
            name = f"rbfoundry_{sample.name}"
            kind = "counter" if name.endswith("_total") else "gauge"
            family = families.setdefault(name, Metric(name.removesuffix("_total"), sample.about, kind))
            family.add_sample(name, dict(sample.labels), sample.value)
        return families.values()


def response(sampler: Sampler) -> web.Response:
    registry = CollectorRegistry()
    registry.register(_Samples(sampler))
    ProcessCollector(registry=registry)
    body = generate_latest(registry) + b"# EOF\n"  # A proxy may pass it on without its length.
    return web.Response(body=body, content_type="text/plain; version=0.0.4")


def serve(listener: socket.socket, sampler: Sampler, credentials: Path) -> None:
    """Answer scrapes from a thread, so that a busy role still does."""

    async def scrape(request: web.Request) -> web.StreamResponse:
        match request.path:
            case "/healthz":
                reply = http.probe(True)
            case "/readyz":
                reply = http.probe(all(sample.value for sample in sampler() if sample.name == READY))
            case _ if opens_metrics(credentials, request.headers.get("Authorization", "")):
                reply = response(sampler)
            case _:
                why = f"send the credentials' {METRICS_TOKEN_FILE} as `Authorization: Bearer TOKEN`\n"
                reply = web.Response(status=401, text=why, headers={"WWW-Authenticate": "Bearer"})
        return http.hang_up_after(request, reply)

    async def run() -> None:
        app = web.Application()
        app.router.add_route("*", "/{path:.*}", scrape)
        async with http.serve(app, listener, max_anonymous=MAX_SCRAPERS):
            await asyncio.Future()

    threading.Thread(target=asyncio.run, args=(run(),), name="metrics", daemon=True).start()
