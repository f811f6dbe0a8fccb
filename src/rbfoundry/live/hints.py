"""Asks the checkers for a run to steer the nodes through. It decides no outcome: the nodes' logs do."""

import asyncio
from functools import partial
from typing import NamedTuple

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.trace import Trace
from rbfoundry.core.verdict import Outcome

FIRST_LOOK_STATES = 500_000


class Hint(NamedTuple):
    """A `failed` one has no trace if only the re-checker saw the violation in time."""

    checked: str
    trace: Trace | None = None


async def find_hint(text: str, protocol: Protocol, under: Model | Problem, seconds: float) -> Hint:
    """Only the checker gives traces. Where its space is large, the solver says if one is worth the wait."""
    wanted, model = True, under if isinstance(under, Model) else under.adversary

    def stop_if_cancelled(_states: int, _frontier: int) -> None:
        if not wanted:
            raise asyncio.CancelledError

    look = partial(check, protocol, model, progress=stop_if_cancelled)
    try:
        verdict = await asyncio.to_thread(look, max_states=FIRST_LOOK_STATES, seconds=seconds / 8)
        if verdict.outcome is Outcome.INCONCLUSIVE:
            second = await asyncio.to_thread(_second_opinion, text, under, seconds / 4)
            if second != "verified":
                verdict = await asyncio.to_thread(look, seconds=seconds * 5 / 8)
            if verdict.outcome is Outcome.INCONCLUSIVE:
                return Hint(second)
        return Hint(verdict.outcome.value, verdict.trace)
    finally:
        wanted = False


def _second_opinion(text: str, under: Model | Problem, seconds: float) -> str:
    from rbfoundry.recheck import recheck, recheck_plan  # It takes 0.1 s to import, and is seldom needed.

    if isinstance(under, Model):
        return recheck(text, under.n, under.liars, under.crashes, under.uniform, seconds).outcome
    return recheck_plan(text, under.network_text, under.faults, under.ranks, seconds).outcome
