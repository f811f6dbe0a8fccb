"""The jobs that make new protocols out of known ones: resizing, which also proves them, and shortening."""

import secrets
from collections.abc import Collection
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.preferences import beats
from rbfoundry.catalog.records import PolishJob, Proving, ResizeJob, text_digest
from rbfoundry.cluster.messages import Find
from rbfoundry.language.resize import resized
from rbfoundry.search.tidy import shortened
from rbfoundry.worker.indexing import index
from rbfoundry.worker.offload import ChildFailed, OutOfTime, Refusal, Unable
from rbfoundry.worker.proving import Prover
from rbfoundry.worker.session import Session

POLISH_SLACK = 5.0
"""The CPU time by which polish may overrun before it is stopped."""


async def resize(job: ResizeJob, nice: int, session: Session, prover: Prover) -> tuple[int, tuple[Find, ...]]:
    """Returns the version of the catalog that holds its proofs, and the texts whose proofs need shards."""
    stored = await session.texts(digest for digest, _ in job.stored)
    sources = *job.sources, *((stored[digest], n) for digest, n in job.stored)
    offered = await _offered(session, [text for text, _ in sources])
    write = partial(_resize, replace(job, sources=sources), offered)
    if job.quick and not nice:
        finds = await prover.offload.on_thread(write)
    else:
        finds = await prover.offload.in_child("rewriting", write, tuple[Find, ...], nice)
    bars, version, too_large, crash = list(job.bars), 0, list[Find](), None
    for find in finds:
        if any(beats(bar, find.costs) for bar in bars):
            continue
        proving = Proving(
            job.id, find.source, job.problem, local=True, quick=job.quick, grown=find.grown, note=find.note
        )
        try:
            saved = await index(proving, nice, session, prover)
        except (ChildFailed, Refusal) as error:  # The other texts' proofs are saved all the same.
            crash = error
            continue
        if saved.receipt.withdrawn:
            raise Unable("this worker's build has been withdrawn")
        version = saved.receipt.version
        if saved.receipt.proven:
            bars.append(find.costs)
        elif not saved.is_decided:
            too_large.append(find)
    if crash:
        raise crash
    return version, tuple(too_large)


async def polish(job: PolishJob, nice: int, session: Session, prover: Prover) -> tuple[Find, ...]:
    write = partial(_polish, job, await _offered(session, [job.source]))
    with suppress(OutOfTime):
        return await prover.offload.in_child(
            "rewriting", write, tuple[Find, ...], nice, job.seconds + POLISH_SLACK
        )
    return ()


async def _offered(session: Session, texts: list[str]) -> set[str]:
    """Those that come from engineers' files. The learner gets nothing that is made from them."""
    teach = await session.query(c.WhichTeach(tuple(map(text_digest, texts))))
    return {text for text, teaches in zip(texts, teach, strict=True) if not teaches}


def _resize(job: ResizeJob, offered: Collection[str] = ()) -> tuple[Find, ...]:
    """Cheapest first, and then shortest."""
    size, models = job.problem.n, job.problem.thresholds
    finds = (
        Find(way.source, (way.messages, way.steps), grown=n < size, note=None if source in offered else b"")
        for source, n in job.sources
        for way in resized(source, n, models)
    )
    return tuple(dict.fromkeys(sorted(finds, key=lambda find: (find.costs, find.source.count("\n")))))


def _polish(job: PolishJob, offered: Collection[str] = ()) -> tuple[Find, ...]:
    text = shortened(job.source, job.problem.thresholds, job.seconds, secrets.randbits(32))
    note = None if job.source in offered else b""
    return (Find(text.source, (text.messages, text.steps), checked=True, note=note),) if text else ()
