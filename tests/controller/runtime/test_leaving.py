"""Members that are removed, or whose keys are replaced, on real sockets."""

from dataclasses import replace

import msgspec
import pytest

from rbfoundry.controller.controller import Removed
from rbfoundry.controller.events import Replayed
from rbfoundry.controller.group import Member
from rbfoundry.controller.router import Router
from rbfoundry.core.errors import InputError
from testbed.networks.bundles import square
from tests.controller.runtime.network_rig import NetworkRig
from tests.controller.runtime.rig import QUICK, Rig, numbered, until


async def test_a_removed_member_restarts_with_the_new_files_and_hands_over(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        await rig.stop("c")
        await rig.send("b", numbered(5))
        for name in "ab":
            await rig.stop(name)
        rig.new_epoch("eager", "acd")
        for name in "cd":
            await rig.start(name, first_start=name == "d")
        await until(lambda: rig.nodes["c"].machine.epoch[0] == 2)
        await rig.start("b", read=False)
        with pytest.raises(Removed):
            await rig.nodes["b"].ended()
        await until(lambda: all(rig.payloads(name, kind=Replayed) == numbered(5) for name in "cd"))
        await rig.stop("b")
        rig.lose_disk("b")
        with pytest.raises(InputError, match="is not in epoch 2"):
            await rig.start("b")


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


@pytest.mark.parametrize("closes", [False, True])
async def test_a_removed_member_stops_though_only_one_of_its_neighbours_runs(tmp_path, closes):
    async with NetworkRig(tmp_path) as rig:
        await rig.send("d", numbered(5))
        await rig.settle()
        await rig.stop("c")
        for close in (False, True) * closes:
            rig.new_plans(close=close)
            await rig.nodes["a"].reconfigure(*rig.files("a"))
            await until(
                lambda: (
                    {rig.nodes[name].machine.epoch[0] for name in "abd"} == {rig.operator.chain.latest.number}
                )
            )
        rig.nodes["d"].links.blocked.add("b")
        rig.nodes["d"].links.drop("b")
        rig.new_epoch("eager", "abc")
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await until(lambda: rig.nodes["d"].machine.removed)
        with pytest.raises(Removed):
            await rig.readers.pop("d")


async def test_a_removed_member_is_told_though_its_neighbours_were_removed_while_it_restarted(tmp_path):
    async with NetworkRig(tmp_path, timing=replace(QUICK, overdue=60)) as rig:
        await rig.settle()
        await rig.stop("c")
        old_files, gateways = rig.files("c"), [rig.nodes[name].machine for name in "bd"]
        rig.problem, rig._plans = square("aefg")
        rig.names = list("aefg")
        rig.new_plans()
        for name in "efg":
            await rig.start(name, first_start=True)
        await until(
            lambda: all(rig.nodes["a"].machine.context.peers[rig.key(name)].is_taken for name in "bd")
        )
        rig.files = lambda _: old_files
        await rig.start("c")
        await until(lambda: all(machine.removed for machine in (rig.nodes["c"].machine, *gateways)))
        for name in "bcd":
            with pytest.raises(Removed):
                await rig.readers.pop(name)


@pytest.mark.parametrize("keeps_plans", [True, False])
async def test_a_removed_member_hands_over_through_its_removed_neighbours(tmp_path, monkeypatch, keeps_plans):
    dial = Router._dial

    async def over_links(router, key, route):
        ends = {router.relay.key, (*route, key)[0]}
        return ends != {rig.key("a"), rig.key("c")} and await dial(router, key, route)

    async with NetworkRig(tmp_path, timing=replace(QUICK, overdue=60)) as rig:
        await rig.settle()
        monkeypatch.setattr(Router, "_dial", over_links)
        machines, links = [rig.nodes[name].machine for name in "bcd"], rig.nodes["c"].links
        links.blocked.update("abdefg")
        for name in "abd":
            links.drop(name)
        await rig.nodes["c"].broadcast(b"alarm")
        if keeps_plans:
            rig.problem, rig._plans = square("aefg")
            rig.names = list("aefg")
            rig.new_plans()
        else:
            rig.new_epoch("eager", "aefg")
        for name in "efg":
            await rig.start(name, first_start=True)
        peers = rig.nodes["a"].machine.context.peers
        await until(lambda: all(peers[rig.key(name)].is_taken for name in "bd"))
        links.blocked -= set("abd")
        await until(lambda: all(machine.removed for machine in machines))
        for name in "bcd":
            with pytest.raises(Removed):
                await rig.readers.pop(name)
        await until(lambda: all(rig.payloads(name, kind=Replayed) == [b"alarm"] for name in "aefg"))


async def test_a_relay_closes_the_connections_of_removed_keys(tmp_path):
    async with NetworkRig(tmp_path) as rig:
        await until(lambda: rig.relays("b", "d"))
        relay = rig.relays("b", "d")
        for name in "bd":  # they ignore their removal
            rig.nodes[name].machine.epochs.take_certificate = lambda _: 1
        rig.new_epoch("eager", "ac")
        await rig.nodes[relay].reconfigure(*rig.files(relay))
        await until(lambda: not rig.relayed_by(relay))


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
        await until(lambda: all(rig.nodes[name].machine.epoch[0] == 2 for name in "abc"))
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
