"""Restarts with a current, an old or no disk, dead peers, and changes of epoch."""

import asyncio
import itertools

import pytest

from rbfoundry.controller.wire import FIRST_LIFE
from rbfoundry.core.errors import InputError
from rbfoundry.live import Delivery, Replayed
from tests.controller.rig import MODELS, Rig, bundle_of, numbered, until, value


class Traffic:
    """Broadcasts from one node for as long as the block lasts."""

    def __init__(self, rig, name):
        self.rig, self.name, self.sent, self.running = rig, name, [], True

    async def __aenter__(self):
        self.task = asyncio.create_task(self.run())
        return self

    async def run(self):
        for number in itertools.takewhile(lambda _: self.running, itertools.count()):
            self.sent.append(b"%d" % number)
            await self.rig.nodes[self.name].broadcast(self.sent[-1])
            await asyncio.sleep(0.003)

    async def flow(self):
        target = len(self.sent) + 10
        await until(lambda: len(self.sent) > target)

    async def __aexit__(self, *_):
        self.running = False
        await self.task


@MODELS
async def test_a_rolling_restart_under_traffic_loses_and_repeats_nothing(tmp_path, protocol, fault):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        async with Traffic(rig, "a") as traffic:
            for name in "bcdb":
                await traffic.flow()
                await rig.stop(name, crash=True)
                await traffic.flow()
                await rig.start(name)
        await rig.settle()
        assert all(rig.payloads(name) == traffic.sent for name in rig.names)


@MODELS
async def test_accepted_broadcasts_survive_a_crash_of_the_whole_group_in_order(tmp_path, protocol, fault):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        sent = []
        for life in range(4):
            await rig.settle() if life % 2 else None
            sent += numbered(40, f"life {life}")
            await rig.send("a", sent[-40:])
            await asyncio.sleep(0.002 * life)
            for name in rig.names:
                await rig.stop(name, crash=True)
            for name in rig.names:
                await rig.start(name)
        await rig.settle()
        for name in rig.names:
            assert rig.payloads(name) == sent
            assert len({event.id for event in rig.events[name]}) == len(sent)
            assert not any(event.late for event in rig.events[name])


@MODELS
@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_a_node_that_lost_its_disk_delivers_nothing_twice_and_reuses_no_id(
    tmp_path, protocol, fault, disk
):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        await rig.send("b", [b"b 0"])
        await rig.settle()
        if disk == "old":
            rig.copy_disk("b")
        await asyncio.gather(rig.send("a", numbered(20)), rig.send("b", [b"b 1"]))
        await rig.settle()
        await rig.stop("b", crash=True)
        rig.lose_disk("b")
        await rig.start("b", resume=False)
        await rig.settle()
        await asyncio.gather(rig.send("a", [b"new"]), rig.send("b", [b"b 2"]))
        await rig.settle()
        for name in rig.names:
            assert rig.payloads(name, "a") == [*numbered(20), b"new"]
            assert rig.payloads(name, "b") == [b"b 0", b"b 1", b"b 2"]
        assert len({event.id for event in rig.events["c"]}) == 24
        assert rig.payloads("b", "a", Replayed) == numbered(20)
        assert any("disk is older" in alarm for alarm in rig.alarms["b"]) == (disk == "old")


async def test_a_peer_that_forgot_its_mark_does_not_make_an_old_disk_pass(tmp_path):
    async with Rig(tmp_path, "ring", fault="crash:2") as rig:
        await rig.settle()
        rig.copy_disk("b")
        await rig.send("a", numbered(5))
        await rig.settle()
        for name in "abd":
            await rig.stop(name)
        rig.nodes["c"]._lives.peer_marks.clear()
        rig.lose_disk("b")
        await rig.start("b", resume=False)
        await until(lambda: rig.nodes["b"].health().members["c"] == "up")
        await asyncio.sleep(0.2)
        await rig.start("a")
        await rig.settle()
        assert rig.payloads("b") == rig.payloads("b", kind=Replayed) == numbered(5)


@pytest.mark.parametrize("disk", ["current", "old", "empty"])
async def test_a_restarted_node_never_contradicts_its_lock(tmp_path, disk):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        if disk == "old":
            rig.copy_disk("b")
        echoes = []
        rig.runtime("a").engine.receive = lambda sender, batch: echoes.extend(v for _, _, v in batch.items)
        stream = rig.stream("a")
        rig.lie("a", "b", stream, 0, ["INIT"], value(1, b"open"))
        await rig.settle()
        await rig.stop("b", crash=True)
        if disk != "current":
            rig.lose_disk("b")
        await rig.start("b", resume=False)
        await rig.settle()
        rig.lie("a", "b", stream, 0, ["INIT"], value(1, b"close"))
        fresh = rig.stream("a", lives=(FIRST_LIFE, rig.runtime("b").life, FIRST_LIFE, FIRST_LIFE))
        rig.lie("a", "b", fresh, 0, ["INIT"], value(2, b"provably new"))
        await rig.settle()
        assert echoes == [value(1, b"open"), value(2, b"provably new")]


def cut(rig, name):
    """Partition one node from the rest. Returns a function that heals it."""
    links = rig.runtime(name).links
    links.key_for = lambda peer: None
    for channel in links.channels():
        channel.close()
    return lambda: delattr(links, "key_for")


async def test_a_long_partition_spills_to_disk_and_loses_nothing(tmp_path):
    async with Rig(tmp_path, link_memory_bytes=10_000, cached_instances=64) as rig:
        await rig.settle()
        heal = cut(rig, "d")
        await rig.send("a", numbered(1500, size=300))
        await until(lambda: len(rig.events["b"]) == 1500)
        outbox = rig.runtime("a").links.by_peer[3].outbox
        assert outbox.spilled
        assert outbox._memory_bytes < 200_000 < outbox.backlog_bytes
        heal()
        await rig.settle()
        assert rig.payloads("d") == numbered(1500, size=300)
        assert not rig.runtime("d").catch_up.wanted  # the protocol alone did it


@pytest.mark.parametrize("history_bytes", [1 << 30, 50_000])
async def test_a_peer_past_its_backlog_is_declared_faulty_and_catches_up_or_reports(tmp_path, history_bytes):
    sent = numbered(600, size=300)
    async with Rig(tmp_path, backlog_bytes=100_000, window=20, history_bytes=history_bytes) as rig:
        await rig.settle()
        heal = cut(rig, "d")
        await rig.send("a", sent)
        await until(lambda: len(rig.events["b"]) == 600)
        health = rig.nodes["a"].health()
        assert (health.members["d"], health.faults_left) == ("declared faulty", 0)
        assert any("d is declared faulty" in alarm for alarm in health.alarms)
        heal()
        await rig.settle()
        missed = rig.missed("d")
        assert rig.payloads("d") == sent[missed:]
        assert (0 < missed < 600) if history_bytes == 50_000 else missed == 0
        assert rig.nodes["a"].health().faults_left == 1


async def test_a_node_that_is_catching_up_notices_a_second_dropped_backlog(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.stop("d")
        await rig.start("d")
        await rig.settle()
        links = [rig.runtime(name).links.by_peer[3] for name in "abc"]
        for link in links:
            link.channel.writable = False
        await rig.send("a", numbered(5))
        await until(lambda: all(len(rig.events[name]) == 5 and not rig.runtime(name).busy for name in "abc"))
        for link in links:
            link.outbox.abandon()
            link.declared_faulty = link.channel.writable = True
        await until(lambda: rig.payloads("d") == numbered(5))
        await until(lambda: rig.nodes["a"].health().faults_left == 1)


async def test_messages_cross_any_number_of_resets(tmp_path):
    async with Rig(tmp_path) as rig:
        async with Traffic(rig, "b") as traffic:
            for name in "abcdabcd":
                await traffic.flow()
                cut(rig, name)()
        await rig.settle()
        assert all(rig.payloads(name) == traffic.sent for name in rig.names)
        assert sum(node.health().messages_received for node in rig.nodes.values()) == 27 * len(traffic.sent)


async def test_changing_the_protocol_under_traffic(tmp_path):
    async with Rig(tmp_path, "bracha", "abcdef") as rig:
        async with Traffic(rig, "a") as traffic:
            rig.new_epoch("imbs-raynal", "abcdef")
            for name in "cafbde":
                await traffic.flow()
                await rig.nodes[name].reconfigure(*rig.files(name))
                if name == "f":
                    await until(lambda: rig.nodes["b"].health().members["c"] == "refused")
        await rig.settle()
        assert all(rig.payloads(name) == traffic.sent for name in rig.names)
        assert any("another protocol, roster or epoch" in alarm for alarm in rig.alarms["b"])
        assert {node.health().epoch for node in rig.nodes.values()} == {2}


async def test_adding_a_controller_under_traffic(tmp_path):
    async with Rig(tmp_path) as rig:
        async with Traffic(rig, "b") as traffic:
            await traffic.flow()
            rig.new_epoch("bracha", "abcde")
            await rig.start("e", first_start=True)
            await rig.send("e", [b"hello"])
            for name in "abcd":
                await traffic.flow()
                await rig.nodes[name].reconfigure(*rig.files(name))
        await rig.settle()
        for name in "abcde":
            assert (rig.payloads(name, "b"), rig.payloads(name, "e")) == (traffic.sent, [b"hello"])


async def test_replacing_a_controller_revokes_its_keys(tmp_path):
    async with Rig(tmp_path) as rig:
        async with Traffic(rig, "b") as traffic:
            await rig.send("a", [b"before"])
            await until(lambda: all(rig.payloads(name, "a") for name in "bcd"))
            stolen = rig.keys["a"].pairs
            await rig.stop("a", crash=True)
            rig.lose_disk("a")
            rig.new_epoch("bracha", "abcd")
            for name in "bcd":
                await traffic.flow()
                await rig.nodes[name].reconfigure(*rig.files(name))
            good = rig.keys["a"]
            rig.keys["a"] = type(good)(member="a", key_set=good.key_set, pairs=stolen)
            await rig.start("a", resume=False)
            await rig.send("a", [b"with revoked keys"])
            await until(lambda: any("does not hold the pair's key" in alarm for alarm in rig.alarms["a"]))
            await rig.stop("a")
            rig.lose_disk("a")
            rig.keys["a"] = good
            rig.events["a"].clear()
            await rig.start("a")
            await rig.send("a", [b"after"])
        await rig.settle()
        assert all(rig.payloads(name, "a") == [b"before", b"after"] for name in "bcd")
        assert rig.payloads("a", "b", (Delivery, Replayed)) == traffic.sent


async def test_a_refused_configuration_leaves_the_node_running(tmp_path):
    async with Rig(tmp_path) as rig:
        node, first = rig.nodes["a"], rig.files("a")
        with pytest.raises(InputError, match="needs a new epoch"):
            await node.reconfigure(bundle_of("arx-4f", 4, "byzantine:1"), *first[1:])
        rig.new_epoch("bracha", "abcd")
        with pytest.raises(InputError, match="keys were not made with epoch 2"):
            await node.reconfigure(rig.bundle, rig.group, first[2])
        for name in rig.names:
            await rig.nodes[name].reconfigure(*rig.files(name))
        with pytest.raises(InputError, match="epoch 1: expected 2 or later"):
            await node.reconfigure(*first)
        await rig.send("a", [b"still here"])
        await rig.settle()
        assert rig.payloads("d") == [b"still here"]
