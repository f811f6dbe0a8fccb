"""A peer's share of the processor covers all the work that its frames cause."""

import asyncio
import time

import pytest
from msgspec import msgpack

from rbfoundry.controller import links
from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.streams import wire
from tests.controller.runtime.rig import UNHURRIED, Rig, until


async def test_a_peer_is_charged_for_the_turn_that_its_frame_causes(tmp_path, monkeypatch):
    async with Rig(tmp_path) as rig:
        node, again = rig.nodes["b"], wire.encode([wire.Again(b"", False, 0, 64)])
        receive, tick, clock, asked, spent = node.machine.receive, node.machine.tick, time.thread_time, [], []

        def noting(key, frame):
            asked.extend([key] * (frame == again))
            receive(key, frame)

        def costly():
            spent[:] = [1000] * len(asked)
            return tick()

        monkeypatch.setattr(node.machine, "receive", noting)
        monkeypatch.setattr(node.machine, "tick", costly)
        monkeypatch.setattr(time, "thread_time", lambda: clock() + sum(spent))
        rig.nodes["a"].links.send(rig.key("b"), again)
        await until(lambda: spent)
        assert node.links._charge(rig.key("a"), 0) > 100


async def test_a_turn_that_delivers_is_charged_for_what_it_writes_to_each_peer(tmp_path, monkeypatch):
    async with Rig(tmp_path) as rig:
        node, clock, spent = rig.nodes["b"], time.thread_time, []
        machine, fill = node.machine, node.machine.ballots.fill

        def costly(link, *arguments, **options):
            if link.peer.name == "c" and not spent and machine.log.last > machine.log.durable:
                spent.append(1000)
            fill(link, *arguments, **options)

        monkeypatch.setattr(machine.ballots, "fill", costly)
        monkeypatch.setattr(machine.log, "add_batch", _waking(machine.log.add_batch, machine, rig.key("c")))
        monkeypatch.setattr(time, "thread_time", lambda: clock() + sum(spent))
        await rig.send("a", [b"alarm"])
        await until(lambda: spent)
        assert node.links._charge(rig.key("c"), 0) > 100 > node.links._charge(rig.key("a"), 0)


def _waking(call, machine, key):
    def wrapped(*arguments):
        machine.context.peers[key].link.wake()
        return call(*arguments)

    return wrapped


async def test_a_frame_pays_at_once_for_the_rows_that_it_sets_to_work(tmp_path, monkeypatch):
    async with Rig(tmp_path) as rig:
        node, key = rig.nodes["b"], rig.key("a")
        counts = [wire.Counts(id, False, 1, 0) for id in node.machine.context.streams]
        monkeypatch.setattr(links, "_ROW_SECONDS", 100, raising=False)
        node.links.on_frame(node.links.channels[key], wire.encode(counts))
        assert node.links._charge(key, 0) > 100


@pytest.mark.parametrize("datagrams", [False, True])
async def test_a_long_frame_is_read_in_parts_with_others_between_them(tmp_path, monkeypatch, datagrams):
    async with Rig(tmp_path, timing=UNHURRIED, datagrams=datagrams) as rig:
        node, clock, heard = rig.nodes["b"], time.thread_time, []
        machine, on_message = node.machine, node.machine.on_message

        def noting(key, message):
            if type(message) is wire.Again:
                heard.append(message.start)
                if len(heard) == 1:
                    asyncio.get_running_loop().call_soon(heard.append, "another's turn")
            on_message(key, message)

        monkeypatch.setattr(machine, "on_message", noting)
        monkeypatch.setattr(time, "thread_time", lambda: clock() + 0.3 * bool(heard))
        for numbers in *(range(at, at + 500) for at in range(0, 4000, 500)), [4000]:
            frame = wire.encode([wire.Again(b"", False, number, 0) for number in numbers])
            rig.nodes["a"].links.send(rig.key("b"), frame)
        await until(lambda: len(heard) == 4002)
        assert heard.index("another's turn") <= 64
        assert [each for each in heard if each != "another's turn"] == [*range(4001)]


@pytest.mark.parametrize("number", [1, 2, 3])
async def test_a_certificate_that_the_operator_has_not_signed_is_never_parsed(tmp_path, monkeypatch, number):
    async with Rig(tmp_path) as rig:
        fields = msgpack.decode(rig.operator.chain.latest.to_bytes())
        junk, parsed = msgpack.encode(fields | {"number": number, "faults": ["crash:1"] * 7000}), []
        monkeypatch.setattr(Certificate, "_check_faults", lambda each: parsed.append(each.number))
        rig.nodes["b"].machine.take_certificate(junk)
        assert not parsed
