import shutil

import pytest

from tests.web.staged import StagedService, serving


@pytest.fixture(autouse=True)
def no_remembered_tokens(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    monkeypatch.delenv("RBFOUNDRY_TOKEN", raising=False)
    monkeypatch.delenv("RBFOUNDRY_CA", raising=False)


@pytest.fixture
def service():
    return StagedService()


@pytest.fixture
def address(service):
    with serving(service) as served:
        yield served


@pytest.fixture(scope="module")
def browser():
    from playwright.sync_api import expect, sync_playwright

    chromium = shutil.which("chromium")
    if chromium is None:
        pytest.skip("chromium is not installed")
    expect.set_options(timeout=120_000)
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=chromium) as launched:
        yield launched


@pytest.fixture
def page(browser):
    """Fails the test on a script error, a blocked asset or a request to another host."""
    troubles = []
    with browser.new_context(viewport={"width": 1280, "height": 900}) as context:
        page = context.new_page()
        page.set_default_timeout(120_000)
        page.on("pageerror", troubles.append)
        page.on("console", lambda line: "Content Security Policy" in line.text and troubles.append(line.text))
        page.on(
            "request",
            lambda call: call.url.startswith(("http://127.0.0.1:", "file:")) or troubles.append(call),
        )
        yield page
    assert not troubles
