"""Runs the step function for every instance: messages in, messages and decided values out.

Knows nothing of sockets, disks or the order of deliveries. Senders are roster indexes, taken from the link.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence

from rbfoundry.controller.config import Config
from rbfoundry.controller.instances import Instance, Instances, Stream
from rbfoundry.controller.wire import Batch, Malformed, Message
from rbfoundry.core.step import LocalRule

Decide = Callable[[Stream, int, Instance, bytes], None]


class Engine:
    def __init__(
        self, config: Config, instances: Instances, decide: Decide, over_limit: Callable[[int, Stream], None]
    ) -> None:
        # By (stream, receivers).
        self.outgoing: defaultdict[tuple[bytes, int], list[Message]] = defaultdict(list)
        self._n, self._me, self._types = config.n, config.me, len(config.protocol.types)
        self._instances, self._decide, self._over_limit = instances, decide, over_limit

    def broadcast(self, name: bytes, seq: int, value: bytes) -> None:
        stream = self._instances.stream(name)
        instance = self._instances.open(stream, seq, self._me)
        if instance and (index := self._instances.index(stream, instance, value, self._me)) is not None:
            instance.broadcast = index
            self.run(stream, seq, instance, stream.program.on_broadcast, index, value)

    def receive(self, sender: int, batch: Batch) -> None:
        stream = self._instances.stream(batch.stream)
        if not stream.active:
            return
        rank, on_receive = (sender - stream.origin) % self._n, stream.program.on_receive
        for seq, kind, value in batch.items:
            if kind >= self._types:
                raise Malformed("a message of an unknown type")
            instance = stream.instances.get(seq)
            if instance is None and stream.last_archived < seq < stream.taken:
                continue  # the usual way to be done with it
            if instance is None and (instance := self._instances.open(stream, seq, sender)) is None:
                if seq >= stream.taken:
                    self._over_limit(sender, stream)
                continue
            index: int | None = instance.small_index
            if value != instance.small_value:
                index = self._instances.index(stream, instance, value, sender)
            if index is None:
                self._over_limit(sender, stream)
            elif instance.receive(rank, kind, index):
                self.run(stream, seq, instance, on_receive[kind], index, value)

    def run(
        self,
        stream: Stream,
        seq: int,
        instance: Instance,
        rules: Sequence[LocalRule],
        index: int,
        value: bytes,
    ) -> None:
        sends, delivered = instance.run(rules, index)
        for kind, ranks in sends:
            self.send(stream, seq, kind, value, ranks)
        if delivered:
            self._decide(stream, seq, instance, value)
        if delivered or (sends and instance.decided):
            self._instances.drop_if_done(stream, seq, instance)

    def send(self, stream: Stream, seq: int, kind: int, value: bytes, ranks: int) -> None:
        turned = ranks << stream.origin
        receivers = (turned | turned >> self._n) & ((1 << self._n) - 1)
        self.outgoing[stream.name, receivers].append((seq, kind, value))
