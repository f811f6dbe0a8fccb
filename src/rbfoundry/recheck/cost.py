"""The re-checker's own `messages`, and its `steps` where any nodes may be the faulty ones."""

from rbfoundry.recheck.placement import choose_nodes, nodes_in
from rbfoundry.recheck.program import FALSE, Program
from rbfoundry.recheck.reader import ranks
from rbfoundry.recheck.run import Adversary, Run
from rbfoundry.recheck.solver import NoAnswerError, Solver, check_clock
from rbfoundry.recheck.wiring import Inbox, Wiring

Fired = dict[tuple[int, int], int]


def messages_of(wiring: Wiring) -> list[tuple[int, int]]:
    """The sender and receiver of each message in a run without faults."""
    run = Run(wiring, Adversary())
    run.finish()
    return run.messages()


def _steps_with(wiring: Wiring, silent: int) -> int | None:
    run = Run(wiring, Adversary(faulty=silent))
    rounds = 0
    while run.round():
        if run.may_deliver(0) | silent == wiring.everyone:
            return rounds
        rounds += 1
    return None


def _next_round(program: Program, wiring: Wiring, silent: list[int], before: Fired) -> Fired:
    holds: dict[Inbox, int] = {}
    for inbox in dict.fromkeys(inbox for inboxes in wiring.inboxes.values() for inbox in inboxes):
        ways: dict[int, list[int]] = {}
        for index, senders in inbox.feeds:
            for sender in ranks(senders):
                ways.setdefault(sender, []).append(before[index, sender])
        holds[inbox] = program.at_least(
            [program.any(ways.get(s, ())) for s in range(wiring.n)], inbox.test.threshold
        )
    return {
        (index, node): program.all([-silent[node], *(holds[inbox] for inbox in inboxes)])
        for (index, node), inboxes in wiring.inboxes.items()
    }


def count_steps(wiring: Wiring, f: int, deadline: float) -> int | None:
    """Ask the solver for a placement slower than the slowest so far, and play it, until there is none."""
    steps = _steps_with(wiring, 0)
    delivering = [index for index, rule in enumerate(wiring.rules) if rule.action == "deliver"]
    program = Program()
    silent = choose_nodes(program, wiring, f)
    program.forbid(silent[0])
    fired = dict.fromkeys(wiring.inboxes, FALSE)
    solver = Solver(program, deadline)
    unrolled = 0
    while steps is not None:
        if steps < unrolled:
            raise NoAnswerError("the solver's slower placement was no slower when played")
        for _ in range(unrolled, steps + 1):
            check_clock(deadline)
            fired = _next_round(program, wiring, silent, fired)
        unrolled = steps + 1
        done = [
            program.any([silent[node], *(fired.get((index, node), FALSE) for index in delivering)])
            for node in range(wiring.n)
        ]
        solution = solver.solve(-program.all(done))
        if solution is None:
            break
        steps = _steps_with(wiring, nodes_in(solution, silent))
    return steps
