"""The example bridge to IEC 60870-5-104, beside real controllers on loopback."""

import json
import os
import runpy
import socket
import struct
import subprocess
import sys
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from unittest.mock import AsyncMock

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
POSITION, SWITCH = 100, 200
SPONTANEOUS, INITIALIZED, CONFIRMATION, TERMINATION, INTERROGATED, NEGATIVE = 3, 4, 7, 10, 20, 0x40

needs_library = pytest.mark.skipif(
    not PYTHON, reason="needs IEC104_PYTHON, a Python with examples/iec104/requirements.txt"
)


@contextmanager
def running(*command, **options):
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def nodes():
    """The members' processes, by name."""
    return {}


@pytest.fixture
def group(tmp_path, monkeypatch, nodes):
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
        nodes |= {name: stack.enter_context(node(name, "--first-start")) for name in "abcd"}
        clients = {name: NodeClient(f"{name}/socket") for name in "abcd"}
        while not all(map(sees_all_up, clients.values())):
            assert all(process.poll() is None for process in nodes.values())
            time.sleep(0.1)
        yield clients


def node(name, *options):
    own = f"--keys epoch/{name}.keys --data {name} --no-pipes".split()
    return running(*RBFOUNDRY, "node", "bundle", "epoch/group.json", *own, *options)


def bridge(port, points=EXAMPLE / "points.toml", reader="iec104", **streams):
    words = points, "b/socket", "127.0.0.1", port, "--reader", reader, "--state", "iec104.state"
    return running(PYTHON, "-B", EXAMPLE / "bridge.py", *words, **streams)


def reports_of_b(group):
    events = group["c"].follow(after=0)
    return (json.loads(each.payload) for each in events if isinstance(each, Delivery) and each.origin == "b")


def position(on, *quality):
    return {"point": "breaker7.closed", "on": on, "quality": [*quality]}


def answer(on, accepted, name="breaker7"):
    return {"answer": name, "on": on, "accepted": accepted}


def wait_until_answered():
    """A bridge that is killed before it has noted its answer says again that it does not know."""
    while json.loads(Path("iec104.state").read_text())["command"]:
        time.sleep(0.01)


class Outstation:
    """The test's end of a bridge's connection, in the standard's bytes."""

    def __init__(self, listening):
        self._link, self._sent, self._received = listening.accept()[0], 0, 0
        self._stream = self._link.makefile("rb")
        assert self._stream.read(6) == bytes([0x68, 4, 0x07, 0, 0, 0])
        self._link.sendall(bytes([0x68, 4, 0x0B, 0, 0, 0]))

    def close(self):
        self._stream.close()
        self._link.close()

    def send(self, kind, cause, address, element, originator=0):
        data = struct.pack("<BBBBH", kind, 1, cause, originator, 1) + address.to_bytes(3, "little") + element
        self._link.sendall(
            struct.pack("<BBHH", 0x68, 4 + len(data), 2 * self._sent, 2 * self._received) + data
        )
        self._sent += 1

    def expect(self, kind):
        """Returns the request's last byte."""
        while (frame := self._stream.read(self._stream.read(2)[1]))[0] & 1:
            if frame[0] == 0x43:  # a test frame
                self._link.sendall(bytes([0x68, 4, 0x83, 0, 0, 0]))
        self._received += 1
        self._link.sendall(struct.pack("<BBHH", 0x68, 4, 1, 2 * self._received))
        assert frame[4] == kind
        return frame[-1]

    def indicate(self, on, cause=SPONTANEOUS):
        self.send(1, cause, POSITION, bytes([on]))

    def answer_interrogation(self, *states):
        self.expect(100)
        self.send(100, CONFIRMATION, 0, bytes([20]))
        for on in states:
            self.indicate(on, INTERROGATED)
        self.send(100, TERMINATION, 0, bytes([20]))

    def answer_command(self, on, *causes):
        assert self.expect(45) == on
        for cause in causes:
            self.send(45, cause, SWITCH, bytes([on]))


@contextmanager
def bridged(reports, on=False, **options):
    """A bridge that has broadcast its first interrogation, and its outstation."""
    with (
        socket.create_server(("127.0.0.1", 0)) as listening,
        bridge(listening.getsockname()[1], **options) as process,
        closing(Outstation(listening)) as outstation,
    ):
        outstation.answer_interrogation(on)
        assert reports is None or next(reports) == position(on)
        try:
            yield process, outstation
        finally:
            process.kill()
            process.wait()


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


@needs_library
def test_commands_go_down_and_indications_come_up(group):
    points = (EXAMPLE / "points.toml").read_text() + 'absent = { address = 201, origins = ["a"] }\n'
    Path("points.toml").write_text(points)
    reports = reports_of_b(group)

    def expect_answer_and_position(on):
        assert next(reports) == {"answer": "breaker7", "on": on, "accepted": True}
        assert next(reports) == {"point": "breaker7.closed", "on": on, "quality": []}

    with (
        reserved_ports(1) as (port,),
        running(PYTHON, "-B", EXAMPLE / "outstation.py", port, stdout=subprocess.PIPE) as outstation,
    ):
        assert outstation.stdout.readline() == "listening\n"
        with bridge(port, "points.toml", stderr=subprocess.PIPE) as first:
            assert next(reports) == {"point": "breaker7.closed", "on": False, "quality": []}
            group["d"].send(command(False), urgent=True, expires_in=600)
            assert "may not operate" in first.stderr.readline()
            group["a"].send(command(False), urgent=True)
            assert "no expiry" in first.stderr.readline()
            group["a"].send(command(True, "absent"), urgent=True, expires_in=600)
            assert next(reports) == {"answer": "absent", "on": True, "accepted": False}
            group["a"].send(command(True), urgent=True, expires_in=600)
            expect_answer_and_position(True)
            wait_until_answered()
        group["a"].send(command(True), urgent=True, expires_in=1)
        group["a"].send(command(False), urgent=True, expires_in=600)
        time.sleep(1)
        with bridge(port, "points.toml") as second:
            assert next(reports) == {"point": "breaker7.closed", "on": True, "quality": []}
            expect_answer_and_position(False)
            outstation.kill()
            assert second.wait() == 1
            assert next(reports) == position(False, "not_topical")
        assert outstation.stdout.read().splitlines() == ["201 ON", "200 ON", "200 OFF"]


@needs_library
def test_a_doubtful_position_is_marked_until_an_interrogation_has_brought_it(group):
    with bridged(reports := reports_of_b(group)) as (process, outstation):
        outstation.send(70, INITIALIZED, 0, b"\0")
        assert next(reports) == position(False, "not_topical")
        outstation.expect(100)
        outstation.send(100, CONFIRMATION | NEGATIVE, 0, bytes([20]))
        outstation.answer_interrogation(True)
        assert next(reports) == position(True)
        process.terminate()
        assert next(reports) == position(True, "not_topical")


@needs_library
def test_a_point_that_the_outstation_lacks_is_invalid(group):
    with bridged(reports := reports_of_b(group)):
        pass
    with (
        socket.create_server(("127.0.0.1", 0)) as listening,
        bridge(listening.getsockname()[1]),
        closing(Outstation(listening)) as outstation,
    ):
        outstation.answer_interrogation()
        assert next(reports) == position(False, "invalid", "not_topical")


@needs_library
def test_the_bridge_interrogates_again_when_its_indication_is_outranked(group):
    with bridged(reports := reports_of_b(group)) as (_, outstation):
        group["b"].send(json.dumps(position(True)).encode(), urgent=True)
        outstation.answer_interrogation(False)
        assert [next(reports), next(reports)] == [position(True), position(False)]


async def test_an_indication_that_comes_back_below_an_older_one_is_outranked():
    picture = SIDE["Picture"](AsyncMock(report=AsyncMock(side_effect=["low", "high"])), ["breaker7.closed"])
    event = {"text": json.dumps(position(True))}
    await picture.indicate("breaker7.closed", True, [])
    assert not await picture.is_outranked(event | {"id": "old", "version": "2"})
    assert await picture.is_outranked(event | {"id": "low", "version": "1"})
    await picture.indicate("breaker7.closed", True, [])
    assert not await picture.is_outranked(event | {"id": "high", "version": "3"})


@needs_library
def test_a_message_that_the_library_cannot_decode_is_skipped(group):
    with bridged(reports := reports_of_b(group)) as (_, outstation):
        for kind, size in (126, 13), (120, 6), (2, 4), (104, 2), (135, 1):
            outstation.send(kind, SPONTANEOUS, 900, bytes(size))
        outstation.indicate(True)
        assert next(reports) == position(True)


@needs_library
def test_only_the_bridges_own_commands_are_answered_and_a_late_failure_is_reported(group):
    with bridged(reports := reports_of_b(group)) as (_, outstation):
        outstation.send(45, CONFIRMATION, SWITCH, b"\x01")  # before any command
        outstation.indicate(False)
        assert next(reports) == position(False)
        group["a"].send(command(True), urgent=True, expires_in=600)
        outstation.answer_command(True)
        outstation.send(45, CONFIRMATION, SWITCH, b"\x81")  # a selection
        outstation.send(45, CONFIRMATION, SWITCH, b"\x01", originator=9)
        outstation.indicate(False)
        outstation.send(45, CONFIRMATION, SWITCH, b"\x01")
        outstation.send(45, TERMINATION | NEGATIVE, SWITCH, b"\x01")
        assert [next(reports) for _ in range(3)] == [position(False), answer(True, True), answer(True, False)]


@needs_library
def test_a_command_outlasts_a_restart_of_the_bridges_controller(group, nodes):
    with bridged(reports := reports_of_b(group)) as (process, outstation):
        group["a"].send(command(True), urgent=True, expires_in=600)
        outstation.answer_command(True, CONFIRMATION)
        assert next(reports) == answer(True, True)
        wait_until_answered()
        nodes["b"].terminate()
        assert (nodes["b"].wait(), process.wait()) == (0, 1)
    group["a"].send(command(False), urgent=True, expires_in=600, confirm=True)
    with node("b"):
        while not sees_all_up(group["b"]):
            time.sleep(0.1)
        with bridged(None, True) as (_, outstation):
            outstation.answer_command(False, CONFIRMATION)


@needs_library
@pytest.mark.parametrize("is_position_refused", [False, True])
def test_a_command_that_may_have_been_passed_on_is_reported_and_not_repeated(group, is_position_refused):
    with bridged(reports := reports_of_b(group)) as (_, outstation):
        group["a"].send(command(True), urgent=True, expires_in=600)
        outstation.answer_command(True)
    if is_position_refused:
        Path("iec104.state").write_text('{"position": 7, "command": null}')
    with bridged(None) as (_, outstation):
        group["a"].send(command(False), urgent=True, expires_in=600)
        outstation.answer_command(False, CONFIRMATION)
        answers = (report for report in reports if "answer" in report)
        assert [next(answers), next(answers)] == [answer(True, None), answer(False, True)]


@needs_library
def test_a_command_is_not_answered_again_once_the_controller_refuses_the_position(group):
    with bridged(reports := reports_of_b(group)) as (_, outstation):
        group["a"].send(command(True), urgent=True, expires_in=600)
        outstation.answer_command(True, CONFIRMATION)
        assert next(reports) == answer(True, True)
        wait_until_answered()
    state = Path("iec104.state")
    state.write_text(json.dumps(json.loads(state.read_text()) | {"position": 7}))
    with bridged(None, reader="new") as (_, outstation):  # A new disk knows no reader either.
        group["a"].send(command(False), urgent=True, expires_in=600)
        outstation.answer_command(False, CONFIRMATION)
        assert next(report for report in reports if "answer" in report) == answer(False, True)


def test_two_bridges_cannot_share_a_state(tmp_path):
    SIDE["State"](tmp_path / "state")
    with pytest.raises(SystemExit, match="another bridge"):
        SIDE["State"](tmp_path / "state")


@needs_library
@pytest.mark.parametrize(
    ("right", "slip", "cause"),
    [
        ("= 100", '= "100"', "address of breaker7.closed"),
        ("= 100", "= 100\nother = 100", "different addresses"),
        ("common_address = 1", "", "common_address"),
        ("[indications]", "[indication]", "only common_address"),
        ('["a"]', '"a"', "list of origins"),
    ],
)
def test_a_slip_in_the_points_is_named(tmp_path, right, slip, cause):
    (points := tmp_path / "points.toml").write_text(
        (EXAMPLE / "points.toml").read_text().replace(right, slip)
    )
    with bridge(0, points, stderr=subprocess.PIPE, cwd=tmp_path) as process:
        assert cause in process.stderr.read()
