"""The manual's links lead somewhere, and its examples do what it says."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.proof.prove import prove

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").rglob("*.md"))]
JOURNAL = sorted((ROOT / "journal").rglob("*.md"))


def blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)


def test_getting_started(tmp_path):
    (tmp_path / "testbed").symlink_to(ROOT / "testbed")
    env = {name: value for name, value in os.environ.items() if not name.startswith("XDG_")}
    env |= {"HOME": str(tmp_path), "PATH": f"{Path(sys.executable).parent}{os.pathsep}{env['PATH']}"}
    script = "\n".join(blocks("getting-started.md", "sh"))
    run = subprocess.run(["bash", "-eu", "-c", script], cwd=tmp_path, env=env, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    outcomes = re.findall(r"^(FOUND|VERIFIED|FAILED|confirmed|violated)\b", run.stdout, re.MULTILINE)
    assert outcomes == ["FOUND", "FOUND", "VERIFIED", "confirmed", "VERIFIED", "FAILED", "violated"]
    assert len(list((tmp_path / "evidence").glob("*/claim.cnf"))) == 2


def test_the_page_on_networks(tmp_path):
    (tmp_path / "testbed").symlink_to(ROOT / "testbed")
    env = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    script = "\n".join(block for block in blocks("networks.md", "sh") if block.startswith("rbfoundry check"))
    run = subprocess.run(["bash", "-eu", "-c", script], cwd=tmp_path, env=env, capture_output=True, text=True)
    assert run.returncode == 0 and run.stdout.count("VERIFIED") == 16, run.stdout + run.stderr
    assert Problem.on_network(blocks("networks.md", "toml")[0], ["byzantine:1@vendor"]).n == 5


@pytest.mark.parametrize("page", ["language.md", "../README.md"])
def test_the_protocol_shown_is_verified(page):
    [text] = blocks(page, "rbp")
    assert prove(text, Model(16, 2)).outcome == "verified"


@pytest.mark.parametrize("page", PAGES + JOURNAL, ids=lambda page: page.name)
def test_links(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in headings]


def test_the_readme_lists_every_page():
    readme = PAGES[0].read_text()
    assert [page.name for page in PAGES[1:] if f"({page.relative_to(ROOT)})" not in readme] == []


def test_the_examples_have_only_loopback_addresses():
    """A rollout dials its inventory's addresses, and any others could be real machines at a reader's site."""
    texts = [path.read_text() for path in (ROOT / "examples").rglob("*.csv")]
    assert set(re.findall(r"(\d+)(?:\.\d+){3}", "\n".join(texts))) == {"127"}
