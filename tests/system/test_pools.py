"""A pool gives each caller its own result, and leaves nothing behind whatever becomes of its processes."""

import asyncio
import os
import random
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import psutil
import pytest
import uvloop

from rbfoundry.system import pools
from rbfoundry.system.pools import Pool, PoolFailed

BUSY_ROLE = """
import asyncio, os
from rbfoundry.coordinator.serving.computing import Computing
from rbfoundry.replica import intake
from tests.system.pooled import Measuring, vetted

async def main():
    intake.BUSY_BYTES = -1
    coordinator, replica = Computing(), intake.Intake(Measuring())
    print(int({}), flush=True)
    await asyncio.Event().wait()

asyncio.run(main())
"""
USES = {
    "coordinator": "await coordinator.run('call', os.getpid)",
    "replica": "(await vetted(replica, bytes(999), True)).answer.split()[1]",
}
HALF_A_REPLY = """
import asyncio
from rbfoundry.system.pools import Pool, PoolFailed
from tests.system.pooled import die_inside_a_reply

async def main():
    try:
        await Pool(1).run(die_inside_a_reply)
    except PoolFailed:
        return 0
    return 1

raise SystemExit(asyncio.run(main()))
"""


def test_a_process_exits_though_one_of_its_pool_died_inside_a_reply():
    done = subprocess.run([sys.executable, "-c", HALF_A_REPLY], capture_output=True, timeout=120, check=False)
    assert (done.returncode, done.stderr) == (0, b"")


@pytest.mark.parametrize("role", USES)
def test_a_role_that_is_killed_with_its_whole_group_leaves_no_file(role):
    """Other programs use /dev/shm too, so the role's files are told by the inodes that it has mapped."""
    command = [sys.executable, "-c", BUSY_ROLE.format(USES[role])]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as process:
        try:
            assert int(process.stdout.readline()) != process.pid
            mapped = Path(f"/proc/{process.pid}/maps").read_text().splitlines()
        finally:
            os.killpg(process.pid, signal.SIGKILL)
    inodes = {int(line.split()[4]) for line in mapped if "/dev/shm/" in line}
    left = [entry.path for entry in os.scandir("/dev/shm") if entry.inode() in inodes]
    for path in left:
        os.unlink(path)
    assert not left


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_no_call_gets_anothers_result_while_calls_are_cancelled_and_processes_die(run):
    chance, pool = random.Random(1), Pool(3)

    async def call(number: int) -> None:
        text = chance.randbytes(chance.choice([0, 10, 100_000, 2_000_000]))
        if number % 50 == 10:
            with pytest.raises(PoolFailed):
                await pool.run(partial(os._exit, 1))
        elif number % 50 == 20:
            with pytest.raises(ValueError, match=f"bad {number}"):
                await pool.run(partial(int, f"bad {number}"))
        elif number % 50 == 30:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(pool.run(signal.pause), 0.05)
        assert await pool.run(partial(bytes, text)) == text

    async def caller(numbers) -> None:
        for number in numbers:
            await call(number)

    async def main():
        numbers = iter(range(150))
        await asyncio.gather(*(caller(numbers) for _ in range(4)))
        pool.close()

    run(main())


async def test_closing_a_pool_fails_its_calls_and_ends_its_processes():
    pid = await (pool := Pool(1)).run(os.getpid)
    calls = asyncio.gather(pool.run(signal.pause), pool.run(os.getpid), return_exceptions=True)
    await asyncio.sleep(0)
    pool.close()
    assert [type(outcome) for outcome in await calls] == [PoolFailed] * 2
    async with asyncio.timeout(60):
        while psutil.pid_exists(pid):
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("is_gone", [True, False])
async def test_a_process_needs_nothing_of_the_current_folder(tmp_path, monkeypatch, is_gone):
    (folder := tmp_path / "start").mkdir()
    monkeypatch.chdir(folder)
    folder.rmdir() if is_gone else (folder / "signal.py").write_text("raise SystemExit(1)")
    pool = Pool(1)
    assert await pool.run(partial(str, "done")) == "done"
    pool.close()


def test_a_command_gets_its_results_though_the_background_processes_die(monkeypatch):
    monkeypatch.setattr(pools, "usable_cores", lambda: 2)
    with pools.Background(2 * pools.CALLS_A_PROCESS) as background:
        other = background.start(os.getpid)()
        assert other != os.getpid()
        os.kill(other, signal.SIGKILL)
        assert background.start(partial(pow, 2, 5))() == 32
        background.start(partial(time.sleep, 3600))
    assert pools.Background(1).start(os.getpid)() == os.getpid()
