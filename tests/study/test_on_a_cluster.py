"""Studies on a real cluster: from a workbook to running controllers, over HTTP, and in a browser."""

import base64
import json
import re
import shlex
import signal
import subprocess
import time
from contextlib import ExitStack
from statistics import fmean

import openpyxl
import pytest
import urllib3
from playwright.sync_api import expect
from xlsxwriter import Workbook

from testbed.ports import reserved_ports
from testbed.rollout import all_to_all, confirm_groups, started
from tests.docs.pages import blocks
from tests.study.workbooks import EXAMPLES, assert_proven, ring, write_csv
from tests.web.browsing import download
from tests.web.conftest import browser, page  # noqa: F401
from tests.web.real import cluster  # noqa: F401

NODES = [f"s{site}n{at}" for site in range(3) for at in range(2)]
HOSTILE = "=<img src=x>"


def workbook(path, ports=range(7600, 7607), first="Forest"):
    """The first group is a chain, which the loss of its middle site cuts. The second has too few nodes."""
    sites = ("Kirby", "Linton", "Linton", "Marsh", "Oakley", "Oakley", "Penny Cross")
    asked = [(first, "loss of one substation")] * 4 + [("Heath", "1 lies")] * 3
    with Workbook(path, {"strings_to_formulas": False}) as book:
        sheet = book.add_worksheet("Controllers")
        sheet.write_row(0, 0, ("Group", "Controller", "Substation", "Must survive", "Endpoint"))
        for at, ((group, faults), site, port) in enumerate(zip(asked, sites, ports, strict=False), 1):
            sheet.write_row(at, 0, (group, f"RTU-{at}", site, faults, f"127.0.0.1:{port}"))
        sheet = book.add_worksheet("Links")
        sheet.write_row(0, 0, ("From", "To", "Price", "Delay (ms)", "Monthly rent", "Status"))
        sheet.write_row(1, 0, ("Kirby", "Linton", 10, 5, 400, "exists"))
        sheet.write_row(2, 0, ("Linton", "Marsh", 10, 5, 300, "exists"))
        sheet.write_row(3, 0, ("Kirby", "Marsh", 20, 9, 900, "could be bought"))
        sheet.write_row(4, 0, ("Kirby", "Marsh", 30, 12, 500, "could be bought"))
        sheet.write_row(5, 0, ("Oakley", "Penny Cross", 10, 5, 350, "exists"))
    return path


def command_in(printed):
    """The last command that the output suggests."""
    return shlex.split(printed[printed.rindex("rbfoundry study") :].replace("\\\n", ""))[1:]


def test_a_sheet_of_links_goes_through_search_advice_and_a_rollout(cluster, tmp_path):  # noqa: F811
    with reserved_ports(8) as ports, ExitStack() as stack:
        path = workbook(tmp_path / "grid.xlsx", ports)
        confirm_groups(path, tmp_path / "grid.mapping.toml")
        refused = cluster.run("fleet", path, "--cluster", cluster.address, code=20, cwd=tmp_path)
        studied = cluster.run(*command_in(refused), code=20, cwd=tmp_path)
        table = list(openpyxl.load_workbook(tmp_path / "grid-study/study.xlsx").active.values)
        assert [(row[0], row[1], row[4]) for row in table if row[2:4] == ("found", "suggested")] == [
            ("Forest", "buy Kirby to Marsh at price 30, 12 ms, rent 500", 1200),
            ("Forest", "survive crash:1", 700),
            ("Heath", table[-3][1], 350),
            ("Heath", "survive crash:1", 350),
        ]
        assert table[-3][1].startswith("add a controller at")
        accepting = command_in(studied)
        accepting[-1] += f" with address 127.0.0.1:{ports[7]}"
        for row in json.loads(cluster.run(*accepting, "--json"))["rows"]:
            assert_proven(row)

        places = "--out", tmp_path / "report", "--rollout", tmp_path / "rollout"
        rolled = cluster.json("fleet", path, *places)
        assert [(one["outcome"], one["plans"][0]["live"]) for one in rolled["groups"]] == [
            ("found", "confirmed")
        ] * 2
        for change in rolled["rollout"]:
            assert all_to_all(started(stack, change["folder"], tmp_path), b"alarm") == 16


def test_the_manual(cluster, page, tmp_path):  # noqa: F811
    (tmp_path / "examples").symlink_to(EXAMPLES.parent)
    effort = '$([ "$2" = apply ] || echo --time=0.5)'
    local = f'rbfoundry() {{ command rbfoundry "$@" --cluster {cluster.address} {effort}; }}'
    script = "\n".join([local, *blocks("study.md", "sh")])
    run = subprocess.run(
        ["bash", "-euc", script], cwd=tmp_path, env=cluster.env, capture_output=True, text=True
    )
    assert run.returncode == 0 and "8 of 8 groups have a tested" in run.stdout, run.stdout + run.stderr
    page.goto((tmp_path / "change.html").as_uri())
    expect(page.locator(".sheet")).to_have_count(8)
    page.locator("h2, details").evaluate_all("parts => parts.forEach((part) => part.remove())")
    assert len(re.findall(rb"/Type /Page\b", page.pdf(format="A4"))) == 8


def test_the_approvers_page(cluster, page, tmp_path):  # noqa: F811
    def propose(faults):
        rows = [
            (HOSTILE, node, faults, "", f"127.0.0.1:{7600 + at}", "ring.toml")
            for at, node in enumerate(NODES)
        ]
        rows += [("Plain", f"p{at}", "1 crash", 30, f"127.0.0.1:{7700 + at}", "") for at in range(4)]
        write_csv(
            path, [("Group", "Controller", "Failure kind", "Budget", "Endpoint", "Network file"), *rows]
        )
        (tmp_path / "f.mapping.toml").write_text(
            f'names.groups = "any"\ngroups.confirmed = "{HOSTILE} | Plain"'
        )
        cluster.call(
            "fleet", path, "--rollout", tmp_path / "out", "--dry-run", "--offline", "--save", proposal
        )
        cluster.call("fleet", "review", proposal, "--time=0.5")
        page.goto((tmp_path / "change.html").as_uri())
        saved = json.loads(proposal.read_text())
        plans = saved["requests"][saved["groups"][0][1]]["plans"]
        return (
            saved["id"],
            plans,
            {
                row[0]: row[1:]
                for row in map(
                    str.split, page.locator(".sheet").first.locator("tbody tr").all_inner_texts(), "\t" * 9
                )
            },
        )

    def costs(plans):
        return [
            f"{fmean(one['price'] for one in plans):.1f}".removesuffix(".0"),
            str(max(one["delay"] for one in plans)),
            "",
        ]

    path, proposal = tmp_path / "f.csv", tmp_path / "change.json"
    (tmp_path / "ring.toml").write_text(ring([2, 2, 2], "").network)
    name, first, table = propose("1 crash")
    assert table["Proposed"] == costs(first) and "Installed" not in table
    assert table["Bracha's"] == ["533", "15", ""]  # 13 sends to all, each of 1 at the site and 4 of 10 beyond
    assert float(table["Next stronger: crash:2"][0]) > float(table["Proposed"][0])
    sheet = page.locator(".sheet").first
    for words in (HOSTILE, name, "up to 1 controller stopping", "No controller lies"):
        expect(sheet).to_contain_text(words)
    assert set(NODES) <= set(sheet.get_by_role("img").locator("text").all_text_contents())
    expect(page.locator(".sheet").last).to_contain_text("Next stronger: crash:2")
    assert page.locator("details pre").count() == len({plan["key"] for plan in first}) + 1

    cluster.call("fleet", "apply", proposal, "--offline", "--id", name)
    _, second, table = propose("1 lies")
    expect(page.locator(".sheet")).to_have_count(1)
    assert (table["Proposed"], table["Installed"]) == (
        costs(second),
        [*costs(first)[:2], "proved for crash:1"],
    )
    expect(sheet).to_contain_text("its fault model is now byzantine:1, and was crash:1")
    assert table["Next stronger: byzantine:2"] == ["-", "-", "impossible as things are"]
    assert any(title.startswith("The same, if you add a controller") for title in table)


def test_an_unproven_variant_is_not_accepted(cluster, tmp_path):  # noqa: F811
    before = (path := workbook(tmp_path / "grid.xlsx")).read_bytes()
    for text, cause in [
        ("Forest: within 50 ms", "is impossible"),
        ("Forest: buy each link", "no single variant"),
        ("Nowhere: within 5 ms", "expected 'GROUP: CHANGES'"),
    ]:
        assert cause in cluster.call("study", path, "--accept", text, code=2)
    assert path.read_bytes() == before


def test_a_bad_question_gets_one_line(cluster, tmp_path):  # noqa: F811
    said = cluster.call("study", workbook(tmp_path / "grid.xlsx"), "--what-if", "sell it", code=2)
    assert said.startswith("error: 'sell it' is no what-if question") and said.strip().count("\n") == 0


def test_no_inversion_on_a_network_file_and_no_live_run(cluster, tmp_path):  # noqa: F811
    (path := tmp_path / "ring.toml").write_text(
        ring([2, 2, 2], "").network.replace("price = 10", "price = 11")
    )
    asked = "drop s0 to s1; survive 1 crash", "survive 1 crash", "within 25 ms", "survive 1 lies or 2 crash"
    options = [f"--what-if={one}" for one in asked]
    rows = cluster.json("study", path, "--fault=byzantine:1", "--time=0.1", "--out", tmp_path, *options)[
        "rows"
    ]
    for row in rows:
        assert_proven(row)
    as_is, poorer, milder, tighter, stronger = ([plan["price"] for plan in row["plans"]] for row in rows)
    for cheap, dear in [(milder, poorer), (milder, as_is), (as_is, tighter), (as_is, stronger)]:
        assert len(cheap) == 6 and all(one <= other for one, other in zip(cheap, dear, strict=False))
    assert not any(plan.proof.live for row in rows for plan in cluster.client.request(row["request"]).plans)


def test_ctrl_c_cancels_the_requests(cluster, tmp_path):  # noqa: F811
    (path := tmp_path / "interrupted.toml").write_text(ring([3, 3, 2], "").network)
    command = ["rbfoundry", "study", path, "--fault=byzantine:2", "--time=600", "--cluster", cluster.address]

    def asked():
        return cluster.client.requests(open_only=True, text="study: interrupted")

    with subprocess.Popen(command, cwd=tmp_path, env=cluster.env, stderr=subprocess.PIPE, text=True) as study:
        while not asked() and study.poll() is None:
            time.sleep(0.05)
        study.send_signal(signal.SIGINT)
        assert (study.wait(), asked()) == (130, []) and "Traceback" not in study.stderr.read()


def http(cluster, method, path, body=None, status=200):  # noqa: F811
    url, headers = (
        f"http://{cluster.address}/api/v1/studies/{path}",
        {"Authorization": f"Bearer {cluster.token}"},
    )
    reply = urllib3.request(method, url, json=body, headers=headers, timeout=90)
    assert reply.status == status, reply.data
    return reply.json()


def ended(cluster, name, body):  # noqa: F811
    study = http(cluster, "PUT", name, body)
    while study["state"] == "running":
        study = http(cluster, "GET", f"{name}?wait=20")
    return study


def test_over_http(cluster):  # noqa: F811
    links = [{"ends": ["s0", "s2"], "price": 4, "delay": 2, "rent": 70}]
    group = {
        "name": "Dale",
        "network": ring([1, 1, 1], "", False).network,
        "faults": ["crash:1"],
        "links": links,
    }
    study = ended(cluster, "dale", body := {"groups": [group], "what_ifs": ["buy each link"]})
    lines = [(row["variant"], row["verdict"], row["suggested"], row["rent"]) for row in study["rows"]]
    assert lines == [
        ("as it is", "impossible", False, 0),
        ("buy s0 to s2", "found", True, 70),
        ("add a controller at s1", "found", True, 0),
    ]
    assert_proven(study["rows"][1])
    assert http(cluster, "PUT", "dale", body) == study
    http(cluster, "PUT", "dale", body | {"seconds": 1}, status=409)
    http(cluster, "PUT", "bad", body | {"seconds": -1}, status=400)
    assert "there is no study" in http(cluster, "GET", "bad", status=404)["error"]


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        ({}, "expected either a workbook"),
        ({"workbook": base64.b64encode(b"PK\x03\x04 spoiled").decode()}, "the workbook cannot be read"),
        ({"workbook": base64.b64encode((EXAMPLES / "grid.csv").read_bytes()).decode()}, "names another file"),
        ({"groups": [{"name": "a", "network": "lan = 1", "faults": ["crash:1"]}]}, "[sites]"),
    ],
)
def test_bad_input_over_http(cluster, body, cause):  # noqa: F811
    study = ended(cluster, cause.encode().hex()[:40], body)
    assert study["state"] == "failed" and cause in study["error"]


@pytest.fixture
def form(cluster, page):  # noqa: F811
    page.goto(cluster.call("console").strip())
    page.get_by_role("link", name="Studies").click()
    expect(page.get_by_role("heading", name="Studies")).to_be_visible()
    return page


def test_a_workbook_in_the_console(form, tmp_path):
    form.get_by_role("button", name="Study", exact=True).click()
    expect(form.get_by_role("alert")).to_have_text("Open either a workbook or a network file.")
    form.get_by_label("Open a workbook").set_input_files(workbook(tmp_path / "grid.xlsx", first=HOSTILE))
    form.get_by_label("What if").fill("buy each link\n\nwithin 30 ms")
    form.get_by_role("button", name="Study", exact=True).click()
    expect(form.get_by_role("heading", name="Study done")).to_be_visible()
    first = form.locator("details.card").first
    expect(first.locator("summary")).to_contain_text(HOSTILE)
    expect(first.get_by_role("row").nth(2)).to_contain_text("1,200")
    expect(first.get_by_role("img", name="Price against monthly rent").locator("circle")).to_have_count(3)
    sheet = openpyxl.load_workbook(
        download(form.get_by_role("link", name="Save as a spreadsheet"), tmp_path)
    ).active
    assert (sheet["A2"].value, sheet["A2"].data_type, sheet["C2"].value) == (HOSTILE, "s", "impossible")
    assert sheet.max_row - 1 == form.locator("tbody tr").count()
    first.get_by_role("link", name="survive crash:1").click()
    expect(form.locator("#page")).to_contain_text(f"{HOSTILE}: survive crash:1")


def test_progress_and_a_cancel_in_the_console(cluster, form):  # noqa: F811
    form.get_by_text("One group from a network file").click()
    form.get_by_label("Network", exact=True).fill(ring([3, 3, 3], "").network)
    form.get_by_label("Fault models").fill("byzantine:2")
    form.get_by_label("Seconds for each").fill("600")
    form.get_by_role("button", name="Study", exact=True).click()
    expect(form.locator("#page")).to_contain_text("of 4 variants and 0 of 1 groups answered, by 1 requests")
    form.get_by_role("button", name="Cancel").click()
    expect(form.get_by_role("heading", name="Study cancelled")).to_be_visible()
    batch = http(cluster, "GET", f"{form.url.rpartition('/')[2]}?wait=60")["batch"]
    assert cluster.client.batch_page(batch).cancelled
    form.get_by_role("link", name="Edit and ask again").click()
    expect(form.get_by_label("Fault models")).to_have_value("byzantine:2")


def test_the_written_page_stands_alone(cluster, page, tmp_path):  # noqa: F811
    cluster.call("study", workbook(tmp_path / "grid.xlsx", first=HOSTILE), "--out", tmp_path, code=20)
    page.goto((tmp_path / "study.html").as_uri())
    expect(page.locator("summary").first).to_contain_text(HOSTILE)
    expect(page.get_by_text("suggested", exact=True)).to_have_count(4)
    expect(page.get_by_role("img")).to_have_count(2)
