"""One real run of a group of controllers, and then the judge on that history with one thing made wrong."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from testbed.chaos import history as h
from testbed.chaos.controllers.program import Program
from testbed.chaos.controllers.trial import _Striker
from testbed.chaos.judge import judge
from testbed.chaos.judge.findings import Finding
from testbed.chaos.processes import NotRecovering
from testbed.ports import reserved_ports
from tests.chaos.plants import REFUSED_STREAMS
from tests.chaos.runs import breaches, planted, rbfoundry_command

pytestmark = pytest.mark.slow

BRACHA = Path(__file__).parents[2] / "testbed" / "data" / "protocols" / "bracha.rbp"


@pytest.mark.longest(2)
def test_every_promise_holds_and_the_judge_would_see_each_broken(tmp_path: Path) -> None:
    done = rbfoundry_command(
        "chaos",
        "controllers",
        BRACHA,
        "--n",
        4,
        "--fault",
        "byzantine:1",
        "--rate",
        100,
        "--folder",
        tmp_path,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    history = h.History.read([tmp_path / "history.jsonl"])
    events, outputs = list(history.events), history.of(h.NodeOutput)
    (liar,) = {start.node for start in history.of(h.NodeStarted) if start.lies}
    got = [one for one in outputs if one.printed["event"] == "delivery" and one.node != liar]
    deliveries = [one for one in got if one.printed["origin"] != liar]
    last = deliveries[-1]
    printed, text = last.printed, last.printed["text"]
    earlier = [d for d in deliveries if d.node == last.node and d.printed["origin"] == printed["origin"]][-2]

    def judged(promise: int, changed: list[h.Event]) -> str:
        return breaches(judge(h.History(changed)), promise)

    without = [event for event in events if event is not last]
    assert f"{text} was accepted, and never reached {last.node}" in judged(1, without)
    assert f"{text} was delivered, and never reached {last.node}" in judged(2, without)
    assert "never sent it" in judged(3, [*events, h.NodeOutput(last.node, printed | {"text": "open/1"})])
    assert f"delivered {text} again" in judged(4, [*events, last])
    assert "out of order" in judged(5, [*(event for event in events if event is not earlier), earlier])
    missed = {"event": "missed", "origin": printed["origin"], "count": 1}
    assert "missed" in judged(6, [*events, h.NodeOutput(last.node, missed)])
    assert f"{text} was confirmed, and never reached {last.node}" in judged(7, without)
    silent = {"event": "health", "members": {}, "epoch": 1, "faults_left": -1, "warnings": []}
    assert "no warning" in judged(8, [*events, h.NodeOutput(last.node, silent)])
    warned = [h.NodeOutput(last.node, missed), h.NodeOutput(last.node, silent | {"faults_left": 1})]
    assert "after it had missed" in judged(8, [*events, *warned])
    lie = next(one for one in got if one.printed["text"].startswith("breaker"))
    only_here = lie.printed | {"id": "!new", "text": f"{lie.printed['text']}?", "version": "z"}
    # A liar that withholds old batches can make every member report a miss, which would excuse one line.
    unexcused = [e for e in events if not (isinstance(e, h.NodeOutput) and e.printed["event"] == "missed")]
    split = [*unexcused, h.NodeOutput(lie.node, only_here)]
    assert "of the liars' broadcasts, such as !new" in judged(9, split)
    assert "two payloads" in judged(9, [*events, h.NodeOutput(lie.node, lie.printed | {"text": "other"})])
    assert "or versions" in judged(9, [*events, h.NodeOutput(lie.node, lie.printed | {"version": "z"})])
    assert "again" in judged(9, [*events, lie])
    assert f"{lie.node!r}: {only_here['text'].partition('=')[2]!r}" in judged(10, split)
    assert judge(h.History(events[:-1])).outcome == "untested"
    early = next(one for one in deliveries if one.node == "node-4")  # which is removed
    gap = [event for event in events if getattr(event, "node", "") != early.node or not has(event, early)]
    assert f"{early.printed['text']} was delivered, and never reached node-4" in judged(2, gap)


def test_the_judge_excuses_only_a_removed_members_refusal() -> None:
    def out(node: str, event: str, **fields: object) -> h.NodeOutput:
        return h.NodeOutput(node, {"event": event, **fields})

    def judged(promise: int, *more: h.Event) -> str:
        return breaches(judge(h.History([*before, *more, h.GroupSettled()])), promise)

    line = {"origin": "a", "id": "1", "text": "a/0", "version": "v00000001"}
    before = [
        *(h.NodeStarted(node, "new") for node in "ab"),
        h.NodeInput("a", ["a/0", "a/1"]),
        *(out(node, "delivery", **line) for node in "ab"),
    ]
    second, closing = out("a", "health", epoch=2, faults_left=0), h.Struck("close", ["a"])
    emptied, missed = h.NodeStarted("b", "empty"), out("b", "missed", origin="a", count=1)
    assert not judged(2, emptied, out("b", "replayed", **line))
    assert "never reached b" in judged(2, second, closing, emptied, missed)
    assert "missed" in judged(6, second, closing, emptied, missed)
    assert "never reached b" in judged(2, emptied, missed)
    assert "never reached b" in judged(2, second, closing, emptied)
    assert "never reached b" in judged(2, closing, second, emptied, missed), "its epoch is still open"
    assert "missed" in judged(6, second, closing, missed)
    assert "missed" in judged(6, second, emptied, closing, missed)
    assert "missed" in judged(6, second, closing, emptied, out("b", "missed", origin="a", count=2))
    assert "missed" in judged(6, closing, second, emptied, missed)
    removal = h.Struck("remove", ["a"])
    assert not judged(6, removal, out("a", "refused", line=2))
    assert "refused" in judged(6, h.Struck("stop", ["a"]), out("a", "refused", line=2))
    assert "had refused" in judged(3, removal, out("a", "refused", line=1))
    assert "two versions" in judged(3, out("b", "replayed", **line | {"version": "v00000002"}))


@pytest.mark.parametrize(("disk", "confirmed"), [("kept", False), ("empty", True), ("empty", False)])
def test_only_an_unconfirmed_line_on_another_disk_may_rank_below_an_earlier_one(disk, confirmed) -> None:
    events = []
    for number, state in enumerate(["new", disk]):
        line = {
            "id": str(number),
            "line": 1,
            "origin": "a",
            "text": f"a/{number}",
            "version": f"v{9 - number}",
        }
        kinds = ["accepted", "delivery", *["confirmed"] * confirmed]
        events += [h.NodeStarted("a", state), h.NodeInput("a", [line["text"]])]
        events += [h.NodeOutput("a", line | {"event": kind}) for kind in kinds]
    assert ("a/0 outranks the later a/1" in breaches(judge(h.History(events)), 5)) == (
        confirmed or disk == "kept"
    )


@pytest.mark.parametrize("confirmed", [False, True])
def test_only_an_unconfirmed_line_on_another_disk_may_overtake_an_earlier_one(confirmed) -> None:
    events, deliveries = [], []
    for number, state in enumerate(["new", "empty"]):
        line = {"id": str(number), "line": 1, "origin": "a", "text": f"a/{number}", "version": f"v{number}"}
        events += [h.NodeStarted("a", state), h.NodeInput("a", [line["text"]])]
        events += [
            h.NodeOutput("a", line | {"event": kind}) for kind in ["accepted", *["confirmed"] * confirmed]
        ]
        deliveries.append(h.NodeOutput("a", line | {"event": "delivery", "late": not number}))
    assert bool(breaches(judge(h.History(events + deliveries[::-1])), 5)) == confirmed


def setting(node: str, number: int) -> h.NodeOutput:
    printed = {"origin": "liar", "id": str(number), "text": f"tap={number}", "version": f"v{number:08}"}
    return h.NodeOutput(node, {"event": "delivery", **printed})


def among_liars(promise: int, *events: h.Event) -> Finding:
    starts = [h.NodeStarted(node, "new", lies=node == "liar") for node in ("a", "b", "c", "liar")]
    both = [setting(node, number) for node in "ab" for number in (2, 1)]
    return judge(h.History([*starts, *both, *events, h.GroupSettled()])).findings[promise - 1]


def test_a_missed_line_of_a_correct_origin_excuses_no_line_of_a_liar() -> None:
    for origin, is_excused in ("liar", True), ("a", False):
        missed = h.NodeOutput("c", {"event": "missed", "origin": origin, "count": 1})
        for promise in 9, 10:
            assert bool(among_liars(promise, setting("c", 1), missed).breaches) != is_excused


def test_a_missed_line_of_one_liar_excuses_none_of_another() -> None:
    missed = h.NodeOutput("c", {"event": "missed", "origin": "other", "count": 1})
    assert among_liars(9, h.NodeStarted("other", "new", lies=True), setting("c", 1), missed).breaches


def test_members_that_missed_something_are_evidence_only_if_all_hold_every_setting() -> None:
    missed = [h.NodeOutput(node, {"event": "missed", "origin": "liar", "count": 1}) for node in "abc"]
    assert among_liars(10, *missed, setting("c", 1), setting("c", 2)).outcome == "held"
    assert among_liars(10, *missed, setting("c", 1)).outcome == "untested"


async def test_no_new_epoch_begins_while_members_differ_in_a_liars_lines(tmp_path: Path) -> None:
    programs = {name: Program(name, Mock(), tmp_path, keeps_position=True) for name in "ab"}
    striker = _Striker(Mock(programs=programs, honest="ab"), Mock(), Mock(), Mock(patience=0))
    programs["a"].note(setting("a", 1))
    programs["b"].note(h.NodeOutput("b", {"event": "missed", "origin": "a", "count": 1}))
    with pytest.raises(NotRecovering, match="differed"):
        await striker._lies_spread(["liar"])
    programs["b"].note(setting("b", 1))
    await striker._lies_spread(["liar"])


def has(event: h.Event, other: h.NodeOutput) -> bool:
    return isinstance(event, h.NodeOutput) and event.printed.get("id") == other.printed["id"]


def test_a_bug_of_a_first_epoch_with_liars_is_caught(tmp_path: Path) -> None:
    source = planted(tmp_path / "source", REFUSED_STREAMS)
    options = "--n=4", "--fault=byzantine:1", "--patience=20", f"--folder={tmp_path / 'run'}"
    done = rbfoundry_command("chaos", "controllers", BRACHA, *options, source=source)
    assert done.returncode == 10, done.stdout + done.stderr
    assert "BROKEN   6. The group recovers" in done.stdout


def test_members_that_are_recorded_apart_make_one_history(tmp_path: Path) -> None:
    names = ["a", "b", "c", "d"]
    running: dict[str, subprocess.Popen[bytes]] = {}

    def start(name: str, disk: str) -> None:
        files = [tmp_path / f"{name}.jsonl", BRACHA, tmp_path / "now" / "group.json"]
        options = [f"--keys={tmp_path}/now/{name}.keys", f"--data={tmp_path / name}", f"--disk={disk}"]
        command = [sys.executable, "-m", "testbed", "chaos", "member", *files, *options, "--rate=50"]
        running[name] = subprocess.Popen(command, process_group=0)

    def kill(name: str) -> None:
        if running[name].poll() is None:
            os.killpg(running[name].pid, signal.SIGKILL)
            running[name].wait()

    def heard(text: str, times: int = 1) -> None:
        """Wait until each member has printed it that often since now."""
        sizes = {path: path.stat().st_size for path in tmp_path.glob("?.jsonl")}
        for path in (tmp_path / f"{name}.jsonl" for name in names):
            while not path.exists() or path.read_text()[sizes.get(path, 0) :].count(text) < times:
                assert [process.poll() for process in running.values()] == [None] * len(names)
                time.sleep(0.1)

    def all_deliver() -> None:
        for name in names:
            heard(f'"origin":"{name}"', 20)

    with contextlib.ExitStack() as cleanup:
        ports = cleanup.enter_context(reserved_ports(len(names)))
        roster = [f"{name}=127.0.0.1:{port}" for name, port in zip(names, ports, strict=True)]
        assert rbfoundry_command("keys", tmp_path / "now", *roster, "--fault", "byzantine:1").returncode == 0
        for name in names:
            start(name, "new")
            cleanup.callback(kill, name)
        all_deliver()
        for name in names:
            kill(name)
        for name in names:
            start(name, "kept")
        all_deliver()
        for process in running.values():
            process.terminate()
        assert [process.wait() for process in running.values()] == [0] * len(names)

    events = list(h.History.read([tmp_path / f"{name}.jsonl" for name in names]).events)
    report = judge(h.History(events))
    assert [finding.breaches for finding in report.findings] == [[]] * 8
    assert [finding.outcome for finding in report.findings[:7]] == [
        *("held", "untested", "held", "untested", "untested", "held", "held")
    ], "no disk was lost, and the epoch never changed"
    assert judge(h.History(events[:-1])).findings[0].outcome == "untested"
