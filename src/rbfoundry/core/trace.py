"""A run written down step by step, and its JSON form. Does not know whether the steps are allowed."""

from dataclasses import dataclass
from typing import Any, NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.pairs import Pair


class TraceError(InputError):
    """A trace that is malformed, or that is not a run of its protocol."""


class Receive(NamedTuple):
    node: int
    sender: int
    type: str
    value: int


class Send(NamedTuple):
    node: int
    to: tuple[int, ...]
    type: str
    value: int


class Deliver(NamedTuple):
    node: int
    value: int


Step = Receive | Send | Deliver


@dataclass(frozen=True, slots=True)
class Trace:
    """`cut` has the pairs of correct nodes between which no message need arrive."""

    liars: tuple[int, ...]
    crashers: tuple[int, ...]
    steps: tuple[Step, ...]
    cut: tuple[Pair, ...] = ()

    def to_json(self) -> dict[str, Any]:
        steps = [_step_to_json(step) for step in self.steps]
        cut = {"cut": [list(pair) for pair in self.cut]} if self.cut else {}
        return {"liars": list(self.liars), "crashers": list(self.crashers), **cut, "steps": steps}

    @classmethod
    def from_json(cls, data: Any) -> "Trace":
        steps = _field(data, "steps", list, "the trace")
        return cls(
            _numbers(data, "liars", "the trace"),
            _numbers(data, "crashers", "the trace"),
            tuple(_step_from_json(step, f"step {number}") for number, step in enumerate(steps, 1)),
            tuple(map(_pair, _field(data, "cut", list, "the trace"))) if "cut" in data else (),
        )


def _pair(data: Any) -> Pair:
    if type(data) is not list or [type(rank) for rank in data] != [int, int]:
        raise TraceError('the trace: expected "cut" to be a list of pairs of ranks')
    return data[0], data[1]


def _step_to_json(step: Step) -> dict[str, Any]:
    if isinstance(step, Receive):
        return {
            "do": "receive",
            "node": step.node,
            "from": step.sender,
            "type": step.type,
            "value": step.value,
        }
    if isinstance(step, Send):
        return {"do": "send", "node": step.node, "to": list(step.to), "type": step.type, "value": step.value}
    return {"do": "deliver", "node": step.node, "value": step.value}


def _step_from_json(data: Any, place: str) -> Step:
    do = _field(data, "do", str, place)
    node, value = _field(data, "node", int, place), _field(data, "value", int, place)
    if do == "receive":
        return Receive(node, _field(data, "from", int, place), _field(data, "type", str, place), value)
    if do == "send":
        return Send(node, _numbers(data, "to", place), _field(data, "type", str, place), value)
    if do == "deliver":
        return Deliver(node, value)
    raise TraceError(f'{place}: "do" is {do[:40]!r}: expected receive, send or deliver')


def _field(data: Any, name: str, kind: type, place: str) -> Any:
    if not isinstance(data, dict) or type(data.get(name)) is not kind:
        raise TraceError(f'{place}: expected an object whose "{name}" is of type {kind.__name__}')
    return data[name]


def _numbers(data: Any, name: str, place: str) -> tuple[int, ...]:
    items = _field(data, name, list, place)
    if any(type(item) is not int for item in items):
        raise TraceError(f'{place}: expected "{name}" to be a list of ranks')
    return tuple(items)
