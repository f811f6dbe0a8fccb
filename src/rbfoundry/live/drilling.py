"""A real node's part in the drills: correct in some, and a liar or a crasher in others.

They are the instances of one stream. Their messages cross the real links, and wait at the receiver for their
phase. What they decide is logged for the audit, and never reaches the program.
"""

from collections import defaultdict
from collections.abc import Sequence

from rbfoundry.controller.engine import Engine
from rbfoundry.controller.instances import Instance, Stream
from rbfoundry.controller.wire import TAG_BYTES, Batch, Message
from rbfoundry.core.protocol import Action, ranks
from rbfoundry.core.step import LocalRule
from rbfoundry.live.drills import PHASES
from rbfoundry.live.orders import Drilled, Drills

_VALUES = bytes(TAG_BYTES) + b"0", bytes(TAG_BYTES) + b"1"
_PHASE_VALUES = None, _VALUES[1], _VALUES[0], _VALUES[1]  # before the first, nothing is heard


class DrilledEngine(Engine):
    """Like any Engine outside the drills' stream, whose origin is member 0, so that ranks are indexes."""

    order = Drills(b"", [])

    def begin(self, order: Drills) -> None:
        """No message is taken before every node has its plans."""
        self.order, self._phase = order, 0
        self._waiting: list[tuple[int, Message]] = []

    def next_phase(self) -> Drilled | None:
        """Returns what was delivered, after the last one."""
        self._phase += 1
        name, drills = self.order.stream, self.order.drills
        if self._phase > PHASES:
            return Drilled("".join(map(self._deliver, range(len(drills)))))
        for seq, drill in enumerate(drills):
            if drill.liars >> self._me & 1:
                if self._phase == 1:
                    self._lie(seq)
            elif self._phase == 2 and self._me == 0:
                self.broadcast(name, seq, _VALUES[0])
        waiting, self._waiting = self._waiting, []
        self._take(waiting)
        return None

    def _lie(self, seq: int) -> None:
        drill = self.order.drills[seq]
        for kind, reach in enumerate(drill.reach[self._me]):
            for value, receivers in zip(_VALUES, reach, strict=True):
                for receiver in ranks(receivers & ~drill.liars):
                    self.outgoing[self.order.stream, 1 << receiver].append((seq, kind, value))

    def receive(self, sender: int, batch: Batch) -> None:
        if batch.stream == self.order.stream:
            self._take([(sender, message) for message in batch.items])
        else:
            super().receive(sender, batch)

    def _take(self, arrived: list[tuple[int, Message]]) -> None:
        drills, me = self.order.drills, self._me
        due: defaultdict[int, list[Message]] = defaultdict(list)
        for sender, message in arrived:
            seq, kind, value = message
            if drills[seq].liars >> me & 1:
                continue
            if value == _PHASE_VALUES[self._phase] and (self._phase > 1 or drills[seq].early[kind] >> me & 1):
                due[sender].append(message)
            else:
                self._waiting.append((sender, message))
        for sender, messages in due.items():
            super().receive(sender, Batch(self.order.stream, messages))

    def run(
        self,
        stream: Stream,
        seq: int,
        instance: Instance,
        rules: Sequence[LocalRule],
        index: int,
        value: bytes,
    ) -> None:
        if stream.name == self.order.stream:
            rules = [rule for rule in rules if rule.action is not Action.DELIVER]
        super().run(stream, seq, instance, rules, index, value)

    def send(self, stream: Stream, seq: int, kind: int, value: bytes, ranks: int) -> None:
        if stream.name == self.order.stream and (reach := self.order.drills[seq].reach.get(self._me)):
            ranks &= reach[kind][_VALUES.index(value)] | 1 << self._me
        super().send(stream, seq, kind, value, ranks)

    def _deliver(self, seq: int) -> str:
        stream = self._instances.stream(self.order.stream)
        if instance := self._instances.find(stream, seq):
            for number in (1, 0) if self.order.drills[seq].rivals >> self._me & 1 else (0, 1):
                index = self._instances.index(stream, instance, _VALUES[number], self._me)
                if index is not None and instance.may_deliver(index):
                    instance.deliver(index)
                    return str(number)
        return "-"
