"""`keys`, `bundle`, `node` and `live` as an operator runs them."""

import json
import signal
import stat
import subprocess
import sys
from contextlib import ExitStack

import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from rbfoundry.live import Group, Keys
from testbed.known import DATA, source
from testbed.ports import reserved_ports

BRACHA = DATA / "protocols/bracha.rbp"
MODEL = ("--n", 4, "--fault", "byzantine:1")
MEMBERS = [f"{name}=127.0.0.1:{7000 + index}" for index, name in enumerate("abcd")]


@pytest.fixture(autouse=True)
def in_tmp_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run(*arguments, code=0):
    result = CliRunner().invoke(cli, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == code, result.output
    return result


def provision(members=MEMBERS):
    run("bundle", BRACHA, *MODEL, "--key", "foundry.key", "--out", "bracha.bundle")
    run("keys", "one", *members, "--fault", "byzantine:1", "--foundry", "foundry.key.pub")


def refusal(protocol, folder="one"):
    return run(
        "node", protocol, f"{folder}/group.json", "--keys", f"{folder}/a.keys", "--data", "a", code=2
    ).output


def test_each_member_has_its_own_key_and_keeps_it(tmp_path):
    provision()
    run("keys", "two", "e=127.0.0.1:7009", "--after", "one/group.json", "--remove", "b")
    first = {name: Keys.load(tmp_path / f"one/{name}.keys").public for name in "abcd"}
    assert len({*first.values(), Keys.load(tmp_path / "two/e.keys").public}) == 5
    assert Keys.load(tmp_path / "two/a.keys").public == first["a"]
    second = Group.load(tmp_path / "two/group.json")
    assert (second.epoch, second.names, second.faults) == (2, list("acde"), ("byzantine:1",))
    for secret in ("one/a.keys", "foundry.key"):
        assert stat.S_IMODE((tmp_path / secret).stat().st_mode) == 0o600


def test_only_a_verified_protocol_is_signed(tmp_path):
    wrong = DATA / "protocols/wrong-single-value.rbp"
    assert "not verified" in run("bundle", wrong, *MODEL, "--key", "k", "--out", "b", code=10).output
    assert "a public key" in run("bundle", BRACHA, *MODEL, "--key", "k.pub", "--out", "b", code=2).output
    assert list(tmp_path.iterdir()) == []


def test_a_node_runs_only_what_is_proven_for_its_group(tmp_path):
    provision()
    assert "violates" in refusal(DATA / "protocols/wrong-single-value.rbp")
    (tmp_path / "flood.rbp").write_text(source("bracha") + "on NOISE from all: relay NOISE to all\n")
    assert "floodable" in refusal("flood.rbp")
    (tmp_path / "changed").write_text((tmp_path / "bracha.bundle").read_text().replace("2*f+1", "f+1"))
    assert "it was changed" in refusal("changed")
    run("bundle", BRACHA, *MODEL, "--key", "other.key", "--out", "other.bundle")
    assert "not signed by" in refusal("other.bundle")
    run("keys", "five", "e=127.0.0.1:7009", "--after", "one/group.json")
    assert "needs n=5 with byzantine:1" in refusal("bracha.bundle", "five")
    run(
        "keys",
        "both",
        "--after",
        "one/group.json",
        "--fault=byzantine:1",
        "--fault=crash:1",
        "--discard",
    )
    assert "needs n=4 with crash:1" in refusal("bracha.bundle", "both")
    assert not (tmp_path / "a").exists()


class Node:
    def __init__(self, stack, name, *options):
        command = ["node", "bracha.bundle", "now/group.json", "--keys", f"now/{name}.keys", "--data", name]
        self.process = subprocess.Popen(
            [sys.executable, "-m", "rbfoundry", *command, "--one-writer", *options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        stack.enter_context(self.process)
        stack.callback(self.process.kill)

    def say(self, data):
        self.process.stdin.write(data)
        self.process.stdin.flush()

    def next(self, kind, **fields):
        for event in map(json.loads, self.process.stdout):
            if event["event"] == kind and fields.items() <= event.items():
                return event
        raise AssertionError(f"the node ended before its {kind} event")


def test_a_group_of_node_processes(tmp_path):
    with reserved_ports(4) as ports, ExitStack() as stack:
        provision([f"{name}=127.0.0.1:{port}" for name, port in zip("abcd", ports, strict=True)])
        (tmp_path / "now").symlink_to("one")
        nodes = {name: Node(stack, name, "--first-start") for name in "abcd"}
        nodes["a"].say("breaker 7 \x1b[2J open é\n".encode() + b"x" * 3_000_000 + b"\n\xff\n")
        assert nodes["a"].next("refused")["line"] == 2
        first = nodes["d"].next("delivery")
        assert (first["origin"], first["text"]) == ("a", "breaker 7 \x1b[2J open é")
        second = nodes["d"].next("delivery")
        assert second["base64"] == "/w=="

        nodes["d"].process.kill()
        nodes["d"].process.wait()
        nodes["b"].say(b"while d is down\n")
        accepted = nodes["b"].next("accepted")
        nodes["d"] = Node(stack, "d", "--after", str(second["position"]))
        assert nodes["d"].next("delivery")["id"] == accepted["id"]

        run("keys", "two", "--after", "one/group.json")
        (tmp_path / "now").unlink()
        (tmp_path / "now").symlink_to("two")
        for node in nodes.values():
            node.process.send_signal(signal.SIGHUP)
        nodes["d"].next("health", epoch=2, faults_left=1)
        nodes["c"].say(b"in epoch 2\n")
        assert nodes["d"].next("delivery")["text"] == "in epoch 2"
        nodes["d"].process.terminate()
        assert nodes["d"].process.wait() == 0
        nodes["c"].process.stdout.close()
        nodes["c"].say(b"nobody reads the answer\n")
        assert nodes["c"].process.wait() == 1


def test_live_prints_its_outcome_and_exits_by_it(tmp_path):
    confirmed = json.loads(run("live", BRACHA, *MODEL, "--json", "--out", "good").stdout)
    assert (confirmed["outcome"], confirmed["messages"]) == ("confirmed", 27)
    assert "not empty" in run("live", BRACHA, *MODEL, "--out", "good", code=2).output

    wrong = DATA / "protocols/wrong-single-value.rbp"
    failed = run("check", wrong, *MODEL, "--json", code=10).stdout
    (tmp_path / "T.json").write_text(failed)
    shown = json.loads(
        run("live", wrong, *MODEL, "--trace", "T.json", "--json", "--out", "bad", code=10).stdout
    )
    assert (shown["outcome"], shown["violation"]) == ("violated", json.loads(failed)["violation"])

    assert "unfinished" in run("live", BRACHA, *MODEL, "--time", 0.001, "--out", "short", code=20).output
    assert (
        "but --n is 7"
        in run("live", wrong, "--n", 7, "--fault", "byzantine:1", "--trace", "T.json", code=2).output
    )
    assert "has no trace" in run("live", wrong, *MODEL, "--trace", "good/report.json", code=2).output
