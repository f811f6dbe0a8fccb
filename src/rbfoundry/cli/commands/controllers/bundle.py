"""`rbfoundry bundle`: prove a protocol or plans and sign them, so that controllers can start offline."""

import sys
from pathlib import Path

import click
import msgspec

from rbfoundry.cli.files import MAX_SAVED, read_plans
from rbfoundry.cli.options import file_option, network_option, problem_of, size_option
from rbfoundry.cli.terminal import printable, status_line
from rbfoundry.controller.bundle import Bundle, OriginPlan, save_bundle
from rbfoundry.controller.certificates.signing_keys import public_path, signing_key
from rbfoundry.controller.proving import prove_bundle, prove_plans
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.language.parse import read_source
from rbfoundry.proof.prove import NotProven

FAILED, INCONCLUSIVE = 10, 20


class _Asked(msgspec.Struct):
    """An answer, as far as it repeats its question."""

    faults: tuple[str, ...] = ()
    question: "_Asked | None" = None


@click.command()
@click.argument("file", type=click.Path(path_type=Path))
@size_option
@network_option
@click.option(
    "--fault",
    "faults",
    metavar="MODEL",
    multiple=True,
    help="What the group must survive. May be repeated.  [default with --network: the answer's]",
)
@file_option(
    "--key",
    "key_file",
    required=True,
    help="The foundry's signing key. If there is none, it is made, with its public half in FILE.pub.",
)
@click.option("--out", metavar="FILE", required=True, type=click.Path(path_type=Path), help="The new bundle.")
@click.option(
    "--time",
    "seconds",
    metavar="SECONDS",
    type=click.IntRange(1),
    default=600,
    show_default=True,
    help="Limit on each check and re-check.",
)
def command(
    file: Path,
    n: int | None,
    network: Path | None,
    faults: tuple[str, ...],
    key_file: Path,
    out: Path,
    seconds: int,
) -> None:
    """Prove a protocol and sign it for controllers.

    With --network, FILE is what `search --network --json` printed, with a plan for every origin. Writes
    nothing unless the checker and the re-checker both verify all of it under every --fault. Exits with 10 if
    it fails, and with 20 if a check is inconclusive.
    """
    if out.exists():
        raise InputError(f"{out} exists: expected the name of a new file")
    try:
        with status_line() as show:
            show(f"proving {file} with both checkers")
            bundle = _prove(file, n, network, faults, seconds)
    except NotProven as error:
        click.echo(printable(f"error: {error}"), err=True)
        sys.exit(FAILED if error.outcome == "failed" else INCONCLUSIVE)
    is_new = not key_file.exists()
    save_bundle(out, bundle, signing_key(key_file))
    click.secho(printable(f"VERIFIED: signed {out}."), bold=True)
    if is_new:
        click.echo(printable(f"Made the signing key {key_file}. Groups need {public_path(key_file)}."))
    subjects = [f"from {plan.ranks[0]}" for plan in bundle.origins] or [f"for n={n}"] * len(bundle.proofs)
    for subject, proof in zip(subjects, bundle.proofs, strict=True):
        click.echo(f"Verified {subject} with {proof.fault}: {proof.messages} messages, key {proof.key[:12]}.")


def _prove(file: Path, n: int | None, network: Path | None, faults: tuple[str, ...], seconds: int) -> Bundle:
    plans = plans_in(file, network)
    if not (faults := faults or (_faults_asked(file) if plans else ())):
        raise click.UsageError("Missing option '--fault'.")
    problem = problem_of(n, network, faults)
    if problem.is_threshold:
        return prove_bundle(file, [Model.parse(problem.n, fault) for fault in faults], seconds)
    for warning in problem.warnings:
        click.echo(f"warning: {warning}")
    return prove_plans(plans, problem, seconds)


def _faults_asked(answer: Path) -> tuple[str, ...]:
    try:
        asked = msgspec.json.decode(read_source(answer, MAX_SAVED), type=_Asked)
    except msgspec.DecodeError:
        return ()
    return (asked.question or asked).faults


def plans_in(file: Path, network: Path | None) -> list[OriginPlan]:
    """Empty for a protocol file. Raises InputError unless there is a network just if there are plans."""
    plans = [OriginPlan(plan.ranks, plan.source) for plan in read_plans(file) if plan.ranks]
    if bool(plans) != bool(network):
        raise InputError(
            f"{file} holds plans: expected --network with the file that they were made for"
            if plans
            else f"{file} is one protocol: with --network, expected the output of `search --network --json`"
        )
    return plans
