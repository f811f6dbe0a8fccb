"""Runs a part of a study in another process, under limits on memory and processor time.

The kernel enforces both, so they hold inside a library's native code too. Neither depends on the machine's
load. How the process ended tells a breach, which is the study's own, from a kill or a shortage on the
machine, which say nothing of it.
"""

import errno
import resource
import signal
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from rbfoundry.core.errors import InputError
from rbfoundry.system.pools import Pool, PoolFailed
from rbfoundry.system.processes import STOP_SIGNALS

MOST_MIB = 768
NICE = 9
"""A study's process yields the processor to its coordinator by this much, and its steps yield to it."""
RETRY_SECONDS = 0.5
INSTEAD = "Send less at a time, or use the study command, which has no such limit"

_NOT_STARTED = 1  # The work's own errors are sent back, so the interpreter failed before it began.
_SHORTAGES = errno.EMFILE, errno.ENFILE, errno.EAGAIN, errno.ENOBUFS, errno.ENOSPC, errno.EDQUOT, errno.EIO

R = TypeVar("R")


class TooLarge(InputError):
    """A study passes a limit of the coordinator's."""


async def run(pool: Pool, work: Callable[[], R], what: str, seconds: float = 0) -> R:
    """Without `seconds` it may take any time. Raises PoolFailed only if a new try may succeed."""
    memory = f"{what} needs more than the limit of {MOST_MIB} MiB of memory. {INSTEAD}"
    try:
        return await pool.run(partial(_confined, work, seconds))
    except MemoryError:
        raise TooLarge(memory) from None
    except PoolFailed as death:
        if death.status is None or death.status == _NOT_STARTED:
            raise
        if -death.status in (signal.SIGKILL, signal.SIGBUS, *STOP_SIGNALS):
            raise
        if -death.status == signal.SIGPROF:
            raise TooLarge(
                f"{what} takes more than the limit of {seconds:g} CPU-seconds. {INSTEAD}"
            ) from None
        if -death.status == signal.SIGABRT:  # So ends native code that is refused memory.
            raise TooLarge(memory) from None
        raise RuntimeError(f"{what} ended its process with status {death.status}") from death


def _confined(work: Callable[[], R], seconds: float) -> R:
    hard = resource.getrlimit(resource.RLIMIT_DATA)[1]
    most = MOST_MIB << 20 if hard == resource.RLIM_INFINITY else min(MOST_MIB << 20, hard)
    resource.setrlimit(resource.RLIMIT_DATA, (most, hard))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.setitimer(signal.ITIMER_PROF, seconds)
    try:
        return work()
    except MemoryError:
        pass  # Its traceback holds on to the memory, and the reply needs some.
    except (OSError, InputError) as error:
        for cause in (error, error.__context__, error.__cause__):
            if isinstance(cause, OSError) and cause.errno in _SHORTAGES:
                raise PoolFailed(str(cause)) from None
        raise
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
    raise MemoryError
