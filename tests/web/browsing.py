"""Steps in the console, in a real browser."""

import pytest
from playwright.sync_api import expect

from rbfoundry import api
from tests.web.staged import TOKEN


@pytest.fixture
def console(page, address):
    page.goto(f"http://{address}/#token={TOKEN}")
    expect(page.get_by_role("heading", name="New request")).to_be_visible()
    return page


def go(console, path):
    console.evaluate("path => location.hash = `#/${path}`", path)
    return console.locator("#page")


def save(service, name, question, state="done", **fields):
    service.saved[name] = api.Request(name, "engineer", question, state, 0.0, **fields)


def ask(console):
    console.get_by_role("button", name="Find protocols").click()


def download(link, folder):
    with link.page.expect_download() as started:
        link.click()
    started.value.save_as(path := folder / started.value.suggested_filename)
    return path
