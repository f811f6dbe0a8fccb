"""Members that are removed, or whose keys are replaced, on real sockets."""

import asyncio
from random import Random
from unittest.mock import Mock

import msgspec
import pytest

from rbfoundry.controller.controller import Removed
from rbfoundry.controller.detours import draw_detour
from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.group import Member
from rbfoundry.controller.router import Router
from rbfoundry.controller.streams.health import Wait
from rbfoundry.core.errors import InputError
from testbed.networks.bundles import square
from tests.controller.runtime.network_rig import NetworkRig, running_plans
from tests.controller.runtime.rig import Rig, numbered, until

BROADCASTS = Delivery, Replayed


async def have_left(rig, names):
    await until(lambda: all(rig.nodes[name].machine.removed for name in names))
    for name in names:
        with pytest.raises(Removed):
            await rig.readers.pop(name)


@pytest.mark.parametrize("told", ["", "a", "d"])
async def test_a_planned_change_of_key_raises_no_alarm(tmp_path, told):
    async with Rig(tmp_path) as rig:
        await rig.send("d", numbered(3))
        await rig.settle()
        old = rig.operator.keys("d")
        rig.operator.replace_key("d")
        rig.new_epoch("bracha", "abcd")
        for name in told:
            bundle, group, keys = rig.files(name)
            await rig.nodes[name].reconfigure(bundle, group, old if name == "d" else keys)
            with pytest.raises(Removed):
                await rig.readers.pop("d")
        await rig.stop("d")
        await rig.start("d")
        await rig.send("d", numbered(3))
        await rig.settle()
        assert not any(rig.alarms.values())


async def test_a_new_member_calls_a_removed_one_that_nobody_else_can_tell(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:
        await rig.send("a", numbered(5))
        await rig.settle()
        await rig.stop("a", crash=True)
        rig.new_epoch("eager", "ad")
        await rig.start("d", first_start=True)
        await until(lambda: rig.payloads("d", kind=Replayed) == numbered(5))


async def test_a_replaced_key_that_cannot_dial_is_told_by_those_that_dial_its_successor(
    tmp_path, monkeypatch
):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        await rig.stop("d")
        old_files = rig.files("d")
        rig.operator.replace_key("d")
        rig.new_epoch("bracha", "abcd")
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await until(lambda: all(rig.nodes[name].machine.epoch == 2 for name in "abc"))
        connect = Router.connect

        async def unless_d(router, key):
            if router.relay.key != old_files[2].public:
                await connect(router, key)

        monkeypatch.setattr(Router, "connect", unless_d)
        rig.files = lambda _: old_files
        await rig.start("d")
        await until(lambda: rig.nodes["d"].machine.removed)
        with pytest.raises(Removed):
            await rig.readers.pop("d")


async def test_a_replaced_key_that_answers_for_its_successor_after_the_closing_is_let_in(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        await rig.stop("d")
        old_key, _ = rig.key("d"), rig.operator.replace_key("d")
        rig.new_epoch("bracha", "abcd", gone=(old_key,))
        await rig.start("d")
        await until(lambda: all(node.machine.closed == 2 for node in rig.nodes.values()))
        links, channel = rig.nodes["a"].links, Mock(peer="d", peer_key=old_key, closed=asyncio.Event())
        channel.close = channel.closed.set
        links._dialled[channel] = rig.key("d")
        assert links.admits(channel)
        del links._dialled[channel]


async def test_a_removed_member_keeps_its_edited_address_when_new_files_leave_it_out(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        await rig.stop("a")
        bundle, group, keys = rig.files("a")
        entry, outside = group.certificate.members[2], rig.listen("a NAT")
        edited = msgspec.structs.replace(group, members=(*group.members[:2], Member("c", outside)))
        await rig.start("a", files=(bundle, edited, keys))
        await rig.stop("c")
        rig.new_epoch("eager", "ab")
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        assert rig.nodes["a"].links.router._address_of(entry) == outside


async def test_a_removed_member_runs_until_every_old_member_has_drained(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        await rig.stop("c")
        await rig.nodes["b"].confirmed((await rig.send("b", numbered(5)))[-1])
        for name in "ab":
            await rig.stop(name)
        rig.new_epoch("eager", "acd")
        for name in "cdb":
            await rig.start(name, first_start=name == "d")
        await until(lambda: all(rig.payloads(name, kind=BROADCASTS) == numbered(5) for name in "cd"))
        await until(lambda: Wait.CLOSING.value + "a" in rig.nodes["b"].health().warnings)
        await rig.start("a")
        await have_left(rig, "b")
        await rig.stop("b")
        rig.lose_disk("b")
        with pytest.raises(InputError, match="is not in epoch 2"):
            await rig.start("b")


async def test_a_new_key_confirms_beside_a_stopped_member_and_follows_the_old_keys_broadcasts(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.stop("c")
        settings = numbered(21)
        await rig.nodes["d"].confirmed((await rig.send("d", settings[:-1]))[-1])
        await rig.stop("d")
        old_key, _ = rig.key("d"), rig.operator.replace_key("d")
        rig.new_epoch("bracha", "abcd", gone=(old_key,))
        await rig.start("d")
        await rig.nodes["d"].confirmed(await rig.nodes["d"].broadcast(settings[-1], confirm=True))
        await rig.start("c")
        await rig.settle()
        assert rig.payloads("c", kind=BROADCASTS) == settings


async def test_a_removed_member_drains_through_its_one_neighbour(tmp_path):
    async with NetworkRig(tmp_path) as rig:
        await running_plans(rig)
        await rig.send("d", numbered(5))
        rig.nodes["d"].links.blocked.add("c")
        rig.nodes["d"].links.drop("c")
        rig.new_epoch("eager", "abc")
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await have_left(rig, "d")
        await until(lambda: all(rig.payloads(name, kind=BROADCASTS) == numbered(5) for name in "abc"))


@pytest.mark.parametrize("keeps_plans", [True, False])
async def test_a_removed_member_drains_through_its_removed_neighbours(tmp_path, monkeypatch, keeps_plans):
    dial, links = Router._dial, {"ab", "bc", "cd", "ad", "ae", "ef", "fg", "ag"}
    links |= set() if keeps_plans else {"af", "eg"}

    async def over_links(router, key, route):
        names = sorted(map(rig.operator.chain.name_of, (router.relay.key, (*route, key)[0])))
        return "".join(names) in links and await dial(router, key, route)

    async with NetworkRig(tmp_path) as rig:
        await running_plans(rig)
        monkeypatch.setattr(Router, "_dial", over_links)
        heal = rig.cut("c")
        await rig.nodes["c"].broadcast(b"alarm")
        if keeps_plans:
            rig.names, (rig.problem, rig._plans) = list("aefg"), square("aefg")
            rig.new_plans()
        else:
            rig.new_epoch("eager", "aefg")
        for name in "efg":
            await rig.start(name, first_start=True)
        await until(lambda: rig.nodes["b"].health().epoch == 3)
        heal()
        await until(lambda: all(rig.payloads(name, kind=Replayed) == [b"alarm"] for name in "aefg"))
        await have_left(rig, "bcd")


async def test_a_removed_member_that_is_gone_stops_though_it_reaches_only_one_member(tmp_path):
    async with NetworkRig(tmp_path) as rig:
        await running_plans(rig)
        await rig.stop("c")
        rig.nodes["d"].links.blocked.add("b")
        rig.nodes["d"].links.drop("b")
        rig.new_epoch("eager", "abc", gone=(rig.key("d"),))
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await have_left(rig, "d")


async def test_a_removed_member_is_told_though_its_neighbours_were_removed_while_it_restarted(tmp_path):
    async with NetworkRig(tmp_path) as rig:
        await running_plans(rig)
        await rig.stop("c")
        old_files = rig.files("c")
        rig.names, (rig.problem, rig._plans) = list("aefg"), square("aefg")
        rig.new_plans()
        for name in "efg":
            await rig.start(name, first_start=True)
        await until(lambda: Wait.CLOSING.value + "c" in rig.nodes["a"].health().warnings)
        await rig.start("c", files=old_files)
        await have_left(rig, "bcd")


async def test_a_relay_closes_the_connections_of_keys_that_have_lost_their_seats(tmp_path):
    async with NetworkRig(tmp_path) as rig:
        await running_plans(rig)
        rig.nodes["b"].links.drop("d")
        await until(lambda: rig.relays("b", "d"))
        relay = rig.relays("b", "d")
        assert rig.relayed_by(relay)
        for name in "bd":  # they ignore their removal
            rig.nodes[name].machine.changing.take_certificate = lambda _: 1
        rig.new_epoch("eager", "ac", force=True)
        await rig.nodes[relay].reconfigure(*rig.files(relay))
        await until(lambda: not rig.relayed_by(relay))


def test_detours_take_every_way_and_only_the_given_relays():
    neighbours = {"a": {"b", "c", "x"}, "b": {"a", "e"}, "c": {"a", "d"}, "d": {"c", "e"}, "x": {"a", "e"}}
    drawn = {draw_detour(neighbours, "a", "e", set("bcd"), Random(seed)) for seed in range(50)}
    assert drawn == {("b",), ("c", "d")}
    assert draw_detour(neighbours, "a", "e", {"c"}, Random(0)) is None
