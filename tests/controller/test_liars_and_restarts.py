"""A lying origin times its votes around restarts. The others must still deliver the same set."""

import random

import pytest

from rbfoundry.controller.machine.wire import Hello, Report, Witness
from tests.controller.rig import Rig, value

TYPES = ["INIT", "ECHO", "READY"]


async def restart(rig, names):
    for name in names:
        await rig.stop(name, crash=True)
        await rig.start(name)
        await rig.settle()


def vouch(rig, liar, receivers, stream, slot, data):
    rig.say(liar, receivers, Report([(stream, 0, slot + 1)]))
    rig.say(liar, receivers, Witness(stream, slot, [data]))


@pytest.mark.parametrize("restarts", ["", "d", "bdc"])
@pytest.mark.parametrize("told", "bcd")
async def test_what_one_node_alone_decided_reaches_all(tmp_path, told, restarts):
    """With b down, c and d send READY, and the liar a sends its own to c alone."""
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.deafen("a")
        await rig.stop("b", crash=True)
        stream, data = rig.stream("a"), value(1, b"open")
        rig.lie("a", "cd", stream, 0, ["INIT", "ECHO"], data)
        rig.lie("a", "c", stream, 0, ["READY"], data)
        await rig.settle()
        assert [rig.payloads(name) for name in "bcd"] == [[], [b"open"], []]
        await restart(rig, restarts.replace("b", ""))
        await rig.start("b")
        await restart(rig, "b" * ("b" in restarts))
        await rig.settle()
        vouch(rig, "a", told, stream, 0, value(1, b"close"))
        await rig.settle()
        assert [rig.payloads(name) for name in "bcd"] == [[b"open"]] * 3


async def test_a_value_that_was_decided_before_a_restart_but_kept_waiting_is_not_lost(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.deafen("a")
        first = rig.stream("a")
        rig.lie("a", "bcd", rig.stream("a", 1), 0, TYPES, value(2, b"second", ((first, 1),)))
        await rig.settle()
        await restart(rig, "bd")
        rig.lie("a", "bcd", first, 0, TYPES, value(1, b"first"))
        await rig.settle()
        assert [rig.payloads(name) for name in "bcd"] == [[b"first", b"second"]] * 3


@pytest.mark.parametrize("seed", range(3))
async def test_two_liars_and_any_number_of_restarts_leave_one_set(tmp_path, seed):
    rng, correct = random.Random(seed), "cdefg"

    def some():
        return rng.sample(correct, rng.randint(1, 5))

    async with Rig(tmp_path, names="ab" + correct, fault="byzantine:2") as rig:
        rig.deafen("a")
        rig.deafen("b")
        attacks = 0
        for name in rng.choices(correct, k=4):
            await restart(rig, name)
            for _ in range(5):
                for stream in [rig.stream("a", generation) for generation in range(8)]:
                    slot = rig.machine("c").streams.open(stream).taken
                    # If nobody has decided the slot, only the same value can still complete it.
                    data, attacks = value(100 * stream[11] + slot, b"open"), attacks + 1
                    for kind, receivers in zip(TYPES, (some(), some(), some()[:2]), strict=True):
                        for liar in "ab":
                            rig.lie(liar, receivers, stream, slot, [kind], data)
                    for liar in "ab" * (rng.random() < 0.5):
                        vouch(rig, liar, rng.choice(correct), stream, slot, data)
                await rig.settle()
                got = [sorted(event.id for event in rig.events[name]) for name in correct]
                assert got == [got[0]] * 5
        assert 20 < len(set(got[0])) == len(got[0]) < attacks


async def test_a_liar_that_tells_each_peer_another_life_costs_nothing(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.deafen("a")
        for peer in "bcd":
            rig.say("a", peer, Hello(peer.encode(), recall=True))
        await rig.settle()
        assert len({rig.machine(name).peers["a"].life for name in "bcd"}) == 3
        await rig.send("b", [b"one", b"two"])
        await rig.settle()
        assert [rig.payloads(name) for name in "bcd"] == [[b"one", b"two"]] * 3
