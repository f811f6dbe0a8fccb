"""Five substations on a ring run their plans, as real processes with only the ring's links."""

import asyncio
from collections import Counter

import pytest

from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.traffic import ALARM_BYTES, link_bytes
from testbed.networks.bundles import proven_bundle
from testbed.networks.known import known_plans
from testbed.networks.running import PATIENCE, running

NAME = "ring-15"


async def test_a_ring_goes_on_through_the_loss_of_a_site_beside_a_liar(tmp_path):
    async with running(NAME, tmp_path) as group:
        lost, liar = ["b1", "b2", "b3"], "d1"
        rest = [node for node in group.names if node not in (*lost, liar)]
        group.start(liar, attack="equivocate")
        async with group.links.cut(lost, [*rest, liar]):
            # More than the open slots, so a1 and c1 need each other's statuses, the long way round.
            origins = [*rest, *["a1", "c1"] * (Limits().slots + 1)]
            sent = {
                await group.send(node, b"%d" % number): (node, b"%d" % number)
                for number, node in enumerate(origins)
            }

            async def require_all(node):
                events = [one for one in await group.events_up_to(node, sent) if one.origin != liar]
                assert sorted((one.origin, one.payload) for one in events) == sorted(sent.values())

            for node in rest:
                await require_all(node)
            await group.settle(rest)
        for node in lost:
            await require_all(node)


async def test_broadcasts_cost_their_plans_prices_and_links_carry_the_bytes_that_are_reported(tmp_path):
    async with running(NAME, tmp_path) as group, asyncio.timeout(2 * PATIENCE):
        network, index = group.problem.network, group.names.index

        async def broadcast(origin):
            sent = await group.send(origin, bytes(ALARM_BYTES))
            for node in group.names:
                await group.events_up_to(node, [sent])

        def price_of(messages):
            return sum(count * network.links[index(a)][index(b)].price for (a, b), count in messages.items())

        total = 0
        for plan in known_plans(NAME):
            await broadcast(plan.problem.ranks[0])
            total += plan.costs[0]
            while (counted := price_of(await group.sent("messages"))) < total:
                await asyncio.sleep(0.01)  # Some votes follow the last delivery.
            assert counted == total
        await group.settle(group.names)

        async def measure(origins, beats):
            """Bytes between each two sites, and the time. It lasts a whole number of heartbeats."""
            before, began, measured = group.links.bytes.copy(), asyncio.get_running_loop().time(), Counter()
            for origin in origins:
                await broadcast(origin)
            await asyncio.sleep(beats * Timing().heartbeat)
            await asyncio.sleep((began - asyncio.get_running_loop().time()) % Timing().heartbeat)
            for (one, other), size in (group.links.bytes - before).items():
                measured[min(one[0], other[0]), max(one[0], other[0])] += size
            return measured, (asyncio.get_running_loop().time() - began) / 86_400

        await measure([], 1.5)  # Pairs that met by a dearer route move to the cheapest.
        (idle, idle_days), (busy, busy_days) = await measure([], 2.5), await measure(group.names, 1)
        for sites, alarm, idle_day in link_bytes(group.problem, proven_bundle(NAME).origins):
            each = (busy[sites] - idle_day.size * busy_days) / len(group.names)
            print(sites, idle[sites] / idle_days / idle_day.size, each / alarm.size, alarm, idle_day)
            assert idle[sites] / idle_days == pytest.approx(idle_day.size, rel=0.2)
            assert 0.7 * alarm.size < each <= alarm.size
        assert price_of(await group.sent("messages")) == total
