"""A member whose disk is nearly full."""

import asyncio
import shutil
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry.controller.node import spool
from rbfoundry.controller.storage.disk import DATABASE, Disk


@pytest.fixture(autouse=True)
def cramped(monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=40 << 20))


def writer(drain):
    return Mock(drain=drain, is_closing=lambda: False)


async def test_stalled_readers_take_none_of_it_and_give_way_to_one_that_reads(tmp_path, monkeypatch):
    monkeypatch.setattr(spool, "time", clock := Mock(monotonic=lambda: 0))
    events, stalled, quick = spool.Spool(tmp_path), writer(asyncio.Event().wait), writer(AsyncMock())
    stalling = asyncio.create_task(events.write(stalled, [bytes(16 << 20)]))
    await asyncio.sleep(0)
    with pytest.raises(OSError, match="nearly full"):
        await events.write(quick, [bytes(1 << 20)])
    clock.monotonic = lambda: 60
    await events.write(quick, [bytes(1 << 20)])
    assert sum(len(call.args[0]) for call in quick.write.mock_calls) == 1 << 20
    stalled.transport.abort.assert_called_once()
    stalling.cancel()


def test_the_databases_log_takes_its_room_before_another_program_can(tmp_path):
    disk = Disk(tmp_path)
    for number in range(12):
        disk.put(bytes([1, number]), bytes([number]) * (1 << 20))
        disk.commit()
        disk.sync()
        assert (tmp_path / f"{DATABASE}-wal").stat().st_blocks * 512 >= 16 << 20
    shutil.copytree(tmp_path, copy := tmp_path / "after a kill")
    disk.close()
    disk = Disk(copy)
    assert [value[-1] for _, value in disk.scan(b"\1")] == list(range(12))
    disk.close()
