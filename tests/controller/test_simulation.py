"""Controllers against liars in the seeded simulator. `benchmarks.controller.simulation` runs more."""

from collections import Counter

import pytest

from rbfoundry.check.local import check
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome
from rbfoundry.language.parse import parse
from testbed.controller import shares
from testbed.controller.changes import ChangingRun
from testbed.controller.cunning import CunningRun
from testbed.controller.groups import ANY_FAMILY, FAMILIES
from testbed.controller.judge import Violation
from testbed.controller.mutants import MUTANTS
from testbed.controller.scenario import Run, simulate
from testbed.controller.schemes import SchemingRun
from testbed.controller.tricks import Tricks
from testbed.records import RECORDS


@pytest.mark.parametrize("first", range(0, 200, 50))
def test_every_promise_holds(first):
    counts = sum(map(simulate, range(first, first + 50)), Counter())
    assert all(
        counts[kind] for kind in ("from liars", "replayed", "missed", "epochs", "lost disks", "deaths")
    )


@pytest.mark.parametrize("first", range(0, 100, 25))
def test_every_promise_holds_through_any_change(first):
    counts = sum((simulate(seed, kind=ChangingRun) for seed in range(first, first + 25)), Counter())
    assert all(counts[kind] for kind in ("changes of model", "changes at once", "slept epochs", "turned"))


@pytest.mark.parametrize("first", range(0, 50, 25))
def test_every_promise_holds_against_lies_about_pruning_and_changes(first):
    counts = sum((simulate(seed, kind=CunningRun) for seed in range(first, first + 25)), Counter())
    assert all(counts[kind] for kind in ("from liars", "missed", "epochs", "turned"))


@pytest.mark.parametrize("first", range(0, 40, 20))
def test_every_promise_holds_against_liars_with_a_plan(first):
    counts = sum((simulate(seed, kind=SchemingRun) for seed in range(first, first + 20)), Counter())
    assert all(counts[kind] for kind in ("from liars", "missed", "epochs", "turned"))


@pytest.mark.parametrize(
    ("seed", "kind"),
    [
        pytest.param(50010, ChangingRun, id="older line after newer"),
        pytest.param(51657, ChangingRun, id="parcel outlasts its broadcast"),
        pytest.param(61389, ChangingRun, id="lost claim"),
        pytest.param(61606, Run, id="up without a confirmed line"),
        pytest.param(61158, Run, id="own uplink is clogged"),
        pytest.param(61633, Run, id="not yet recovered"),
        pytest.param(252297, Run, id="own lines after missed"),
        pytest.param(210263, ChangingRun, id="gap before handover"),
        pytest.param(700838, Run, id="a liar's streams wait for each other"),
    ],
)
def test_short_histories_break_no_promise_through_a_change(seed, kind):
    counts = simulate(seed, kind=kind)
    assert kind is Run or counts["epochs"]


def test_a_gap_at_the_only_holder_splits_no_set():
    assert simulate(50869, kind=ChangingRun)["epochs"]


@pytest.mark.parametrize("kind", [Run, ChangingRun])
def test_a_seed_gives_the_same_run_again(kind):
    runs = kind(7), kind(7)
    for run in runs:
        run.play()
    assert runs[0].story == runs[1].story
    assert runs[0].world.bytes_sent == runs[1].world.bytes_sent


@pytest.mark.parametrize("trick", Tricks.FLOODS)
def test_an_endless_flood_takes_a_bounded_share(trick):
    run = Run(0, shares.BESIEGED, shares.SIEGE_LIMITS, liars=1)
    shares.siege(run, trick, most_bytes=4 << 20)
    run.finish()


@pytest.mark.parametrize("name", MUTANTS)
def test_the_simulator_finds_a_fix_that_is_taken_out(name, monkeypatch):
    mutant = MUTANTS[name]

    def breaks_it(seed):
        try:
            mutant.run(seed)
        except Violation as violation:
            return violation.promise == mutant.promise
        return False

    with monkeypatch.context() as patch:
        mutant.plant(patch)
        seed = next(filter(breaks_it, range(2000)), None)
    assert seed is not None
    mutant.run(seed)  # and with the fix, that seed passes


def test_the_protocols_that_are_not_records_are_proven():
    records = {record.source for record in RECORDS}
    for family in {*FAMILIES, *ANY_FAMILY}:
        for source, n in set(family.designs):
            for fault in () if source in records else family.faults:
                model = Model.parse(n, fault)
                assert check(parse(source, model), model).outcome is Outcome.VERIFIED, (source, model)
