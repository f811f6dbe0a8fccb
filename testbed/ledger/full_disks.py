"""Five real replicas on one small file system, of which another program takes every byte that becomes free.

Run it in a mount namespace of its own: unshare -rm python -m testbed.ledger.full_disks FOLDER
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import uvloop

from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.net.ledger_client import LedgerClient
from testbed.ledger.rig import ALL, Rig, read, write

PATIENCE = 60
BLOCK = 4096


def hog(file: Path, is_full: threading.Event, is_over: threading.Event) -> None:
    with file.open("wb", buffering=0) as taken:
        while not is_over.is_set():
            try:
                taken.write(bytes(BLOCK if is_full.is_set() else 1 << 20))
            except OSError:
                is_full.set(), is_over.wait(0.001)
    file.unlink()


def flush_however_full() -> None:
    """As when the disk fills between a replica's look at its free space and its flush."""
    checkpoint = Volume.checkpoint
    Machine.quorum_room = property(lambda _: Room.BULK)
    Volume.checkpoint = lambda self, *ops: (
        checkpoint(self, *ops) if self.folder.with_name("hog").exists() else None
    )


async def fill_the_logs_last_block(rig: Rig, client: LedgerClient) -> None:
    """So that the next entry needs a new one."""
    log, overhead = next(rig.folders[0].glob("log-*")), 0
    while room := -(before := log.stat().st_size) % BLOCK:
        size = room + BLOCK - overhead
        await write(client, {b"padding": bytes(size)})
        assert await client.settle(PATIENCE)
        overhead = log.stat().st_size - before - size


async def lose_two_leaders(rig: Rig, *, fails_a_flush: bool) -> None:
    with contextlib.closing(rig.client()) as client:
        rig.start(*ALL, prepare=flush_however_full if fails_a_flush else None)
        saved = {b"%d" % number: os.urandom(5000) for number in range(20)}
        await write(client, saved)
        assert await client.settle(PATIENCE)
        await fill_the_logs_last_block(rig, client)
        is_full, is_over = threading.Event(), threading.Event()
        threading.Thread(target=hog, args=(rig.data / "hog", is_full, is_over), daemon=True).start()
        await asyncio.to_thread(is_full.wait)
        await asyncio.sleep(5)  # Each has had two turns to flush.
        for _ in range(2):
            assert await read(client, saved, timeout=PATIENCE) == saved
            rig.send_signal(client.leader + 1, signal.SIGSTOP)  # A kill would free its ballast.
        assert await read(client, saved, timeout=PATIENCE) == saved
        is_over.set()
        assert await write(client, {b"after": b""}) == 1
        rig.kill(*rig.processes), rig.start(*ALL)
        assert await read(client, saved) == saved and await client.settle(PATIENCE)
        assert not list(rig.data.rglob("set-aside-*"))


if __name__ == "__main__":
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", sys.argv[1]], check=True)
    with Rig(Path(sys.argv[1], "data")) as five:
        uvloop.run(lose_two_leaders(five, fails_a_flush="--fail-a-flush" in sys.argv))
