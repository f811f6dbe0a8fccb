"""A real node whose scheduler is a counterexample: messages cross real links, but wait for their step."""

import asyncio

from rbfoundry.controller.engine import Engine
from rbfoundry.controller.instances import Instance, Stream
from rbfoundry.controller.wire import Batch
from rbfoundry.live.faults import DisturbedRuntime
from rbfoundry.live.orders import Step


class Refused(Exception):
    """The step function does not allow this step here."""


class SteeredEngine(Engine):
    """The origin of a counterexample is member 0, so ranks are roster indexes."""

    def prepare(self) -> None:
        self.stream = self.value = b""
        self._steered = True
        self._arrived: set[tuple[int, int, bytes]] = set()
        self._values: set[bytes] = set()
        self._arrival = asyncio.Event()

    def _open(self, name: bytes, value: bytes) -> tuple[Stream, Instance, int]:
        stream = self._instances.stream(name)
        instance = self._instances.open(stream, 0, self._me)
        if instance is None or (index := self._instances.index(stream, instance, value, self._me)) is None:
            raise Refused("the instance cannot be opened")
        self._values.add(value)
        return stream, instance, index

    def broadcast(self, name: bytes, seq: int, value: bytes) -> None:
        self.stream, self.value = name, value
        _, instance, index = self._open(name, value)
        instance.broadcast = index

    def _release(self, name: bytes, crashers: int) -> None:
        self._steered = False
        opened = {value: self._open(name, value) for value in sorted(self._values)}
        for value, (stream, instance, index) in opened.items():
            self.run(stream, 0, instance, stream.program.rules, index, value)
        for sender, kind, value in sorted(self._arrived):
            if not crashers >> sender & 1:
                self.receive(sender, Batch(name, [(0, kind, value)]))

    def receive(self, sender: int, batch: Batch) -> None:
        if self._steered:
            self._arrived.update((sender, kind, value) for _, kind, value in batch.items)
            self._arrival.set()
        else:
            super().receive(sender, batch)

    async def take(self, step: Step) -> None:
        sender = step.nodes.bit_length() - 1
        while step.do == "receive" and (sender, step.kind, step.value) not in self._arrived:
            self._arrival.clear()
            await self._arrival.wait()
        if step.do == "release":
            self._release(step.stream, step.nodes)
            return
        stream, instance, index = self._open(step.stream, step.value)
        if step.do == "receive":
            instance.receive(sender, step.kind, index)
        elif step.do == "send" and not step.nodes & ~instance.may_send(step.kind, index):
            self.send(stream, 0, step.kind, step.value, instance.send(step.kind, index, step.nodes))
        elif step.do == "deliver" and instance.may_deliver(index):
            instance.deliver(index)
            self._decide(stream, 0, instance, step.value)
        else:
            raise Refused(f"its rules do not allow it to {step.do} now")


class SteeredRuntime(DisturbedRuntime):
    engine_class = SteeredEngine
    engine: SteeredEngine

    def prepare(self, seed: int) -> None:
        super().prepare(seed)
        self.engine.prepare()
