"""`rbfoundry export`: a self-contained evidence folder for a verified protocol."""

import re
import sys
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

import click

from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.options import json_option, only_one
from rbfoundry.cli.terminal import print_json, printable
from rbfoundry.core.errors import InputError

if TYPE_CHECKING:
    from rbfoundry.api import KeyReport
    from rbfoundry.core.verdict import Verdict

FAILED = 10
INCONCLUSIVE = 20


@click.command()
@click.argument("what", metavar="FILE|KEY")
@click.option("--n", type=int, help="Nodes in the group, for a FILE.")
@click.option(
    "--fault", metavar="MODEL", multiple=True, callback=only_one, help="The fault model, for a FILE."
)
@click.option(
    "--out",
    metavar="DIR",
    type=click.Path(file_okay=False, path_type=Path),
    help="A new or empty folder.  [default: evidence-KEY]",
)
@click.option(
    "--time",
    "seconds",
    metavar="SECONDS",
    type=click.FloatRange(min=0),
    default=600.0,
    show_default=True,
    help="The limit for the check, and again for the re-check.",
)
@cluster_options
@json_option
def command(
    what: str,
    n: int | None,
    fault: str | None,
    out: Path | None,
    seconds: float,
    cluster: str | None,
    data: Path | None,
    as_json: bool,
) -> None:
    """Write an evidence folder for a verified protocol.

    Give a FILE with --n and --fault to prove it now, or the KEY of a saved one. The folder holds the text,
    the verdict and its accounts, the assumptions, and Promela and TLA+ models. Nothing is written for a
    protocol that fails (exit 10) or is not proven (exit 20).
    """
    if out is not None:
        _require_room(out)
    report = None
    if n is not None and fault is not None:
        if cluster or data:
            raise InputError("a FILE is proven here, so --n and --fault cannot go with --cluster or --data")
        text, verdict = _prove_file(what, n, fault, seconds)
    elif n is None and fault is None and re.fullmatch(r"[0-9a-fA-F]{8,64}", what):
        with consulted(cluster, data, small=True) as client:
            report = client.show(what.lower())
        if report.standing != "verified":
            _refuse(report.standing, "so says the ledger; see `rbfoundry show`", as_json)
        text, verdict = report.source, _confirm_saved(report, seconds)
    else:
        raise InputError(
            f"{what!r}: expected a FILE with both --n and --fault, or 8 to 64 hex digits of a KEY"
        )
    if verdict.outcome != "verified":
        _refuse(verdict.outcome, verdict.violation or verdict.detail or verdict.reason, as_json)

    folder = out or Path(f"evidence-{verdict.key[:12]}")
    names = _write(folder, text, verdict, report)
    if as_json:
        print_json({"verdict": "verified", "key": verdict.key, "folder": str(folder), "files": names})
    else:
        click.echo(printable(f"VERIFIED: wrote {len(names)} files to {folder}. Start with its README.md."))


def _refuse(standing: str, why: str, as_json: bool) -> NoReturn:
    if as_json:
        print_json({"verdict": "failed" if standing == "failed" else "inconclusive", "detail": why})
    click.echo(printable(f"{standing.upper()}: {why}. Only a verified protocol is exported."), err=True)
    sys.exit(FAILED if standing == "failed" else INCONCLUSIVE)


def _require_room(folder: Path) -> None:
    try:
        taken = folder.exists() and any(folder.iterdir())
    except OSError as error:
        raise InputError(f"cannot use {str(folder)!r}: {error.strerror}") from error
    if taken:
        raise InputError(f"{str(folder)!r} is not empty: expected a new or empty folder for --out")


def _prove_file(path: str, n: int, fault: str, seconds: float) -> tuple[str, "Verdict"]:
    from rbfoundry.cli.files import read_protocol
    from rbfoundry.core.model import Model
    from rbfoundry.proof.prove import prove

    model = Model.parse(n, fault)
    text, _ = read_protocol(path, model)
    return text, prove(text, model, seconds=seconds)


def _confirm_saved(report: "KeyReport", seconds: float) -> "Verdict":
    """The saved pass, once its accounts balance and the re-checker agrees on the text to be exported."""
    from rbfoundry.core.model import Model
    from rbfoundry.core.verdict import Reason, Verdict
    from rbfoundry.language.canonical import canonical
    from rbfoundry.language.parse import parse
    from rbfoundry.proof.prove import prove

    model = Model.parse(report.n, report.fault)
    protocol = parse(report.source, model)
    current = [Verdict.from_json(saved.verdict) for saved in report.verdicts if not saved.withdrawn]
    passes = [verdict for verdict in current if verdict.outcome == "verified"]
    if not passes:
        raise click.ClickException(f"the ledger calls {report.key} verified but gave no verdict that says so")
    saved = passes[0]
    if (saved.key, saved.model) != (canonical(protocol).key(model), model):
        return saved.doubted(Reason.ERROR, "the saved verdict is for another text or model")
    if flaw := saved.flaw(protocol):
        return saved.doubted(Reason.UNBALANCED, flaw)
    return prove(report.source, model, checker=lambda *_, **__: saved, seconds=seconds)


def _write(folder: Path, text: str, verdict: "Verdict", report: "KeyReport | None") -> list[str]:
    import msgspec

    from rbfoundry.explain import claims
    from rbfoundry.explain.words import protocol_in_words
    from rbfoundry.language.parse import parse
    from rbfoundry.recheck.export.folder import evidence_files, write_folder

    model = verdict.model
    protocol = parse(text, model)
    words = {"The protocol in plain words": protocol_in_words(protocol), **claims.review(protocol, model)}
    files = evidence_files(text, model.fault, verdict.to_json(), words, msgspec.to_builtins(report))
    _require_room(folder)
    try:
        write_folder(folder, files)
    except OSError as error:
        raise InputError(f"cannot write {str(folder)!r}: {error.strerror}") from error
    return sorted(files)
