"""What a figure rests on reaches its row, on the page and in the spreadsheet."""

import asyncio
import csv
from contextlib import nullcontext
from pathlib import Path

from click.testing import CliRunner
from msgspec.structs import replace

from rbfoundry.cli.commands.protocols import study as command
from rbfoundry.cli.main import cli
from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.study import report
from rbfoundry.study.running import Study, designs_in
from tests.fleet.desk import HEADER, MOOR, NORTH, desk  # noqa: F401
from tests.study.accepts import read
from tests.study.staged import Staged, links_in, study
from tests.study.workbooks import designs, north, ring

CHAIN = "Alton,Barry,10,5,direct,1,100,exists", "Barry,Colne,10,5,direct,2,100,exists"


async def test_a_route_is_as_slow_and_as_dear_as_the_span_that_is_bought_under_it(tmp_path):
    links = *CHAIN, "Alton,Colne,20,10,Barry,1,0,exists", "Alton,Barry,50,60,direct,2,700,could be bought"
    design = designs(north(tmp_path, "1 crash", *links))["North"]
    row = (await study(Staged(lambda _: 0), [design], "buy Alton to Barry; within 30 ms")).popitem()[1]
    assert row.verdict == "impossible"
    assert {"between": ["Alton", "Colne"], "price": 60, "delay": 65, "via": ["Barry"]} in row.design.entries


async def test_advice_says_what_it_assumes_of_a_new_controllers_vendor():
    design = ring([1, 1, 1], "crash:1@vendor", closed=False)
    design = replace(design, network=f"{design.network}\n[domains]\nvendor = [['s0n0'], ['s1n0'], ['s2n0']]")
    row = (await study(Staged(lambda _: 0), [design], "as it is"))["ring", "add a controller at s1"]
    assert row.suggested and row.note == "it holds only if no other controller has the same vendor as s1n1"


async def test_advice_says_when_it_may_not_be_the_cheapest(monkeypatch):
    async def notes(waste, faults):
        rows = await study(Staged(waste), [ring([1] * 4, faults, closed=False)], "as it is")
        return [row.note for row in rows.values() if row.suggested and row.variant.startswith("buy")]

    assert await notes(lambda _: 0, "crash:1") == [""]
    (note,) = await notes(lambda question: 0 if links_in(question) > 4 else None, "crash:1")
    assert "may not be the cheapest, since a cheaper choice gave no plan" in note
    monkeypatch.setattr("rbfoundry.study.purchases.MOST_ROUNDS", 1)
    (note,) = await notes(lambda _: 0, "crash:2")
    assert "may not be the cheapest, since there were too many" in note


async def test_a_requests_warnings_reach_each_row_in_its_own_names():
    class Wary(Staged):
        def answer(self, question):
            return replace(super().answer(question), warnings=(*question.problem().warnings, "Look."))

    def group(name):
        design = ring([1, 1, 1], "crash:1@old or crash:0", prefix=name)
        return replace(design, name=name, network=f"{design.network}\n[domains]\nold = [['{name}0n0']]")

    rows = list((await study(Wary(lambda _: 0), [group("s"), group("t")], "as it is")).values())
    assert rows[0].request == rows[1].request
    for row in rows:
        assert f"leaves out {row.group}1n0" in row.warnings[0] and row.warnings[1:] == ("Look.",)
        assert row.warnings[0] in report.cells(row)["Warnings"] and row.warnings[0] in report.tables(
            rows, False
        )


async def test_the_spreadsheet_has_the_groups_that_are_provisional_or_left_out(tmp_path):
    links = *CHAIN, "Alton,Nowhere,1,1,direct,1,1,exists", "Dover,Elton,cheap,5,direct,1,1,exists"
    groups, notes = designs_in(
        read(north(tmp_path, "a cut fibre", *links, South=("1 crash", "Dover Elton"))), False
    )
    report.write_study(
        tmp_path, "", list((await study(Staged(lambda _: 0), groups, "as it is")).values()), notes
    )
    first, *_, last = csv.DictReader((tmp_path / "study.csv").read_text("utf-8-sig").splitlines())
    assert first["Group"] == "North" and "North is provisional" in first["Warnings"]
    assert (last["Group"], last["Verdict"]) == ("South", "left out") and '"cheap"' in last["Warnings"]


async def test_a_row_tells_what_it_does_to_another_group(tmp_path):
    more = (f"{ends},10,5,direct,1,100,exists" for ends in ("Alton,Colne", "Barry,Dover", "Alton,Dover"))
    path = north(tmp_path, "1 crash", *CHAIN, *more, South=("loss of one substation", "Alton Barry Dover"))
    mapping_path(path).write_text('links."sites"."shared" = "same"')

    async def warnings(*names):
        groups, _ = designs_in(read(path), False, names)
        rows = await study(Staged(lambda _: 0), groups, "drop each link")
        return {
            name: row.warnings for (group, name), row in rows.items() if group == "North" and row.warnings
        }

    assert await warnings() == {
        "drop Alton to Barry": ("It changes a link that South cannot be served without.",)
    }
    assert "a link of South too" in (await warnings("North"))["drop Alton to Barry"][0]


def test_the_next_command_can_be_run_for_a_file_that_looks_like_an_option(desk):  # noqa: F811
    Path("-fleet.csv").write_text("\n".join([HEADER, *MOOR, ""]).replace("1 liar", "2 liars"))
    assert "rbfoundry study ./-fleet.csv" in desk.run("fleet", "./-fleet.csv", "--dry-run")


def test_a_study_says_how_it_read_delays_that_might_be_thousands(tmp_path, monkeypatch):
    links = "Alton,Barry,10,1.205,direct,1,1,exists", "Barry,Colne,10,1.300,direct,1,1,exists"
    monkeypatch.setattr(command, "connected", lambda *_: nullcontext())
    monkeypatch.setattr(
        command, "run", lambda *given: asyncio.run(given[-1](Study(Staged(lambda _: 0), None)))
    )
    path = north(tmp_path, "1 crash", *links)
    done = CliRunner().invoke(cli, ["study", str(path), "--what-if=as it is", f"--out={tmp_path / 'out'}"])
    assert done.exit_code == 0 and "links.decimals" in done.output, done.output
    assert "links.decimals" in (tmp_path / "out/study.html").read_text()
    *_, last = csv.DictReader((tmp_path / "out/study.csv").read_text("utf-8-sig").splitlines())
    assert (last["Group"], last["Verdict"]) == ("", "") and "links.decimals" in last["Warnings"]
