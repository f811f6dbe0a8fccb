"""Lays out a counterexample as a message diagram: a column for each node, and a row for each message.

A send to many is one row, and so is the same step at several nodes.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from rbfoundry.core.adversary import Faults
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.trace import Deliver, Trace
from rbfoundry.explain.story import Scene, by_name, cast, ending, label, scenes


class Line(NamedTuple):
    """For a delivery, `sources` are the nodes that deliver and there are no `targets`."""

    kind: Literal["sent", "arrives", "delivered"]
    label: str
    value: int
    sources: list[int]
    targets: list[int]


class Frame(NamedTuple):
    sentence: str
    lines: list[Line]


@dataclass(frozen=True)
class Diagram:
    n: int
    trace: Trace
    cast: str
    frames: list[Frame]
    ending: str
    delivered: dict[int, int]
    names: Sequence[str]
    """Of a plan's nodes, by rank. Otherwise there are none."""


def diagram(
    protocol: Protocol, model: Faults, trace: Trace, violation: str, names: Sequence[str] = ()
) -> Diagram:
    """The trace must already have been replayed."""
    who = by_name(names)
    return Diagram(
        model.n,
        trace,
        cast(trace, who),
        [Frame(scene.sentence, _lines(scene)) for scene in scenes(protocol, trace, who)],
        ending(model, trace, violation, who),
        {step.node: step.value for step in trace.steps if isinstance(step, Deliver)},
        names,
    )


def _lines(scene: Scene) -> list[Line]:
    if not scene.turns:
        return []
    turn, actors = scene.turns[0], sorted(turn.node for turn in scene.turns)
    lines = [
        Line("arrives", label(m), m[1], sorted(set(senders)), actors) for m, senders in turn.heard.items()
    ]
    lines += [Line("sent", label(m), m[1], actors, sorted(set(to))) for m, to in turn.sent.items()]
    if turn.delivered is not None:
        lines.append(Line("delivered", f"value {turn.delivered}", turn.delivered, actors, []))
    return lines
