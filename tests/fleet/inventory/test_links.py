"""Groups whose networks come from a column of sites and a table of links."""

import json
from dataclasses import replace
from decimal import Decimal
from pathlib import Path

import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.cells import reads
from rbfoundry.fleet.inventory.kinds import failure_kind
from rbfoundry.fleet.inventory.networks.link_tables import Link
from tests.fleet.inventories import keys, lines, read
from tests.fleet.links import HEADER, SITES, SPANS, book, files

EXAMPLES = Path(__file__).parents[3] / "examples/substations"
ROUTE = "West,East,20,10,Hub,,exists"
FILE = """lan = { price = 1, delay = 1 }
links = [
  { between = ["East", "Hub"], price = 10, delay = 5 },
  { between = ["East", "West"], price = 20, delay = 10, via = ["Hub"] },
  { between = ["Hub", "West"], price = 10, delay = 5 },
]
[sites]
West = ["RTU-1", "RTU-2"]
Hub = ["RTU-3", "RTU-4"]
East = ["RTU-5", "RTU-6"]
"""


def test_a_workbook_csv_files_and_a_network_file_give_one_problem(tmp_path):
    kind = "1 crash or a cut fibre"
    found = [
        book(tmp_path, *SPANS, ROUTE, kind=kind),
        book(tmp_path, "east,WEST,20.0,9.2 ms,hub,,In service", *SPANS[::-1], kind=kind),
        files(tmp_path, lines(HEADER, *SPANS, ROUTE), kind=kind),
        files(tmp_path, FILE, "net.toml", kind=kind),
    ]
    assert [one.groups[0].problem for one in found] == [None] * 4
    *drawn, written = (one.groups[0].network for one in found)
    assert drawn[0] == drawn[1] == drawn[2]
    assert (drawn[0].network, drawn[0].adversary, drawn[0].id) == (
        written.network,
        written.adversary,
        written.id,
    )


def test_a_route_is_lost_with_its_hub_and_a_link_to_buy_is_only_kept(tmp_path):
    offer = "West,East,30,12,,€1 200.50,could be bought"
    found = book(tmp_path, *SPANS, ROUTE, offer, "West,East,1,1,,,retired", kind="loss of one substation")
    (group,) = found.groups
    assert group.problem is None and group.impossible
    assert Link(("East", "West"), (), 30, 12, 1, Decimal("1200.50"), False) in group.links
    assert (found.balance["link"], found.balance["link to buy"]) == (3, 1)
    (group,) = book(tmp_path, *SPANS, "West,East,30,12,,,exists", kind="loss of one substation").groups
    assert (group.problem, group.impossible) == (None, None)


def test_a_route_may_pass_through_another_groups_site(tmp_path):
    sites = {"Moor": ["West", "West", "East", "East"], "Weir": ["Hub"] * 4}
    moor, weir = book(tmp_path, *SPANS, ROUTE, sites=sites, kind="loss of one substation").groups
    assert moor.problem is None and moor.impossible and list(moor.network.network.transits) == ["Hub"]
    assert "correct" in weir.problem


@pytest.mark.parametrize(
    ("row", "problem"),
    [
        ("Hub,West,10,9,,400,exists", 'row 2 (between Hub and West) is overridden by sheet "Links", row 4'),
        ("Hub,West,10,5,,900,exists", "give one link two rents"),
        ("West,Eest,20,10,,,exists", 'ends at "Eest"'),
        ("West,RTU-5,20,10,,,exists", 'ends at "RTU-5"'),
        (
            "West,East,20,10,Hubb,,exists",
            "row 4 (between East and West): the route needs a span between East",
        ),
        ("West,East,20,2 s,,,exists", '"2 s" under "Delay (ms)"'),
        ("West,East,20,1.500,,,exists", '"1.500" under'),
        ("West,East,20,10001,,,exists", "from 1 to 10,000"),
        ("West,East,0.5,10,,,exists", '"0.5" under "Price"'),
        ("West,East,,10,,,exists", "row 4: the link has no price"),
        ("West,East,20,10,,9000 a year,exists", "is not an amount for a month"),
        ("West,East,20,10,,,available", '"available" under "Status"'),
        ("West,East,20,10,,,yes", '"yes" under "Status"'),
        ("West,East,20,10,,,", "column G is blank"),
        (",East,20,10,,,exists", "has only one end"),
        ("West,East,20,10,,1.234.56,exists", "is not an amount"),
        ("West,East,20,10,,,exists,until March", '"until March"'),
    ],
)
def test_nothing_about_a_link_is_guessed(tmp_path, row, problem):
    (group,) = book(tmp_path, *SPANS, row).groups
    assert problem in group.problem


@pytest.mark.parametrize(
    ("old", "new", "key"),
    [
        ("Delay (ms)", "Delay", ("unit", "Delay")),
        ("Delay (ms)", "Delay (s)", ("column", "Delay (s)")),
        ("Monthly rent", "Rent", ("unit", "Rent")),
        ("Via", "Path", ("column", "Path")),
    ],
)
def test_a_title_that_leaves_doubt_is_asked_about(tmp_path, old, new, key):
    spans = [row.replace("-", "") for row in SPANS]
    assert keys(book(tmp_path, *spans, ROUTE, header=HEADER.replace(old, new))) == [("links", *key)]


def test_answers_about_links_are_their_own(tmp_path):
    header, answers = HEADER.replace("Via", "Path"), {("column", "Path"): "ignore"}
    assert book(tmp_path, *SPANS, ROUTE, header=header, answers=answers).questions
    found = book(tmp_path, *SPANS, ROUTE, header=header, answers={("links", "column", "Path"): "via"})
    assert not found.questions and found.groups[0].network.network.transits


def test_a_link_between_two_groups_is_asked_about(tmp_path):
    sites = {"Moor": ["West", "West", "Hub", "Hub"], "Weir": ["East"] * 4, "Ferry": ["North"] * 4}
    found = book(tmp_path, *SPANS, sites=sites)
    key = "links", "link", "Hub to East"
    assert keys(found) == [key]
    assert found.touched_by(found.questions[0]) == ["Moor", "Weir"]
    found = book(tmp_path, *SPANS, sites=sites, answers={key: "ignore"})
    assert not found.questions and found.balance["unused link"] == 1


def test_sites_of_one_name_share_links_only_if_the_engineer_says_so(tmp_path):
    sites = dict.fromkeys(("Moor", "Weir"), ("West", "West", "Hub", "Hub"))
    assert keys(book(tmp_path, SPANS[0], sites=sites)) == [("links", "sites", "shared")]
    found = book(tmp_path, f"Moor,{SPANS[0]}", header=f"Group,{HEADER}", sites=sites)
    assert ("links", "group", "Weir") in keys(found) and not found.groups[1].network


@pytest.mark.parametrize(
    ("site", "problem"), [("", "is blank, or merged"), ("TBD", "has no site"), ("Eest", 'joins "Eest"')]
)
def test_each_controller_needs_a_site_with_a_link(tmp_path, site, problem):
    (group,) = book(tmp_path, *SPANS, sites={"Moor": [*SITES["Moor"][:-1], site]}).groups
    assert problem in group.problem and not group.network


def test_a_hidden_link_a_comment_and_an_old_sheet_are_asked_about(tmp_path):
    def hide(_, sheet):
        sheet.set_row(3, options={"hidden": True})

    key = "links", "format", "hidden"
    assert keys(book(tmp_path, *SPANS, ROUTE, decorate=hide)) == [key]
    assert len(book(tmp_path, *SPANS, ROUTE, decorate=hide, answers={key: "skip"}).groups[0].links) == 2
    found = book(tmp_path, *SPANS, decorate=lambda _, sheet: sheet.write_comment(1, 0, "ceased"))
    assert keys(found) == [("links", "comment", "ceased")]
    found = book(tmp_path, *SPANS, name="Old links")
    assert ("sheet", "Old links") in keys(found) and not found.groups[0].network


@pytest.mark.parametrize(
    ("ids", "is_asked"),
    [
        (("C1", "C2", "C3"), False),
        (("C1", "C2", "C1"), True),
        (("C1", "C2", "West-East"), False),
        (("West-Hub", "Hub-East", "West-Hub-East"), True),
    ],
)
def test_an_id_that_speaks_against_a_fibre_of_its_own_is_asked_about(tmp_path, ids, is_asked):
    rows = map(",".join, zip((*SPANS, "West,East,20,10,,,exists"), ids, strict=True))
    found = book(tmp_path, *rows, header=f"{HEADER},Circuit ID")
    assert keys(found) == [("links", "ids", "Circuit ID")] * is_asked


def test_a_struck_out_column_of_circuits_is_asked_about(tmp_path):
    def strike(workbook, sheet):
        sheet.write("H1", "Circuits", workbook.add_format({"font_strikeout": True}))

    def found(**answers):
        rows = (f"{row},2" for row in SPANS)
        return book(tmp_path, *rows, header=f"{HEADER},Circuits", decorate=strike, **answers)

    key = "links", "column", "Circuits"
    assert keys(found()) == [key]
    for answer, circuits in (("circuits", 2), ("ignore", 1)):
        (group,) = found(answers={key: answer}).groups
        assert group.problem is None and {link.circuits for link in group.links} == {circuits}


@pytest.mark.parametrize(
    "row", ["West,Hub,10,5,-,400,retired", "hub,west,,,,,retired", "East,West,20,10,Hub,,retired"]
)
@pytest.mark.parametrize("is_first", [True, False])
def test_a_link_that_exists_and_is_retired_serves_no_group(tmp_path, row, is_first):
    rows = (row, *SPANS, ROUTE) if is_first else (*SPANS, ROUTE, row)
    sites, answers = dict.fromkeys(("Moor", "Weir"), SITES["Moor"]), {("links", "sites", "shared"): "same"}
    for group in book(tmp_path, *rows, sites=sites, answers=answers).groups:
        assert not group.network and f"row {2 if is_first else 5} says that it is retired" in group.problem


@pytest.mark.parametrize(
    ("sites", "rows"),
    [
        (["1.1", "1.1", "1-1", "1-1", "2", "2"], ["1.1,2,10,5,,,exists"]),
        (["1.1", "1.1", "2", "2"], ["1-1,2,10,5,,,exists"]),
        (["2", "2", "3", "3"], ["2,1.1,10,5,,,exists", "1-1,3,10,5,,,exists", "2,3,20,10,1.1,,exists"]),
    ],
)
def test_names_that_differ_in_punctuation_are_not_taken_for_one_site(tmp_path, sites, rows):
    (group,) = book(tmp_path, *rows, sites={"Moor": sites}).groups
    assert not group.network and all(text in group.problem for text in ('"1.1"', '"1-1"', "one site or two"))


def test_an_ignored_column_gives_no_sites(tmp_path):
    answers = {("column", "Substation"): "ignore"}
    found = book(tmp_path, *SPANS, answers=answers)
    assert ("links", "group", "Moor") in keys(found) and not found.groups[0].network


def test_only_a_chosen_sheet_of_links_is_read(tmp_path):
    def found(*sheets, **options):
        return read(tmp_path, tmp_path / "fleet.xlsx", sheets=sheets, **options)

    book(tmp_path, *SPANS, sites={"Moor": ["West"] * 4}, **{"Message budget": 100})
    assert keys(found("Controllers")) == [("sheet", "Links")]
    left_out = found("Controllers", answers={("sheet", "Links"): "ignore"})
    assert left_out.groups[0].problem is None and not left_out.groups[0].network
    with pytest.raises(InputError, match="--sheet"):
        found("Controllers", answers={("sheet", "Links"): "read"})
    book(tmp_path, *SPANS, name="Old links")
    (group,) = found("Controllers", "old links").groups
    assert group.problem is None and len(group.links) == 2


@pytest.mark.parametrize("rows", [("Links",), ("Site,Site", "North,East")])
def test_a_sheet_named_for_links_with_no_table_is_asked_about(tmp_path, rows):
    def found(**more):
        fleet = {"sites": {"Moor": ["West"] * 4}, "Message budget": 100}
        return book(tmp_path, *rows[1:], header=rows[0], **fleet, **more)

    assert keys(found()) == [("sheet", "Links")]
    assert found(answers={("sheet", "Links"): "ignore"}).groups[0].problem is None


def test_a_row_of_units_and_a_total_change_nothing(tmp_path):
    found = files(tmp_path, lines(HEADER, ",,$,ms,,€,", *SPANS, "Total,,,,,850,").replace(",", ";"))
    assert found.groups[0].problem is None and found.groups == files(tmp_path, lines(HEADER, *SPANS)).groups


def test_a_misspelt_end_is_the_only_cause_given(tmp_path):
    found = book(tmp_path, SPANS[0], SPANS[1].replace("East", "Eest"))
    assert keys(found) == [("links", "link", "Hub to Eest")]


def test_a_via_that_may_have_been_merged_is_asked_about(tmp_path):
    found = files(tmp_path, lines(HEADER, ROUTE, *(row.replace("-", "") for row in SPANS)))
    assert keys(found) == [("links", "blank", "Via")]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (lines("Ends,Price", "West - Hub,10"), "columns such as From, To"),
        (lines(HEADER, SPANS[0].replace("400", "$400"), SPANS[1].replace("450", "£450")), "convert them"),
        (lines(HEADER, SPANS[0], "From,To,Delay (ms),Price", "Hub,East,5,10"), "a second table"),
    ],
)
def test_a_table_that_cannot_be_used_is_refused(tmp_path, text, cause):
    with pytest.raises(InputError, match=cause):
        files(tmp_path, text)


@pytest.mark.parametrize(
    ("text", "models"),
    [
        ("3 crash, or 2 lie, or a substation is lost", ("byzantine:2", "crash:3", "outage:1@site")),
        ("Loss of one substation or a cut fibre", ("outage:1@site", "cut:1")),
        ("loss of any two sites plus 1 lies", ("outage:2@site,byzantine:1",)),
        ("a cut fibre", ("crash:0,cut:1",)),
        ("1 liar and a cut fibre or loss of one substation", None),
        ("loss of one substation and 2 crash or 1 lies", None),
        ("partial loss of one substation", None),
        ("loss of substations", None),
        ("loss of any substation", ("outage:1@site",)),
        ("loss of any substations", None),
        ("any links are cut", None),
        ("1 lies plus 2 crash or loss of one substation", None),
        ("a cut fibre or 1 crash + 1 liar", None),
        ("uniform, 2 crash or loss of one substation", ("crash:2,uniform", "outage:1@site,uniform")),
    ],
)
def test_failures_of_sites_and_fibres_are_read_in_words(text, models):
    assert (failure_kind(text).models if reads(failure_kind, text) else None) == models


def test_an_earlier_answer_about_a_failure_kind_still_holds(tmp_path):
    answers = {("value", "Must survive", "loss of one substation"): "crash:1@site"}
    (group,) = book(tmp_path, *SPANS, kind="loss of one substation", answers=answers).groups
    assert group.faults == ("crash:1@site",)


def test_the_example_workbook_says_what_its_csv_files_do():
    one, other = (read(None, EXAMPLES / name).groups for name in ("grid.xlsx", "grid.csv"))
    assert [group.problem for group in one] == [None] * 3
    assert [replace(group, place="", network_file="") for group in one] == [
        replace(group, place="", network_file="") for group in other
    ]


def test_a_dry_run_names_the_sheet():
    done = CliRunner().invoke(cli, ["fleet", str(EXAMPLES / "grid.xlsx"), "--dry-run", "--json"])
    assert {group["network"] for group in json.loads(done.stdout)["groups"]} == {'sheet "Links"'}


def test_a_dry_run_gives_a_workbook_the_problem_of_its_network_file(tmp_path):
    def dry_run(name):
        done = CliRunner().invoke(cli, ["fleet", str(tmp_path / name), "--dry-run", "--json"])
        (group,) = json.loads(done.stdout)["groups"]
        return done.exit_code, group | {"place": "", "network": ""}

    book(tmp_path, *SPANS, ROUTE, kind="loss of one substation")
    files(tmp_path, FILE, "net.toml", kind="outage:1@site")
    code, group = dry_run("fleet.xlsx")
    assert (code, group) == dry_run("fleet.csv")
    assert group["problem"] is None and group["impossible"]  # The route is lost with its hub.


def test_a_csv_file_of_links_is_not_called_a_sheet_of_the_inventory(tmp_path):
    found = files(tmp_path, lines(HEADER, *SPANS))
    assert found.groups[0].network and found.sheets == []
    assert book(tmp_path, *SPANS).sheets == ["Controllers", "Links"]
