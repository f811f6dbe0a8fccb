"""Members that have no link, and reach each other through their neighbours."""

import asyncio
import dataclasses
import random
import time
from itertools import combinations
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from rbfoundry.controller import relay
from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.config import Limits
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.router import Router
from rbfoundry.controller.routes import cheapest_route, next_route, price_of
from rbfoundry.controller.streams.bundles import Bundles
from rbfoundry.core.protocol import mask
from testbed.certificates import Operator
from testbed.networks.bundles import proven_bundle, square
from testbed.networks.drawing import draw_problem
from testbed.networks.known import problem_of
from tests.controller.runtime.network_rig import NetworkRig, running_plans
from tests.controller.runtime.rig import numbered, until


@pytest.mark.parametrize("seed", range(40))
def test_routes_that_fail_lead_to_one_that_avoids_the_liars(seed):
    rng = random.Random(seed)
    problem = draw_problem(rng, 8, 0.5)
    network, liar_sets = problem.network, problem.adversary.liar_sets
    for start, end in combinations(range(8), 2):
        liars, failed = rng.choice([*liar_sets, 1 << rng.randrange(8)]), []
        if (clean := cheapest_route(network, start, end, ~liars)) is None:
            continue
        assert cheapest_route(network, end, start, ~liars) == clean[::-1]
        while mask(route := next_route(network, liar_sets, start, end, -1, failed)) & liars:
            assert route not in failed
            failed.append(route)
        assert price_of(network, (start, *route, end)) <= price_of(network, (start, *clean, end))


async def test_a_pair_goes_round_a_relay_that_stops_and_returns_to_the_cheaper_route(tmp_path):
    async with NetworkRig(tmp_path) as rig:
        await until(lambda: rig.relays("a", "c") == "b")
        await rig.stop("b", crash=True)
        await until(lambda: rig.relays("a", "c") == "d")
        await rig.send("a", numbered(200))
        await rig.settle()
        await rig.start("b")
        await until(lambda: rig.relays("a", "c") == "b")
        await rig.settle()
        assert rig.payloads("b") == rig.payloads("c") == numbered(200)


@pytest.mark.parametrize("towards_the_caller", [False, True])
async def test_a_relay_that_lets_only_a_trickle_through_is_given_up(tmp_path, towards_the_caller):
    async with NetworkRig(tmp_path, silence_seconds=2) as rig:
        await until(lambda: rig.relays("a", "c") == "b" and len(rig.relayed_by("b")) == 1)
        await rig.settle()
        (arrival,), held = rig.relayed_by("b"), bytearray()
        side = arrival.other if towards_the_caller else arrival
        side.data_received = held.extend
        async with rig.traffic("d"), asyncio.timeout(60):
            trickled = 0
            while not side.transport.is_closing() and not side.other.transport.is_closing():
                trickled += bool(held)
                side.other.transport.write(held[:1])
                del held[:1]
                await asyncio.sleep(0.1)
        assert trickled
        await rig.settle()


async def test_a_relay_serves_only_members_dials_only_neighbours_and_holds_few_for_each(tmp_path):
    async with NetworkRig(tmp_path) as rig:
        await rig.stop("a")
        address = split_address(rig.operator.group.members[1].address)

        async def reach(keys, hop):
            return await relay.reach(*address, keys, [rig.key("b"), rig.key(hop)])

        impostor = Keys.generate("a")
        vars(impostor)["public"] = rig.key("a")
        for keys, hop in (Keys.generate("a"), "c"), (impostor, "c"), (rig.operator.keys("a"), "d"):
            with pytest.raises(ConnectionError):
                await reach(keys, hop)
        held = [await reach(rig.operator.keys("a"), "c") for _ in range(10)]
        assert len(rig.relayed_by("b")) <= 2
        for connection in held:
            connection.close()


async def test_a_running_group_changes_to_plans_and_back(tmp_path):
    rig = NetworkRig(tmp_path)
    rig.new_epoch("eager", "abcd")
    async with rig:
        async with rig.traffic("a") as (sent, flow):
            for change, relays in (rig.new_plans, "b"), (lambda: rig.new_epoch("eager", "abcd"), ""):
                change()
                await rig.nodes["d"].reconfigure(*rig.files("d"))
                await until(
                    lambda: {node.health().epoch for node in rig.nodes.values()} == {rig.operator.group.epoch}
                )
                await until(lambda relays=relays: rig.relays("a", "c") == relays)
                await flow()
        await rig.settle()
        assert all(rig.payloads(name) == sent for name in "abcd")


async def test_the_running_epoch_keeps_its_links_while_a_change_waits_for_new_members(tmp_path):
    async with NetworkRig(tmp_path) as rig:
        rig.names, (rig.problem, rig._plans) = "aebf", square("aebf")
        rig.new_plans()
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await rig.stop("b")
        await rig.start("b")
        await until(lambda: rig.relays("a", "b") == "")
        await rig.send("b", numbered(3))
        await until(lambda: all(rig.payloads(name) == numbered(3) for name in "abcd"))
        rig.nodes["b"].attest()  # or it could have begun the new epoch with e and f, and have forgotten that
        await rig.settle()


def test_a_pair_goes_round_a_site_whose_relays_all_fail():
    problem, operator = problem_of("ring-15"), Operator()
    operator.certify(problem.ranks, problem.faults, proven_bundle("ring-15"), network=problem.network)
    name_of, own, far = operator.chain.name_of, operator.keys("a1"), operator.keys("c1").public
    everyone = dict.fromkeys(operator.chain.latest.keys)
    router = Router(SimpleNamespace(peers=everyone), own, Limits(), everyone, None, None)
    while name_of((route := router._choose(operator.chain.latest, far))[0]).startswith("b"):
        router._note_failure(far, operator.chain.latest, route)
    assert [name_of(key)[0] for key in route] == ["e", "d"]


async def test_routes_of_a_network_that_is_not_in_place_do_not_hide_one_that_works():
    problem, operator = problem_of("ring-15"), Operator()
    running = operator.certify(
        problem.ranks, problem.faults, proven_bundle("ring-15"), network=problem.network
    )
    a, b, c, d, e = (running.members[at : at + 3] for at in range(0, 15, 3))
    coming, name_of = replace(running, number=2, members=a + d + c + b + e), operator.chain.name_of
    own, far = operator.keys("a1"), operator.keys("c1").public
    chain = SimpleNamespace(after=lambda _: (running, coming), latest=coming)
    machine = SimpleNamespace(peers=dict.fromkeys(running.keys), chain=chain, epoch=1)
    router, tried = Router(machine, own, Limits(), dict.fromkeys({*running.keys} - {far}), None, None), set()

    async def fail(_, route):
        tried.add("".join(name_of(key)[0] for key in route))

    router._dial = fail
    for _ in range(50):
        await router.connect(far)
    assert {"b", "d", "ed"} <= tried


async def test_a_route_is_kept_while_the_neighbours_lag_too(tmp_path, monkeypatch):
    async with NetworkRig(tmp_path) as rig:
        await until(lambda: rig.relays("a", "c") == "b" and len(rig.relayed_by("b")) == 1)
        await rig.settle()
        node, looks = rig.nodes["a"], []
        channel, lagging = node.links.channels[rig.key("c")], replace(node.health(), members={"a": "up"})
        monkeypatch.setattr(node.machine, "health", lambda: looks.append(lagging) or lagging)
        monkeypatch.setattr(
            node.links.router, "_limits", dataclasses.replace(rig.limits, silence_seconds=1e-9)
        )
        await until(lambda: len(looks) > 3)
        assert channel.is_open


async def test_a_route_is_not_blamed_for_a_peer_that_was_down():
    (problem, plans), operator, tried = square(), Operator(), []
    certificate = operator.certify(problem.ranks, problem.faults, plans, network=problem.network)
    machine = SimpleNamespace(peers=dict.fromkeys(certificate.keys), chain=operator.chain, epoch=1)
    own, far = operator.keys("a"), operator.keys("c").public
    router = Router(machine, own, Limits(), dict.fromkeys({*certificate.keys} - {far}), None, None)

    async def dial(key, route):
        tried.append(operator.chain.name_of(*route))
        if works := len(tried) == 2:
            router.routes[key] = route
        return works

    router._dial = dial
    for _ in range(2):
        await router.connect(far)
    for _ in range(2):
        await router._economize(far, time.monotonic())
    assert tried == ["b", "d", "b"]  # and b is then avoided, since it failed while c was there


async def test_the_second_attempt_avoids_the_whole_site_of_a_relay_that_has_failed():
    problem, operator, tried = problem_of("ring-15"), Operator(), []
    keys = operator.certify(
        problem.ranks, problem.faults, proven_bundle("ring-15"), network=problem.network
    ).keys
    machine = SimpleNamespace(peers=dict.fromkeys(keys), chain=operator.chain, epoch=1)
    own, far = operator.keys("a1"), operator.keys("c1").public
    router = Router(machine, own, Limits(silence_seconds=1e-9), dict.fromkeys({*keys} - {far}), None, None)

    async def dial(key, route):
        tried.append("".join(operator.chain.name_of(relay)[0] for relay in route))
        router.routes[key] = route
        return "b" not in tried[-1]

    router._dial = dial
    for _ in range(2):
        await router.connect(far)
    await router._economize(far, time.monotonic())  # after a slow failure, it stays away
    assert tried == ["b", "ed"]


@pytest.mark.parametrize("caller", [min, max])
async def test_a_new_connection_replaces_one_whose_end_a_relay_has_not_passed_on(tmp_path, caller):
    async with NetworkRig(tmp_path, silence_seconds=1000) as rig:
        near, far = caller("ac", key=rig.key), caller("ac", key=lambda name: -int.from_bytes(rig.key(name)))
        ours, theirs = rig.nodes[near].links, rig.nodes[far].links
        theirs.second_dial_seconds, connect, theirs.router.connect = 0, theirs.router.connect, AsyncMock()
        while True:  # A dial that the far end had already begun may arrive first.
            ours.drop(far)
            await until(lambda: (one := ours.channels.get(rig.key(far))) and one.is_open)
            if ours.channels[rig.key(far)].was_dialled:
                break
        await rig.settle()
        stale = ours.channels[rig.key(far)]
        stale.opened_at = time.monotonic() - 60
        ours.router._economize, theirs.router.connect = AsyncMock(), connect
        for name in "bd":
            for arrival in rig.nodes[name].links.router.relay.open[rig.key(near), rig.key(far)]:
                arrival.other.other = None  # so that it says nothing when the far end hangs up
                arrival.data_received = lambda _: None
        theirs.drop(near)
        await until(lambda: ours.channels.get(rig.key(far), stale) is not stale)


async def test_a_route_is_blamed_though_each_of_its_connections_is_replaced_while_young(monkeypatch):
    (problem, plans), operator, clock = square(), Operator(), SimpleNamespace(now=0.0)
    monkeypatch.setattr("rbfoundry.controller.router.time", SimpleNamespace(monotonic=lambda: clock.now))
    certificate = operator.certify(problem.ranks, problem.faults, plans, network=problem.network)
    peers = {member.key: member for member in certificate.members}
    machine = SimpleNamespace(peers=peers, chain=operator.chain, epoch=1)
    own, far, tried = operator.keys("a"), operator.keys("c").public, []
    channels = dict.fromkeys({*certificate.keys} - {far})
    router = Router(machine, own, Limits(), channels, None, None)

    async def dial(key, route):
        tried.append(operator.chain.name_of(*route))
        router.routes[key] = route
        return True

    async def two_seconds():
        clock.now += 2

    router._dial = dial
    closed = SimpleNamespace(wait=two_seconds, is_set=lambda: True)
    while clock.now < 20:
        await router.connect(far)
        for was_dialled in True, False:  # the relay hangs up on whoever was called, who then calls
            channels[far] = SimpleNamespace(closed=closed, was_dialled=was_dialled)
            await router.keep(far)
        del channels[far]
    assert (tried[0], tried[-1]) == ("b", "d")


async def test_members_on_a_network_dial_only_their_neighbours(tmp_path, monkeypatch):
    dial, dialled = Router._dial, set()

    async def noting(router, key, route):
        dialled.add("".join(sorted(map(rig.operator.chain.name_of, (router.relay.key, (*route, key)[0])))))
        return await dial(router, key, route)

    async with NetworkRig(tmp_path) as rig:
        await running_plans(rig)
        for name in rig.names:
            await rig.stop(name)
        monkeypatch.setattr(Router, "_dial", noting)
        for name in rig.names:
            await rig.start(name)
        await rig.send("a", payloads := numbered(6, size=1 << 20))
        await rig.settle()
        assert (rig.payloads("c"), dialled) == (payloads, {"ab", "bc", "cd", "ad"})


async def test_a_link_of_the_running_epoch_is_used_though_the_coming_one_has_a_route(tmp_path, monkeypatch):
    monkeypatch.setattr(Bundles, "on_fetch", lambda *_: None)  # so that the change stays under way
    rig = NetworkRig(tmp_path)
    rig.new_epoch("eager", "abcd", force=True)
    async with rig:
        rig.names, (rig.problem, rig._plans) = "abce", square("abce")
        rig.new_plans()
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await until(lambda: all(node.machine.chain.latest.layout for node in rig.nodes.values()))
        links = rig.nodes["a"].links
        dropped = links.channels[rig.key("c")]
        links.drop("c")
        await until(lambda: links.channels.get(rig.key("c"), dropped) is not dropped)
        await rig.send("a", numbered(3))
        await rig.settle()
        await until(lambda: rig.relays("a", "c") == "")
        assert rig.nodes["a"].machine.epoch < rig.operator.group.epoch
