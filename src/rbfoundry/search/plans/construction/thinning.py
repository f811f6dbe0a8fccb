"""Leaves out what a right circuit can do without. It only ever sends less then, so it stays safe."""

from collections.abc import Generator, Iterable, Sequence
from typing import NamedTuple

from rbfoundry.search.plans.construction.circuit import Circuit, Inbox, Signal, Trigger, holding
from rbfoundry.search.plans.construction.runs import Runs

Part = tuple[Signal, Signal | Trigger]
"""A signal, and one of its inputs or of its triggers."""


class Duty(NamedTuple):
    """In all of these runs, the correct nodes must send these signals."""

    runs: Runs
    signals: Sequence[Signal]

    def is_done_by(self, circuit: Circuit) -> bool:
        self.runs.reset()
        self.runs.spread(circuit)
        return not self.runs.lacking(self.signals)


def thinned(
    circuit: Circuit, groups: Sequence[Sequence[Part]], duties: list[Duty]
) -> Generator[None, None, Circuit]:
    """It tries the groups in order, in batches that grow while they pass and shrink if not.

    Most groups fail a quicker test first: a signal must still be sent on all that its node heard before.
    """
    ends = [signal for duty in duties for signal in duty.signals]
    heard: list[tuple[Signal, Inbox, int]] = []  # with the lanes in which it is owed

    def listen() -> None:
        heard[:] = [
            (signal, runs.inbox(signal.node), runs.table.alive[signal.node] & ~runs.seeds.get(signal, 0))
            for runs, signals in duties
            for signal in signals
        ]

    def may_do(trial: Circuit, group: Sequence[Part]) -> bool:
        changed = {signal for signal, _ in group if signal in trial.triggers}
        return all(
            holding(trial.triggers[one], inbox, owed) == owed for one, inbox, owed in heard if one in changed
        )

    circuit, size = circuit.needed_for(ends), len(groups) // 8 + 1
    if groups and all(duty.is_done_by(circuit) for duty in duties):
        listen()
    while groups:
        trial, batch, tried = circuit, list[Sequence[Part]](), 0
        while tried < len(groups) and len(batch) < size:
            group, tried = groups[tried], tried + 1
            if (fewer := _without(trial, group)) != trial and may_do(fewer, group):
                trial, batch = fewer, [*batch, group]
        trial = trial.needed_for(ends)
        if broken := next((duty for duty in duties if batch and not duty.is_done_by(trial)), None):
            duties = [broken, *(duty for duty in duties if duty is not broken)]
            groups = [*batch, *groups[tried:]] if batch[1:] else groups[tried:]
            size = max(len(batch) // 2, 1)
        elif batch:
            circuit, groups, size = trial, groups[tried:], size + size // 2 + 1
            listen()
        else:
            break
        yield
    return circuit


def _without(circuit: Circuit, parts: Iterable[Part]) -> Circuit:
    triggers = dict(circuit.triggers)
    for signal, part in parts:
        if signal in triggers:
            kept = (
                _deaf_to(part, one) if isinstance(part, Signal) else one
                for one in triggers[signal]
                if one != part
            )
            triggers[signal] = tuple(dict.fromkeys(filter(None, kept)))
    return Circuit(triggers, circuit.sources)


def _deaf_to(signal: Signal, trigger: Trigger) -> Trigger:
    """Nothing, if it could then never hold."""
    tests = [
        test._replace(senders=test.senders & ~((test.type == signal.type) << signal.node)) for test in trigger
    ]
    return tuple(tests) if all(test.count <= test.senders.bit_count() for test in tests) else ()
