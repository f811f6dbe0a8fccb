"""Leaves out what a signal can do without. It is then sent on fewer messages, so it stays safe."""

from collections.abc import Iterable, Sequence

from rbfoundry.search.plans.construction.circuit import Circuit, Inbox, Signal, Trigger, holding
from rbfoundry.search.plans.construction.runs import Runs

Need = tuple[Inbox, int]
"""What a node has heard, and the lanes in which it must send a signal on that."""


def need_of(signal: Signal, circuit: Circuit, runs: Runs) -> Need:
    """All that it can hear without having sent the signal. If it still sends on that, no run changes."""
    runs.reset()
    runs.spread(Circuit(circuit.triggers | {signal: ()}, circuit.sources))
    inbox = runs.inbox(signal.node)
    return inbox, holding(circuit.triggers[signal], inbox, runs.waiting(signal))


def thinned(
    triggers: tuple[Trigger, ...], unwanted: Iterable[Signal], needs: Sequence[Need]
) -> tuple[Trigger, ...]:
    """Without as many of these inputs as it can spare, in their order, and then without spare triggers."""

    def will_do(fewer: tuple[Trigger, ...]) -> bool:
        return all(holding(fewer, inbox, lanes) == lanes for inbox, lanes in needs)

    for signal in unwanted:
        if will_do(fewer := tuple(dict.fromkeys(filter(None, (_deaf_to(signal, one) for one in triggers))))):
            triggers = fewer
    for spare in sorted(triggers, key=len, reverse=True):
        if will_do(fewer := tuple(one for one in triggers if one != spare)):
            triggers = fewer
    return triggers


def _deaf_to(signal: Signal, trigger: Trigger) -> Trigger:
    """Nothing, if it could then never hold."""
    node = 1 << signal.node
    tests = [
        test._replace(senders=test.senders & ~node) if test.type == signal.type else test for test in trigger
    ]
    return tuple(tests) if all(test.count <= test.senders.bit_count() for test in tests) else ()
