"""Five substations on a ring run their plans, as real processes with only the ring's links."""

import asyncio
from collections import Counter

from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.traffic import ALARM_BYTES, link_bytes
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import traffic
from testbed.networks.bundles import proven_bundle
from testbed.networks.known import known_plans, problem_of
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
            return sum(
                count * network.links[index(a)][index(b)].price for (a, b), count in (+messages).items()
            )

        total = 0
        for plan in known_plans(NAME):
            await broadcast(plan.problem.ranks[0])
            total += plan.costs[0]
            while (counted := price_of(await group.sent("messages"))) < total:
                await asyncio.sleep(0.01)  # Some votes follow the last delivery.
            assert counted == total
        await group.settle(group.names)

        async def measure(origins, beats):
            """The bytes between each two sites, and the fewest and the most heartbeats of any member."""
            before = await snapshot(group)
            for origin in origins:
                await broadcast(origin)
            after = last = await snapshot(group)
            while min(after[node] - last[node] for node in group.names) < beats:
                await asyncio.sleep(0.2)
                after = await snapshot(group)
            counts = [after[node] - before[node] for node in group.names]
            return after - before, min(counts), max(counts)

        await measure([], 2)  # Pairs that met by a dearer route move to the cheapest.
        reported = link_bytes(group.problem, proven_bundle(NAME).origins)
        beat = {one.sites: round(one.idle_day.size * Timing().heartbeat / 86_400) for one in reported}
        idle, fewest, most = await measure([], 3)
        for sites, size in beat.items():
            assert fewest * size <= idle[sites] <= most * size
        busy, fewest, most = await measure(group.names, 1)
        for sites, alarm, _ in reported:
            assert busy[sites] - most * beat[sites] <= len(group.names) * alarm.size
            assert busy[sites] - fewest * beat[sites] >= len(group.names) * alarm.size - spared()[sites]
        assert price_of(await group.sent("messages")) == 2 * total


def test_the_report_for_a_site_has_only_its_votes_their_copies_and_its_statuses():
    """Timing can save two fifths there, so a real run could not show that this is reported too high."""
    vote, copy, vouch, receipt, expected = 62, ALARM_BYTES + 105, 41, 52, Counter()
    for plan in (plans := known_plans(NAME)):
        for (one, other), count in traffic(parse(plan.source, plan.problem.adversary)).items():
            sites = sites_of(plan.problem.ranks[one], plan.problem.ranks[other])
            expected[sites] += count * vote + copy * (other != 0)
    reported = link_bytes(problem_of(NAME), proven_bundle(NAME).origins)
    inside = {sites: round(alarm.size * len(plans)) for sites, alarm, _ in reported if sites[0] == sites[1]}
    assert inside == {
        (site, site): expected[site, site] + 6 * (vouch * len(plans) + receipt) for site in "abcde"
    }


def sites_of(one, other):
    return min(one[0], other[0]), max(one[0], other[0])


async def snapshot(group):
    """Bytes by pair of sites and heartbeats by member, from a moment in which nothing was sent."""
    readings = None
    while readings != (readings := (await group.sent("frames"), group.links.bytes.copy())):
        await asyncio.sleep(0.01)
    frames, sizes = readings
    counts = Counter(
        {node: frames[node, group.names[at - 6]] for at, node in enumerate(group.names)}
    )  # no link
    for pair, size in sizes.items():
        counts[sites_of(*pair)] += size
    return counts


def spared():
    """The most that timing can save of all the origins' alarms.

    A vote in reply needs no copy, two votes may share a frame, and a young group's counters are short.
    """
    copy, seal, counters, saved = ALARM_BYTES + 105, 21, 2, Counter()
    for plan in known_plans(NAME):
        votes = traffic(parse(plan.source, plan.problem.adversary))
        for (one, other), count in votes.items():
            is_reply = 0 < other < one and (other, one) in votes
            sites = sites_of(plan.problem.ranks[one], plan.problem.ranks[other])
            saved[sites] += copy * is_reply + seal * (count - 1) + counters * (count + 2)
    return Counter(
        {sites: size + counters * 54 * 15 for sites, size in saved.items()}
    )  # up to 54 statuses a link
