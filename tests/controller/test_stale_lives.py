"""A lying origin leaves restarted nodes out of its instances. The others must still deliver the same set."""

import random

import pytest

from rbfoundry.controller.wire import FIRST_LIFE, Progress, Witness, stream_id
from rbfoundry.live import Delivery, Replayed
from tests.controller.rig import Rig, value

TYPES = ["INIT", "ECHO", "READY"]


async def restart(rig, names):
    for name in names:
        await rig.stop(name, crash=True)
        await rig.start(name)
        await rig.settle()


def decide_at_c_alone(rig, stream, data):
    """With b left out, c and d send READY, and the liar a sends its own to c alone."""
    rig.lie("a", "cd", stream, 0, ["INIT", "ECHO"], data)
    rig.lie("a", "c", stream, 0, ["READY"], data)


def vouch(rig, liar, receivers, stream, data):
    for receiver in map(rig.names.index, receivers):
        rig.runtime(liar).send(receiver, Progress([(stream_id(stream), liar, 1)], b"", complete=False))
        rig.runtime(liar).send(receiver, Witness(stream, [(0, data)], floor=0))


def silence(rig, liar):
    rig.deafen(liar)
    rig.runtime(liar).catch_up.on_witness = lambda peer, witness: None


@pytest.mark.parametrize("restarts", ["", "d", "bdc"])
@pytest.mark.parametrize("told", "bcd")
async def test_what_one_node_alone_decided_reaches_all_or_none(tmp_path, told, restarts):
    async with Rig(tmp_path) as rig:
        silence(rig, "a")
        await restart(rig, "b")
        stream, data = rig.stream("a"), value(1, b"open")
        decide_at_c_alone(rig, stream, data)
        await rig.settle()
        assert [rig.payloads(name) for name in "bcd"] == [[]] * 3
        await restart(rig, restarts)
        vouch(rig, "a", told, stream, data)
        await rig.settle()
        assert [rig.payloads(name) for name in "bcd"] == [[b"open"] * (told != "c")] * 3


async def test_a_value_decided_before_a_restart_but_kept_waiting_is_held_too(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        silence(rig, "a")
        first = rig.stream("a")
        rig.lie("a", "bcd", rig.stream("a", b"2", ((stream_id(first), 1),)), 0, TYPES, value(2, b"second"))
        await rig.settle()
        await restart(rig, "bd")
        lives = rig.runtime("c").links.lives
        rig.lie("a", "bcd", first, 0, TYPES, value(1, b"first"))
        vouch(rig, "a", "bcd", first, value(1, b"first"))
        rig.lie("a", "bcd", rig.stream("a", b"3", lives=lives), 0, TYPES, value(3, b"fresh"))
        await rig.settle()
        assert [rig.payloads(name) for name in "bcd"] == [[b"fresh"]] * 3


@pytest.mark.parametrize("seed", range(3))
async def test_two_liars_and_any_number_of_restarts_leave_one_set(tmp_path, seed):
    rng, correct = random.Random(seed), "cdefg"

    def some():
        return rng.sample(correct, rng.randint(1, 5))

    async with Rig(tmp_path, names="ab" + correct, fault="byzantine:2") as rig:
        silence(rig, "a")
        silence(rig, "b")
        attacks = []
        for name in rng.choices(correct, k=4):
            await restart(rig, name)
            lives = rig.runtime("c").links.lives
            for _ in range(40):
                left_out = rng.sample(range(2, 7), rng.randrange(3))
                named = tuple(FIRST_LIFE if index in left_out else life for index, life in enumerate(lives))
                stream, data = rig.stream("a", rng.randbytes(8), lives=named), value(len(attacks), b"open")
                attacks.append((stream, data))
                for kind, receivers in zip(TYPES, (correct, some() + some(), some()), strict=True):
                    for liar in "ab":
                        rig.lie(liar, receivers, stream, 0, [kind], data)
            for attack in rng.sample(attacks, 20):
                for liar in "ab":
                    vouch(rig, liar, rng.choice(correct), *attack)
            await rig.settle()
        got = [
            sorted(e.id for e in rig.events[name] if isinstance(e, Delivery | Replayed)) for name in correct
        ]
        assert got == [got[0]] * 5
        assert 0 < len(set(got[0])) == len(got[0]) < len(attacks)


async def test_a_liar_that_tells_each_peer_another_life_costs_only_time(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        silence(rig, "a")
        links = rig.runtime("a").links
        for peer, link in links.by_peer.items():
            links.session, links._life = bytes([peer]), bytes([peer])
            link.channel.close()
            await rig.settle()
        assert len({rig.runtime(name).links.lives for name in "bcd"}) == 3
        await rig.send("b", [b"one", b"two"])
        await rig.settle()
        assert [rig.payloads(name) for name in "bcd"] == [[b"one", b"two"]] * 3
