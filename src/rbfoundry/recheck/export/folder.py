"""Assembles an evidence folder and writes it whole or not at all. It does not judge the verdict."""

import hashlib
import json
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

from rbfoundry.recheck.export.claims import claim_files
from rbfoundry.recheck.export.models import TEMPLATES, model_files
from rbfoundry.recheck.reader import Faults

FORMAT = 1


class Evidence(NamedTuple):
    """What is known under one fault model.

    `verdict` is in its JSON form, `words` holds sentences by heading, and `saved` is the ledger's report.
    """

    fault: str
    verdict: Mapping[str, Any]
    words: Mapping[str, Sequence[str]]
    saved: object = None


def _with_checksums(files: dict[str, str]) -> dict[str, str]:
    sums = [f"{hashlib.sha256(content.encode()).hexdigest()}  {name}\n" for name, content in files.items()]
    return files | {"SHA256SUMS": "".join(sums)}


def _one_model(text: str, evidence: Evidence, seconds: float) -> dict[str, str]:
    model = evidence.verdict["model"]
    n, faults = model["n"], Faults(model["liars"], model["crashes"], model["uniform"])
    files = {
        "protocol.rbp": text,
        "verdict.json": json.dumps({"format": FORMAT, **evidence.verdict}, indent=2) + "\n",
        **claim_files(text, n, faults, seconds),
        **model_files(text, n, faults),
    }
    if evidence.saved:
        files["ledger.json"] = json.dumps({"format": FORMAT, "report": evidence.saved}, indent=2) + "\n"
    files["README.md"] = TEMPLATES.get_template("README.md.j2").render(evidence._asdict(), n=n, files=files)
    return _with_checksums(files)


def evidence_files(text: str, models: Sequence[Evidence], seconds: float) -> dict[str, str]:
    """The folder's files by relative path. Several models get a subfolder each. `seconds` bounds a proof."""
    if len(models) == 1:
        return _one_model(text, models[0], seconds)
    folders = {evidence.fault: evidence.fault.replace(":", "").replace(",", "-") for evidence in models}
    n = models[0].verdict["model"]["n"]
    files = {
        "README.md": TEMPLATES.get_template("README-all.md.j2").render(n=n, folders=folders),
        "run-sat.sh": TEMPLATES.get_template("run-all.sh.j2").render(folders=folders),
        "protocol.rbp": text,
    }
    for evidence in models:
        for name, content in _one_model(text, evidence, seconds).items():
            files[f"{folders[evidence.fault]}/{name}"] = content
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
