"""The trace in a failure's body, read several times faster than by `Trace.from_json`, its naive twin."""

import msgspec

from rbfoundry.catalog.records import read_body
from rbfoundry.core.trace import Deliver, Receive, Send, Step, Trace


class _Step(msgspec.Struct, tag_field="do", gc=False):
    node: int
    value: int


class _Receive(_Step, tag="receive", rename={"sender": "from"}):
    sender: int
    type: str

    def step(self) -> Step:
        return Receive(self.node, self.sender, self.type, self.value)


class _Send(_Step, tag="send"):
    to: tuple[int, ...]
    type: str

    def step(self) -> Step:
        return Send(self.node, self.to, self.type, self.value)


class _Deliver(_Step, tag="deliver"):
    def step(self) -> Step:
        return Deliver(self.node, self.value)


class _Trace(msgspec.Struct):
    liars: tuple[int, ...]
    crashers: tuple[int, ...]
    steps: list[_Receive | _Send | _Deliver]


class _Body(msgspec.Struct):
    trace: _Trace


_decode = msgspec.json.Decoder(_Body).decode


def trace_in(body: bytes) -> Trace:
    """Raises InputError if there is none."""
    trace = read_body(body, _decode).trace
    return Trace(trace.liars, trace.crashers, tuple([one.step() for one in trace.steps]))
