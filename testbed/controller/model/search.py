"""Explores a scenario breadth first, so that a trace is a shortest one."""

from collections import deque
from typing import NamedTuple

from testbed.controller.model.space import Space
from testbed.controller.model.state import Violation

HOLDS, INCONCLUSIVE = "holds", "inconclusive"


class Result(NamedTuple):
    verdict: str  # HOLDS, INCONCLUSIVE, or the violation
    states: int
    finals: int
    trace: list[str]  # it ends before a step that breaks safety, and alike members may swap names in it


def explore(scenario, mutant="", most_states=12_000_000):
    space = Space(scenario, mutant)
    interned = {}
    parents, queue, finals = {space.start: None}, deque([space.start]), 0
    while queue:
        state = queue.popleft()
        try:
            busy = False
            for _, successor, due in space.successors(state):
                busy = busy or due
                successor = space.canonical(successor)
                if successor not in parents:
                    members = tuple(interned.setdefault(each, each) for each in successor.members)
                    successor = successor._replace(members=members)
                    parents[successor] = state
                    queue.append(successor)
            if space.is_judged(state) and not busy:
                finals += 1
                space.check_final(state)
        except Violation as violation:
            return Result(str(violation), len(parents), finals, _trace(space, parents, state))
        if len(parents) > most_states:
            return Result(INCONCLUSIVE, len(parents), finals, [])
    return Result(HOLDS, len(parents), finals, [])


def _trace(space, parents, state):
    steps = []
    while (parent := parents[state]) is not None:
        steps.append(next(step for step, to, _ in space.successors(parent) if space.canonical(to) == state))
        state = parent
    return [space.describe(step) for step in reversed(steps)]
