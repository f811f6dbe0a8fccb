"""A cluster's live runs, which workers leave to the lasting runners of their machine's template.

A runner conducts one run at a time, and keeps the node processes that a run has not killed for the next.
"""

import socket
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.live.forker import yield_to_senders
from rbfoundry.live.host import Host, LocalHost
from rbfoundry.live.node import warm_up
from rbfoundry.live.run import run_live_async, run_plans_async
from rbfoundry.system import template

SLOWEST_LINK = 5.0
"""In milliseconds. All delays are shortened alike to keep within it, since no proof depends on them."""


class Job(msgspec.Struct, frozen=True):
    """A run of what is proven. A protocol without a network is one plan, with no ranks."""

    plans: list[OriginPlan]
    problem: Problem
    seed: int
    folder: str
    seconds: float

    def run(self) -> dict[str, Any]:
        """On new processes, for a worker whose machine has no template. Returns the report."""
        return uvloop.run(self.run_on(()))

    async def run_on(self, hosts: Sequence[Host]) -> dict[str, Any]:
        start: Callable[..., Awaitable[Any]]
        if self.problem.is_threshold:
            start = partial(run_live_async, self.plans[0].source, self.problem.thresholds[0])
        else:
            start = partial(run_plans_async, self.plans, self.problem, slowest=SLOWEST_LINK)
        folder = Path(self.folder)
        result = await start(seed=self.seed, folder=folder, proven=True, hosts=hosts, seconds=self.seconds)
        return dict(result.to_json())


def serve_template(name: str) -> None:
    warm_up()
    template.serve(name, "live runner", _be_runner)


def _be_runner(callers: socket.socket) -> None:
    yield_to_senders()
    with suppress(OSError, EOFError, InputError):  # The caller then runs the job itself, and sees why.
        uvloop.run(_answer_all(callers))


async def _answer_all(callers: socket.socket) -> None:
    host = LocalHost(Path())
    host.forker()

    async def answer(request: bytes) -> bytes:
        job = msgspec.msgpack.decode(request, type=Job)
        host.folder = Path(job.folder, "nodes")
        return msgspec.msgpack.encode(await job.run_on([host]))

    await template.answer_all(callers, answer)
