"""What `check` does alike for a protocol and for a plan: running the checker here, and telling the result."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import click

from rbfoundry.check import check
from rbfoundry.cli.terminal import bullets, paragraph, printable
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Verdict
from rbfoundry.explain.story import by_name, story
from rbfoundry.explain.words import counted

EXIT_CODES = {"verified": 0, "failed": 10, "inconclusive": 20}
LOCAL_SECONDS = 600.0
LOCAL_MIB = 2048
_COLOURS = {"verified": "green", "failed": "red", "inconclusive": "yellow"}
_PROGRESS = "{:,} states, frontier {:,}"

Show = Callable[[object], None]


def local_checker(options: dict[str, Any], show: Show) -> Callable[..., Verdict]:
    """It takes a protocol, its faults and `seconds`."""
    limits = {"reduce": Reduction(options["reduce"]), "max_states": options["max_states"]}
    limits["max_bytes"] = (options["memory"] or LOCAL_MIB) << 20
    if not options["shards"]:
        return partial(check, progress=lambda *now: show(_PROGRESS.format(*now)), **limits)
    # With numpy and the transport, this import would double the time of a small check.
    from rbfoundry.worker.shards.local import check_sharded

    return partial(check_sharded, shards=options["shards"], progress=show, **limits)


def print_story(protocol: Protocol, verdict: Verdict, ranks: Sequence[str] = ()) -> None:
    """Nothing, unless it failed."""
    if verdict.trace and verdict.violation:
        bullets(
            "How it goes wrong",
            story(protocol, verdict.faults, verdict.trace, verdict.violation, by_name(ranks)),
        )
        paragraph("Add --json for every step, which `rbfoundry replay` and `live --trace` can run.\n", "  ")


def print_outcome(verdict: Verdict, subject: str, cost: str) -> None:
    explored = f"{cost}; {counted(verdict.states, 'state')} explored"
    if verdict.violation:
        result = f"violates {verdict.violation}"
    elif verdict.outcome != "verified":
        result = f"{verdict.detail}. That is not a pass"
    elif verdict.rechecked:
        result = f"{explored}, and independently re-checked"
    else:
        result = f"{explored}, NOT re-checked, so do not rely on it"
    outcome = click.style(verdict.outcome.upper(), fg=_COLOURS[verdict.outcome], bold=True)
    click.echo(f"{outcome}: " + printable(f"{subject}: {result}."))
