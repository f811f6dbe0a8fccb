"""The manual's links lead somewhere, and its examples do what it says."""

import json
import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import click
import pytest

from rbfoundry.cli.main import cli
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.proof.prove import prove
from testbed.ports import reserved_ports
from tests.docs.pages import ROOT, blocks

PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").rglob("*.md"))]
OTHERS = [ROOT / "CHANGELOG.md", *sorted([*ROOT.glob("journal/**/*.md"), *ROOT.glob("examples/**/*.md")])]


def run_in(folder, script):
    """Runs a page's commands as a new user would, and returns what they printed."""
    (folder / "testbed").symlink_to(ROOT / "testbed")
    env = {name: value for name, value in os.environ.items() if not name.startswith("XDG_")}
    env |= {"HOME": str(folder), "PATH": f"{Path(sys.executable).parent}{os.pathsep}{env['PATH']}"}
    with (folder / "output").open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-eu", "-c", script], cwd=folder, env=env, stdout=output, stderr=output, process_group=0
        )
        try:
            code = shell.wait(300)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    said = (folder / "output").read_text()
    assert code == 0, said
    return said


def outcomes(said):
    return re.findall(r"^(FOUND|VERIFIED|FAILED|confirmed|violated)(?::| \(n=)", said, re.MULTILINE)


def test_from_a_spreadsheet_to_a_running_group(tmp_path):
    script = "\n".join(blocks("getting-started.md", "sh"))
    with reserved_ports(6) as ports:
        for number, port in enumerate(ports, 7601):
            script = script.replace(f":{number}\n", f":{port}\n")
        said = run_in(tmp_path, script)
    assert "byzantine:1 or outage:1@site" in said and "1 no margin" in said
    assert re.findall(r'"event": ?"(\w+)"', said) == ["accepted", "confirmed"] * 2 + ["delivery"] * 2
    events = map(json.loads, (tmp_path / "w1.jsonl").read_text().splitlines())
    assert [event["text"] for event in events] == ["breaker7=open", "breaker7=closed"]
    assert (tmp_path / "report/report.html").exists() and (tmp_path / "change.html").exists()


def test_the_page_for_researchers(tmp_path, monkeypatch, capsys):
    said = run_in(tmp_path, "\n".join(blocks("research.md", "sh")))
    assert outcomes(said) == ["FOUND", "VERIFIED", "FAILED", "violated", "confirmed", "VERIFIED"]
    assert (tmp_path / "evidence/claim.cnf").exists()
    monkeypatch.chdir(tmp_path)
    exec(*blocks("evidence.md", "python"), {})
    assert capsys.readouterr().out.startswith("verified None 90 ")


def test_the_page_on_searching(tmp_path):
    assert outcomes(run_in(tmp_path, *blocks("steering.md", "sh"))) == ["FOUND", "VERIFIED"]
    verdicts = [json.loads(path.read_text()) for path in tmp_path.glob("evidence/*/verdict.json")]
    assert {Model(**verdict["model"]) for verdict in verdicts} == {Model(9, crashes=3), Model(9, liars=2)}
    assert len(list(tmp_path.glob("evidence/*/claim.cnf"))) == 2
    for model in Model(9, crashes=3), Model(9, liars=2):
        assert prove((tmp_path / "found.rbp").read_text(), model).outcome == "verified"


def test_the_page_on_networks(tmp_path):
    said = run_in(tmp_path, "\n".join(blocks("networks.md", "sh")))
    assert outcomes(said) == ["FOUND"] + ["VERIFIED"] * 16
    plain, routed = blocks("networks.md", "toml")
    assert Problem.on_network(plain, ["byzantine:1@vendor"]).n == 5
    assert Problem.on_network(routed, ["crash:1,cut:1"]).n == 6


def test_the_picture_shows_a_verified_plan():
    drawn = subprocess.check_output([sys.executable, ROOT / "scripts/draw-picture.py"], text=True)
    assert drawn == (ROOT / "docs/picture.svg").read_text()


def options_of(command):
    """Those of a command and of its subcommands."""
    names = command.list_commands(None) if hasattr(command, "list_commands") else []
    inner = [command.get_command(None, name) for name in names]
    own = {name for parameter in command.params for name in (*parameter.opts, *parameter.secondary_opts)}
    return own.union({"--help"}, *map(options_of, inner))


@pytest.mark.parametrize("page", sorted((ROOT / "docs").glob("*.md")), ids=lambda page: page.name)
def test_commands_and_options_exist(page):
    """Also of the commands that no test runs, because they name other machines or stand in a sentence."""
    text = page.read_text().replace("\\\n", "")
    for name, rest in re.findall(r"(?:^|\$ |\$\(|`|until )rbfoundry ([a-z-]+)([^`#\n]*)", text, re.MULTILINE):
        command = cli.get_command(click.Context(cli), name)
        if command or "--" in rest:
            assert command, name
            assert set(re.findall(r" (--[a-z0-9-]+)", rest)) <= options_of(command), name + rest


@pytest.mark.parametrize("page", ["language.md", "../README.md"])
def test_the_protocol_shown_is_verified(page):
    [text] = blocks(page, "rbp")
    assert prove(text, Model(16, 2)).outcome == "verified"


@pytest.mark.parametrize("page", PAGES + OTHERS, ids=lambda page: page.name)
def test_links(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in headings]


def test_the_index_lists_every_page():
    index = ROOT / "docs" / "README.md"
    pages = [page.relative_to(index.parent) for page in PAGES[1:] if page != index]
    assert [page for page in pages if f"({page})" not in index.read_text()] == []


def test_the_examples_have_only_loopback_addresses():
    """A rollout dials its inventory's addresses, and any others could be real machines at a reader's site."""
    texts = [path.read_text() for path in (ROOT / "examples").rglob("*.csv")]
    assert set(re.findall(r"(\d+)(?:\.\d+){3}", "\n".join(texts))) == {"127"}
