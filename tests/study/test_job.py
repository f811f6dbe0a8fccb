"""One run of a saved study."""

from contextlib import suppress
from unittest.mock import AsyncMock, Mock

from msgspec import structs

from rbfoundry.catalog.records import StudyRecord
from rbfoundry.study import job
from rbfoundry.study.running import Progress


async def test_a_new_run_saves_no_progress_until_it_has_caught_up(monkeypatch):
    """The ledger keeps the earlier run's rows meanwhile, and a cancel shows them under this count."""
    steps = [Progress(), Progress(2, 0, 4, 1, 4), earlier := Progress(2, 1, 4, 2, 4), Progress(2, 1, 4, 3, 4)]
    record = StudyRecord("s", "ada", "", False, "b", "t", 0.0, "", 1, progress=structs.asdict(earlier))
    catalog, study = AsyncMock(), Mock(progress=steps[0], changed_groups=AsyncMock(return_value=[]))

    async def step(command):
        saved.append(command.progress)
        study.progress = steps[len(saved)]

    saved, catalog.submit = [], step
    monkeypatch.setattr(job, "SAVE_SECONDS", 0)
    with suppress(IndexError):  # The steps have run out.
        await job._save_meanwhile(job._Run(catalog, Mock(), record), study, Mock())
    assert saved == [None, None, *map(structs.asdict, steps[2:])]
