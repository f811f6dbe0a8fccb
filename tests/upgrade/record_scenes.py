"""Records the catalog's rows in the states that earlier releases left by mistake, for tests/upgrade.

Run it with the Python of release 0.7.0, from the root of that release's checkout, whose tests it uses:

    python -m record_scenes scenes.xz

That release applies a command by an earlier format's rules if the command bears that format's mark.
"""

import lzma
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import MOST_STEPS, Aim
from tests.catalog import test_check_lists, test_conversion
from tests.catalog.bench import Bench, evidence
from tests.coordinator import test_what_falls
from tests.coordinator.test_networks import GOOD, Networked
from tests.coordinator.test_outcomes_last import hold

BRACHA = evidence("bracha")
KEY = BRACHA.verdict.key
Scenes = Iterator[tuple[str, Bench]]


def in_format(format: int):
    return patch("rbfoundry.ledger.state._MARK", bytes([format]))


def confirm(bench: Bench, drills: int) -> None:
    run = api.LiveRun("confirmed", "worker", "folder", 1.0, {"outcome": "confirmed", "drills": drills})
    bench.offer(BRACHA)
    bench.do(c.SaveLive(bench.stamp, KEY, 1, run))
    bench.submit("ended", seconds=0)
    bench.submit("open", seconds=1)


def of_format_3() -> Scenes:
    test_conversion.cancelled_by_format_3(bench := Bench())
    bench.ledger.table.write({f"job/live/{KEY}".encode(): None})
    yield "cancelled", bench
    (bench := Bench()).submit("tight", n=4, budget=8)
    bench.submit("loose")
    test_conversion.as_format_3(bench)
    yield "impossible", bench
    bench = Bench()
    for number in range(1200):
        bench.submit(f"old-{number}", seconds=0)
    test_conversion.as_format_3(bench)
    yield "uncounted", bench


def of_format_4() -> Scenes:
    confirm(bench := Bench(), drills=0)
    yield "no drills", bench
    (bench := Bench()).offer(BRACHA)
    bench.submit("ended", seconds=0)
    for attempt in (1, 2, 3):
        bench.live(KEY, "inconclusive", attempt)
    yield "run given up", bench
    (bench := Bench()).record(aims={MOST_STEPS: Aim(spent=True)})
    assert bench.submit("then").answer.outcome == "none-found"
    yield "search given up", bench
    (bench := Bench()).offer(BRACHA)
    bench.do(c.Restored("origin"), "operator")
    bench.offer(
        replace(BRACHA, recheck=replace(BRACHA.recheck, outcome="inconclusive")), job=bench.jobs[0].id
    )
    assert not bench.jobs
    yield "proof dropped", bench
    test_check_lists.submit(bench := Bench(), "k", text=BRACHA.verdict.source)
    bench.do(c.SaveCheck(bench.stamp, "k", BRACHA.verdict.body, evidence("bracha", note=None)))
    yield "only checked", bench


def of_format_5() -> Scenes:
    bench = Bench()
    for name, engineer in ("c", "bob"), ("a", "ada"), ("b", "bob"):
        test_check_lists.submit(bench, name, engineer)
    with in_format(6):
        test_check_lists.submit(bench, "x", "bob")
        test_check_lists.submit(bench, "y")
    yield "checks", bench


def of_format_6() -> Scenes:
    faults = ("byzantine:1,uniform",)
    for name, seconds in ("uniform, ended", 0), ("uniform, open", 60):
        with (
            patch.object(api.Question, "askable_problem", api.Question.problem),
            patch("rbfoundry.catalog.plan_runs.refusal", return_value=None),
        ):
            hold(world := Networked(), GOOD, faults=faults)
            world.search("r", faults=faults, seconds=seconds)
            world.search("sound", seconds=0)
            assert world.request("r").plans and world.request("r").closed == (not seconds)
        yield name, world
    (world := Networked()).release = {}
    world.solved()
    yield "plans with few faults", world
    confirm(bench := Bench(), drills=9000)
    yield "protocol with few faults", bench
    offer = Networked.plan_offer
    with patch.object(Networked, "plan_offer", lambda *given: replace(offer(*given), builds=(), twins=())):
        yield "no twins", test_what_falls.with_a_protocol_as_a_plan()
        test_what_falls.dispute(world := test_what_falls.with_a_protocol_as_a_plan(), 0)
        world.run(1)
        assert world.request("first").plans
        yield "no twins, one disputed", world


def of_format_7() -> Scenes:
    yield "twins", test_what_falls.with_a_protocol_as_a_plan()
    (world := Networked()).release |= {"fault": "byzantine:1 or crash:2"}
    world.solved()
    yield "one storm", world


def main(archive: Path) -> None:
    recorded = {}
    for format, scenes in (
        (7, of_format_3),
        (4, of_format_4),
        (5, of_format_5),
        (6, of_format_6),
        (7, of_format_7),
    ):
        with in_format(format):
            for name, bench in scenes():
                recorded[name] = {key: row for key, row in bench.ledger.table.pairs.items() if key[0]}
    archive.write_bytes(lzma.compress(msgspec.msgpack.encode(recorded)))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
