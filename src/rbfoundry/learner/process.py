"""The learner process: reads the ledger's feed in order, and publishes the policy's weights.

The weights are a function of the feed alone. They are stored in one file with the position that they have
reached, so a restart neither skips nor repeats a verdict, and losing the file only means reading again.
"""

import asyncio
import contextlib
import hashlib
import logging
import time
from collections.abc import Iterator
from pathlib import Path

from rbfoundry.api import LearnerStatus
from rbfoundry.catalog.commands import Page, ReadVerdicts
from rbfoundry.catalog.records import Record, decode, encode
from rbfoundry.core.errors import InputError
from rbfoundry.learner.learner import Learner
from rbfoundry.net.clients import CatalogClient, CoordinatorClient
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.messages import Policy, Publish
from rbfoundry.net.telemetry import Sample
from rbfoundry.net.transport import Unreachable
from rbfoundry.system.durable import write_file

PAGE = 2048
PUBLISH_SECONDS = 0.5
CHECKPOINT_SECONDS = 1.0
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

    def __init__(self, checkpoint: Checkpoint | None = None) -> None:
        self.lineage, self.position, self.learned = "", 0, 0
        self._learner = Learner()
        if checkpoint is not None:
            self._learner = Learner(checkpoint.weights)
            self.lineage, self.position, self.learned = (
                checkpoint.lineage,
                checkpoint.position,
                checkpoint.learned,
            )

    def read(self, page: Page) -> None:
        if page.lineage != self.lineage or page.end < self.position:
            # Something that it may have learned from is now disputed or withdrawn, or this is another ledger.
            self._learner, self.lineage, self.position, self.learned = Learner(), page.lineage, 0, 0
        if page.start <= self.position:
            for position, record in page.verdicts:
                if position >= self.position:
                    self._learner.learn(record)
                    self.learned += 1
            self.position = max(self.position, page.next)

    def policy(self) -> Policy:
        """What workers need. Most verdicts leave it as it was, and then it is not sent to them again."""
        library = self._learner.library.to_bytes()
        return Policy(_digest(library), library)

    def checkpoint(self) -> Checkpoint:
        return Checkpoint(self.lineage, self.position, self.learned, self._learner.weights())


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def save_checkpoint(file: Path, checkpoint: Checkpoint) -> None:
    """Each call writes a new file from memory, so nothing rests on a sync that failed before."""
    data = encode(checkpoint)
    write_file(file, data + hashlib.sha256(data).digest())


def load_student(file: Path) -> Student:
    try:
        stored = file.read_bytes()
        data, digest = stored[:-_DIGEST_BYTES], stored[-_DIGEST_BYTES:]
        if hashlib.sha256(data).digest() != digest:
            raise InputError("its checksum is wrong")
        return Student(decode(data, Checkpoint))
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        _log.warning("the checkpoint is unusable, so the feed is read again", extra={"why": str(error)})
    return Student()


class LearnerProcess:
    def __init__(self, layout: Layout, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._layout, self._file = layout, folder / "checkpoint"
        self._student = load_student(self._file)
        self._end = 0

    async def run(self) -> None:
        credentials = Credentials(self._layout.credentials, Role.LEARNER)
        catalog = CatalogClient(self._layout, credentials)
        await self._read(catalog, wait=0.0)  # Publish nothing before the ledger has vouched for the lineage.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._publish(CoordinatorClient(self._layout, credentials)))
            while True:
                await self._read(catalog, wait=5.0)

    async def _read(self, catalog: CatalogClient, wait: float) -> None:
        student = self._student
        student.read(
            page := await catalog.query(
                ReadVerdicts(student.position, PAGE, "feed", student.lineage), wait=wait
            )
        )
        self._end = page.end
        if wait and self._end - student.position < PAGE // 4:
            await asyncio.sleep(0.05)  # Fuller pages cost the ledger less.

    async def _publish(self, coordinator: CoordinatorClient) -> None:
        saved: Checkpoint | None = None
        saved_at = -CHECKPOINT_SECONDS
        while True:
            checkpoint, policy = self._student.checkpoint(), self._student.policy()
            if checkpoint != saved and time.monotonic() - saved_at >= CHECKPOINT_SECONDS:
                try:
                    await asyncio.to_thread(save_checkpoint, self._file, checkpoint)
                    saved = checkpoint
                except OSError as error:
                    _log.warning("the checkpoint cannot be written", extra={"why": str(error)})
                saved_at = time.monotonic()
            digest = _digest(checkpoint.weights)
            status = LearnerStatus(
                checkpoint.position, checkpoint.learned, self._end - checkpoint.position, 0.0, digest
            )
            with contextlib.suppress(Unreachable):
                await coordinator.call(Publish(status, policy), None, 2.0)
                await asyncio.sleep(PUBLISH_SECONDS)

    def samples(self) -> Iterator[Sample]:
        yield Sample(
            "learner_position", "How far into the ledger's verdicts it has read", self._student.position
        )
        yield Sample("learner_learned", "The verdicts that its weights hold", self._student.learned)
        yield Sample(
            "learner_behind", "Saved verdicts that it has yet to read", self._end - self._student.position
        )
