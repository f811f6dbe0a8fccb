"""The learner process: reads the ledger's feed in order, and publishes the policy's weights.

The weights are a function of the feed alone. They are stored with the position that they have
reached, so a restart neither skips nor repeats a verdict, and losing them only means reading again.
"""

import asyncio
import contextlib
import hashlib
import logging
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from rbfoundry.catalog.commands import GetDoubts, ReadVerdicts
from rbfoundry.catalog.records import decode, encode
from rbfoundry.cluster.clients import CatalogClient, CoordinatorClient
from rbfoundry.cluster.messages import Publish, Shelve
from rbfoundry.cluster.training import Training, lacking, short_digest
from rbfoundry.core.errors import InputError
from rbfoundry.learner.chapters import Files
from rbfoundry.learner.student import Checkpoint, Student
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.telemetry import READY, READY_MEANS, Sample
from rbfoundry.net.transport import Unreachable
from rbfoundry.system.durable import write_file

PAGE = 256
"""The leader takes about two milliseconds over so many verdicts with notes."""
REST = 4
"""After a page it rests so many times as long as the ledger took, so that catching up delays no request."""
LONGEST_REST_SECONDS, GATHER_SECONDS = 0.5, 0.2
PUBLISH_SECONDS = 0.5
SHELVE_SECONDS, LONGEST_SHELVING_REST_SECONDS = 1.0, 10.0
"""Between these, it rests `REST` times as long as the shelves took to make."""
CHECKPOINT_SECONDS, CHECKPOINT_BYTES_A_SECOND = 1.0, 250_000
"""A large checkpoint is written less often, since a replica may share the disk."""
_DIGEST_BYTES = 32

R = TypeVar("R")
_log = logging.getLogger(__name__)


def save_checkpoint(file: Path, checkpoint: Checkpoint) -> None:
    """Each call writes a new file from memory, so nothing rests on a sync that failed before."""
    data = encode(checkpoint)
    write_file(file, data + hashlib.sha256(data).digest())


def load_student(file: Path, training: Training | None = None) -> Student:
    files = Files(file.with_name("chapters"))
    try:
        stored = file.read_bytes()
        data, digest = stored[:-_DIGEST_BYTES], stored[-_DIGEST_BYTES:]
        if hashlib.sha256(data).digest() != digest:
            raise InputError("its checksum is wrong")
        return Student(decode(data, Checkpoint), training, files)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        _log.warning("the checkpoint is unusable, so the feed is read again", extra={"why": str(error)})
    return Student(None, training, files)


class LearnerProcess:
    """The student is used on one thread alone, since a fit may take seconds and heartbeats must go on."""

    def __init__(self, layout: Layout, folder: Path, training: Training | None = None) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._layout, self._folder = layout, folder
        self._student = load_student(folder / "checkpoint", training)
        self._thread = ThreadPoolExecutor(1)
        self._end, self._exported, self._has_read = 0, b"", False
        self._place = self._student.lineage, self._student.position
        """The student's, as of its last page."""
        self._learned = 0

    async def run(self) -> None:
        credentials = Credentials(self._layout.credentials, Role.LEARNER)
        catalog = CatalogClient(self._layout, credentials)
        while not self._has_read:  # Publish nothing before the ledger has vouched for the lineage.
            await self._read(catalog, wait=0.0)
        async with asyncio.TaskGroup() as tasks:
            coordinator = CoordinatorClient(self._layout, credentials)
            tasks.create_task(self._publish(coordinator))
            tasks.create_task(self._shelve(coordinator))
            tasks.create_task(coordinator.follow_moves(catalog))
            while True:
                await self._read(catalog, wait=5.0)

    async def _read(self, catalog: CatalogClient, wait: float) -> None:
        (lineage, position), began = self._place, time.monotonic()
        page = await catalog.query(ReadVerdicts(position, PAGE, "feed", lineage), wait=wait)
        if page.lineage != lineage:
            await self._study(partial(self._student.forget, await catalog.query(GetDoubts(lineage))))
            return
        rest, self._end = min(REST * (time.monotonic() - began), LONGEST_REST_SECONDS), page.end
        if page.next >= page.end:
            rest = GATHER_SECONDS  # Fuller pages cost the ledger less.
        await asyncio.gather(
            self._study(partial(self._student.read, page)), asyncio.sleep(rest if wait else 0)
        )
        self._has_read = True

    async def _study(self, act: Callable[[], R]) -> R:
        return await asyncio.wrap_future(self._thread.submit(self._noting_its_place, act))

    def _noting_its_place(self, act: Callable[[], R]) -> R:
        result, student = act(), self._student
        self._place = student.lineage, student.position
        return result

    async def _snapshots(self) -> AsyncIterator[tuple[Checkpoint, Publish]]:
        """Each is the latest that is to be had soon. None is made while the student stands still."""
        student = self._student
        latest = await (making := asyncio.ensure_future(self._study(student.snapshot)))
        while True:
            yield latest
            if making.done():
                checkpoint, _ = latest = making.result()
                if (checkpoint.lineage, checkpoint.position) != self._place:
                    making = asyncio.ensure_future(self._study(student.snapshot))
            await asyncio.wait([making], timeout=PUBLISH_SECONDS)
            latest = making.result() if making.done() else latest

    async def _publish(self, coordinator: CoordinatorClient) -> None:
        saved: Checkpoint | None = None
        due = 0.0
        async for checkpoint, news in self._snapshots():
            self._learned = checkpoint.learned
            if checkpoint is not saved and time.monotonic() >= due:
                try:
                    await asyncio.to_thread(self._save, checkpoint, news.policy.tables)
                    saved = checkpoint
                except OSError as error:
                    _log.warning("the checkpoint cannot be written", extra={"why": str(error)})
                spread = len(checkpoint.weights) / CHECKPOINT_BYTES_A_SECOND
                due = time.monotonic() + CHECKPOINT_SECONDS * max(1, spread)
            status = replace(news.status, behind=max(0, self._end - checkpoint.position))
            with contextlib.suppress(Unreachable):
                await coordinator.call(replace(news, status=status), None, 2.0)
                await asyncio.sleep(PUBLISH_SECONDS)

    async def _shelve(self, coordinator: CoordinatorClient) -> None:
        """The coordinator says what it holds, so a new one is sent all, and the same one only what is new."""
        student, held = self._student, dict[str, str]()
        while True:
            began = time.monotonic()
            shelves, lineage = await self._study(lambda: (student.shelves(), student.vouched))
            rest = max(SHELVE_SECONDS, min(REST * (time.monotonic() - began), LONGEST_SHELVING_REST_SECONDS))
            digests, before = {name: short_digest(data) for name, data in shelves.items()}, None
            with contextlib.suppress(Unreachable):
                while lineage and held != before:
                    news = Shelve(lineage, digests, lacking(shelves, digests, before := held))
                    held = await coordinator.call(news, dict[str, str], 10.0)
            await asyncio.sleep(rest)

    def _save(self, checkpoint: Checkpoint, tables: bytes) -> None:
        """The file "policy" is never read here. It is for another cluster's `--policy`."""
        self._student.files.save()
        save_checkpoint(self._folder / "checkpoint", checkpoint)
        if tables != self._exported:
            write_file(self._folder / "policy", tables)
            self._exported = tables

    def samples(self) -> Iterator[Sample]:
        yield Sample(READY, READY_MEANS, self._has_read)
        yield Sample("learner_position", "How far into the ledger's verdicts it has read", self._place[1])
        yield Sample("learner_learned", "The verdicts that its weights hold", self._learned)
        yield Sample("learner_behind", "Saved verdicts that it has yet to read", self._end - self._place[1])
