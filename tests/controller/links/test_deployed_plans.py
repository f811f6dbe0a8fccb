"""Five substations on a ring run their plans, as real processes with only the ring's links."""

import asyncio
from collections import Counter, defaultdict
from itertools import pairwise, permutations

from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.routes import cheapest_route
from rbfoundry.controller.traffic import ALARM_BYTES, idle_days_with_cuts, link_bytes
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import traffic
from testbed.networks.bundles import SQUARE, proven_bundle, square
from testbed.networks.known import known_plans, problem_of
from testbed.networks.running import PATIENCE, running

NAME = "ring-15"
VOTE, COPY, COUNTS = 75, ALARM_BYTES + 129, 46  # bytes of a vote's frame, of the alarm on it, and of a count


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
        busy, fewest, most = await measure(group.names, 2)  # A count is told again once it is stable.
        for sites, alarm, _ in reported:
            assert busy[sites] - most * beat[sites] <= len(group.names) * alarm.size
            assert busy[sites] - fewest * beat[sites] >= len(group.names) * alarm.size - spared()[sites]
        assert price_of(await group.sent("messages")) == 2 * total


def test_the_report_for_a_site_has_only_its_votes_their_copies_and_its_statuses():
    """Timing can save two fifths there, so a real run could not show that this is reported too high."""
    expected = Counter()
    for plan in (plans := known_plans(NAME)):
        for (one, other), count in traffic(parse(plan.source, plan.problem.adversary)).items():
            sites = sites_of(plan.problem.ranks[one], plan.problem.ranks[other])
            expected[sites] += count * VOTE + COPY * (other != 0)
    reported = link_bytes(problem_of(NAME), proven_bundle(NAME).origins)
    inside = {sites: round(alarm.size * len(plans)) for sites, alarm, _ in reported if sites[0] == sites[1]}
    assert inside == {(site, site): expected[site, site] + 6 * 2 * COUNTS * len(plans) for site in "abcde"}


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
    A member tells a count only once if it is stable by then, which holds for at most one more than may fail.
    """
    seal, counter, saved, problem = 21, 2, Counter(), problem_of(NAME)
    for plan in known_plans(NAME):
        votes = traffic(parse(plan.source, plan.problem.adversary))
        for (one, other), count in votes.items():
            is_reply = 0 < other < one and (other, one) in votes
            sites = sites_of(plan.problem.ranks[one], plan.problem.ranks[other])
            saved[sites] += COPY * is_reply + seal * (count - 1) + 4 * counter
    network, told = problem.network, defaultdict(Counter)  # by link and member: to how many peers
    for start, end in permutations(range(network.n), 2):
        for hop in pairwise(
            (start, *cheapest_route(network, *sorted((start, end)))[:: 1 if start < end else -1], end)
        ):
            told[sites_of(*(network.nodes[at] for at in hop))][start] += 1
    late = 1 + max(faulty.bit_count() for faulty in problem.adversary.faulty_sets)
    for sites, peers in told.items():
        once = sum(count for _, count in peers.most_common(late))
        saved[sites] += network.n * (COUNTS * once + 4 * counter * peers.total())
    return saved


def test_statuses_that_go_round_a_cut_link_are_reported_on_the_other_links():
    """Of the square's six pairs, four cross the middle link of the line that a cut leaves."""
    problem, plans = square()
    usual = {one.sites: one.idle_day for one in link_bytes(problem, plans.origins)}
    assert idle_days_with_cuts(problem) == usual
    beats = 2 * 86_400 / Timing().heartbeat
    assert sorted(day.frames / beats for day in usual.values()) == [1, 2, 2, 3]
    cut = idle_days_with_cuts(Problem.on_network(SQUARE, ["crash:0,cut:1"]))
    assert [day.frames / beats for day in cut.values()] == [4] * 4
