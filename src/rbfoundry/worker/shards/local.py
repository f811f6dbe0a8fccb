"""`check --shards W`: one check over W processes of this machine, with the code that a cluster runs."""

from __future__ import annotations

from collections.abc import Callable

import psutil

from rbfoundry.core.accounts import Reduction
from rbfoundry.core.adversary import Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Verdict
from rbfoundry.shard.messages import Timing
from rbfoundry.shard.progress import Progress
from rbfoundry.worker.shards.host import DEFAULT_MAX_BYTES
from rbfoundry.worker.shards.pool import local_pool

MAX_LOCAL_SHARDS = 128
PROCESS_BYTES = 64 << 20
LOCAL_TIMING = Timing(gather=30.0)
"""Every process is known to be there, so a slow machine should wait for all of them."""


def check_sharded(
    protocol: Protocol,
    model: Faults,
    *,
    shards: int,
    reduce: Reduction = Reduction.FULL,
    max_states: int | None = None,
    seconds: float | None = None,
    max_bytes: int = DEFAULT_MAX_BYTES,
    progress: Callable[[Progress], None] | None = None,
) -> Verdict:
    """The director and each shard may hold `max_bytes`, or less if that would exhaust the memory."""
    if not 1 <= shards <= MAX_LOCAL_SHARDS:
        raise InputError(f"--shards is {shards}: expected 1 to {MAX_LOCAL_SHARDS} on one machine")
    share = max(psutil.virtual_memory().available * 3 // 4 // (shards + 1) - PROCESS_BYTES, PROCESS_BYTES)
    with local_pool(shards, min(max_bytes, share), LOCAL_TIMING) as pool:
        return pool.check(
            protocol, model, reduce=reduce, max_states=max_states, seconds=seconds, progress=progress
        )
