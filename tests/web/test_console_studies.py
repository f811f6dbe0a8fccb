"""The console's pages of studies, in a real browser on a real cluster."""

import json
import re

import openpyxl
import pytest
from playwright.sync_api import expect

from tests.study.sending import QUICK, SLOW, call, ended, group, until, workbook
from tests.web.browsing import download, go
from tests.web.real import cluster  # noqa: F401

TWINS = workbook(
    [
        (name, f"{name}-{at}", f"{name}{'AB'[at % 2]}", "1 crash")
        for name in ("East", "West")
        for at in range(4)
    ],
    [(f"{name}A", f"{name}B", 10, 5) for name in ("East", "West")],
)


@pytest.fixture
def form(cluster, page):  # noqa: F811
    page.goto(cluster.call("console").strip())
    page.get_by_role("link", name="Studies").click()
    expect(page.get_by_role("heading", name="Studies")).to_be_visible()
    return page


def choose(form, label, name, content):
    form.get_by_label(label).set_input_files({"name": name, "mimeType": "text/plain", "buffer": content})


def study(form, what_ifs, state=None):
    form.get_by_label("What if").fill(what_ifs)
    form.get_by_label("Seconds for each").fill("0.5")
    form.get_by_role("button", name="Study", exact=True).click()
    if state:
        expect(form.get_by_role("heading", name=f"Study {state}")).to_be_visible()


def test_a_row_opens_and_saves_its_own_groups_plans(cluster, form, tmp_path):  # noqa: F811
    choose(form, "Open a workbook", "twins.xlsx", TWINS)
    study(form, "as it is", "done")
    expect(form.locator("h1 .badge.good")).to_have_text("done")
    expect(form.locator("#page")).to_contain_text("--accept")
    name = form.url.rpartition("/")[2]
    assert len({row["request"] for row in ended(cluster, name)["rows"]}) == 1, "the groups shared no request"
    for at, (own, other) in enumerate([("East", "West"), ("West", "East")]):
        go(form, f"studies/{name}").get_by_role("link", name="as it is").nth(at).click()
        expect(form.locator("h1")).to_have_text(f"{own}: as it is found")
        assert other not in form.locator("#page").text_content()
        saved = download(form.get_by_role("link", name="Save all the plans"), tmp_path).read_text()
        assert other not in saved
        assert [plan["origin"] for plan in json.loads(saved)["plans"]] == [
            f"{own}-{at}" for at in (0, 2, 1, 3)
        ]


def test_an_impossible_row_opens_a_page_that_says_so(cluster, form):  # noqa: F811
    """Only from the middle of the chain can a broadcast reach both ends in time."""
    chain = group("Ridge", [2, 2, 2], "crash:0", closed=False) | {"max_delay": 7}
    row = ended(cluster, "ridge", {"groups": [chain], "what_ifs": ["as it is"], "seconds": 0.5})["rows"][0]
    assert (row["verdict"], row["served"]) == ("impossible", ["s1n0", "s1n1"])
    shown = go(form, "studies/ridge")
    expect(shown).to_contain_text("Ridge")
    expect(shown).not_to_contain_text("--accept")
    shown.get_by_role("link", name="as it is").click()
    expect(shown.locator("h1")).to_have_text("Ridge: as it is impossible")
    expect(shown.locator("#overview .tile")).to_have_text(["2 of 6origins have a proven plan"])
    expect(shown.get_by_role("link", name="Save the plans for 2 of 6 origins")).to_be_visible()
    expect(go(form, f"requests/{row['request']}").locator("h1")).to_contain_text(
        "only 2 of 6 origins asked for"
    )
    listed = go(form, "requests").locator(f"[id='request-{row['request']}']")
    expect(listed).to_contain_text("only 2 of 6 origins asked for")


@pytest.mark.parametrize(("field", "value"), [("Fault models", "crash:2"), ("Highest delay", "5")])
def test_a_workbook_is_not_sent_with_fields_that_it_would_ignore(form, field, value):
    choose(form, "Open a workbook", "twins.xlsx", TWINS)
    form.get_by_text("One group from a network file").click()
    form.get_by_label(field).fill(value)
    study(form, "")
    expect(form.get_by_role("alert")).to_contain_text("A workbook gives its own groups, faults and limits")


def test_a_cancel_shows_the_finished_rows(cluster, form):  # noqa: F811
    ruled_out = QUICK | {"max_delay": 1}
    body = {"groups": [ruled_out, SLOW], "what_ifs": ["survive 3 lie"], "seconds": 600}
    call(cluster, "PUT", "studies/long", body)
    until(lambda: call(cluster, "GET", "studies/long")["progress"]["variants_done"] >= 3, "theorems answered")
    shown = go(form, "studies/long")
    shown.get_by_role("button", name="Cancel").click()
    expect(shown.locator("#unfinished")).to_contain_text("It ended early")
    expect(shown.locator("summary").first).to_contain_text("Quick impossible")
    expect(shown.locator("details").last.locator("tbody .badge")).to_have_text(["cancelled", "impossible"])


def test_edit_and_ask_again_loads_that_study_with_its_workbook(form):
    choose(form, "Open a workbook", "mistyped.xlsx", TWINS)
    study(form, "wthin 30 ms", "failed")
    first = form.url
    form.get_by_role("link", name="Studies").click()
    form.get_by_label("What if").fill("typed last")
    listed = form.locator(f"#study-{first.rpartition('/')[2]}")
    expect(listed).to_contain_text(re.compile(r"mistyped\.xlsx\s+failed.*\d\d:\d\d", re.DOTALL))
    listed.get_by_role("link").click()
    form.get_by_role("link", name="Edit and ask again").click()
    expect(form.get_by_label("What if")).to_have_value("wthin 30 ms")
    expect(form.locator("form.card").last).to_contain_text("it studies mistyped.xlsx again")
    study(form, "within 30 ms", "done")
    expect(form.get_by_role("link", name="within 30 ms")).to_have_count(2)


@pytest.mark.parametrize(
    ("label", "name", "content", "said"),
    [
        ("Open a workbook", "empty.xlsx", b"", "empty.xlsx is empty"),
        ("Open a workbook", "torn.xlsx", TWINS[:500], "torn.xlsx cannot be read as an .xlsx workbook"),
        (
            "Open a workbook",
            "bare.csv",
            b"Group,Size,Failure kind,Count\nA,4,crash,1\n",
            "bare.csv: no group can be",
        ),
        ("Open a workbook", "ring.toml", QUICK["network"].encode(), "ring.toml is no workbook"),
        (
            "Open its mapping file",
            "photo.png",
            b"\x89PNG\0\0",
            "photo.png is not text: expected a mapping file",
        ),
        ("Open a network file", "ring.toml", QUICK["network"].encode(), "Fill in the fault models"),
    ],
    ids=["empty", "torn", "no links", "network as workbook", "picture as mapping", "no faults"],
)
def test_a_wrong_file_is_named(form, label, name, content, said):
    if "mapping" in label:
        choose(form, "Open a workbook", "twins.xlsx", TWINS)
    choose(form, label, name, content)
    study(form, "")
    expect(form.locator("#page .notice.bad:visible")).to_contain_text(said)


def test_a_workbook_is_not_taken_for_a_network_file(form):
    choose(form, "Open a network file", "twins.xlsx", TWINS)
    expect(form.get_by_role("alert")).to_have_text(
        "twins.xlsx is not text: expected a network file, in TOML."
    )


def test_a_message_with_an_option_says_where_that_is_given(form):
    choose(form, "Open a workbook", "other.csv", b"Colour,Weight\nred,3\n")
    study(form, "", "failed")
    expect(form.locator("#page .notice.bad")).to_contain_text("--column")
    expect(form.locator("#options")).to_contain_text("belong to the command")


def test_a_cancelled_study_claims_nothing_of_unanswered_groups(cluster, form, tmp_path):  # noqa: F811
    call(cluster, "PUT", "studies/cut", {"groups": [SLOW], "what_ifs": ["survive 3 lie"], "seconds": 600})
    until(lambda: call(cluster, "GET", "studies/cut")["progress"]["variants_done"], "a theorem answered")
    assert call(cluster, "POST", "studies/cut/cancel")["rows"][0]["verdict"] == "cancelled"
    shown = go(form, "studies/cut")
    saved = download(shown.get_by_role("link", name="Save as a spreadsheet"), tmp_path)
    header, *lines = openpyxl.load_workbook(saved).active.values
    assert ["ended early" in (line[header.index("Warnings")] or "") for line in lines] == [True, True]
    expect(shown).not_to_contain_text("Not served")


def test_the_atlas_lists_a_studied_network_once_an_engineer_asks_for_it(cluster, form):  # noqa: F811
    studied = group("Studied", [1, 1, 1, 1], "crash:1")
    body = {"groups": [studied], "what_ifs": ["as it is"], "seconds": 0.5}
    ended(cluster, "before", body)
    question = {"network": studied["network"], "faults": studied["faults"], "seconds": 0, "live": False}
    call(cluster, "PUT", "requests/own", question | {"label": "Northfield"})
    ended(cluster, "after", body)
    expect(shown := go(form, "atlas")).to_contain_text("The atlas holds")
    assert "Northfield" in shown.text_content()
