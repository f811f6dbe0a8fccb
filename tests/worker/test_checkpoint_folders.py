"""Checkpoints in real folders: they outlast processes, keep within their limit, and go once unused."""

import asyncio
import os
import shutil
import time
from unittest.mock import Mock

import pytest
import uvloop

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.shard.messages import Job, Timing
from rbfoundry.worker.shards import disk
from rbfoundry.worker.shards.disk import KEEP_SECONDS, SPARED_BYTES, Folder
from rbfoundry.worker.shards.host import ShardHost
from testbed.known import source
from testbed.shard.hosts import Hosts
from testbed.shard.storm import totals

MODEL = Model.parse(13, "byzantine:2")
BRACHA = parse(source("bracha"), MODEL)
TIMING = Timing(gather=30.0, resend=0.5, save=0.02)


@pytest.fixture(scope="module")
def alone():
    return check(BRACHA, MODEL, reduce=Reduction.ORDER)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_check_goes_on_after_all_its_processes_are_killed(tmp_path, alone, is_damaged):
    async def main(hosts):
        first = asyncio.create_task(hosts.check(BRACHA, MODEL, reduce=Reduction.ORDER))
        while hosts.expanded < alone.states // 2:
            await asyncio.sleep(0.005)
        first.cancel()
        for number in range(2):
            hosts.kill(number)
        for at, path in enumerate(hosts.files() if is_damaged else ()):
            data = path.read_bytes()
            path.write_bytes([data[: len(data) // 2], data[:-9] + b"x" + data[-8:], data][at % 3])
        for number in range(2):
            hosts.start(number)
        return await hosts.check(BRACHA, MODEL, reduce=Reduction.ORDER)

    with Hosts(tmp_path, 2, TIMING) as hosts:
        assert totals(uvloop.run(main(hosts)).accounts) == totals(alone.accounts)
        assert is_damaged or hosts.expanded < 1.2 * alone.states
    assert hosts.files()  # They are kept until the verdict is saved, and the coordinator says so.
    for folder in (tmp_path / "shards").iterdir():
        host = ShardHost(Mock(), folder=folder)
        for subject in host.checkpoints:
            host.erase(subject)
    assert not hosts.files()


def test_a_folder_keeps_to_its_limit_at_the_cost_of_other_checks(tmp_path):
    folder = Folder(tmp_path / "w1", 1000)
    folder.open("old").write("0.body", 0, bytes(500))
    files = folder.open("new")
    for _ in range(20):
        files.replace("0.head", bytes(100))
        files.write("0.body", 0, bytes(300))
    assert sorted(os.listdir(folder.path)) == ["new", "old"]
    files.write("0.body", 300, bytes(600))
    assert os.listdir(folder.path) == ["new"]
    with pytest.raises(OSError, match="no room"):
        files.write("0.body", 900, b"x")
    with pytest.raises(OSError, match="no room"):
        Folder(folder.path, 1000).open("new").replace("0.head", b"x")
    files.remove("0.body")
    files.write("1.body", 0, bytes(900))


def test_checkpoints_leave_room_for_a_ledger_on_the_same_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=SPARED_BYTES + 10))
    files = Folder(tmp_path, 1000).open("check")
    files.write("0.body", 0, bytes(10))
    with pytest.raises(OSError, match="no room"):
        files.write("1.body", 0, bytes(11))


def test_checkpoints_that_no_shard_has_held_for_an_hour_are_removed_and_nothing_else(tmp_path, monkeypatch):
    folder, long_ago = Folder(tmp_path / "w1", 1000), time.time() - 2 * KEEP_SECONDS
    held, idle, recent = (Job(text, MODEL, Reduction.ORDER, "").subject for text in "abc")
    kept = {f"w1/{held}", f"w2/{recent}", "2026/results"}
    for path in *kept, f"w1/{idle}", f"gone/{idle}":
        (tmp_path / path).mkdir(parents=True)
        (tmp_path / path / "0.body").touch()
        if path != f"w2/{recent}":
            os.utime(tmp_path / path, (long_ago, long_ago))
    folder.sweep("")
    assert len(list(tmp_path.glob("*/*"))) == 5, "the hour begins when the worker does"
    monkeypatch.setattr(
        disk, "time", Mock(time=time.time, monotonic=lambda: time.monotonic() + 2 * KEEP_SECONDS)
    )
    folder.sweep(held)
    assert {str(path.relative_to(tmp_path)) for path in tmp_path.glob("*/*")} == kept
    assert not (tmp_path / "gone").exists()


def test_a_check_that_the_coordinator_drops_loses_its_checkpoints_and_no_other_does(tmp_path):
    for subject in "ended", "open":
        Folder(tmp_path / "w1", 1000).open(subject, f"job-{subject}").write("0.body", 0, b"x")
    host = ShardHost(Mock(), folder=tmp_path / "w1")
    assert host.checkpoints == {"ended": "job-ended", "open": "job-open"}
    for subject in "ended", "", "..":
        host.erase(subject)
    assert host.checkpoints == {"open": "job-open"}
    assert os.listdir(tmp_path / "w1") == ["open"]


def test_checkpoints_that_have_lost_their_job_are_still_reported(tmp_path):
    subject = Job("a", MODEL, Reduction.ORDER, "").subject
    for name in subject, "results":
        (tmp_path / name).mkdir()
    assert Folder(tmp_path, 1000).jobs == {subject: ""}
