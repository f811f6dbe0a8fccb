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
on broadcast: send A to all
on A from origin: send B to all
on B from 5 of all: send C to all
on C from 3 of all: send C to all
on C from 5 of all: deliver
"""


def saved_failures(count: int, seed: int = 0) -> list[Checked]:
    """Near misses under two liars, with different keys. Each has its trace, and a note on races."""
    model, random = Model(7, liars=2), Random(seed)
    goal = Goal(model.n, (model,))
    referee = Referee(goal, check, random)
    search = NodeSearch(goal, referee, Tactics(trial=1, stall=1, calm=0, fresh_share=1), random)
    search.add_start(parse(_START, model), 3)
    failures: dict[str, Checked] = {}
    while len(failures) < count:
        search.step()
        if referee.races:
            referee.clock += FAILURE_SECONDS
            referee.save_failure(search.near_miss())
            failures |= {one.key: one for one in referee.harvest.checked}
    return list(failures.values())
