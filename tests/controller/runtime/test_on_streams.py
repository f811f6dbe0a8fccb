"""The machine with streams on real sockets and disks, where it differs from the one that the product runs."""

import asyncio
from random import Random

import pytest

from rbfoundry.controller.client import NodeClient
from rbfoundry.controller.controller import Removed
from rbfoundry.controller.detours import draw_detour
from rbfoundry.controller.events import Delivery, Missed, NotConfirmed, Replayed
from rbfoundry.controller.router import Router
from rbfoundry.controller.streams.bundles import Bundles
from rbfoundry.controller.streams.health import MISSED, Wait
from testbed.networks.bundles import square
from tests.controller.runtime.network_rig import NetworkRig
from tests.controller.runtime.rig import Rig, numbered, until
from tests.controller.runtime.test_confirming import socket_of

BROADCASTS = Delivery, Replayed


async def have_left(rig, names):
    await until(lambda: all(rig.nodes[name].machine.removed for name in names))
    for name in names:
        with pytest.raises(Removed):
            await rig.readers.pop(name)


async def running_plans(rig):
    """The rig's first epoch has no network, so this waits until that has closed."""
    await until(lambda: all(node.machine.closed == 2 for node in rig.nodes.values()))


@pytest.mark.parametrize("folder", ["restored", "emptied"])
async def test_no_command_is_a_delivery_twice_after_a_lost_folder(tmp_path, folder):
    async with Rig(tmp_path) as rig:
        await rig.stop("d")
        if folder == "restored":
            rig.copy_disk("d")
        await rig.start("d")
        await rig.send("a", commands := numbered(5))
        await rig.settle()
        await rig.stop("d")
        rig.lose_disk("d")
        await rig.start("d", resume=False)
        await rig.settle()
        await rig.send("a", [b"new"])
        await rig.settle()
        assert (rig.payloads("d"), rig.payloads("d", kind=Replayed)) == ([*commands, b"new"], commands)


async def test_missed_names_the_versions_of_the_gap_and_its_warning_outlasts_a_restart(tmp_path):
    async with Rig(tmp_path, share=20_000, window=20, history_bytes=50_000) as rig:
        heal = rig.cut("d")
        await rig.send("a", sent := numbered(600, size=300))
        await rig.settle()
        await until(lambda: all(len(rig.log(name)) < 500 for name in "abc"))
        heal()
        await until(lambda: rig.payloads("d")[-1:] == sent[-1:])
        gaps = [event for event in rig.events["d"] if isinstance(event, Missed)]
        lacking = [event for event in rig.events["b"] if event.payload not in rig.payloads("d")]
        assert 0 < rig.missed("d") <= len(lacking)
        assert all(any(gap.first <= event.version <= gap.last for gap in gaps) for event in lacking)
        await rig.stop("d", crash=True)
        await rig.start("d")
        assert MISSED in rig.nodes["d"].health().warnings


async def test_a_removed_member_runs_until_every_old_member_has_drained(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        await rig.stop("c")
        await rig.send("b", numbered(5))
        for name in "ab":
            await rig.stop(name)
        rig.new_epoch("eager", "acd")
        for name in "cdb":
            await rig.start(name, first_start=name == "d")
        await until(lambda: all(rig.payloads(name, kind=BROADCASTS) == numbered(5) for name in "cd"))
        await until(lambda: Wait.CLOSING.value + "a" in rig.nodes["b"].health().warnings)
        await rig.start("a")
        await have_left(rig, "b")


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
        for name in "bd":  # they ignore their removal
            rig.nodes[name].machine.changing.take_certificate = lambda _: 1
        rig.new_epoch("eager", "ac", force=True)
        await rig.nodes[relay].reconfigure(*rig.files(relay))
        await until(lambda: not rig.relayed_by(relay))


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
        assert rig.nodes["a"].machine.epoch[0] < rig.operator.group.epoch


async def test_callers_are_told_of_a_broadcast_that_will_not_be_confirmed(tmp_path):
    async with (
        Rig(tmp_path, "eager", "ab", "crash:1", share=10_000) as rig,
        socket_of(rig.nodes["a"]) as path,
    ):
        await rig.stop("b")
        node = rig.nodes["a"]
        first = await node.broadcast(b"first")
        calls = node.confirmed(first), asyncio.to_thread(NodeClient(path).send, b"second", confirm=True)
        waiting = asyncio.gather(*calls, return_exceptions=True)
        await until(lambda: node.health().unconfirmed == 2)
        await rig.send("a", numbered(40, size=1000))
        assert [type(each) for each in await waiting] == [NotConfirmed] * 2
        with pytest.raises(NotConfirmed, match="more than the history"):
            await node.confirmed(first)


async def test_half_a_delivery_is_never_saved(tmp_path):
    class Exit(BaseException):
        """Like `SystemExit` from a signal's handler, which would also end the test's event loop."""

    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:
        log, interrupted = rig.nodes["a"].machine.log, asyncio.Event()

        def interrupt(*arguments, add_batch=log.add_batch):
            add_batch(*arguments)
            interrupted.set()
            raise Exit

        log.add_batch = interrupt
        rig.stop_reading("a")
        await rig.send("b", [b"alarm"])
        await until(interrupted.is_set)
        await rig.stop("a")
        await rig.start("a")
        await rig.send("b", [b"last"])
        await until(lambda: b"last" in rig.payloads("a"))
        assert rig.payloads("a") == [b"alarm", b"last"]


def test_detours_take_every_way_and_only_the_given_relays():
    neighbours = {"a": {"b", "c", "x"}, "b": {"a", "e"}, "c": {"a", "d"}, "d": {"c", "e"}, "x": {"a", "e"}}
    drawn = {draw_detour(neighbours, "a", "e", set("bcd"), Random(seed)) for seed in range(50)}
    assert drawn == {("b",), ("c", "d")}
    assert draw_detour(neighbours, "a", "e", {"c"}, Random(0)) is None
