"""Assembles an evidence folder and writes it whole or not at all. It does not judge the verdict."""

import hashlib
import json
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

from rbfoundry.recheck.export.claims import claim_files
from rbfoundry.recheck.export.models import TEMPLATES, model_files
from rbfoundry.recheck.network import read_plan
from rbfoundry.recheck.reader import Faults, Listed

FORMAT = 1


class OnNetwork(NamedTuple):
    """A network file's text, the fault models, and the nodes' names in a plan's order."""

    network: str
    faults: Sequence[str]
    ranks: Sequence[str]


class Evidence(NamedTuple):
    """What is known of a protocol under one fault model, or of one plan.

    `verdict` is in its JSON form, `words` holds sentences by heading, and `saved` is the ledger's report.
    `portable` holds the files for other implementations, by name.
    """

    text: str
    fault: str
    verdict: Mapping[str, Any]
    words: Mapping[str, Sequence[str]]
    portable: Mapping[str, str]
    saved: object = None
    plan: OnNetwork | None = None


def _with_checksums(files: dict[str, str]) -> dict[str, str]:
    sums = [f"{hashlib.sha256(content.encode()).hexdigest()}  {name}\n" for name, content in files.items()]
    return files | {"SHA256SUMS": "".join(sums)}


def _as_json(**fields: object) -> str:
    return json.dumps({"format": FORMAT, **fields}, indent=2) + "\n"


def _one_claim(evidence: Evidence, seconds: float) -> dict[str, str]:
    text, model = evidence.text, evidence.verdict["model"]
    n, files = model["n"], {"protocol.rbp": text, "verdict.json": _as_json(**evidence.verdict)}
    faults: Faults | Listed
    if plan := evidence.plan:
        faults = read_plan(text, *plan).faults
        files |= {"network.toml": plan.network, "plan.json": _as_json(faults=plan.faults, ranks=plan.ranks)}
    else:
        faults = Faults(model["liars"], model["crashes"], model["uniform"])
    is_failed = evidence.verdict["verdict"] == "failed"
    files |= claim_files(text, n, faults, 0 if is_failed else seconds) | model_files(text, n, faults)
    files |= evidence.portable
    if evidence.saved:
        files["ledger.json"] = _as_json(report=evidence.saved)
    readme = TEMPLATES.get_template("README.md.j2")
    files["README.md"] = readme.render(evidence._asdict(), n=n, files=files, failed=is_failed)
    return _with_checksums(files)


def evidence_files(claims: Sequence[Evidence], seconds: float) -> dict[str, str]:
    """The folder's files by relative path. `seconds` bounds each proof.

    Several claims get a subfolder each. They are of one text under different models, or of the plans of
    different origins on one network. Either all are verified, or all have failed.
    """
    first = claims[0]
    if len(claims) == 1:
        return _one_claim(first, seconds)
    shared, content = ("network.toml", first.plan.network) if first.plan else ("protocol.rbp", first.text)
    folders = dict(
        (one.plan.ranks[0], f"from-{one.plan.ranks[0]}")
        if one.plan
        else (one.fault, one.fault.replace(":", "").replace(",", "-"))
        for one in claims
    )
    fields = {"n": first.verdict["model"]["n"], "of_plans": first.plan, "folders": folders, "shared": shared}
    fields["failed"] = first.verdict["verdict"] == "failed"
    files = {
        "README.md": TEMPLATES.get_template("README-all.md.j2").render(fields),
        "run-sat.sh": TEMPLATES.get_template("run-all.sh.j2").render(fields),
        shared: content,
    }
    for evidence, folder in zip(claims, folders.values(), strict=True):
        files |= {f"{folder}/{name}": text for name, text in _one_claim(evidence, seconds).items()}
    return _with_checksums(files)


def write_folder(folder: Path, files: Mapping[str, str]) -> None:
    """Never replaces a file: on any OSError, what was written is removed. The checksums come last."""
    folder.mkdir(parents=True, exist_ok=True)
    with ExitStack() as undo:
        for subfolder in sorted({parent for name in files for parent in Path(name).parents[:-1]}):
            (folder / subfolder).mkdir()
            undo.callback((folder / subfolder).rmdir)
        for name, content in files.items():
            with (folder / name).open("xb") as file:
                undo.callback((folder / name).unlink)
                file.write(content.encode())
        undo.pop_all()
