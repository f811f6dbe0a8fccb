"""The re-checker's entry point. A pass has ruled out every violation, and a failure is a played run."""

import functools
import hashlib
import math
import time
from pathlib import Path
from typing import Literal, NamedTuple

from rbfoundry.recheck._native import ffi, lib
from rbfoundry.recheck.cost import count_messages, count_steps
from rbfoundry.recheck.reader import Faults, UnreadableError, read
from rbfoundry.recheck.solver import SOLVER, NoAnswerError
from rbfoundry.recheck.violations import find_violation
from rbfoundry.recheck.wiring import Wiring

DEFAULT_SECONDS = 600.0


class Recheck(NamedTuple):
    """The re-checker's answer. When it is inconclusive, `reason` says why and both costs are None."""

    outcome: Literal["verified", "failed", "inconclusive"]
    violation: str | None
    messages: int | None
    steps: int | None
    reason: str
    build: str


@functools.cache
def build_id() -> str:
    """A hash of the Python sources, of the C that the loaded module was made from, and of the solver."""
    digest = hashlib.sha256(SOLVER.encode() + ffi.string(lib.sources_digest))
    for path in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return f"recheck-{digest.hexdigest()[:16]}"


def recheck(
    text: str, n: int, liars: int, crashes: int, uniform: bool, seconds: float | None = DEFAULT_SECONDS
) -> Recheck:
    """Decide the protocol `text` for `n` nodes, within `seconds` (None for no limit).

    Text that the re-checker cannot read, like a limit reached, is inconclusive.
    """
    deadline = math.inf if seconds is None else time.monotonic() + seconds
    faults = Faults(liars, crashes, uniform)
    try:
        wiring = Wiring(n, read(text, n, faults))
        steps = count_steps(wiring, faults.total, deadline)
        # No `steps` means that silent faulty nodes starve a correct one under a correct origin.
        violation = "validity" if steps is None else find_violation(wiring, faults, deadline)
    except UnreadableError as error:
        return Recheck(
            "inconclusive", None, None, None, f"the re-checker cannot read this: {error}", build_id()
        )
    except NoAnswerError as error:
        return Recheck("inconclusive", None, None, None, f"the re-check stopped: {error}", build_id())
    if violation:
        return Recheck("failed", violation, count_messages(wiring), steps, "a run violates it", build_id())
    return Recheck("verified", None, count_messages(wiring), steps, "no run violates it", build_id())
