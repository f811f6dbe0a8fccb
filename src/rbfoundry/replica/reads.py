"""The way of a query from the network to a replica's state: at the leader, or at a follower."""

import asyncio
import contextlib
import time

from rbfoundry.ledger.lanes import Lane
from rbfoundry.ledger.machine import Lag
from rbfoundry.ledger.service import Read, ReadIndex
from rbfoundry.ledger.state import LAST_APPLIED, Outcome
from rbfoundry.ledger.timing import DETOUR_SECONDS, HOLD_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.replica.incarnation import MAX_BACKLOG, Incarnation, responder
from rbfoundry.replica.relay import Relay


async def at_leader(incarnation: Incarnation, query: wire.Query, role: Role) -> wire.Answer:
    await incarnation.locate()
    return await _answer(incarnation, query, role, None)


async def at_follower(incarnation: Incarnation, relay: Relay, query: wire.Query, role: Role) -> wire.Answer:
    """It waits for as long as its caller does, who asks meanwhile for the follower's `fitness`."""
    while (redirect := await incarnation.locate()).leader not in (None, incarnation.machine.index):
        changed = incarnation.leader_changed
        if not incarnation.machine.is_current:
            break
        if (index := await relay.read_index(query.lane)) is not None:
            return await _answer(incarnation, query, role, index)
        if not changed.done():
            break
    return redirect if redirect.leader == incarnation.machine.index else wire.Redirect(None)


async def fitness(incarnation: Incarnation, relay: Relay) -> wire.Answer:
    """Whether it answers a query at once. If not, it is only behind if it applies and reaches the leader."""
    applied, trial = incarnation.service.state.applied, wire.Query(LAST_APPLIED, 0, lane=Lane.FIRST)
    is_useless = incarnation.machine.lag >= Lag.MUCH or not relay.links_batches
    if is_useless and incarnation.machine.leadership is None:
        return wire.Redirect(None)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(HOLD_SECONDS):
            return await at_follower(incarnation, relay, trial, Role.REPLICA)
    is_linked = time.monotonic() < relay.indexed_at + DETOUR_SECONDS
    return wire.Redirect(
        incarnation.leader if is_linked and incarnation.service.state.applied > applied else None
    )


async def _answer(
    incarnation: Incarnation, query: wire.Query, role: Role, index: ReadIndex | None
) -> wire.Answer:
    service, outcome = incarnation.service, asyncio.Future[Outcome | None]()
    if service.reads_waiting(query.lane) >= MAX_BACKLOG:
        await asyncio.sleep(HOLD_SECONDS)
        return wire.Redirect(incarnation.leader)
    may_wait = query.wait > 0 and index is None
    read = Read(query.payload, role, responder(outcome), may_wait, query.lane, index)
    with contextlib.ExitStack() as held:
        held.callback(service.drop, read)
        if may_wait:
            held.callback(
                asyncio.get_running_loop().call_later(query.wait, service.stop_waiting, read).cancel
            )
        incarnation.serve(lambda: service.query(read), read.respond)
        return await outcome or wire.Redirect(incarnation.leader)
