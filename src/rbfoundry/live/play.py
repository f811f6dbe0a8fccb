"""One group of node processes that follows one script. A run has one play for each of its storms."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from copy import copy
from random import Random

from rbfoundry.live.host import Host
from rbfoundry.live.report import Logs, Storm
from rbfoundry.live.script import Script
from rbfoundry.live.stage import NodeFailed, NodeLost, Spoiled, Stage
from rbfoundry.live.subject import Subject

_TRIES = 3  # at a play in which every faulty node plays its part


class Play:
    """`script` is that of the last try, and `unfinished` says why that try cannot be judged, if it cannot."""

    script: Script

    def __init__(
        self, subject: Subject, models: list[str], hosts: Sequence[Host], seed: int, seconds: float
    ) -> None:
        self.unfinished = ""
        self._subject, self._models, self._hosts = subject, models, hosts
        self._seed, self._seconds = seed, seconds
        self._false_starts: list[tuple[float, str]] = []
        self._lost_machine = False

    async def perform(
        self, part: Callable[[Script], Awaitable[None]], rng: Random, deadline: float, *, keeps: bool
    ) -> None:
        """Every try makes the same random choices. If it `keeps` its processes, another play may use them."""
        for _ in range(_TRIES):
            self._stage = Stage(self._subject, self._seed, self._hosts, self._seconds)
            self.script, self.unfinished, spoiled = Script(self._stage, copy(rng)), "", False
            at_rest = False
            try:
                async with asyncio.timeout_at(deadline):
                    await part(self.script)
                at_rest = keeps and not self.script.findings
            except TimeoutError:
                self.unfinished = f"the nodes were not quiet after {self._seconds:g} seconds"
            except (NodeLost, NodeFailed) as error:
                self.unfinished, spoiled = str(error), isinstance(error, Spoiled)
            finally:
                self._files = await self._stage.close(at_rest=at_rest)
            self._lost_machine |= self._stage.lost_machine
            for (node, name), data in sorted(self._files.items()):
                if name == "errors" and b"Traceback" in data:  # it may have had no order to answer since
                    self.unfinished, spoiled = f"node {node} stopped on an error: see node-{node}.txt", False
            if self.script.findings or not spoiled:
                return
            self._false_starts.append((0.0, f"a try was given up: {self.unfinished}"))

    def storm(self) -> Storm:
        faults = self.script.faults | ({"lost machine"} if self._lost_machine else set())
        return Storm(self._models, self._stage.liars, self._stage.crashers, self._stage.cut, sorted(faults))

    def logs(self) -> Logs:
        return Logs(self._false_starts + self.script.timeline, self._files)
