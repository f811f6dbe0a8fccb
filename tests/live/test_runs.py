"""Live runs confirm right protocols, and catch wrong protocols and a wrong runtime."""

import asyncio
import json
import os
import socket
import time
from functools import partial
from types import SimpleNamespace

import psutil
import pytest

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.trace import Trace
from rbfoundry.language.parse import parse
from rbfoundry.live import LocalHost, hints, prune_runs, run_live, run_live_async
from rbfoundry.live.remote import RemoteHost, serve_host
from rbfoundry.system import timeouts
from testbed.known import source
from tests.live.cases import SUBTLE
from tests.live.planted import plant

WRONG = [
    ("wrong-echo-quorum", 5, "byzantine:1"),
    ("wrong-init-from-anyone", 4, "byzantine:1"),
    ("wrong-one-witness", 6, "byzantine:1"),
    ("wrong-single-value", 4, "byzantine:1"),
    ("eager", 4, "crash:1,uniform"),
    ("majority-ack", 4, "crash:2"),
    ("bracha", 4, "byzantine:1,crash:1"),
]


@pytest.mark.parametrize(
    ("name", "n", "fault", "seed"),
    [
        ("bracha", 7, "byzantine:2", 0),
        ("imbs-raynal", 6, "byzantine:1", 1),
        ("bracha", 7, "byzantine:1,crash:1,uniform", 2),
        ("ring", 16, "crash:3", 3),
        ("majority-ack", 5, "crash:2,uniform", 4),
        ("eager", 2, "crash:1", 1),
        ("eager", 1, "crash:0", 0),
    ],
)
def test_a_verified_protocol_is_confirmed(tmp_path, name, n, fault, seed):
    result = run_live(source(name), Model.parse(n, fault), seed=seed, folder=tmp_path)
    assert result.outcome == "confirmed", result.summary()
    assert result.messages == result.expected_messages
    assert result.deliveries > 0
    assert result.placements_covered == result.placements > 0
    assert {"change of epoch", "flood", *(["fork"] if "byzantine" in fault else [])} <= set(result.faults)
    assert json.loads((tmp_path / "report.json").read_text()) == result.to_json()
    assert len(list(tmp_path.glob("node-*.jsonl"))) == n
    assert not (tmp_path / "nodes").exists()


@pytest.mark.parametrize(("name", "n", "fault"), WRONG)
def test_a_wrong_protocol_is_caught_through_its_trace(tmp_path, name, n, fault):
    model = Model.parse(n, fault)
    verdict = check(parse(source(name), model), model)
    result = run_live(source(name), model, folder=tmp_path, trace=verdict.trace)
    assert result.outcome == "violated"
    assert verdict.violation in {finding.violation for finding in result.findings}


@pytest.mark.parametrize(("name", "n", "fault"), WRONG)
def test_a_wrong_protocol_is_caught_unaided(tmp_path, name, n, fault):
    assert run_live(source(name), Model.parse(n, fault), folder=tmp_path, blind=True).outcome == "violated"


@pytest.mark.parametrize(
    ("name", "n", "fault"),
    [("wrong-echo-quorum", 10, "byzantine:2"), ("wrong-one-witness", 11, "byzantine:2")],
)
def test_the_drills_catch_an_exact_threshold_the_same_way_every_time(tmp_path, name, n, fault):
    model = Model.parse(n, fault)
    first, second = (run_live(source(name), model, folder=tmp_path / run, blind=True) for run in "ab")
    assert first.findings == second.findings
    assert first.reason.startswith("in drill")


@pytest.mark.parametrize("first_look", [hints.FIRST_LOOK_STATES, 0])
def test_a_plain_run_catches_what_the_blind_attacks_miss(tmp_path, monkeypatch, first_look):
    monkeypatch.setattr(hints, "FIRST_LOOK_STATES", first_look)
    result = run_live(SUBTLE, Model.parse(9, "byzantine:1"), folder=tmp_path)
    assert (result.outcome, result.checked, result.faults) == ("violated", "failed", ["steering"])


@pytest.mark.parametrize(
    ("second_opinion", "outcome"),
    [("failed", "unfinished"), ("verified", "confirmed"), ("inconclusive", "unfinished")],
)
def test_with_no_trace_the_rechecker_can_only_withhold_confirmed(
    tmp_path, monkeypatch, second_opinion, outcome
):
    monkeypatch.setattr(hints, "check", lambda *question, **_: check(*question, max_states=0))
    monkeypatch.setattr("rbfoundry.recheck.recheck", lambda *_: SimpleNamespace(outcome=second_opinion))
    result = run_live(source("eager"), Model.parse(3, "crash:1"), folder=tmp_path)
    assert (result.outcome, result.checked) == (outcome, second_opinion)


async def test_cancelling_a_run_stops_its_check(tmp_path, monkeypatch):
    monkeypatch.setattr(hints, "check", partial(check, reduce=Reduction.ORDER))
    monkeypatch.setattr(hints, "FIRST_LOOK_STATES", None)
    run = run_live_async(source("bracha"), Model.parse(19, "byzantine:2"), folder=tmp_path, seconds=80_000)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(run, 0.2)
    await asyncio.wait_for(asyncio.get_running_loop().shutdown_default_executor(), 20)


def test_a_violation_outlives_a_folder_that_cannot_be_written(tmp_path):
    (tmp_path / "protocol.rbp").mkdir()
    result = run_live("protocol nothing", Model.parse(2, "crash:1"), folder=tmp_path)
    assert result.outcome == "violated"
    assert "could not be saved" in result.summary()
    with pytest.raises(IsADirectoryError):
        run_live(source("eager"), Model.parse(2, "crash:1"), folder=tmp_path)


def test_old_runs_are_pruned_by_outcome_and_a_running_one_is_left(tmp_path):
    outcomes = ["abandoned", "violated", "confirmed", "confirmed", "running", "confirmed", "unfinished"]
    for age, outcome in enumerate(outcomes):
        (folder := tmp_path / f"{age}-{outcome}").mkdir()
        if outcome not in ("abandoned", "running"):
            (folder / "report.json").write_text(json.dumps({"outcome": outcome}))
        os.utime(folder, (0, time.time() - 100 + age if age else 0))
    prune_runs(tmp_path, keep=2)
    assert sorted(path.name[0] for path in tmp_path.iterdir()) == list("13456")


def test_a_protocol_that_does_nothing_is_not_confirmed_even_if_every_node_may_fail(tmp_path):
    result = run_live("protocol nothing", Model.parse(4, "crash:4"), folder=tmp_path, blind=True)
    assert (result.outcome, result.violation) == ("violated", "validity")


def test_a_trace_that_shows_nothing_is_refused(tmp_path):
    with pytest.raises(InputError, match="shows no violation"):
        run_live(source("bracha"), Model.parse(4, "byzantine:1"), folder=tmp_path, trace=Trace((), (), ()))


def test_a_trace_of_another_protocol_is_refused(tmp_path):
    model = Model.parse(4, "byzantine:1")
    verdict = check(parse(source("wrong-init-from-anyone"), model), model)
    with pytest.raises(InputError, match="may not send"):
        run_live(source("bracha"), model, folder=tmp_path, trace=verdict.trace)


# Each is run in the process that forks the nodes, before it serves.
BUGS = {
    "counts a sender twice": (
        {"integrity", "consistency", "totality"},
        """
from rbfoundry.core.step import Node
def receive(self, sender, kind, value):
    heard = self.received.get((kind, value), 0)
    self.received[kind, value] = heard | (~heard & heard + 1 if heard >> sender & 1 else 1 << sender)
    return True
Node.receive = receive
""",
    ),
    "takes a first vote for the origin's": (
        {"integrity", "validity"},  # A node that echoes the liar's value no longer echoes the origin's.
        """
from rbfoundry.core.step import Node
honest = Node.receive
Node.receive = lambda self, sender, kind, value: honest(self, kind and sender, kind, value)
""",
    ),
    "goes quiet after delivery": (
        {"validity", "totality", "cost"},
        """
from rbfoundry.core.step import Node
honest = Node.run
Node.run = lambda self, *step: ([], False) if self.delivered is not None else honest(self, *step)
""",
    ),
    "delivers a repeat": (
        {"duplicate"},
        """
from rbfoundry.controller.streams.reading.log import Log
honest = Log.add_batch
def add_batch(self, place, *rest):
    if place.stream[3] == 2:  # of the second epoch
        honest(self, place, *rest)
    return honest(self, place, *rest)
Log.add_batch = add_batch
""",
    ),
    "gives the payloads of a slot one id": (
        {"consistency", "duplicate"},
        """
from rbfoundry.controller.streams import history
history.line_id = lambda digest, index: digest.hex()
""",
    ),
    "gives a broadcast a version of its own": (
        {"consistency"},
        """
import os
from rbfoundry.controller.streams import history
honest = history.version
history.version = lambda *place: f"{honest(*place)}{os.getpid()}"
""",
    ),
    "swaps two alarms": (
        {"order"},
        """
from rbfoundry.controller.streams.reading.readers import Reader
from msgspec.structs import replace
honest = Reader.read
def read(self):
    events = honest(self)
    return [replace(one, position=other.position) for one, other in zip(events[::-1], events)]
Reader.read = read
""",
    ),
    "never catches up": (
        {"catch-up"},
        """
from rbfoundry.controller.streams import rules, wire
honest = rules.Rules.dispatch
def dispatch(self, link, message):
    if self._setup.disk is None or not isinstance(message, wire.Piece):
        honest(self, link, message)
rules.Rules.dispatch = dispatch
""",
    ),
    "cannot broadcast in a new epoch": (
        {"validity"},
        """
from rbfoundry.controller.streams.signing import Signing
honest = Signing._sign
Signing._sign = lambda self, *lane: self._context.entered.number == 1 and honest(self, *lane)
""",
    ),
    "passes on nothing of an earlier epoch": (
        {"totality", "validity", "catch-up"},
        """
from rbfoundry.controller.streams.bodies.serving import Serving
honest = Serving.on_pull
def on_pull(self, link, row, pull):
    if row.stream.epoch == self._context.entered.number:
        honest(self, link, row, pull)
Serving.on_pull = on_pull
""",
    ),
    "sends a message too many": (
        {"cost"},
        """
from rbfoundry.controller.streams.votes.voting import Voting
honest = Voting.cast
Voting.cast = lambda self, *step: honest(self, *step[:-1], step[-1] | 1)
""",
    ),
}


@pytest.mark.parametrize("bug", BUGS)
def test_the_audit_catches_a_runtime_that(tmp_path, monkeypatch, bug):
    expected, code = BUGS[bug]
    plant(monkeypatch, code)
    names = ["arx-4f"] if bug == "sends a message too many" else ["bracha"]  # Bracha's all go to all already
    for name in names + ["arx-4f"] * (bug == "goes quiet after delivery"):
        result = run_live(source(name), Model.parse(4, "byzantine:1"), folder=tmp_path, blind=True)
        assert result.outcome == "violated"
        assert result.violation in expected


@pytest.mark.parametrize(
    ("code", "seconds", "reason"),
    [
        (
            "from rbfoundry.controller.streams.starting.recovering import Recovering\n"
            "Recovering.advance = lambda *_: False\n",
            120,
            "still had work to do",
        ),
        (
            "from rbfoundry.controller.links import Links\nLinks.send = lambda *_: None\n",
            2,
            "not quiet after 2 seconds",
        ),
        (
            "from rbfoundry.controller.streams.vouching import Vouching\nVouching._deliver = None\n",
            120,
            "stopped on an error",
        ),
        ("raise SystemExit\n", 120, "node"),
    ],
)
def test_a_run_that_does_not_finish_is_not_confirmed(tmp_path, monkeypatch, code, seconds, reason):
    plant(monkeypatch, code)
    before = set(psutil.Process().children(recursive=True))
    result = run_live(source("bracha"), Model.parse(4, "byzantine:1"), folder=tmp_path, seconds=seconds)
    assert (result.outcome, result.violation) == ("unfinished", None)
    assert reason in result.reason
    assert set(psutil.Process().children(recursive=True)) <= before


def test_a_node_whose_folder_is_gone_ends_without_a_word(tmp_path, monkeypatch, capfd):
    code = f"import os, shutil; os.register_at_fork(before=lambda: shutil.rmtree('{tmp_path}/nodes'))\n"
    plant(monkeypatch, code)
    assert run_live(source("eager"), Model.parse(1, "crash:0"), folder=tmp_path).outcome == "unfinished"
    assert capfd.readouterr().err == ""


class FailingHost(LocalHost):
    """Loses power just before the first request that `strikes` picks, and is back for that request."""

    def __init__(self, folder, strikes):
        super().__init__(folder)
        self.strikes, self.struck = strikes, False

    async def call(self, request):
        if not self.struck and self.strikes(request):
            self.struck = True
            for node in list(self._nodes.values()):
                await self._kill(node)
                (node.folder / "log.jsonl").write_bytes(b"")
        return await super().call(request)


@pytest.mark.parametrize("order", [b"Drills", b"Phase", b"EndDrills", b"ReadLog", b"Attack", b"Straddle"])
async def test_a_faulty_nodes_machine_may_be_lost_at_any_point(tmp_path, order):
    sound, failing = LocalHost(tmp_path / "a"), FailingHost(tmp_path / "b", lambda request: order in request)
    options = {"hosts": [sound, sound, sound, failing, sound], "faulty": [3], "blind": True}
    result = await run_live_async(source("bracha"), Model.parse(5, "byzantine:1"), folder=tmp_path, **options)
    await sound.close()
    await failing.close()
    assert result.outcome == "confirmed", result.summary()
    assert failing.struck
    assert result.drills > 0
    assert result.placements_covered == result.placements
    assert result.messages == result.expected_messages


KILL_IN_THE_DRILLS = """
import os, pathlib
from rbfoundry.live.machine import DisturbedMachine
honest, deaths = DisturbedMachine.enter_phase, pathlib.Path({deaths!r})
def enter_phase(self, number):
    if self._me == 3 and len(deaths.read_text()) < {times}:
        deaths.write_text(deaths.read_text() + "x")
        {death}
    honest(self, number)
DisturbedMachine.enter_phase = enter_phase
"""


@pytest.mark.parametrize(
    ("name", "times", "death", "outcome", "reason"),
    [
        ("bracha", 1, "os.kill(os.getpid(), 9)", "confirmed", "passed the audit"),
        ("wrong-echo-quorum", 1, "os.kill(os.getpid(), 9)", "violated", "in drill"),
        ("bracha", 99, "os.kill(os.getpid(), 9)", "unfinished", "node 3 was lost before it had played"),
        ("bracha", 1, "raise KeyError", "unfinished", "node 3 stopped on an error"),
    ],
)
def test_a_faulty_node_that_dies_in_the_drills_does_not_excuse_them(
    tmp_path, monkeypatch, name, times, death, outcome, reason
):
    (deaths := tmp_path / "deaths").touch()
    plant(monkeypatch, KILL_IN_THE_DRILLS.format(deaths=str(deaths), times=times, death=death))
    result = run_live(source(name), Model.parse(5, "byzantine:1"), folder=tmp_path, faulty=[3], blind=True)
    assert result.outcome == outcome, result.summary()
    assert reason in result.reason
    assert deaths.read_text()
    assert result.placements_covered == (0 if outcome == "unfinished" else result.placements)


async def test_nodes_run_on_other_hosts_for_callers_with_the_key(tmp_path):
    key, model = bytes(32), Model.parse(7, "byzantine:1,crash:1")
    locals_ = [LocalHost(tmp_path / f"host-{number}") for number in range(3)]
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in locals_]
    servers = [serve_host(host, listening, key) for host, listening in zip(locals_, sockets, strict=True)]
    addresses = [f"127.0.0.1:{listening.getsockname()[1]}" for listening in sockets]
    hosts, intruder = [RemoteHost(address, key) for address in addresses], RemoteHost(addresses[0], b"x" * 32)
    runs = (
        run_live_async(source("bracha"), model, seed=k, folder=tmp_path / str(k), hosts=hosts) for k in (1, 2)
    )
    results = await asyncio.gather(*runs)
    refused = await run_live_async(source("bracha"), model, folder=tmp_path / "x", hosts=[intruder])
    for host, server, local in zip(hosts, servers, locals_, strict=True):
        host.close()
        server.close()
        await local.close()
    assert [(result.outcome, result.hosts) for result in results] == [("confirmed", 3)] * 2
    assert refused.outcome == "unfinished"
    assert "cannot be reached" in refused.reason


async def test_a_crowd_without_the_key_pushes_out_itself_and_not_a_run(tmp_path, monkeypatch):
    monkeypatch.setattr(timeouts, "SIGN_IN", 3600)
    local, listening = LocalHost(tmp_path / "host"), socket.create_server(("127.0.0.1", 0))
    server, (name, port) = serve_host(local, listening, bytes(32)), listening.getsockname()
    server.anonymous.most = 4
    host = RemoteHost(f"{name}:{port}", bytes(32))
    await host.call(b"")
    channel = host._channel
    crowd = [await asyncio.open_connection(name, port) for _ in range(12)]
    assert [await reader.read() for reader, _ in crowd[:8]] == [b""] * 8
    result = await run_live_async(source("bracha"), Model(4, 1), folder=tmp_path / "run", hosts=[host])
    assert result.outcome == "confirmed"
    assert host._channel is channel
    for closing in (host, server, *(writer for _, writer in crowd)):
        closing.close()
    await local.close()
