"""Verdicts as a search saves them, but without the waits between, for whatever needs many."""

from random import Random

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.search.goal import Checked, Goal
from rbfoundry.search.nodes.search import NodeSearch
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.referee import FAILURE_SECONDS, Referee

_START = """protocol start
on broadcast: send A to others, deliver
at others on A from origin: send B to others
at others on B from 4 of others: send C to others
at others on C from 2 of others: send C to others
at others on C from 3 of others: deliver
"""


def saved_failures(count: int, seed: int = 0) -> list[Checked]:
    """Near misses under one liar, with different keys. Each has its trace, and a note that tells of races."""
    model, random = Model(6, liars=1), Random(seed)
    goal = Goal(model.n, (model,))
    referee = Referee(goal, check, random)
    search = NodeSearch(goal, referee, Tactics(trial=1, drift=1, stall=1, fresh_share=1), random)
    search.add_start(parse(_START, model), 3)
    failures: dict[str, Checked] = {}
    while len(failures) < count:
        search.step()
        if referee.races:
            referee.clock += FAILURE_SECONDS
            referee.save_failure(search.near_miss())
            failures |= {one.key: one for one in referee.harvest.checked}
    return list(failures.values())
