"""One run of a saved study. It has a process to itself, and reads and writes only the ledger."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from functools import partial
from typing import TypeVar

import zstandard
from msgspec import json, structs

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import FINAL, StudyGroup, StudyRecord
from rbfoundry.catalog.requests import batches
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.ledger.seats import Seats
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.study import confined
from rbfoundry.study.report import by_group
from rbfoundry.study.running import Progress, Row, Study
from rbfoundry.study.sent import StudyQuestion, designs_of
from rbfoundry.system.pools import Pool, PoolFailed
from rbfoundry.system.processes import usable_cores

MOST_VARIANTS, MOST_TABLE_MIB, MOST_PROCESSES = 10_000, 256, 4
READING_SECONDS, STEP_SECONDS = 30, 300
SAVE_SECONDS, SAVE_BYTES = 0.5, 1 << 20

R = TypeVar("R")


async def work(layout: Layout, seats: Seats, record: StudyRecord) -> None:
    """Returns once all its rows are saved. Raises InputError if the study has failed or the run is over."""
    catalog = CatalogClient(layout, Credentials(layout.credentials, Role.COORDINATOR))
    catalog.ledger.directory.learn(seats)
    with closing(catalog.ledger), closing(Pool(min(usable_cores(), MOST_PROCESSES), confined.NICE)) as pool:
        question = json.decode(await catalog.query(c.GetStudyQuestion(record.id)), type=StudyQuestion)
        run = _Run(catalog, pool, record)
        designs, notes = await run.compute(
            partial(designs_of, question), "reading the study", READING_SECONDS
        )
        await run.save((), notes=tuple(notes))
        study = Study(run, question.seconds, await catalog.query(c.GetStudyAsked(record.id)))
        table = asyncio.ensure_future(study.run(designs, question.what_ifs, MOST_VARIANTS))
        saving = asyncio.ensure_future(_save_meanwhile(run, study, pool))
        await asyncio.wait([table, saving], return_when=asyncio.FIRST_COMPLETED)
        saving.cancel()
        groups = by_group((table if table.done() else saving).result())
        await run.save(((index, FINAL, rows) for index, rows in enumerate(groups)), study.progress)


async def _save_meanwhile(run: "_Run", study: Study, pool: Pool) -> list[Row]:
    """The rows that the saved progress counts are saved too, so a cancel keeps all that its engineer saw."""
    saved = None
    while True:
        if (progress := study.progress) != saved:
            await run.save(await study.changed_groups(), None if run.is_behind(progress) else progress)
            saved = progress
        else:
            pool.end_idle()  # A search may take hours.
        await asyncio.sleep(SAVE_SECONDS)


class _Run:
    """The study's cluster."""

    def __init__(self, catalog: CatalogClient, pool: Pool, record: StudyRecord) -> None:
        self._catalog, self._pool, self._record = catalog, pool, record
        self._sizes: dict[int, int] = {}

    def is_behind(self, progress: Progress) -> bool:
        """Whether an earlier run got further. The ledger still has that run's rows."""
        earlier = Progress(**self._record.progress)
        return (progress.variants_done, progress.variants) < (earlier.variants_done, earlier.variants)

    async def submit(self, questions: Sequence[api.Question], first: int) -> None:
        record = self._record
        submission = batches.submission(record.batch, record.engineer, api.BatchPart(tuple(questions), first))
        await self._catalog.submit(c.AskForStudy(record.id, record.run, submission))

    async def page(self, after: str, wait: float) -> api.Batch:
        await self._catalog.query(c.AwaitBatch(self._record.batch, after), wait)
        return await self._catalog.query(c.GetBatch(self._record.batch, after))

    async def compute(
        self, work: Callable[[], R], what: str = "one step of the study", seconds: float = STEP_SECONDS
    ) -> R:
        while True:
            with suppress(PoolFailed):
                return await confined.run(self._pool, work, what, seconds)
            await asyncio.sleep(confined.RETRY_SECONDS)

    async def save(
        self,
        groups: Iterable[tuple[int, int, list[Row]]],
        progress: Progress | None = None,
        notes: tuple[str, ...] | None = None,
    ) -> None:
        """Each group comes with its index, and its number of finished steps."""
        command, part = partial(c.SaveStudy, self._record.id, self._record.run), list[StudyGroup]()
        for index, answered, rows in groups:
            self._sizes[index] = len(text := json.encode(rows))
            if sum(self._sizes.values()) > MOST_TABLE_MIB << 20:
                raise confined.TooLarge(
                    f"the study's rows pass the limit of {MOST_TABLE_MIB} MiB. {confined.INSTEAD}"
                )
            part.append(StudyGroup(index, answered, zstandard.compress(text)))
            if sum(len(group.rows) for group in part) >= SAVE_BYTES:
                await self._catalog.submit(command(tuple(part)))
                part.clear()
        counts = None if progress is None else structs.asdict(progress)
        await self._catalog.submit(command(tuple(part), counts, notes))
