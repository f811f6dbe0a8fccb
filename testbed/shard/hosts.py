"""Shard hosts as real processes with folders of their own, which can be killed and started again."""

import asyncio
import contextlib
import multiprocessing
import shutil
import time
from pathlib import Path

import uvloop

from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Address, listen
from rbfoundry.shard.holding import Holding
from rbfoundry.worker.shards.host import ShardHost

_FORKS = multiprocessing.get_context("forkserver")
_FORKS.set_forkserver_preload([__name__])


def _serve(listener, credentials, folder, timing, meter):
    work, seconds = Holding.work, meter[1]

    def metered(holding):
        meter[0] += (done := work(holding))
        meter[1] = seconds + time.process_time()
        return done

    async def serve():
        host = ShardHost(Credentials(credentials, Role.WORKER), timing=timing, folder=folder)
        await host.serve(listener, "127.0.0.1")
        await host.failure()

    Holding.work = metered
    uvloop.run(serve())


class Hosts(contextlib.AbstractContextManager):
    """A host comes back at another port, as a worker does that was given none."""

    def __init__(self, folder: Path, count, timing, saves=True):
        self.folder, self._timing, self._saves = folder, timing, saves
        self._running, self._meters = {}, [_FORKS.RawArray("d", 2) for _ in range(count)]
        self._timers = []
        ensure_credentials(folder / "credentials")
        for number in range(count):
            self.start(number)

    def __exit__(self, *_):
        for timer in self._timers:
            timer.cancel()
        for number in list(self._running):
            self.kill(number)

    @property
    def running(self):
        return list(self._running)

    @property
    def expanded(self):
        """By all the processes so far, with what was expanded again."""
        return int(sum(meter[0] for meter in self._meters))

    @property
    def cpu_seconds(self):
        return sum(meter[1] for meter in self._meters)

    def files(self):
        return sorted((self.folder / "shards").glob("*/*/*"))

    def start(self, number, empty=False):
        folder = self.folder / "shards" / str(number)
        if empty:
            shutil.rmtree(folder, ignore_errors=True)
        with listen(Address("127.0.0.1", 0)) as listener:
            settings = self.folder / "credentials", folder if self._saves else None, self._timing
            process = _FORKS.Process(
                target=_serve, args=(listener, *settings, self._meters[number]), daemon=True
            )
            process.start()
            self._running[number] = process, str(Address.of(listener))

    def kill(self, number):
        process, _ = self._running.pop(number)
        process.kill()
        process.join()

    def restart(self, number, away, empty=False):
        self.kill(number)
        self._timers.append(asyncio.get_running_loop().call_later(away, self.start, number, empty))

    async def check(self, protocol, model, **options):
        """Direct a check from this process. The options are those of `ShardHost.check`."""
        director = ShardHost(Credentials(self.folder / "credentials", Role.WORKER), timing=self._timing)
        with contextlib.closing(director):
            await director.start()
            verdict = await director.check(
                lambda: [address for _, address in self._running.values()], protocol, model, **options
            )
            await asyncio.sleep(0.1)  # Its last messages are on their way.
            return verdict
