"""A disk that went back in time never makes a node deliver twice, however little it lacks."""

import asyncio
import random

import pytest

from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Replayed
from rbfoundry.core.errors import InputError
from tests.controller.rig import MODELS, Rig, numbered, until


async def lose_the_last_moments(rig, origin, payloads):
    """Node b delivers `payloads` and dies before any peer has a mark of it. Its disk goes back."""
    await rig.settle()
    rig.copy_disk("b")
    reporter = rig.machine("b")._reporter
    assert reporter.report
    reporter.report = lambda now, arrivals=False: None
    await rig.send(origin, payloads)
    await until(lambda: rig.payloads("b")[-1:] == payloads[-1:])
    await rig.stop("b", crash=True)
    rig.lose_disk("b")
    await rig.settle()


@MODELS
@pytest.mark.parametrize("origin", "ab")
async def test_a_disk_that_lacks_only_its_last_moments(tmp_path, protocol, fault, origin):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        await rig.send(origin, [b"early"])
        await lose_the_last_moments(rig, origin, numbered(5))
        await rig.send("c", [b"while it was down"])
        await rig.settle()
        await rig.start("b", resume=False)
        await rig.settle()
        assert rig.payloads("b") == [b"early", *numbered(5), b"while it was down"]
        assert rig.payloads("b", kind=Replayed)[-5:] == numbered(5)
        assert not rig.alarms["b"]  # no mark gave it away


@MODELS
@pytest.mark.parametrize("witness", ["is down", "has restarted"])
async def test_a_peer_that_cannot_speak_for_the_past_leaves_the_doubt(tmp_path, protocol, fault, witness):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        await lose_the_last_moments(rig, "a", numbered(5))
        for name in "acd" if witness == "has restarted" else "a":
            await rig.stop(name, crash=True)
            await rig.start(name) if witness == "has restarted" else None
        await rig.start("b", resume=False)
        await rig.settle()
        await rig.send("c", [b"new"])
        await rig.settle()
        assert rig.payloads("b") == [*numbered(5), b"new"]
        assert rig.payloads("b", kind=Replayed) == numbered(5)


async def test_doubt_outlasts_a_restart_in_which_the_program_has_a_position_again(tmp_path):
    async with Rig(tmp_path) as rig:
        await lose_the_last_moments(rig, "a", numbered(5))
        await rig.start("b", resume=False)
        await rig.stop("b")
        await rig.start("b", after=0)
        await rig.settle()
        assert rig.payloads("b") == rig.payloads("b", kind=Replayed) == numbered(5)


async def test_a_replay_that_is_interrupted_goes_on_as_a_replay(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.send("a", numbered(3))
        await rig.settle()
        await rig.stop("b", crash=True)
        await rig.start("b", read=False)
        rig.machine("b").bookmark.handled = 0
        first = await anext(rig.nodes["b"].deliveries())
        await rig.stop("b", crash=True)
        await rig.start("b", after=first.position)
        await rig.settle()
        assert rig.payloads("b") == numbered(3)
        assert rig.payloads("b", kind=Replayed) == numbered(3)[1:]


async def test_a_position_beyond_the_old_disk_is_refused_also_after_catching_up(tmp_path):
    async with Rig(tmp_path) as rig:
        await lose_the_last_moments(rig, "a", numbered(5))
        await rig.start("b", read=False)
        await rig.settle()
        with pytest.raises(InputError, match="position is 3: expected 0 to 0"):
            await anext(rig.nodes["b"].deliveries(after=3))
        assert isinstance(await anext(rig.nodes["b"].deliveries()), Replayed)


@pytest.mark.parametrize("put_back", [False, True])
async def test_a_clean_stop_is_believed_only_if_no_life_came_after_it(tmp_path, put_back):
    async with Rig(tmp_path) as rig:
        await rig.stop("b")
        await rig.start("b", read=False)
        await rig.send("a", [b"unread"])
        await rig.settle()
        rig.deafen("b")
        await rig.send("a", [b"in flight"])
        await rig.settle()
        await rig.stop("b")
        if put_back:
            rig.copy_disk("b")
            await rig.start("b", resume=False)
            await rig.settle()
            await rig.stop("b")
            rig.lose_disk("b")
            for name in "acd":
                rig.machine(name).peers["b"].mark = b""
        await rig.start("b", resume=False)
        await rig.settle()
        assert rig.payloads("b") == [b"unread", b"in flight"]
        assert rig.payloads("b", kind=Replayed) == [b"unread", b"in flight"] * put_back


@MODELS
@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_a_clock_that_went_back_with_the_disk_makes_nothing_late(
    tmp_path, monkeypatch, protocol, fault, disk
):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        await rig.stop("a")
        if disk == "old":
            rig.copy_disk("a")
        await rig.start("a")
        await rig.send("a", [b"old setting"])
        await rig.settle()
        await rig.stop("a")
        rig.lose_disk("a")
        monkeypatch.setattr(Controller, "surroundings", Controller.surroundings._replace(time_ns=lambda: 1))
        await rig.stop("c")
        await rig.start("a", resume=False)
        await rig.send("a", numbered(30))
        await rig.start("c")
        await rig.send("a", [b"new setting"])
        await rig.settle()
        for name in "bcd":
            assert rig.payloads(name) == [b"old setting", *numbered(30), b"new setting"]
            assert not any(event.late for event in rig.events[name])


async def test_an_unsent_broadcast_from_a_disk_that_comes_back_is_late(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        rig.machine("a").origin.propose = lambda: None
        await rig.send("a", [b"old setting"])
        await rig.stop("a")
        (tmp_path / "a").rename(tmp_path / "a-old")
        for payloads in [b"new setting"], []:
            await rig.start("a", resume=False)
            await rig.send("a", payloads)
            await rig.settle()
            await rig.stop("a")
            rig.lose_disk("a")
        assert [(e.payload, e.late) for e in rig.events["b"]] == [
            (b"new setting", False),
            (b"old setting", True),
        ]


async def test_a_repeat_of_what_the_history_no_longer_holds_is_not_delivered_again(tmp_path):
    async with Rig(tmp_path, history_bytes=20_000) as rig:
        await rig.settle()
        rig.machine("a").origin.on_closed = lambda stream, instance: (
            None
        )  # it never learns that the others have it
        await rig.send("a", [b"once"])
        await rig.settle()
        await rig.stop("a")
        for payload in numbered(40, size=1000):
            await rig.send("b", [payload])
        await rig.settle()
        await rig.stop("c")
        await rig.start("c")
        await rig.start("a")
        await rig.send("a", [b"new"])
        await rig.settle()
        assert [rig.payloads(name, "a") for name in "bcd"] == [[b"once", b"new"]] * 3


@MODELS
@pytest.mark.parametrize("seed", range(2))
async def test_any_mix_of_stops_and_old_copies_under_traffic(tmp_path, protocol, fault, seed):
    """Only b's disk goes back, to a copy of any age. Its program sometimes has a position."""
    rng, sent = random.Random(seed), []
    async with Rig(tmp_path, protocol, fault=fault) as rig:

        async def talk():
            for _ in range(rng.randrange(8)):
                if (name := rng.choice("acd")) in rig.nodes:
                    sent.append(b"%d" % len(sent))
                    await rig.send(name, sent[-1:])
                await asyncio.sleep(rng.choice((0, 0, 0.002, 0.03)))

        positioned, known = True, 0
        for _ in range(12):
            names = rng.choice(("b", "b", "b", "a", "c", "bc", "abcd"))
            for name in names:
                if name == "b" and rng.random() < 0.5 and not (tmp_path / "b-old").exists():
                    rig.copy_disk("b")
                await talk()
                await rig.stop(name, crash=rng.random() < 0.6)
            if "b" in names and rng.random() < 0.5:
                if not (tmp_path / "b-old").exists():
                    rig.copy_disk("b")
                else:
                    rig.lose_disk("b")
                    positioned, known = False, len(rig.events["b"])
            for name in names:
                await talk()
                positioned = positioned or len(rig.events["b"]) > known
                await rig.start(name, resume=(name != "b" or positioned) and rng.random() < 0.5)
            await talk()
            await rig.settle() if rng.random() < 0.5 else None
        await rig.settle()
        for name in rig.names:
            seen = set()
            for event in rig.events[name]:
                assert isinstance(event, Replayed) or event.payload not in seen, (name, event)
                seen.add(event.payload)
            assert seen == set(sent)
