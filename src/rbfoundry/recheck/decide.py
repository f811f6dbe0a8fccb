"""The re-checker's entry point. A pass has ruled out every violation, and a failure is a played run."""

import functools
import hashlib
import math
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

from rbfoundry.recheck._native import ffi, lib
from rbfoundry.recheck.cost import count_steps, messages_of
from rbfoundry.recheck.network import read_plan
from rbfoundry.recheck.reader import Faults, Listed, UnreadableError, is_signed, read
from rbfoundry.recheck.solver import SOLVER, NoAnswerError, check_clock
from rbfoundry.recheck.timing import last_delivery
from rbfoundry.recheck.violations import find_violation
from rbfoundry.recheck.wiring import Wiring

DEFAULT_SECONDS = 600.0


class Recheck(NamedTuple):
    """The re-checker's answer. When it is inconclusive, `reason` says why and all costs are None.

    Only a plan on a network has the last three.
    """

    outcome: Literal["verified", "failed", "inconclusive"]
    violation: str | None
    messages: int | None
    steps: int | None
    reason: str
    build: str
    price: int | None = None
    delay: int | None = None
    most_sends: int | None = None


@functools.cache
def build_id() -> str:
    """A hash of the Python sources, of the C that the loaded module was made from, and of the solver."""
    digest = hashlib.sha256(SOLVER.encode() + ffi.string(lib.sources_digest))
    for path in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return f"recheck-{digest.hexdigest()[:16]}"


def _within(seconds: float | None, decide: Callable[[float], Recheck]) -> Recheck:
    try:
        return decide(math.inf if seconds is None else time.monotonic() + seconds)
    except UnreadableError as error:
        reason = f"the re-checker cannot read this: {error}"
    except NoAnswerError as error:
        reason = f"the re-check stopped: {error}"
    return Recheck("inconclusive", None, None, None, reason, build_id())


def _decide(
    wiring: Wiring, faults: Faults | Listed, messages: int, steps: int | None, deadline: float
) -> Recheck:
    # No `steps` means that silent faulty nodes starve a correct one under a correct origin.
    if violation := "validity" if steps is None else find_violation(wiring, faults, deadline):
        return Recheck("failed", violation, messages, steps, "a run violates it", build_id())
    return Recheck("verified", None, messages, steps, "no run violates it", build_id())


def recheck(
    text: str, n: int, liars: int, crashes: int, uniform: bool, seconds: float | None = DEFAULT_SECONDS
) -> Recheck:
    """Decide the protocol `text` for `n` nodes, within `seconds` (None for no limit).

    Text that the re-checker cannot read, like a limit reached, is inconclusive.
    """

    def decide(deadline: float) -> Recheck:
        faults = Faults(liars, crashes, uniform)
        wiring = Wiring(n, read(text, n, faults), signed=is_signed(text))
        steps = count_steps(wiring, faults.total, deadline)
        return _decide(wiring, faults, len(messages_of(wiring)), steps, deadline)

    return _within(seconds, decide)


def recheck_plan(
    text: str,
    network_text: str,
    faults: Sequence[str],
    ranks: Sequence[str],
    seconds: float | None = DEFAULT_SECONDS,
    *,
    costs_only: bool = False,
) -> Recheck:
    """Decide `text` on a network under all of the fault models, where `ranks` names the nodes in order.

    It reads the network file and works out the placements by itself, and is otherwise like `recheck`.
    With `costs_only` it decides nothing, and is inconclusive with all five costs.
    """

    def decide(deadline: float) -> Recheck:
        (n, links, *_), allowed, rules = read_plan(
            text, network_text, faults, ranks, lambda: check_clock(deadline)
        )
        wiring = Wiring(n, rules, allowed.cuts, is_signed(text))
        messages = messages_of(wiring)
        steps = last_delivery(n, rules, allowed.placements, lambda *_: 1, deadline)
        result = Recheck(
            "inconclusive", None, len(messages), steps, "only the costs were asked for", build_id()
        )
        if not costs_only:
            result = _decide(wiring, allowed, len(messages), steps, deadline)
        return result._replace(
            price=sum(links[pair].price for pair in messages),
            delay=last_delivery(n, rules, allowed.placements, lambda a, b: links[a, b].delay, deadline),
            most_sends=max(Counter(sender for sender, _ in messages).values(), default=0),
        )

    return _within(seconds, decide)
