"""The cluster's health as one coordinator sees it, for `status`, the console and Prometheus."""

import asyncio
from collections.abc import Iterator

from msgspec.structs import asdict

from rbfoundry import api
from rbfoundry.catalog.commands import GetTotals, Totals
from rbfoundry.cluster.clients import replica_statuses
from rbfoundry.cluster.messages import Overview
from rbfoundry.coordinator.process import Coordinator
from rbfoundry.net.telemetry import Sample

INSPECT_SECONDS = 0.8
TOTALS_SECONDS = 2.5
LEARNER_SILENT_SECONDS = 5.0


async def gather(coordinator: Coordinator) -> api.Status:
    counting = asyncio.create_task(_totals(coordinator))
    health, (coordinators, overview) = await asyncio.gather(
        coordinator.catalog.ledger.health(INSPECT_SECONDS), _coordinators(coordinator)
    )
    totals = await counting if health.leader is not None or health.available else None
    counting.cancel()
    overview = overview or await coordinator.fresh_overview()
    warnings = list(health.warnings) if health.available else health.explanation.splitlines()
    warnings += overview.warnings
    absent = (peer.name for peer in coordinators if peer.state == "unreachable")
    warnings += [f"{name} does not answer for this ledger" for name in absent]
    if overview.learner is None or overview.learner.silent_seconds > LEARNER_SILENT_SECONDS:
        warnings.append("the learner is not heard from: searches go on with the weights that they have")
    if totals and totals.counts.disputes:
        keys = "1 key is" if totals.counts.disputes == 1 else f"{totals.counts.disputes} keys are"
        warnings.append(f"{keys} disputed: see the alarms")
    return api.Status(
        writable=health.available,
        warnings=tuple(warnings),
        replicas=replica_statuses(health),
        coordinators=coordinators,
        workers=tuple(one for one in overview.workers if one.doing != "silent"),
        learner=overview.learner,
        counts=totals.counts if totals else None,
        builds=totals.builds if totals else (),
        searches=overview.searches,
        jobs=overview.jobs,
        sharded_checks=overview.on_shards,
        background=overview.background,
        tasks=overview.tasks,
        silent_workers=tuple(one for one in overview.workers if one.doing == "silent"),
    )


async def _totals(coordinator: Coordinator) -> Totals | None:
    try:
        return await coordinator.catalog.query(GetTotals(), timeout=TOTALS_SECONDS)
    except api.Unavailable:
        return None


async def _coordinators(
    coordinator: Coordinator,
) -> tuple[tuple[api.CoordinatorStatus, ...], Overview | None]:
    """Also the active one's overview, if that is another. A standby's own copy may lack the latest work."""
    statuses, overview = [], None
    for number, address in enumerate(coordinator.layout.coordinators, 1):
        name = f"coordinator-{number}"
        answer = None if number == coordinator.number else await _ask(coordinator, number)
        if number != coordinator.number and answer is None:
            statuses.append(api.CoordinatorStatus(name, str(address), "unreachable"))
        else:
            active = number == coordinator.leader.number
            statuses.append(api.CoordinatorStatus(name, str(address), "active" if active else "standby"))
            overview = answer if active else overview
    return tuple(statuses), overview


async def _ask(coordinator: Coordinator, number: int) -> Overview | None:
    """One that was left running through a restore still serves the old ledger, and would never take over."""
    directory, answer = coordinator.catalog.ledger.directory, await coordinator.ask(number)
    if (
        answer
        and directory.ledger
        and not await directory.share(coordinator.peers[number - 1], TOTALS_SECONDS)
    ):
        return None
    return answer


def samples(coordinator: Coordinator) -> Iterator[Sample]:
    overview = coordinator.overview()
    yield Sample("coordinator_active", "1 if this coordinator leads", coordinator.scheduler is not None)
    yield Sample("coordinator_epoch", "How many times the lead has been taken", coordinator.leader.epoch)
    yield Sample("workers", "Connected workers", sum(one.doing != "silent" for one in overview.workers))
    yield Sample("searches", "Searches that are queued or running", overview.searches)
    yield Sample("jobs", "All other work that is queued or running", overview.jobs)
    yield Sample("background", "Searches and jobs that idle workers took up", overview.background)
    for name, value in asdict(coordinator.counts).items():
        gauge = name == "open_requests"
        yield Sample(name if gauge else f"ledger_{name}_total", f"The ledger's count: {name}", value)
    if overview.learner is not None:
        yield Sample(
            "learner_behind", "Saved verdicts that the learner has yet to read", overview.learner.behind
        )
