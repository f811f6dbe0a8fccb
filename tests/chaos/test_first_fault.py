"""A restart counts as evidence only if the clients saw the incarnation before it."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry.ledger.health import Health, ReplicaStatus
from testbed.chaos import faults
from testbed.chaos.history import HealthCall

pytestmark = pytest.mark.slow

STATES = {"l": "leader", "f": "follower", "u": "unreachable"}


def look(states: str) -> HealthCall:
    replicas = [ReplicaStatus(number, STATES[state]) for number, state in enumerate(states, 1)]
    return HealthCall(got=Health(True, states.find("l") + 1 or None, 0, "", replicas))


@pytest.mark.parametrize("looks", [["uuuuu", "lffff"], ["lffuu", "uuuuu", "uufff"], ["fffff", "uuffl"]])
def test_no_replica_is_struck_before_the_clients_have_seen_all_five_and_a_leader(monkeypatch, looks):
    calls, kill = [HealthCall(error="CancelledError"), *map(look, looks)], AsyncMock()

    async def follow(*_):
        while True:
            kill.assert_not_awaited()
            yield calls.pop(0)

    monkeypatch.setattr(faults, "follow", follow)
    monkeypatch.setitem(faults.LEDGER_FAULTS, "kill", kill)
    striker = faults.LedgerStriker(Mock(), Mock(), Mock(), "seed", 120)
    striker._leader_first = striker.recovered = AsyncMock()
    asyncio.run(striker.strike(["kill"]))
    assert (calls, kill.await_count) == ([], 1)
