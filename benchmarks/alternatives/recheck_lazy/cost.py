"""The re-checker's own `steps`."""

from contextlib import closing

from benchmarks.alternatives.recheck_lazy.placement import choose_nodes
from rbfoundry.recheck.reader import ranks
from rbfoundry.recheck.run import Adversary, Run
from rbfoundry.recheck.wiring import Inbox, Wiring
from testbed.circuit import FALSE, Circuit, NoAnswerError

Fired = dict[tuple[int, int], int]


def _steps_with(wiring: Wiring, silent: int) -> int | None:
    run = Run(wiring, Adversary(faulty=silent))
    rounds = 0
    while run.round():
        if run.may_deliver(0) | silent == wiring.everyone:
            return rounds
        rounds += 1
    return None


def _next_round(circuit: Circuit, wiring: Wiring, silent: list[int], before: Fired) -> Fired:
    circuit.check_clock()
    holds: dict[Inbox, int] = {}
    for inbox in dict.fromkeys(inbox for inboxes in wiring.inboxes.values() for inbox in inboxes):
        ways: dict[int, list[int]] = {}
        for index, senders in inbox.feeds:
            for sender in ranks(senders):
                ways.setdefault(sender, []).append(before[index, sender])
        holds[inbox] = circuit.at_least(map(circuit.any, ways.values()), inbox.test.threshold)
    return {
        (index, node): circuit.all([-silent[node], *(holds[inbox] for inbox in inboxes)])
        for (index, node), inboxes in wiring.inboxes.items()
    }


def count_steps(wiring: Wiring, f: int, deadline: float) -> int | None:
    """Ask the solver for a placement slower than the slowest so far, and play it, until there is none."""
    steps = _steps_with(wiring, 0)
    delivering = [index for index, rule in enumerate(wiring.rules) if rule.action == "deliver"]
    with closing(Circuit(deadline)) as circuit:
        silent = choose_nodes(circuit, wiring, f)
        circuit.require(-silent[0])
        fired = dict.fromkeys(wiring.inboxes, FALSE)
        unrolled = 0
        while steps is not None:
            if steps < unrolled:
                raise NoAnswerError("the solver's slower placement was no slower when played")
            for _ in range(unrolled, steps + 1):
                fired = _next_round(circuit, wiring, silent, fired)
            unrolled = steps + 1
            done = [
                circuit.any([silent[node], *(fired.get((index, node), FALSE) for index in delivering)])
                for node in range(wiring.n)
            ]
            circuit.require(-circuit.all(done))
            if not circuit.solve():
                break
            steps = _steps_with(wiring, circuit.true_set(silent))
    return steps
