"""Prepares the questions of a batch, so that no coordinator has to."""

from rbfoundry.catalog.commands import SavePrepared
from rbfoundry.catalog.records import Prepared, PrepareJob
from rbfoundry.catalog.requests.origins import prepared_or_refused
from rbfoundry.check import build_id
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.session import Session


async def prepare(job: PrepareJob, give_up: str, session: Session, offload: Offload) -> None:
    def compute() -> tuple[Prepared | str, ...]:
        return tuple(prepared_or_refused(question) for _, question in job.questions)

    results = () if give_up else await offload.in_child("preparing", compute, tuple[Prepared | str, ...])
    await session.write(SavePrepared(session.stamp, job.id, results, give_up, build_id()))
