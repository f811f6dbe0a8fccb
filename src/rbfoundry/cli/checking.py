"""What `check` does alike for a protocol and for a plan: having it checked, and telling the result."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import click
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.check import check
from rbfoundry.check.conclude import Stopped, conclude
from rbfoundry.cli.terminal import bullets, paragraph, printable
from rbfoundry.client import Client
from rbfoundry.client.leaving import Asked, cancelling
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.adversary import Faults
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.explain.claims import review
from rbfoundry.explain.story import by_name, story
from rbfoundry.explain.words import counted, summed_up
from rbfoundry.language.lint import slips
from rbfoundry.shard.progress import in_words

EXIT_CODES = {"verified": 0, "failed": 10, "inconclusive": 20}
NO_FIT = 2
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


def on_cluster(
    client: Client,
    question: api.CheckQuestion,
    protocol: Protocol,
    model: Faults,
    options: dict[str, Any],
    show: Show,
) -> tuple[Verdict, dict[str, Any]]:
    """The cluster's verdict, if it holds up here, and the fields that came with it. Ctrl-C cancels it."""
    question = replace(question, **{name: options[name] for name in ("reduce", "max_states", "shards")})
    check_id = api.new_id()
    with cancelling(client) as asked:
        asked[check_id] = Asked(question, is_acknowledged=False)
        check = client.submit_check(question, check_id, wait=1)
        asked[check_id] = Asked(question, is_acknowledged=True)
        while not check.closed:
            show(in_words(check.state, check.progress))
            check = client.check(check_id, wait=1)
    if (verdict := check.result()) is None:
        stopped = Stopped(Reason.CANCELLED, "the check was cancelled on the cluster")
        verdict = conclude(protocol, model, Reduction(options["reduce"]), stopped)
    elif verdict.outcome == "verified" and not verdict.rechecked:
        verdict = verdict.doubted(Reason.NOT_RECHECKED, "the cluster's verdict has not been re-checked")
    elif verdict.trace and (flaw := verdict.flaw(protocol)):
        verdict = verdict.doubted(Reason.ERROR, flaw)
    return verdict, check.verdict or {}


def signing(protocol: Protocol) -> dict[str, Any]:
    """The fields that a signed file adds to its verdict. No message carries a signature but the origin's."""
    return {"signed": True, "signatures": 0, "relies_on": RELIES_ON_SIGNATURES} if protocol.signed else {}


def noted(subject: str, protocol: Protocol, model: Faults) -> list[str]:
    """A protocol's likely mistakes, which this prints on standard error."""
    notes = slips(protocol, model)
    for note in notes:
        click.echo(printable(f"note: {subject}: {note}"), err=True)
    return notes


def verdict_fields(verdict: Verdict, protocol: Protocol, path: Path, notes: list[str]) -> dict[str, Any]:
    return verdict.to_json() | {"file": str(path), "notes": notes} | signing(protocol)


class Checked(NamedTuple):
    name: str
    protocol: Protocol
    verdict: Verdict
    ranks: Sequence[str] = ()


def print_details(checked: Sequence[Checked], misfits: int = 0, warnings: Sequence[str] = ()) -> None:
    """What follows the verdicts: their sum, each failure's story, and what each pass means."""
    outcomes = [*(one.verdict.outcome.value for one in checked), *["not fitting"] * misfits]
    if outcomes[1:]:
        click.secho(summed_up("check", outcomes), bold=True)
    for warning in warnings:
        click.echo(f"warning: {warning}")
    stories: dict[tuple[str, ...], list[str]] = defaultdict(list)
    reviews: dict[tuple[str, ...], list[str]] = defaultdict(list)
    for name, protocol, verdict, ranks in checked:
        if verdict.trace and verdict.violation:
            told = story(protocol, verdict.faults, verdict.trace, verdict.violation, by_name(ranks))
            stories["How it goes wrong", *told].append(name)
        elif verdict.outcome == "verified" and verdict.rechecked:
            for title, sentences in review(protocol, verdict.faults).items():
                reviews[title, *sentences].append(name)
    if stories or reviews:
        click.echo()
    for (title, *lines), names in (stories | reviews).items():
        bullets(title if len(names) == len(outcomes) else printable(f"{title}: {', '.join(names)}"), lines)
    if stories:
        paragraph("Add --json for every step, which `rbfoundry replay` and `live --trace` can run.", "  ")


def print_outcome(verdict: Verdict, subject: str, cost: str) -> None:
    explored = f"{cost}; {counted(verdict.states, 'state')} explored"
    if verdict.violation:
        result = f"violates {verdict.violation}"
    elif verdict.outcome != "verified":
        result = f"{verdict.detail}. That is no proof"
    elif verdict.rechecked:
        result = f"{explored}, and independently re-checked"
    else:
        result = f"{explored}, NOT re-checked, so do not rely on it"
    outcome = click.style(verdict.outcome.upper(), fg=_COLOURS[verdict.outcome], bold=True)
    click.echo(f"{outcome}: " + printable(f"{subject}: {result}."))
