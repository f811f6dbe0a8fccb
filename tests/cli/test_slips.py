"""Ordinary mistakes at the command line."""

import resource
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.cli import commands
from rbfoundry.cli.asking import finish
from rbfoundry.cli.main import cli
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.storage.folder import format_ledger
from tests.catalog.bench import Bench, evidence

EASY = "--n", 5, "--fault", "crash:1", "--budget", 12, "--first"


def run(*words):
    line = [sys.executable, "-m", "rbfoundry", *map(str, words)]
    return subprocess.run(line, capture_output=True, text=True, check=False)


def test_help_lists_every_command():
    files = Path(commands.__file__).parent.glob("*/[a-z]*.py")
    listed = {line.split()[0] for line in run("--help").stdout.splitlines() if line.startswith("  ")}
    assert {file.stem.replace("_", "-") for file in files} == set(cli.list_commands(None)) <= listed


@pytest.mark.parametrize("name", cli.list_commands(None))
def test_every_listed_command_loads(name):
    assert cli.get_command(None, name).help


@pytest.mark.parametrize("words", [["requests"], ["show", "0" * 8], ["fetch", "a"], ["audit"]])
def test_a_mistyped_folder_is_not_taken_for_an_empty_ledger(tmp_path, words):
    result = run(*words, "--data", tmp_path / "typo")
    assert result.returncode == 2 and "holds no ledger" in result.stderr
    assert not (tmp_path / "typo").exists()


@pytest.mark.parametrize("words", [["requests"], ["search", *EASY]])
def test_no_ledger_is_made_inside_a_replicas_folder(tmp_path, words):
    replica = format_ledger(tmp_path)[0]
    before = sorted(replica.iterdir())
    result = run(*words, "--data", replica)
    assert result.returncode == 2 and "ledger restore" in result.stderr
    assert sorted(replica.iterdir()) == before


def test_search_saves_its_answer_once_and_overwrites_nothing(tmp_path):
    words = "search", *EASY, "--data", tmp_path, "--workers", 1, "--out", tmp_path / "found.rbp"
    assert run(*words).returncode == 0
    saved = (tmp_path / "found.rbp").read_text()
    assert run("check", tmp_path / "found.rbp", *EASY[:4]).returncode == 0
    again = run(*words)
    assert again.returncode == 2 and "exists" in again.stderr
    assert (tmp_path / "found.rbp").read_text() == saved


@pytest.mark.parametrize("name", ["ledger", "fleet"])
def test_help_cuts_no_summary_short(name):
    summaries = run(name, "--help").stdout.partition("Commands")[2].partition("\n\n")[0]
    assert summaries and "..." not in summaries


def test_search_does_not_begin_if_its_answer_has_no_folder_to_go_to(tmp_path):
    ran = run("search", *EASY, "--data", tmp_path / "data", "--out", tmp_path / "missing" / "found.rbp")
    assert ran.returncode == 2 and "no folder" in ran.stderr and not (tmp_path / "data").exists()


def test_an_answer_that_does_not_fit_on_the_disk_leaves_no_file(tmp_path):
    (bench := Bench()).offer(evidence("bracha"))
    bench.submit("r", seconds=0)
    bench.do(c.Cancel("r", api.Engineer("ada")))
    limits, request = resource.getrlimit(resource.RLIMIT_FSIZE), bench.request("r")
    with pytest.raises(InputError, match="cannot create"), ExitStack() as restoring:
        restoring.callback(resource.setrlimit, resource.RLIMIT_FSIZE, limits)
        resource.setrlimit(resource.RLIMIT_FSIZE, (20, limits[1]))
        finish(request, False, tmp_path / "found.rbp")
    assert not list(tmp_path.iterdir())
