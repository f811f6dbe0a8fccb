"""Members find each other, keep one connection a pair, and are not held up by a peer or a stranger."""

import asyncio
import dataclasses
import socket
from unittest.mock import Mock

import msgspec
import pytest

from rbfoundry.controller.channel import VERSION, Channel, Owner, framed
from rbfoundry.controller.config import Timing
from rbfoundry.controller.group import Member
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.links import Links
from rbfoundry.controller.queries import MONITOR
from rbfoundry.controller.streams.wire import MAX_MESSAGES
from tests.controller.runtime.rig import QUICK, Rig, numbered, until


@pytest.mark.parametrize("cannot_dial", "ab")
async def test_a_pair_connects_if_either_can_reach_the_other(tmp_path, cannot_dial):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        await rig.stop(cannot_dial)
        bundle, group, keys = rig.files(cannot_dial)
        nowhere = Member("a", "127.0.0.1:0"), Member("b", "127.0.0.2:0")
        await rig.start(cannot_dial, files=(bundle, msgspec.structs.replace(group, members=nowhere), keys))
        await rig.send("a", [b"through"])
        await until(lambda: rig.payloads("b") == [b"through"])
        assert [channel.was_dialled for channel in rig.nodes[cannot_dial].links.channels.values()] == [False]


async def test_members_that_dial_each_other_at_once_end_with_the_same_connection(tmp_path, monkeypatch):
    monkeypatch.setattr(Links, "second_dial_seconds", 0.0)
    async with Rig(tmp_path, "eager", "abcdef", "crash:0") as rig:
        await rig.send("a", numbered(5))
        await rig.settle()
        for name, node in rig.nodes.items():
            assert len(node.links.channels) == 5
            for channel in node.links.channels.values():
                far_end = rig.nodes[channel.peer].links.channels[rig.key(name)].transport
                assert far_end.get_extra_info("peername") == channel.transport.get_extra_info("sockname")


async def test_a_silent_connection_is_made_again(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0", silence_seconds=1.0) as rig:
        silent = [rig.nodes[name].links.channels[rig.key(other)] for name, other in ("ab", "ba")]
        for channel in silent:
            channel.transport.pause_reading()
        await rig.send("a", [b"after the silence"])
        await until(lambda: rig.payloads("b") == [b"after the silence"])
        assert rig.nodes["b"].links.channels.get(rig.key("a")) not in silent


async def test_a_peer_that_reads_nothing_costs_little_memory_and_holds_up_nobody(tmp_path):
    async with Rig(tmp_path, silence_seconds=1000) as rig:
        for channel in (deaf := list(rig.nodes["d"].links.channels.values())):
            channel.transport.pause_reading()
        await rig.send("a", sent := numbered(20, size=1 << 20))
        await until(lambda: rig.payloads("b") == sent)
        assert rig.nodes["a"].links.channels[rig.key("d")].transport.get_write_buffer_size() < 256 << 10
        for channel in deaf:
            channel.transport.resume_reading()
        await until(lambda: rig.payloads("d") == sent)


async def test_an_idle_link_carries_so_little_that_seven_members_send_under_500_bytes_a_second(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.send("a", [b"line"])
        await rig.settle()
        channel = rig.nodes["a"].links.channels[rig.key("b")]
        settled = channel.frames_sent + 3
        await until(lambda: channel.frames_sent >= settled)
        frames, size = channel.frames_sent, channel.bytes_sent
        await until(lambda: channel.frames_sent >= frames + 5)
        each = (channel.bytes_sent - size) / (channel.frames_sent - frames)
        assert 7 * 6 * each / Timing().heartbeat < 500


async def test_a_peer_that_floods_is_read_slowly_and_the_others_are_not(tmp_path, monkeypatch):
    async with Rig(tmp_path, names="abcdefghijk", timing=dataclasses.replace(QUICK, heartbeat=1)) as rig:
        paused, links, original = set(), rig.nodes["b"].links, Channel._take_turns

        def take_turns(channel):
            if channel._owner is links:
                paused.update(channel.peer * bool(channel.pause_seconds))
            original(channel)

        monkeypatch.setattr(Channel, "_take_turns", take_turns)
        while not paused:
            rig.nodes["a"].links.channels[rig.key("b")].send(*[msgspec.msgpack.encode([])] * MAX_MESSAGES)
            await asyncio.sleep(0.01)
        await rig.send("c", numbered(5))
        await until(lambda: rig.payloads("b") == numbered(5))
        assert paused == {"a"}


async def test_a_connection_that_was_tampered_with_is_only_made_again(tmp_path):
    async with Rig(tmp_path) as rig:
        channel = rig.nodes["a"].links.channels[rig.key("b")]
        channel.seal(b"a frame that never arrives")
        await rig.send("a", numbered(5))
        await until(channel.closed.is_set)
        await rig.settle()
        assert rig.payloads("b") == numbered(5)
        await until(lambda: rig.nodes["b"].health().faults_left == 1)


@pytest.mark.parametrize("own_key", ["a member's", "a stranger's"])
async def test_nobody_gets_in_under_another_members_name(tmp_path, own_key):
    async with Rig(tmp_path) as rig:
        secret = (rig.operator.keys("c") if own_key == "a member's" else Keys.generate("c")).secret
        channel = Channel(Owner(Keys(member="a", secret=secret), rig.operator.chain.first.group), "b")
        channel._owner.admits = lambda _: True
        before = dict(rig.nodes["b"].links.channels)
        await asyncio.get_running_loop().create_connection(lambda: channel, *rig.sockets["b"].getsockname())
        await channel.greeted.wait()
        assert not channel.is_open
        assert rig.nodes["b"].links.channels == before
        assert rig.nodes["b"].health().members["a"] == "up"


async def test_a_caller_without_a_members_key_gets_no_certificate(tmp_path):
    async with Rig(tmp_path) as rig:
        for name, keys, is_told in (
            ("a", Keys.generate("a"), False),
            (MONITOR, Keys.generate("a"), False),
            ("a", rig.operator.keys("c"), True),
        ):
            owner = Owner(keys, rig.operator.chain.first.group)
            owner.name, owner.on_certificates, owner.admits = name, Mock(), lambda _: True
            channel, address = Channel(owner, "b"), rig.sockets["b"].getsockname()
            await asyncio.get_running_loop().create_connection(lambda channel=channel: channel, *address)
            await channel.closed.wait()
            assert owner.on_certificates.called == is_told


@pytest.mark.parametrize("version", [VERSION - 1, VERSION])
async def test_a_caller_that_does_not_know_the_group_learns_nothing_of_it(tmp_path, version):
    async with Rig(tmp_path, "eager", ["relay-north", "relay-south"], "crash:0") as rig:
        reader, writer = await asyncio.open_connection(*rig.sockets["relay-south"].getsockname())
        writer.write(framed(msgspec.msgpack.encode([version, "x", "y", bytes(16), 0, b"k" * 32, b"e" * 32])))
        assert msgspec.msgpack.decode((await reader.read())[4:]) == [VERSION, "", "", b"", 0, b"", b"", b""]
        writer.close()


async def test_strangers_get_nowhere(tmp_path):
    async with Rig(tmp_path) as rig:
        address, writers, links = rig.sockets["b"].getsockname(), [], rig.nodes["b"].links
        for data in [b"GET / HTTP/1.1\r\n\r\n", b"\0\0\0\x03abc", b"\0\0\0\0", *[b""] * 150]:
            writers.append((await asyncio.open_connection(*address))[1])
            writers[-1].write(data)
        await rig.send("a", [b"fine"])
        await rig.settle()
        await until(lambda: links.refused == 3)
        assert rig.payloads("b") == [b"fine"]
        assert len(links._gate.entrants) - len(links.channels) <= 128
        for writer in writers:
            writer.close()


async def test_a_planned_change_of_key_raises_no_alarm_of_a_refusal(tmp_path, monkeypatch):
    met, admits = [], Links.admits
    async with Rig(tmp_path) as rig:
        monkeypatch.setattr(Links, "admits", lambda *both: (met.append(both[1].peer), admits(*both))[1])
        rig.operator.replace_key("d")
        rig.new_epoch("bracha", "abcd")
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await until(lambda: "d" in met or rig.nodes["d"].machine.removed)  # it may stop before any dial
        await rig.stop("d", crash=True)
        await rig.start("d")
        await rig.settle()
        assert [text for texts in rig.alarms.values() for text in texts if "refused" in text] == []


async def test_members_connect_on_a_python_that_was_built_without_the_name_of_a_tcp_option(
    tmp_path, monkeypatch
):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        connection = rig.nodes["a"].links.channels[rig.key("b")].transport.get_extra_info("socket")
        assert connection.getsockopt(socket.IPPROTO_TCP, 25) == 32 << 10
