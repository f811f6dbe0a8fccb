"""The learner process: reads the ledger's feed in order, and publishes the policy's weights.

The weights are a function of the feed alone. They are stored in one file with the position that they have
reached, so a restart neither skips nor repeats a verdict, and losing the file only means reading again.
"""

import asyncio
import contextlib
import hashlib
import logging
import time
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from rbfoundry.api import LearnerStatus
from rbfoundry.catalog.commands import Page, ReadVerdicts
from rbfoundry.catalog.records import Record, decode, encode
from rbfoundry.core.errors import InputError
from rbfoundry.learner.learner import Learner
from rbfoundry.net.clients import CatalogClient, CoordinatorClient
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.messages import Policy, Publish
from rbfoundry.net.telemetry import READY, READY_MEANS, Sample
from rbfoundry.net.training import Training, short_digest
from rbfoundry.net.transport import Unreachable
from rbfoundry.system.durable import write_file

PAGE = 256
"""The leader takes about two milliseconds over so many verdicts with notes."""
REST = 4
"""After a page it rests so many times as long as the ledger took, so that catching up delays no request."""
LONGEST_REST_SECONDS, GATHER_SECONDS = 0.5, 0.2
PUBLISH_SECONDS = 0.5
CHECKPOINT_SECONDS, CHECKPOINT_BYTES_A_SECOND = 1.0, 250_000
"""A large checkpoint is written less often, since a replica may share the disk."""
_DIGEST_BYTES = 32

_log = logging.getLogger(__name__)


class Checkpoint(Record, frozen=True):
    """The weights after the feed's first `position` places, as the feed was in one `lineage`."""

    lineage: str
    position: int
    learned: int
    weights: bytes


class Student:
    """The learner's state. Pages may come twice, late or out of order: only what is next counts."""

    def __init__(self, checkpoint: Checkpoint | None = None, training: Training | None = None) -> None:
        self.lineage, self.position, self.learned = "", 0, 0
        self._training, self._learner = training, Learner(None, training)
        if checkpoint is not None:
            self._learner = Learner(checkpoint.weights, training)
            self.lineage, self.position, self.learned = (
                checkpoint.lineage,
                checkpoint.position,
                checkpoint.learned,
            )

    def read(self, page: Page) -> None:
        if page.lineage != self.lineage or page.end < self.position:
            # Something that it may have learned from is now disputed or withdrawn, or this is another ledger.
            self._learner = Learner(None, self._training)
            self.lineage, self.position, self.learned = page.lineage, 0, 0
        if page.start <= self.position:
            for position, record in page.verdicts:
                if position >= self.position:
                    self._learner.learn(record)
                    self.learned += 1
            self.position = max(self.position, page.next)

    def policy(self) -> Policy:
        return self._learner.policy()

    def checkpoint(self) -> Checkpoint:
        return Checkpoint(self.lineage, self.position, self.learned, self._learner.weights())

    def snapshot(self) -> tuple[Checkpoint, Publish]:
        digest = short_digest((checkpoint := self.checkpoint()).weights)
        status = LearnerStatus(self.position, self.learned, 0, 0.0, digest, self._learner.progress())
        return checkpoint, Publish(status, self.policy(), self.lineage)


def save_checkpoint(file: Path, checkpoint: Checkpoint) -> None:
    """Each call writes a new file from memory, so nothing rests on a sync that failed before."""
    data = encode(checkpoint)
    write_file(file, data + hashlib.sha256(data).digest())


def load_student(file: Path, training: Training | None = None) -> Student:
    try:
        stored = file.read_bytes()
        data, digest = stored[:-_DIGEST_BYTES], stored[-_DIGEST_BYTES:]
        if hashlib.sha256(data).digest() != digest:
            raise InputError("its checksum is wrong")
        return Student(decode(data, Checkpoint), training)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        _log.warning("the checkpoint is unusable, so the feed is read again", extra={"why": str(error)})
    return Student(None, training)


class LearnerProcess:
    """The student is used on one thread alone, since a fit may take seconds and heartbeats must go on."""

    def __init__(self, layout: Layout, folder: Path, training: Training | None = None) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._layout, self._folder = layout, folder
        self._student = load_student(folder / "checkpoint", training)
        self._thread = ThreadPoolExecutor(1)
        self._end, self._exported, self._has_read = 0, b"", False

    async def run(self) -> None:
        credentials = Credentials(self._layout.credentials, Role.LEARNER)
        catalog = CatalogClient(self._layout, credentials)
        await self._read(catalog, wait=0.0)  # Publish nothing before the ledger has vouched for the lineage.
        self._has_read = True
        async with asyncio.TaskGroup() as tasks:
            coordinator = CoordinatorClient(self._layout, credentials)
            tasks.create_task(self._publish(coordinator))
            tasks.create_task(coordinator.follow_moves(catalog))
            while True:
                await self._read(catalog, wait=5.0)

    async def _read(self, catalog: CatalogClient, wait: float) -> None:
        student, began = self._student, time.monotonic()
        page = await catalog.query(ReadVerdicts(student.position, PAGE, "feed", student.lineage), wait=wait)
        rest, self._end = min(REST * (time.monotonic() - began), LONGEST_REST_SECONDS), page.end
        if page.next >= page.end:
            rest = GATHER_SECONDS  # Fuller pages cost the ledger less.
        reading = asyncio.wrap_future(self._thread.submit(student.read, page))
        await asyncio.gather(reading, asyncio.sleep(rest if wait else 0))

    async def _snapshots(self) -> AsyncIterator[tuple[Checkpoint, Publish]]:
        """Each is the latest that is to be had soon. None is made while the student stands still."""
        student = self._student
        latest = await (making := asyncio.wrap_future(self._thread.submit(student.snapshot)))
        while True:
            yield latest
            if making.done():
                checkpoint, _ = latest = making.result()
                if (checkpoint.lineage, checkpoint.position) != (student.lineage, student.position):
                    making = asyncio.wrap_future(self._thread.submit(student.snapshot))
            await asyncio.wait([making], timeout=PUBLISH_SECONDS)
            latest = making.result() if making.done() else latest

    async def _publish(self, coordinator: CoordinatorClient) -> None:
        saved: Checkpoint | None = None
        due = 0.0
        async for checkpoint, news in self._snapshots():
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

    def _save(self, checkpoint: Checkpoint, tables: bytes) -> None:
        """The file "policy" is never read here. It is for another cluster's `--policy`."""
        save_checkpoint(self._folder / "checkpoint", checkpoint)
        if tables != self._exported:
            write_file(self._folder / "policy", tables)
            self._exported = tables

    def samples(self) -> Iterator[Sample]:
        yield Sample(READY, READY_MEANS, self._has_read)
        yield Sample(
            "learner_position", "How far into the ledger's verdicts it has read", self._student.position
        )
        yield Sample("learner_learned", "The verdicts that its weights hold", self._student.learned)
        yield Sample(
            "learner_behind", "Saved verdicts that it has yet to read", self._end - self._student.position
        )
