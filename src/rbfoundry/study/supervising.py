"""Runs the open studies, each in a process of its own, for as long as this coordinator leads."""

import asyncio
import logging
import time
from contextlib import closing, suppress
from functools import partial

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import StudyRecord
from rbfoundry.check import build_id
from rbfoundry.coordinator.process import Coordinator
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.seats import Seats
from rbfoundry.net.layout import Layout
from rbfoundry.study import confined
from rbfoundry.study.places import Places
from rbfoundry.system.pools import Pool, PoolFailed

LOOK_SECONDS = 0.5
"""How soon a change of the lead is noticed. A new or cancelled study is noticed at once."""
MOST_ERROR_BYTES = 4000

_log = logging.getLogger(__name__)


async def supervise(coordinator: Coordinator) -> None:
    runs, names, places = dict[str, asyncio.Task[None]](), list[str](), Places()
    async with asyncio.TaskGroup() as tasks:
        while True:
            if coordinator.scheduler is None:
                names = []
                await asyncio.sleep(LOOK_SECONDS)
            else:
                with suppress(api.Unavailable):
                    names = await coordinator.catalog.query(c.ListOpenStudies(names), LOOK_SECONDS)
            placed = places.deal(names, time.monotonic())
            for name in [name for name, run in runs.items() if run.done() or name not in placed]:
                runs.pop(name).cancel()
            runs |= {name: tasks.create_task(_run(coordinator, name)) for name in placed - set(runs)}


async def _run(coordinator: Coordinator, name: str) -> None:
    """If the study is still open when this returns, it is begun again."""
    catalog, epoch = coordinator.catalog, coordinator.scheduler.epoch if coordinator.scheduler else 0
    try:
        if record := await catalog.submit(c.BeginStudy(name, epoch, build_id())):
            _log.info("running a study", extra={"study": name, "run": record.run})
            await catalog.submit(c.EndStudy(name, record.run, await _error_of_run(coordinator, record)))
    except (InputError, api.Unavailable, PoolFailed) as why:
        _log.info("a study's run was cut short: %s", why, extra={"study": name})
        await asyncio.sleep(confined.RETRY_SECONDS)


async def _error_of_run(coordinator: Coordinator, record: StudyRecord) -> str | None:
    """Trouble in the cluster is raised, since it is no result."""
    work = partial(_work, coordinator.layout, coordinator.catalog.ledger.directory.seats, record)
    try:
        with closing(Pool(1, confined.NICE)) as pool:
            await confined.run(pool, work, "the study")
    except (c.Fenced, api.Unavailable, PoolFailed):
        raise
    except InputError as error:
        return str(error).encode(errors="replace")[:MOST_ERROR_BYTES].decode(errors="ignore")
    except Exception:
        _log.exception("a study failed", extra={"study": record.id})
        return "the coordinator hit a bug; its log has the details"
    return None


def _work(layout: Layout, seats: Seats, record: StudyRecord) -> None:
    from rbfoundry.study.job import work  # The coordinator's own process has no use for all that it loads.

    asyncio.run(work(layout, seats, record))
