"""What programs and operators meet at the edges: full files, reopened pipes, wrong files and late forks."""

import asyncio
import copy
import os
import resource
from concurrent.futures import CancelledError, ThreadPoolExecutor
from itertools import permutations

import pytest

from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.group import Member, make_group, save_group
from rbfoundry.controller.streams.health import MISSED
from rbfoundry.core.errors import InputError
from testbed.certificates import unproven
from testbed.known import source
from tests.controller.node.pipes import blocks, cut_off_with_a_full_window, opened
from tests.controller.runtime.pair import Pair, answers, ended, read_until, texts
from tests.controller.runtime.rig import Rig, numbered, until


async def test_a_line_that_a_higher_version_has_overtaken_is_late_and_sets_nothing(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:
        rig.cut("a")
        await rig.send("a", [b"breaker7=open"])
        await rig.stop("a")
        (tmp_path / "a").rename(tmp_path / "a-old")
        await rig.start("a", read=False)
        await rig.send("a", [b"breaker7=closed"])
        await until(lambda: rig.events["b"])
        await rig.stop("a")
        rig.lose_disk("a")
        rig.new_epoch("eager", "ab")
        await rig.start("a", read=False)
        await until(lambda: len(rig.events["b"]) == 2)
    events = rig.events["b"]
    assert [(one.payload, one.late) for one in events] == [
        (b"breaker7=closed", False),
        (b"breaker7=open", True),
    ]
    exec(blocks("python")[-1], manual := {})
    for order in permutations(events):
        settings = {}
        for event in order:
            manual["apply"](settings, event)
        assert settings == {("a", b"breaker7"): (events[0].version, b"closed")}


@pytest.mark.parametrize("history_bytes", [1 << 30, 50_000])
async def test_a_peer_that_was_away_catches_up_or_reports_what_it_missed(tmp_path, history_bytes):
    sent = numbered(600, size=300)
    async with Rig(tmp_path, share=20_000, window=20, history_bytes=history_bytes) as rig:
        heal = rig.cut("d")
        await rig.send("a", sent)
        await rig.settle()
        await until(lambda: history_bytes > 50_000 or all(len(rig.log(name)) < 500 for name in "abc"))
        health = rig.nodes["a"].health()
        assert (health.members["d"], health.faults_left) in (("unreachable", 0), ("refused", 0))
        heal()
        await until(lambda: rig.payloads("d")[-1:] == sent[-1:])
        missed = rig.missed("d")
        gaps = [event for event in rig.events["d"] if isinstance(event, Missed)]
        lacking = [event for event in rig.events["b"] if event.payload not in rig.payloads("d")]
        assert missed <= len(lacking) == 600 - len(rig.payloads("d"))
        assert lacking == [
            event for event in rig.events["b"] if any(gap.first <= event.version <= gap.last for gap in gaps)
        ]
        assert rig.payloads("d") == [payload for payload in sent if payload in rig.payloads("d")]
        assert (0 < missed < 600) if history_bytes == 50_000 else missed == 0
        assert any("missed" in warning for warning in rig.nodes["d"].health().warnings) == bool(missed)
        await until(lambda: rig.nodes["a"].health().faults_left == 1)
        await rig.stop("d", crash=True)
        await rig.start("d")
        assert (MISSED in rig.nodes["d"].health().warnings) == bool(missed)


async def test_a_member_that_is_replaced_under_traffic_gets_all_of_it(tmp_path):
    async with Rig(tmp_path) as rig:
        async with rig.traffic("b") as (sent, flow):
            await flow()
            await rig.stop("a", crash=True)
            rig.lose_disk("a")
            rig.events["a"].clear()
            rig.operator.replace_key("a")
            rig.new_epoch("bracha", "abcd")
            await rig.nodes["c"].reconfigure(*rig.files("c"))
            await flow()
            await rig.start("a", first_start=True)
            await flow()
        await rig.settle()
        assert rig.payloads("a", kind=(Delivery, Replayed)) == rig.payloads("d") == sent


async def test_the_files_of_an_earlier_epoch_take_no_member_back(tmp_path):
    async with Rig(tmp_path) as rig:
        first = rig.files("a")
        rig.new_epoch("arx-4f", "abcd")
        await rig.nodes["a"].reconfigure(*rig.files("a"))
        await until(lambda: {node.health().epoch for node in rig.nodes.values()} == {2})
        await rig.nodes["a"].reconfigure(*first)
        await rig.send("a", [b"still here"])
        await rig.settle()
        assert (rig.nodes["a"].health().epoch, rig.payloads("d")) == (2, [b"still here"])


async def test_an_id_that_differs_from_a_confirmed_one_in_its_last_digit_is_refused(tmp_path):
    async with Rig(tmp_path, "eager", "a", "crash:0") as rig:
        await rig.nodes["a"].confirmed(sent := await rig.nodes["a"].broadcast(b"alarm"))
        with pytest.raises(InputError):
            await rig.nodes["a"].confirmed(sent[:-1] + "01"[sent.endswith("0")])


async def test_a_start_with_another_bundle_is_refused_and_leaves_the_first_start_unused(tmp_path):
    rig = Rig(tmp_path)
    other, (_, group, keys) = unproven(source("arx-4f"), 4, [rig.fault]), rig.files("a")
    with pytest.raises(InputError, match="made for another protocol"):
        async with Controller(other, group, keys, tmp_path / "a", first_start=True, listening="127.0.0.1:0"):
            pass
    assert not (tmp_path / "a").exists()
    await rig.__aexit__()


@pytest.mark.parametrize("after", [None, 0])
@pytest.mark.parametrize("disk", ["lost", "old"])
async def test_a_lost_position_stays_refused_though_all_peers_restart_and_another_reads(
    tmp_path, disk, after
):
    async with Rig(tmp_path) as rig:
        if disk == "old":
            await rig.stop("b")
            rig.copy_disk("b")
            await rig.start("b")
        await rig.send("a", numbered(5))
        await rig.settle()
        lost = rig.events.pop("b")[2].position
        await rig.stop("b")
        rig.lose_disk("b")
        for name in "acd":
            await rig.stop(name)
            await rig.start(name)
        await rig.start("b", resume=False, after=after)
        await until(lambda: len(rig.events["b"]) == 5)
        with pytest.raises(InputError, match=f"position is {lost}"):
            await anext(rig.nodes["b"].deliveries(after=lost))


def test_the_folders_of_new_keys_are_synced(tmp_path, monkeypatch):
    synced, fsync = set(), os.fsync
    monkeypatch.setattr(os, "fsync", lambda file: (synced.add(os.fstat(file).st_ino), fsync(file)))
    signing_key(tmp_path / "signing/foundry.key")
    save_group(tmp_path / "epoch", *make_group("test", [Member("a", "127.0.0.1:1")], ["crash:0"]))
    assert [path for path in (tmp_path, *tmp_path.rglob("*")) if path.stat().st_ino not in synced] == []


async def test_an_output_file_that_was_full_for_a_while_has_every_event_and_no_torn_line(tmp_path):
    hole, sent = 1 << 30, numbered(120)  # so that the limit is far above the data folder's files

    def limit_files():
        resource.setrlimit(resource.RLIMIT_FSIZE, (hole + 8192,) * 2)

    async with Pair(tmp_path) as pair:
        with open(tmp_path / "events", "ab") as file, open(tmp_path / "events", "rb") as reading:
            file.truncate(hole)
            node = await pair.start("--first-start", stdout=file, preexec_fn=limit_files)
            await asyncio.gather(*[await pair.a.submit(payload) for payload in sent])
            assert await ended(node) == 1
            assert await ended(pair.spawn(stdout=file, preexec_fn=limit_files)) == 1
            await pair.start(stdout=file)
            await until(lambda: sent[-1] + b'"' in os.pread(reading.fileno(), 1 << 20, hole))
            await until(lambda: texts(os.pread(reading.fileno(), 1 << 20, hole).lstrip()) == set(sent))


async def test_an_urgent_line_passes_nearly_8_mib_of_files_behind_a_full_window(tmp_path):
    async with Pair(tmp_path) as pair:
        node, data, _ = await cut_off_with_a_full_window(pair, numbered(15, "file", 1 << 20))
        await read_until(node.stdout.fileno(), data, lambda: b'"line":16,' in data)
        assert answers(data) == list(range(1, 17))


def test_a_read_that_waits_while_the_node_stops_takes_nothing_of_the_next_line(tmp_path):
    reading, writing = os.pipe()
    pipe = opened(reading, tmp_path)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(pipe.read)
        with pytest.raises(TimeoutError):
            waiting.result(0.05)
        pipe.close()
        os.write(writing, b"limit=4")
        assert isinstance(waiting.exception(), CancelledError)
    assert os.read(reading, 100) == b"limit=4"


async def test_a_member_on_an_abandoned_certificate_convicts_nobody_and_rejoins_on_an_empty_folder(tmp_path):
    async with Rig(tmp_path, "eager", fault="crash:1") as rig:
        before = copy.copy(rig.operator)
        heal = rig.cut("d")
        rig.new_epoch("ring", "abcd")
        await rig.nodes["d"].reconfigure(*rig.files("d"))
        rig.operator = before
        async with rig.traffic("a") as (sent, flow):
            for number in 2, 3:
                rig.new_epoch("bracha", "abcd")
                await rig.nodes["a"].reconfigure(*rig.files("a"))
                for name in "abc":
                    await until(lambda name=name, number=number: rig.nodes[name].health().epoch == number)
                heal()
                await until(lambda: rig.nodes["d"].health().members["a"] in ("liar", "refused"))
                assert not any("liar" in node.health().members.values() for node in rig.nodes.values())
                await until(lambda: rig.nodes["a"].health().members["d"] == "refused")
                with pytest.raises(InputError, match="two different epochs 2"):
                    await rig.nodes["d"].reconfigure(*rig.files("d"))
                await flow()
        assert any("two different epochs 2" in alarm for alarm in rig.alarms["d"])
        await rig.stop("d")
        rig.lose_disk("d")
        await rig.start("d", resume=False)
        await rig.settle()
        assert all(rig.payloads(name) == sent for name in "abc")
        assert [event.payload for event in rig.events["d"]] == sent
        assert not any("is ignored" in alarm for alarms in rig.alarms.values() for alarm in alarms)
