"""`rbfoundry bundle`: prove a protocol and sign it, so that controllers can start from it offline."""

import sys
from pathlib import Path

import click

from rbfoundry.cli.options import faults_option, file_option, n_option
from rbfoundry.cli.proofs import Unproven, prove_bundle
from rbfoundry.cli.terminal import printable
from rbfoundry.controller.bundle import save_bundle
from rbfoundry.controller.signing_keys import public_path, signing_key
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model

FAILED, INCONCLUSIVE = 10, 20


@click.command()
@click.argument("file", type=click.Path(path_type=Path))
@n_option
@faults_option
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
def command(file: Path, n: int, faults: tuple[str, ...], key_file: Path, out: Path, seconds: int) -> None:
    """Prove a protocol and sign it for controllers.

    Writes nothing unless the checker and the re-checker both verify FILE under every --fault. Exits with 10
    if it fails, and with 20 if a check is inconclusive.
    """
    if out.exists():
        raise InputError(f"{out} exists: expected the name of a new file")
    try:
        bundle = prove_bundle(file, [Model.parse(n, fault) for fault in faults], seconds)
    except Unproven as error:
        click.echo(printable(f"error: {error}"), err=True)
        sys.exit(FAILED if error.outcome == "failed" else INCONCLUSIVE)
    is_new = not key_file.exists()
    save_bundle(out, bundle, signing_key(key_file))
    if is_new:
        click.echo(printable(f"Made the signing key {key_file}. Groups need {public_path(key_file)}."))
    for proof in bundle.proofs:
        click.echo(f"Verified for n={n} with {proof.fault}: {proof.messages} messages, key {proof.key[:12]}.")
    click.echo(printable(f"Signed {out}."))
