"""Restarts with a current, an old or no disk, dead peers, and changes of epoch."""

import asyncio
import itertools

import pytest

from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.machine.wire import read_value
from rbfoundry.core.errors import InputError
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
        rig.machine("c").peers["b"].mark = b""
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
        rig.machine("a").voting.on_votes = lambda peer, votes: echoes.extend(vote[2] for vote in votes.items)
        stream = rig.stream("a")
        rig.lie("a", "b", stream, 0, ["INIT"], value(1, b"open"))
        await rig.settle()
        await rig.stop("b", crash=True)
        if disk != "current":
            rig.lose_disk("b")
        await rig.start("b", resume=False)
        await rig.settle()
        rig.lie("a", "b", stream, 0, ["INIT"], value(1, b"close"))
        rig.lie("a", "b", stream, 1, ["INIT"], value(2, b"new"))
        await rig.settle()
        assert [read_value(raw).body for raw in dict.fromkeys(echoes)] == [b"open", b"new"]


async def test_a_long_partition_costs_no_memory_and_loses_nothing(tmp_path):
    async with Rig(tmp_path, slots=64) as rig:
        await rig.settle()
        heal = rig.cut("d")
        await rig.send("a", numbered(1500, size=300))
        await until(lambda: len(rig.events["b"]) == 1500)
        await rig.settle()
        assert (rig.instances("a"), rig.nodes["a"].health().backlog_bytes) == ([], 0)
        heal()
        await rig.settle()
        assert rig.payloads("d") == numbered(1500, size=300)


@pytest.mark.parametrize("history_bytes", [1 << 30, 50_000])
async def test_a_peer_that_was_away_catches_up_or_reports_what_it_missed(tmp_path, history_bytes):
    sent = numbered(600, size=300)
    async with Rig(tmp_path, window=20, history_bytes=history_bytes) as rig:
        await rig.settle()
        heal = rig.cut("d")
        await rig.send("a", sent)
        await until(lambda: len(rig.events["b"]) == 600)
        health = rig.nodes["a"].health()
        assert (health.members["d"], health.faults_left) in (("unreachable", 0), ("refused", 0))
        heal()
        await until(lambda: rig.payloads("d")[-1:] == sent[-1:])
        await rig.settle()
        missed = rig.missed("d")
        assert rig.payloads("d") == sent[missed:]
        assert (0 < missed < 600) if history_bytes == 50_000 else missed == 0
        assert any("missed" in warning for warning in rig.nodes["d"].health().warnings) == bool(missed)
        assert rig.nodes["a"].health().faults_left == 1


async def test_a_node_that_has_caught_up_notices_when_it_gets_no_votes_again(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.stop("d")
        await rig.start("d")
        await rig.settle()
        rig.machine("d").voting.on_votes = lambda peer, votes: None
        await rig.send("a", numbered(5))
        await until(lambda: rig.payloads("d") == numbered(5))
        await until(lambda: rig.nodes["a"].health().faults_left == 1)


async def test_messages_cross_any_number_of_resets(tmp_path):
    """Nobody reads reports, so no instance is closed and nothing is fetched: the protocol must do it all."""
    async with Rig(tmp_path, slots=100_000, window=100_000, vote_bytes=1 << 30) as rig:
        arrived = set()
        for name in rig.names:
            machine = rig.machine(name)

            def note(peer, votes, name=name, on_votes=machine.voting.on_votes):
                arrived.update((name, peer.name, *vote[:2]) for vote in votes.items)
                on_votes(peer, votes)

            machine.voting.on_votes, machine.catch_up.on_report = note, lambda peer, report: None
        async with Traffic(rig, "b") as traffic:
            for name in "abcdabcd":
                await traffic.flow()
                rig.cut(name)()
        await rig.settle()
        assert all(rig.payloads(name) == traffic.sent for name in rig.names)
        assert sum(node.health().messages_sent for node in rig.nodes.values()) == 27 * len(traffic.sent)
        assert len(arrived) == 27 * len(traffic.sent)


async def test_changing_the_protocol_under_traffic_stops_nothing(tmp_path):
    async with Rig(tmp_path, "bracha", "abcdef") as rig:
        async with Traffic(rig, "a") as traffic:
            rig.new_epoch("imbs-raynal", "abcdef")
            for name in "cafbde":
                await traffic.flow()
                await rig.nodes[name].reconfigure(*rig.files(name))
                count = len(traffic.sent) + 3
                await until(lambda count=count: all(len(rig.events[name]) > count for name in rig.names))
        await until(lambda: all(len(rig.machine(name).epochs.open) == 1 for name in rig.names))
        await rig.settle()
        assert all(rig.payloads(name) == traffic.sent for name in rig.names)
        assert {node.health().epoch for node in rig.nodes.values()} == {2}


@pytest.mark.parametrize("left_behind", "ad")
async def test_a_member_that_comes_back_with_old_files_is_refused_until_it_has_the_new(tmp_path, left_behind):
    async with Rig(tmp_path) as rig:
        await rig.stop(left_behind)
        old, moved = rig.files(left_behind), list(rig.nodes)
        rig.new_epoch("bracha", "abcd")
        for name in moved:
            await rig.nodes[name].reconfigure(*rig.files(name))
        await rig.settle()
        rig.files, files = lambda name: old, rig.files
        await rig.start(left_behind)
        await rig.send(left_behind, [b"late"])
        await until(lambda: rig.nodes["b"].health().members[left_behind] == "refused")
        assert any("another protocol, roster or epoch" in alarm for alarm in rig.alarms["b"])
        await rig.nodes[left_behind].reconfigure(*files(left_behind))
        await rig.settle()
        assert [rig.payloads(name) for name in rig.names] == [[b"late"]] * 4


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
        await rig.send("b", [b"to all five"])
        await rig.settle()
        for name in "abcd":
            assert (rig.payloads(name, "b"), rig.payloads(name, "e")) == (
                [*traffic.sent, b"to all five"],
                [b"hello"],
            )
        assert rig.payloads("e", "b", (Delivery, Replayed)) == [*traffic.sent, b"to all five"]
        assert rig.payloads("e", "b", Replayed)[:10] == traffic.sent[:10]  # sent before it joined
        assert (rig.payloads("e", "b")[-1], rig.payloads("e", "e")) == (b"to all five", [b"hello"])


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
            rig.keys["a"] = type(good)(
                member="a", key_set=good.key_set, pairs=stolen | {"a": good.pairs["a"]}
            )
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
