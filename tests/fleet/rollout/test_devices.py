"""What an operator is told about single controllers and groups."""
# ruff: noqa: F811

import os
import subprocess
from pathlib import Path

import pytest

from tests.fleet.desk import HEADER, certificate, desk, edit  # noqa: F401


def test_an_apply_says_what_to_do_on_each_device(desk):
    desk.propose()
    assert desk.apply("--json")["devices"]["North"] == dict.fromkeys(["n1", "n2", "n3", "n4"], "start")
    edit("fleet.csv", "North,n4,1 crash,30,127.9.1.4", "North,n5,1 crash,30,127.9.1.5")
    desk.propose("--new-key", "Moor", "a")
    said = desk.apply()
    for line in ("North let it stop n4", "North reload n1, n2, n3", "North start n5", "Moor restart a "):
        assert line in said + " "
    edit("fleet.csv", "127.9.1.2", "127.9.1.9")
    steps = {"n1": "reload", "n2": "restart", "n3": "reload", "n5": "reload"}
    assert desk.run("fleet", "fleet.csv", "--rollout", "out", "--offline", "--json")["devices"] == {
        "North": steps
    }


def test_status_asks_only_the_groups_that_are_named(desk):
    desk.roll()
    status = desk.run("fleet", "status", "out", "--group", "Moor", "--time", "0.1", "--json", code=20)
    assert ([one["name"] for one in status["groups"]], status["controllers"]) == (["moor"], 6)
    assert "no group 'Fell'" in desk.run("fleet", "status", "out", "--group", "Fell", code=2)


def test_a_dry_run_prints_an_open_question_once(desk):
    header, *rows = Path("fleet.csv").read_text().splitlines()
    Path("fleet.csv").write_text(
        "\n".join([f"{header},Remarks", *(f"{row},Key at gatehouse" for row in rows)])
    )
    said = desk.run("fleet", "fleet.csv", "--dry-run")
    assert (said.count("Key at gatehouse"), said.count("see the open questions")) == (1, 2)


def with_options(**cells):
    _, *rows = Path("fleet.csv").read_text().splitlines()
    rows = [f"{','.join(row.split(',')[:6])},{cells.get(row.split(',')[1], '-')}" for row in rows]
    Path("fleet.csv").write_text("\n".join([f"{HEADER},Node options", *rows, ""]))


def started_with(home):
    """The arguments that the script gives `node`, after its files and folders."""
    (fake := Path("rbfoundry")).write_text('#!/bin/sh\nprintf "%s\\n" "$@"\n')
    fake.chmod(0o755)
    path = {"PATH": f"{Path.cwd()}:{os.defpath}"}
    return subprocess.run(
        [Path(home, "start")], env=path, capture_output=True, text=True
    ).stdout.splitlines()[7:]


def test_node_options_reach_the_script_and_the_certificate(desk):
    desk.roll()
    with_options()
    assert desk.roll()["North"]["state"] == "unchanged"
    with_options(n1="urgent it's $HOT; --expire P=Q=5", n2="prefix set:; prefix ALARM")
    assert "its node options have changed" in desk.run(
        "fleet", "dossier", "fleet.csv", "--rollout", "out", code=20
    )
    assert [one["protocol"] for one in desk.propose().values()] == ["kept", None]
    assert desk.apply("--json")["devices"] == {
        "North": {"n1": "restart"} | dict.fromkeys(["n2", "n3", "n4"], "reload")
    }
    assert started_with("out/north/epoch-2/n1") == ["--expire=P=Q=5", "--urgent=it's $HOT"]
    assert started_with("out/north/epoch-2/n2") == []
    assert [one.prefixes for one in certificate("north").members] == [None, (b"ALARM", b"set:"), None, None]
    assert desk.propose()["North"]["state"] == "unchanged"
    with_options()
    assert "node options were edited" in desk.apply(code=10)
    desk.change()
    assert {one.prefixes for one in certificate("north").members} == {None}


@pytest.mark.parametrize(
    "cell",
    [
        "",
        "urgent",
        "data /tmp",
        "expire P",
        "expire P=-1",
        "metrics 127.0.0.1:9",
        "urgent A; urgent B",
        "urgent A expire P=5",
        "urgent A Expire P=5",
        "expire P=5 T=5",
        '"expire P=5,T=5"',
        "--urgent A --prefix set:",
        "urgent A|prefix set:",
        '"prefix set:, alarm:"',
        '"urgent A,expire P=5"',
    ],
)
def test_bad_node_options_block_their_group(desk, cell):
    with_options(n3=cell)
    steps = desk.roll(code=20)
    assert (steps["North"]["state"], steps["Moor"]["state"]) == ("blocked", "new")
    assert "row 4, column G" in steps["North"]["why"]
