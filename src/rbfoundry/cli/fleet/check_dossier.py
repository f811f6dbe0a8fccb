"""`rbfoundry fleet check-dossier`: what an assessor runs."""

from functools import cache, partial
from pathlib import Path

import click

from rbfoundry.cli.fleet.dossier import conclude
from rbfoundry.cli.fleet.rollouts import refuse
from rbfoundry.cli.options import FILE, file_option, json_option, time_option
from rbfoundry.cli.terminal import status_line
from rbfoundry.controller.certificates.files import read_bytes
from rbfoundry.controller.certificates.signing_keys import read_public_key
from rbfoundry.controller.proving import prove_plans, prove_text
from rbfoundry.core.errors import InputError
from rbfoundry.explain.answers import moment
from rbfoundry.fleet.dossier.page import Finding, compare_page, examine, prove_again, read_page
from rbfoundry.fleet.rollout.proposal import Refused
from rbfoundry.fleet.rollout.trust import Provers
from rbfoundry.proof.prove import NotProven

MAX_DOSSIER_BYTES = 512 << 20


@click.command()
@click.argument("file", metavar="DOSSIER", type=FILE)
@file_option(
    "--key",
    "key_file",
    metavar="FILE.pub",
    required=True,
    help="The operator's public key, which you have got by another way than the dossier.",
)
@click.option("--prove", is_flag=True, help="Also prove every protocol and plan again, with both checkers.")
@time_option(type=click.FloatRange(min=0), default=600.0, show_default=True, help="The limit for each proof.")
@json_option
def command(file: Path, key_file: Path, prove: bool, seconds: float, as_json: bool) -> None:
    """Check a dossier against a public key, without a cluster.

    It checks the signatures, and that each group's requirements, certificate, bundle and evidence agree.
    Exits with 10 if the dossier was changed, is signed with another key or has a protocol that fails, and
    with 20 if the evidence for a group has a gap, or another release wrote a page that cannot be confirmed.
    """
    trusted, findings = read_public_key(key_file), list[Finding]()
    provers = Provers(cache(partial(prove_text, seconds=seconds)), partial(prove_plans, seconds=seconds))
    try:
        dossier = read_page(data := read_bytes(file, "a dossier", MAX_DOSSIER_BYTES), trusted)
        with status_line() as show:
            for found in examine(dossier, trusted):
                findings.append(found)
                show(f"checking group {len(findings):,} of {len(dossier.entries):,}")
            unlike = compare_page(data, dossier, findings, trusted)
            for number, found in enumerate(findings if prove else (), 1):
                show(f"proving group {number:,} of {len(findings):,}")
                _prove(found, provers)
    except Refused as refusal:
        refuse("do not rely on this dossier.", refusal, as_json)
    lines = [
        f"Your key has signed it. It was written by {dossier.by.who}, at {moment(dossier.by.at)}.",
        f"The inventory was {dossier.inventory}, with the SHA-256 {dossier.inventory_sha256}.",
        "Both checkers have proved those groups' protocols again on this machine."
        if prove
        else "The proofs were taken on the signer's word. Add --prove to run them again.",
    ]
    if unlike:
        lines.append(
            "Do not rely on the page that a browser shows. It is not what this release makes of its facts, "
            f"in the parts {', '.join(unlike)}. Check it with release {dossier.release[:20]}, which it names "
            "as its writer, or ask for a new dossier."
        )
    fields = {"key": trusted.hex(), "by": dossier.by, "inventory_sha256": dossier.inventory_sha256}
    conclude(findings, lines, fields | {"proved": prove, "page_compared": not unlike}, as_json, bool(unlike))


def _prove(found: Finding, provers: Provers) -> None:
    try:
        prove_again(found, provers)
    except InputError as error:
        if isinstance(error, NotProven) and error.outcome == "failed":
            raise Refused(f"{found.entry.group.name}: {error}") from None
        found.gaps.append(str(error))
