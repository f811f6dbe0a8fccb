"""Which replica a client gives its calls to, when followers are busy, behind or silent."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry.ledger.lanes import Lane
from rbfoundry.ledger.state import Outcome
from rbfoundry.net import followers
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.transport import Unreachable

FIT, BEHIND, OUT = Outcome(), wire.Redirect(0), None


def sent_to(monkeypatch, lane: Lane, first: object, others: object) -> list[int]:
    """Who has a query after 50 probes. Replica 0 leads, and the first to get the query then says `first`."""
    for name in "WATCH_SECONDS", "PATIENT_WATCH_SECONDS", "LOCATE_SECONDS", "DETOUR_SECONDS":
        monkeypatch.setattr(followers, name, 0.001)
    sent, probes, released = [], Counter(), asyncio.Event()

    def replica(index: int) -> SimpleNamespace:
        async def call(request, *_):
            if isinstance(getattr(request, "call", request), wire.Query):
                sent.append(index)
                await released.wait()
                return Outcome(b"%d" % index)
            probes[index] += 1
            if probes.total() > 50:
                released.set()
            said = (
                wire.Redirect(0) if index == 0 else FIT if not sent else first if index == sent[0] else others
            )
            if said is OUT:
                raise Unreachable
            return said

        return SimpleNamespace(call=call)

    client = followers.Followers(
        SimpleNamespace(ledger="", until_told=AsyncMock()), list(map(replica, range(5)))
    )
    answer = asyncio.run(client.ask(lambda: wire.Query(b"", 0, lane=lane)))
    assert int(answer.answer) == sent[0]  # A late answer is not thrown away.
    assert len(set(sent)) == len(sent)
    return sent


@pytest.mark.parametrize(
    ("lane", "first", "count"),
    [
        (Lane.SINGLE, FIT, 1),
        (Lane.SINGLE, BEHIND, 2),
        (Lane.SINGLE, OUT, 2),
        (Lane.BATCH, BEHIND, 1),
        (Lane.BATCH, OUT, 2),
    ],
)
def test_a_call_goes_to_a_second_follower_only_if_that_helps(monkeypatch, lane, first, count):
    sent = sent_to(monkeypatch, lane, first, FIT)
    assert len(sent) == count and 0 not in sent


@pytest.mark.parametrize("lane", [Lane.SINGLE, Lane.BATCH])
def test_a_call_goes_to_the_leader_when_all_followers_are_out_and_not_when_they_are_behind(monkeypatch, lane):
    (only,) = sent_to(monkeypatch, lane, BEHIND, BEHIND)
    assert only != 0
    assert sent_to(monkeypatch, lane, OUT, OUT)[1:] == [0]


def test_a_client_that_is_far_from_all_working_replicas_reaches_them_and_keeps_its_follower(monkeypatch):
    async def call(request, reply, timeout):
        """A round trip takes five times as long as a near client waits for a probe."""
        if isinstance(request.call, wire.Query):
            sent.append(request)
            await asyncio.sleep(0.3)
            return Outcome()
        await asyncio.sleep(min(timeout, 0.05))
        if timeout < 0.05:
            raise Unreachable
        return FIT

    async def main():
        client = followers.Followers(Mock(ledger="", until_told=AsyncMock()), [near, *[Mock(call=call)] * 4])
        await asyncio.wait_for(client.reach(), 20)
        await client.ask(lambda: wire.Query(b"", 0))

    sent, near = [], Mock(call=AsyncMock(return_value=wire.Redirect(None)))
    for name in "WATCH_SECONDS", "LOCATE_SECONDS":
        monkeypatch.setattr(followers, name, 0.01)
    asyncio.run(main())
    assert len(sent) == 1
