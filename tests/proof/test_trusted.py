"""One list of trusted code gives both the build's name and the table in the docs."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import rbfoundry
from rbfoundry.check import build_id
from rbfoundry.check.identity import trusted_files

PACKAGE = Path(rbfoundry.__file__).parent
PARTS = json.loads((PACKAGE / "proof/trusted.json").read_text())


def test_the_docs_show_the_list():
    rows = [
        f"| {part['for']} | {', '.join(f'`{name}`' for name in part['files'])} | `{part['build']}-` |\n"
        for part in PARTS
    ]
    assert (
        f"|---|---|---|\n{''.join(rows)}\n"
        in (Path(__file__).parents[2] / "docs/internals/checker.md").read_text()
    )


def test_every_entry_names_a_file():
    assert all(list(PACKAGE.glob(pattern)) for part in PARTS for pattern in part["files"])


def test_trusted_code_takes_no_meaning_from_outside_the_list():
    """It may use the transport and the system's plumbing, whose losses the accounts would show."""
    files = trusted_files()
    for path in (path for path in files if path.suffix == ".py"):
        for module in re.findall(r"(?:from|import) rbfoundry\.(language\.\w+)", path.read_text()):
            assert PACKAGE / f"{module.replace('.', '/')}.py" in files, (path, module)


@pytest.mark.parametrize(
    ("name", "trusted"),
    [
        ("shard/director.py", True),
        ("worker/shards/host.py", True),
        ("proof/agreement.py", True),
        ("core/step.py", True),
        ("language/lint.py", False),
    ],
)
def test_a_change_to_trusted_code_is_another_build(tmp_path, name, trusted):
    copy = shutil.copytree(PACKAGE, tmp_path / "rbfoundry", ignore=shutil.ignore_patterns("__pycache__"))
    with (copy / name).open("a") as file:
        file.write("# changed\n")
    command = [sys.executable, "-c", "from rbfoundry.check import build_id; print(build_id())"]
    assert (subprocess.check_output(command, cwd=tmp_path, text=True).strip() != build_id()) == trusted
