"""In a real browser, on a real cluster: pages and saved files agree with the answer that they come from."""

import json
import re
from pathlib import Path

import pytest
from playwright.sync_api import expect

from rbfoundry import api
from tests.web.browsing import download
from tests.web.real import cluster  # noqa: F401

EXAMPLES = Path(__file__).parents[2] / "examples"
FAULTS = ("byzantine:1",)
BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from 4 of all: send READY to all
on READY from 2 of all: send READY to all
on READY from 3 of all: deliver
"""


def six(times=1):
    """Nothing is searched for at this size, so its plans are those that a test gives."""
    return f"""lan = {{ price = {times}, delay = 1 }}
links = [
  {{ between = ["n", "e"], price = {10 * times}, delay = 4 }},
  {{ between = ["e", "w"], price = {15 * times}, delay = 8 }},
  {{ between = ["n", "w"], price = {40 * times}, delay = 25 }},
]
[sites]
n = ["n1", "n2"]
e = ["e1", "e2"]
w = ["w1", "w2"]
"""


@pytest.fixture
def ask(cluster):  # noqa: F811
    def answered(network, offer=BRACHA, **fields):
        offered = (api.OfferedProtocol(offer),)
        return cluster.client.search(
            api.Question(faults=FAULTS, network=network, seconds=0, offered=offered, **fields)
        )

    return answered


@pytest.fixture
def go(cluster, page):  # noqa: F811
    page.goto(cluster.call("console").strip())
    expect(page.get_by_role("heading", name="New request")).to_be_visible()

    def opened(path):
        page.evaluate("path => location.hash = `#/${path}`", path)
        page.reload()
        return page.locator("#page")

    return opened


def check(shown, text, network):
    shown.locator("[data-network]").evaluate("details => details.open = true")
    shown.locator("[name=network]").fill(network)
    shown.locator("[name=source]").fill(text)
    shown.get_by_role("button", name="Check", exact=True).click()


@pytest.mark.parametrize("name", ["triangle", "spurs"])
def test_each_saved_plan_means_the_same_to_every_reader(cluster, page, go, tmp_path, name):  # noqa: F811
    network = (file := EXAMPLES / f"substations/{name}.toml").read_text()
    request = cluster.client.search(api.Question(faults=FAULTS, network=network, first=True, seed=1))
    assert len(request.plans) == request.question.n
    shown, files = go(f"requests/{request.id}"), []
    for plan in request.plans:
        (card := shown.locator(f"#plan-{plan.origin}")).evaluate("details => details.open = true")
        files.append(download(card.get_by_role("link", name="Save as a file"), tmp_path))
    printed = cluster.run("check", *files, "--network", file, "--fault", *FAULTS, "--json")
    assert [(one["origin"], one["price"], one["delay"]) for one in map(json.loads, printed.splitlines())] == [
        (plan.origin, plan.price, plan.delay) for plan in request.plans
    ]

    go("check")
    for plan, saved in zip(request.plans, files, strict=True):
        check(shown, saved.read_text(), network)
        expect(shown).to_contain_text(f"Price on this network: {plan.price:,}. Delay: {plan.delay:,} ms.")
        expect(shown.locator("h1")).to_have_text(f"Plan from {plan.origin} verified")
        shown.get_by_role("link", name="Edit and check again").click()

    go("network").get_by_label("Open a network file").set_input_files(file)
    shown.get_by_label("Offer your own").set_input_files(files)
    shown.get_by_label("Seconds to search").fill("0")
    shown.get_by_role("button", name="Find plans").click()
    expect(shown.locator("#offers tbody tr")).to_contain_text(
        [
            f"from {p.origin}, it is proven with a price of {p.price:,} and {p.delay:,} ms"
            for p in request.plans
        ]
    )


def test_a_plans_link_opens_its_own_origin_and_price(cluster, ask, go, tmp_path):  # noqa: F811
    ask(six())
    dear = ask(six(10), label="Dear")
    (file := tmp_path / "dear.toml").write_text(six(10))
    for plan in dear.plans[::2]:
        shown = go(f"requests/{dear.id}")
        shown.locator("#front tr", has_text=plan.origin).get_by_text(f"{plan.price}@{plan.delay}").click()
        expect(shown.locator("h1")).to_contain_text(plan.key[:12])
        assert f"byzantine:1, from {plan.origin}." in shown.inner_text()
        assert f"On the network of Dear: price {plan.price:,}, {plan.delay} ms" in shown.inner_text()
        assert f"{plan.price}@{plan.delay}/{plan.most_sends}" in shown.locator("#front").inner_text()
        saved = download(shown.get_by_role("link", name="Save as a file"), tmp_path)
        printed = cluster.run("check", saved, "--network", file, "--fault", *FAULTS)
        assert f"from {plan.origin} under byzantine:1: price {plan.price}," in printed
    go(f"keys/{plan.key}?request={dear.id}&origin=n1&price=1")
    expect(shown.page.locator("#trouble")).to_contain_text("has no such plan")


@pytest.fixture
def partial(ask):
    request = ask(six(), budget=max(plan.price for plan in ask(six()).plans) - 1)
    assert request.unserved == ("w1", "w2")
    return request


def test_a_partial_answer_says_so_everywhere(cluster, partial, go, page, tmp_path):  # noqa: F811
    shown = go(f"requests/{partial.id}")
    saved = download(shown.locator("#live-run a"), tmp_path)
    assert json.loads(saved.read_text())["unserved"] == ["w1", "w2"]
    expect(shown.locator("#live-run a")).to_have_text("Save the plans for 4 of 6 origins")
    expect(shown.locator("#live-run")).to_contain_text("Their live run, from 4 of the 6 nodes,")
    (file := tmp_path / "six.toml").write_text(six())
    assert "no plan from w1, w2" in cluster.run(
        "check", saved, "--network", file, "--fault", *FAULTS, code=20
    )
    expect(go("requests").locator(f"#request-{partial.id}")).to_contain_text("for 4 of 6 origins")
    assert "plans for 4 of 6 origins" in cluster.call("requests")

    check(go("check"), saved.read_text(), "")
    expect(shown.locator("[data-error]")).to_contain_text("This is a saved answer: add its network file")
    check(shown, saved.read_text(), six())
    expect(page.locator("#news")).to_contain_text("no plan from w1, w2")
    for plan in partial.plans:
        row = shown.locator("tr", has=page.get_by_role("link", name=f"from {plan.origin}")).first
        expect(row).to_contain_text(f"price {plan.price:,}, {plan.delay} ms")


def test_a_plan_that_nodes_refuse_says_so_first(go):
    check(shown := go("check"), BRACHA + "on X from 1 of all: relay X to all\n", six())
    expect(shown.locator("h1")).to_contain_text("verified")
    shown.locator("p.lede code").click()
    expect(shown.locator("h1")).to_contain_text(re.compile("Plan [0-9a-f]{12}"))
    assert "refused by nodes" in shown.locator("h1").inner_text()
    expect(shown.locator("[data-note]")).to_contain_text(["so nodes refuse this protocol"])


def test_bracha_written_with_f_is_offered_and_is_the_baseline(ask, go):
    request = ask(six(7), BRACHA.replace("from 2 of", "from f+1 of").replace("from 3 of", "from 2*f+1 of"))
    price = sum(plan.price for plan in request.plans) / 6
    expect(go(f"requests/{request.id}")).to_contain_text(
        f"Bracha's protocol has a mean price of {price:,.1f}"
    )


def test_a_key_link_opens_the_plan_of_its_own_origin(ask, go, tmp_path):
    shown = go(f"requests/{ask(six(8)).id}")
    shown.locator("#plan-w2 summary").click()
    shown.locator("#plan-w2 a[href^='#/keys']").click()
    expect(shown.locator("h1")).to_contain_text("Plan")
    assert (
        download(shown.get_by_role("link", name="Save as a file"), tmp_path)
        .read_text()
        .startswith("# --ranks w2,")
    )


HUB = """lan = { price = 1, delay = 1 }
links = [
  { between = ["west", "hub"], price = 1, delay = 20 },
  { between = ["east", "hub"], price = 1, delay = 20 },
  { between = ["west", "east"], price = 1, delay = 40 },
]
[sites]
west = ["w"]
hub = ["h1", "h2", "h3", "h4"]
east = ["e"]
"""


def test_an_impossible_or_cancelled_request_names_its_origins(cluster, go):  # noqa: F811
    request = cluster.client.search(api.Question(faults=FAULTS, network=HUB, max_delay=30))
    expect(go(f"requests/{request.id}")).to_contain_text("No theorem rules out a plan from h1, h2, h3 and h4")
    assert "No theorem rules out" in cluster.call("fetch", request.id, code=10)
    question = api.Question(faults=FAULTS, network=six(9), seconds=600, max_sends=4, origins=("n1", "w2"))
    request = cluster.client.cancel(cluster.client.submit(question).id)
    expect(go(f"requests/{request.id}")).to_contain_text(
        f"It has no plan from {' and '.join(request.unserved)}."
    )


def test_an_error_comes_into_view_and_is_in_plain_words(go, page):
    page.set_viewport_size({"width": 1280, "height": 500})
    shown = go("network")
    shown.get_by_label("Network", exact=True).fill("[sites")
    shown.get_by_label("Fault models").press("Enter")
    expect(shown.get_by_role("alert")).to_contain_text("not valid TOML")
    expect(shown.get_by_role("alert")).to_be_in_viewport(timeout=5000)
    shown.get_by_label("Installed plans").fill('{"plans":[{}]}')
    shown.get_by_role("button", name="Find plans").click()
    expect(shown.get_by_role("alert")).to_contain_text("The installed plans cannot be read")
    shown = go("network")
    page.evaluate("scrollTo(0, 9999)")
    page.get_by_label("Find a key").evaluate("field => { field.value = '?'; field.form.requestSubmit(); }")
    expect(page.locator("#news")).to_be_in_viewport(timeout=5000)
    go("requests?n=abc")
    expect(page.locator("#trouble")).to_contain_text("'n' cannot be 'abc': expected a whole number")


def test_a_long_question_leaves_room_for_the_labels(cluster, go):  # noqa: F811
    faults = "byzantine:1,crash:1", "byzantine:1,outage:1@site", "crash:2,uniform", "byzantine:2,cut:1"
    question = api.Question(
        faults=faults, network=six(), label="Mill Lane", budget=9, max_delay=90, max_sends=9
    )
    row = go("requests").locator(f"#request-{cluster.client.search(question).id}")
    assert row.get_by_role("cell", name="Mill Lane").bounding_box()["width"] > 120
