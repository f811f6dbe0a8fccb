"""Turns the end of a search, local or sharded, into a verdict, once its evidence has been tested."""

from functools import partial
from typing import NamedTuple

from rbfoundry.check.identity import build_id
from rbfoundry.check.orders import Order, everywhere
from rbfoundry.check.space import Space
from rbfoundry.check.witness import trace_to
from rbfoundry.core.accounts import Accounts, Reduction, imbalance
from rbfoundry.core.adversary import Faults
from rbfoundry.core.deadline import NEVER, Deadline, TimeUpError
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import TraceError
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.canonical import key_of
from rbfoundry.language.cost import Cost, messages_of
from rbfoundry.language.cost import cost as cost_of

SECONDS_FOR_IDLE_STEPS = 1.0
"""A check that has stopped at a limit spends no longer than this on `steps`, and otherwise gives none."""


class Stopped(NamedTuple):
    """A search that neither finished nor found a violation."""

    reason: Reason
    detail: str


Ending = Accounts | bytes | Stopped
"""The accounts of a search that ran out of states, a violating state, or why it stopped short."""


def out_of_time(deadline: Deadline, where: str) -> Stopped:
    return Stopped(Reason.TIME_LIMIT, f"stopped after {deadline.seconds:g} s, {where}")


def conclude(
    protocol: Protocol,
    model: Faults,
    reduce: Reduction,
    ending: Ending,
    *,
    states: int = 0,
    key: str | None = None,
    cost: Cost | None = None,
    space: Space | None = None,
    deadline: Deadline = NEVER,
) -> Verdict:
    """`key`, `cost` and `space` are worked out here unless the caller has them already."""
    is_stopped = isinstance(ending, Stopped)
    try:
        messages, steps = cost or cost_of(
            protocol, model, Deadline(SECONDS_FOR_IDLE_STEPS) if is_stopped else deadline
        )
    except TimeUpError:
        messages, steps = messages_of(protocol), None
        if not is_stopped:
            states = ending.states if isinstance(ending, Accounts) else states
            ending = out_of_time(deadline, "while counting steps")
    verdict = partial(
        Verdict,
        key=key or key_of(protocol, model),
        faults=model,
        messages=messages,
        steps=steps,
        states=ending.states if isinstance(ending, Accounts) else states,
        reduction=Reduction(reduce),
        build=build_id(),
    )
    if isinstance(ending, Stopped):
        return verdict(ending.reason, detail=ending.detail)
    if isinstance(ending, Accounts):
        if problem := imbalance(ending, protocol, model):
            return verdict(
                Reason.UNBALANCED, detail=f"the accounts do not balance: {problem}", accounts=ending
            )
        if steps is None:
            return verdict(Reason.ERROR, detail="the search found nothing, yet silent nodes stop a delivery")
        return verdict(Reason.EXHAUSTED, accounts=ending)
    try:
        # A violating state has no open question, so it means the same in every order.
        trace = trace_to(space or Space(protocol, model, reduce, everywhere(Order.PLAIN)), ending)
        shown = replay(protocol, model, trace)
    except TraceError as error:
        return verdict(Reason.ERROR, detail=f"the counterexample does not replay: {error}")
    if not shown:
        return verdict(Reason.ERROR, detail="the counterexample replays to no violation")
    return verdict(Reason.VIOLATION, violation=shown[0], trace=trace)
