"""What the approver's page shows of a change, in a real browser."""

from pathlib import Path

from playwright.sync_api import expect

from rbfoundry.fleet.rollout.proposal import load_proposal
from rbfoundry.study import review
from tests.fleet.desk import HEADER, MOOR, NORTH, desk, edit  # noqa: F401
from tests.web.conftest import browser, page  # noqa: F401


def changed(desk, page, *lines):  # noqa: F811
    Path("fleet.mapping.toml").write_text('groups.confirmed = "North | Moor"')
    desk.change()
    Path("fleet.csv").write_text("\n".join([*lines, ""]))
    desk.propose()
    coming = list(review.coming_in(proposal := load_proposal(Path("change.json")), Path("out")))
    page.set_content(review.page(proposal, coming, {"North": [], "Moor": []}).decode())
    return page


def test_it_has_the_addresses_and_options_that_are_signed_and_names_an_unlisted_group(desk, page):  # noqa: F811
    rows = (row.replace("127.9.1.2", "127.9.1.9") + ",prefix <b>set:" for row in NORTH)
    shown = changed(desk, page, f"{HEADER},Node options", *rows)
    expect(shown.locator(".notice")).to_contain_text("moor is no longer in the inventory")
    row = shown.locator("#members-1 tr", has_text="n2")
    expect(row).to_contain_text("127.9.1.9")
    expect(row).to_contain_text("prefix <b>set:")


def test_it_begins_with_blocked_groups_and_says_which_plan_a_reason_is_about(desk, page):  # noqa: F811
    clashing = (row.replace("127.9.1.2", "127.9.1.1") for row in NORTH)
    shown = changed(desk, page, HEADER, *clashing, *(row.replace("1 liar", "1 crash") for row in MOOR))
    expect(shown.locator(".notice, .sheet").first).to_contain_text("North is blocked")
    expect(shown.get_by_text("its fault model is now")).to_contain_text("Why the installed epoch is replaced")
