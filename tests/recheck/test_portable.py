"""The exported rules and traces, against an interpreter that shares no code with the product."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from testbed.known import DATA, source
from testbed.near_misses import ACKED_RING, COMMITTEE

ROOT = Path(__file__).parents[2]
INTERPRETER = ROOT / "examples/conformance/interpreter.py"
SIGNED = json.loads((DATA / "signed-answers.jsonl").read_text().splitlines()[0])["source"]
PLAN = (ROOT / "examples/plans/pair-8-a1-78-at-12.rbp").read_text()
LIAR = ["--fault", "byzantine:1"]
ON_PAIR = ["--network", DATA / "networks/pair-8.toml", *LIAR]
TWO_TESTS = """protocol two-tests
role lone = 1
role rest = remaining
on broadcast: send A to all
on A from origin: send B to all, send C to next 1 of lone
on A from origin and B from 2 of all: deliver
"""
CASES = {
    "bracha": (source("bracha"), ["--n", 4, *LIAR], 0),
    "imbs-raynal": (source("imbs-raynal"), ["--n", 6, *LIAR], 0),
    "committee": (COMMITTEE, ["--n", 6, *LIAR], 0),
    "ring": (ACKED_RING, ["--n", 5, "--fault", "crash:2,uniform"], 0),
    "signed": (SIGNED, ["--n", 5, *LIAR], 0),
    "plan": (PLAN, ON_PAIR, 0),
    "signed-plan": (SIGNED, ON_PAIR, 0),
    "failing": (TWO_TESTS, ["--n", 4, *LIAR], 10),
}


@pytest.fixture(scope="module")
def folders(tmp_path_factory):
    top = tmp_path_factory.mktemp("exports")
    for name, (text, group, code) in CASES.items():
        (path := top / f"{name}.rbp").write_text(text)
        result = CliRunner().invoke(cli, ["export", *map(str, [path, *group, "--out", top / name])])
        assert result.exit_code == code, result.output
    return top


def described(folder):
    return json.loads((folder / "protocol.json").read_text())


def traces(folder):
    return [json.loads(line) for line in (folder / "traces.jsonl").read_text().splitlines()]


def interpreter(right="", wrong=""):
    text = INTERPRETER.read_text()
    assert not right or text.count(right) == 1
    exec(text.replace(right, wrong), names := {"__name__": "interpreter"})
    return names["differences"]


@pytest.mark.parametrize("name", CASES)
def test_the_interpreter_agrees_without_any_installed_package(folders, name):
    done = subprocess.run([sys.executable, "-I", "-S", INTERPRETER, folders / name], capture_output=True)
    assert done.returncode == 0, done.stderr
    delivering = {one["node"] for one in traces(folders / name) for step in one["steps"] if step["delivers"]}
    assert delivering == set(range(described(folders / name)["model"]["n"]))


@pytest.mark.parametrize(
    ("name", "right", "wrong"),
    [
        ("imbs-raynal", 'rule["do"] == "send" and lock', "lock"),
        ("bracha", 'rule["do"] == "send" and lock != value', "False"),
        (
            "imbs-raynal",
            "self.locks.setdefault(kind, value)",
            'self.locks.setdefault(kind, value) if rule["do"] == "send" else value',
        ),
        ("bracha", "self.locks.setdefault(kind, value)", "self.locks.setdefault(None, value)"),
        ("bracha", '>= test["count"]', '> test["count"]'),
        ("bracha", '>= test["count"]', '>= max(1, test["count"] - 1)'),
        ("bracha", " and x == value", ""),
        ("bracha", 'kind == test["type"] and ', ""),
        (
            "bracha",
            '{who for who in senders if who in test["from"]}',
            '[w for w in senders if w in test["from"]]',
        ),
        ("committee", ' if who in test["from"]', ""),
        ("plan", ' if who in test["from"]', ""),
        ("bracha", "|= not self.has_delivered", "= True"),
        ("bracha", " if (kind, value, to) not in self.sent", ""),
        (
            "imbs-raynal",
            "(kind, value, to) not in self.sent",
            "not {(kind, 0, to), (kind, 1, to)} & self.sent",
        ),
        ("bracha", "if self.signed and forged", "if self.has_delivered"),
        ("signed", "if self.signed and forged", "if False"),
        ("signed-plan", "if self.signed and forged", "if False"),
        ("failing", "return all(", "return any("),
    ],
)
def test_a_planted_error_is_caught(folders, name, right, wrong):
    assert any(interpreter(right, wrong)(described(folders / name), traces(folders / name)))


def slips(rule, n):
    """The rule with one mistake of someone who copies it by hand."""
    for place, test in enumerate(rule["when"] if rule["when"] != "broadcast" else ()):
        edits = [{"count": test["count"] + 1}, {"count": test["count"] - 1}]
        edits += [{"from": sorted({*test["from"]} ^ {rank})} for rank in range(n)]
        for edit in edits:
            yield rule | {"when": [*rule["when"][:place], test | edit, *rule["when"][place + 1 :]]}
    for rank in range(n) if "to" in rule else ():
        yield rule | {"to": sorted({*rule["to"]} ^ {rank})}


@pytest.mark.parametrize("name", ["bracha", "imbs-raynal", "committee", "signed", "plan"])
def test_every_wrong_count_sender_or_receiver_is_caught(folders, name):
    protocol, differences, missed = described(folders / name), interpreter(), []
    every = traces(folders / name)
    for node in protocol["nodes"]:
        own = [trace for trace in every if trace["node"] == node["rank"]]
        for number, rule in enumerate(list(node["rules"])):
            for slip in slips(rule, len(protocol["nodes"])):
                node["rules"][number] = slip
                if not any(differences(protocol, own)):
                    missed.append((node["rank"], rule, slip))
            node["rules"][number] = rule
    assert missed == []


def test_the_rules_are_those_of_the_text(folders):
    everyone = [0, 1, 2, 3]
    assert described(folders / "failing")["nodes"][2]["rules"] == [
        {"when": [{"type": "A", "count": 1, "from": [0]}], "do": "send", "type": "B", "to": everyone},
        {"when": [{"type": "A", "count": 1, "from": [0]}], "do": "send", "type": "C", "to": [1]},
        {
            "when": [{"type": "A", "count": 1, "from": [0]}, {"type": "B", "count": 2, "from": everyone}],
            "do": "deliver",
        },
    ]
    plan = described(folders / "plan")
    assert ",".join(node["name"] for node in plan["nodes"]) == re.search(r"--ranks (\S+)", PLAN)[1]
    assert (plan["model"], plan["signed"]) == ({"n": 8, "faults": ["byzantine:1"]}, False)


def test_the_manual_shows_every_field(folders):
    rules, trace = map(
        json.loads, re.findall(r"```json\n(.*?)```", (ROOT / "docs/evidence.md").read_text(), re.S)
    )
    protocol, exported = described(folders / "bracha"), traces(folders / "bracha")[-1]
    assert rules.keys() == protocol.keys() and rules["nodes"][0].keys() == protocol["nodes"][0].keys()
    assert trace.keys() == exported.keys() and trace["steps"][0].keys() == exported["steps"][0].keys()
