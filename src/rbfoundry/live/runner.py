"""A cluster's live runs, which workers leave to the lasting runners of their machine's template.

A runner conducts one run at a time, and keeps the node processes that a run has not killed for the next.
"""

import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import uvloop

from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.live.forker import yield_to_senders
from rbfoundry.live.host import LocalHost
from rbfoundry.live.node import warm_up
from rbfoundry.live.report import LiveResult, prune_runs
from rbfoundry.live.run import run_live_async, run_plans_async
from rbfoundry.system import template

SLOWEST_LINK = 5.0
"""In milliseconds. All delays are shortened alike to keep within it, since no proof depends on them."""


class Job(NamedTuple):
    """A run of what is proven. Workers send it as a plain tuple, so that they need not load this package."""

    plans: list[tuple[tuple[str, ...], str]]  # ranks and text; without a network, one that has no ranks
    problem: Problem
    seed: int
    folder: str
    seconds: float


def run_alone(request: bytes) -> bytes:
    """On new processes, for a worker that has no runner."""
    return uvloop.run(_answer(None, request))


async def _answer(host: LocalHost | None, request: bytes) -> bytes:
    """Runs a `Job`, and returns the report."""
    plans, problem, seed, folder, seconds = msgspec.msgpack.decode(request, type=Job)
    if host:
        host.folder = Path(folder, "nodes")
    start: Callable[..., Awaitable[LiveResult]]
    if problem.is_threshold:
        start = partial(run_live_async, plans[0][1], problem.thresholds[0])
    else:
        start = partial(run_plans_async, [OriginPlan(*plan) for plan in plans], problem, slowest=SLOWEST_LINK)
    hosts = [host] if host else []
    result = await start(seed=seed, folder=Path(folder), proven=True, hosts=hosts, seconds=seconds)
    prune_runs(Path(folder).parent)
    return msgspec.msgpack.encode(result)


def serve_template(listener: str) -> None:
    warm_up()
    template.serve(listener, "live runner", _be_runner)


def _be_runner(callers: socket.socket) -> None:
    yield_to_senders()
    with suppress(OSError, EOFError, InputError):  # The caller then runs the job itself, and sees why.
        uvloop.run(template.answer_all(callers, partial(_answer, LocalHost(Path()))))
