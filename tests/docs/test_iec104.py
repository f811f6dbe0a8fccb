"""The example bridge to IEC 60870-5-104, beside real controllers on loopback."""

import json
import os
import runpy
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from rbfoundry.live import Delivery, NodeClient
from testbed.known import DATA
from testbed.ports import reserved_ports

pytestmark = pytest.mark.timeout(180)

EXAMPLE = Path(__file__).parents[2] / "examples/iec104"
SIDE = runpy.run_path(str(EXAMPLE / "controller.py"))
PYTHON = os.environ.get("IEC104_PYTHON")
RBFOUNDRY = [sys.executable, "-m", "rbfoundry"]
FRESH = {"event": "delivery", "origin": "a", "late": False, "expires": 101.0}


@contextmanager
def running(*command, **options):
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def group(tmp_path, monkeypatch):
    """A client for each of four members, whose sockets are in the current folder."""
    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        ports = stack.enter_context(reserved_ports(4))
        members = [f"{name}=127.0.0.1:{port}" for name, port in zip("abcd", ports, strict=True)]
        for words in (
            ["bundle", DATA / "protocols/bracha.rbp", "--n", "4", "--key", "key", "--out", "bundle"],
            ["keys", "epoch", *members, "--foundry", "key.pub", "--bundle", "bundle"],
        ):
            subprocess.run([*RBFOUNDRY, *words, "--fault", "byzantine:1"], check=True)
        nodes = [
            stack.enter_context(running(*RBFOUNDRY, "node", "bundle", "epoch/group.json", *options.split()))
            for name in "abcd"
            for options in [f"--keys epoch/{name}.keys --data {name} --first-start --no-pipes"]
        ]
        clients = {name: NodeClient(f"{name}/socket") for name in "abcd"}
        while not all(map(sees_all_up, clients.values())):
            assert all(node.poll() is None for node in nodes)
            time.sleep(0.1)
        yield clients


def sees_all_up(client):
    with suppress(ConnectionError):
        return set(client.health().members.values()) == {"up"}
    return False


def command(on, name="breaker7"):
    return json.dumps({"command": name, "on": on}).encode()


@pytest.mark.parametrize(
    "change",
    [
        {"origin": "d"},
        {"event": "replayed"},
        {"event": "expired"},
        {"late": True},
        {"expires": None},
        {"expires": 100.0},
    ],
)
def test_only_a_fresh_delivery_from_a_listed_origin_is_carried_out(change):
    assert SIDE["objection"](FRESH, ["a"], 100.0) is None
    assert SIDE["objection"](FRESH | change, ["a"], 100.0)


@pytest.mark.parametrize(
    "text",
    [
        "breaker7=open",
        "[" * 100_000,
        '{"command": "breaker8", "on": true}',
        '{"command": ["breaker7"], "on": true}',
        '{"command": "breaker7", "on": "false"}',
        '{"command": "breaker7", "on": true, "test": true}',
    ],
    ids=lambda text: text[:50],
)
def test_other_payloads_are_no_commands(text):
    assert SIDE["command_in"]({"text": text}, {"breaker7"}) is None


async def test_a_command_that_was_under_way_at_a_crash_is_not_carried_out_again(group):
    await (await SIDE["Controller"].connect("a/socket")).report(point="breaker7.closed", on=True)
    group["a"].send(command(False), urgent=True, expires_in=600)
    objections = []
    for _ in range(2):
        async for event in (await SIDE["Controller"].connect("b/socket")).events("iec104"):
            if SIDE["command_in"](event, {"breaker7"}) == ("breaker7", False):
                objections.append(SIDE["objection"](event, ["a"], time.time()))
                break
    assert objections == [None, "it is replayed"]


@pytest.mark.skipif(not PYTHON, reason="needs IEC104_PYTHON, a Python with examples/iec104/requirements.txt")
def test_commands_go_down_and_indications_come_up(group):
    points = (EXAMPLE / "points.toml").read_text() + 'absent = { address = 201, origins = ["a"] }\n'
    Path("points.toml").write_text(points)
    events = group["c"].follow(after=0)
    reports = (json.loads(one.payload) for one in events if isinstance(one, Delivery) and one.origin == "b")

    def expect_answer_and_position(on):
        assert next(reports) == {"answer": "breaker7", "on": on, "accepted": True}
        assert next(reports) == {"point": "breaker7.closed", "on": on, "quality": []}

    with (
        reserved_ports(1) as (port,),
        running(PYTHON, "-B", EXAMPLE / "outstation.py", port, stdout=subprocess.PIPE) as outstation,
    ):
        assert outstation.stdout.readline() == "listening\n"
        bridge = PYTHON, "-B", EXAMPLE / "bridge.py", "points.toml", "b/socket", "127.0.0.1", port
        with running(*bridge, stderr=subprocess.PIPE) as first:
            assert next(reports) == {"point": "breaker7.closed", "on": False, "quality": []}
            group["d"].send(command(False), urgent=True, expires_in=600)
            assert "may not operate" in first.stderr.readline()
            group["a"].send(command(False), urgent=True)
            assert "no expiry" in first.stderr.readline()
            group["a"].send(command(True, "absent"), urgent=True, expires_in=600)
            assert next(reports) == {"answer": "absent", "on": True, "accepted": False}
            group["a"].send(command(True), urgent=True, expires_in=600)
            expect_answer_and_position(True)
        group["a"].send(command(True), urgent=True, expires_in=1)
        group["a"].send(command(False), urgent=True, expires_in=600)
        time.sleep(1)
        with running(*bridge) as second:
            assert next(reports) == {"point": "breaker7.closed", "on": True, "quality": []}
            expect_answer_and_position(False)
            outstation.kill()
            assert second.wait() == 1
        assert outstation.stdout.read().splitlines() == ["201 ON", "200 ON", "200 OFF"]
