"""Groups with a network file: how they are read, reported and rolled out, given a cluster's answers."""

import csv
import json
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.cli.commands.controllers.node import load_member
from rbfoundry.cli.commands.protocols import fleet
from rbfoundry.cli.main import cli
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import charges
from testbed.known import source
from testbed.networks.bundles import CORE_OF_FOUR, SPOKES, THROUGH_THE_CORE
from tests.fleet.inventories import read
from tests.fleet.simulated import Batching
from tests.web.staged import found

NODES = [f"RTU_{number}" for number in range(1, 7)]
SITES = ["Central"] * 4 + ["East", "West"]
NETWORK = SPOKES.replace("outpost", "Outpost")
for letter, node in zip("abcdef", NODES, strict=True):
    NETWORK = NETWORK.replace(f'"{letter}"', f'"{node}"')
WASTE = "at core on INIT from origin: send SPARE to all\n"


@pytest.fixture(autouse=True)
def beside_the_network(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("net.toml").write_text(NETWORK)


def inventory(nodes=NODES, sites=SITES, **changed):
    columns = {"Network": "net.toml", "Failure kind": "1 liar"} | changed
    rows = [
        ["Moor", node, site, f"10.0.0.{number}", *(f'"{cell}"' for cell in columns.values())]
        for number, (node, site) in enumerate(zip(nodes, sites, strict=False), 1)
    ]
    return "\n".join(map(",".join, [["Group", "Controller", "Site", "IP address", *columns], *rows]))


def test_the_example_is_clear():
    groups = read(None, Path(__file__).parents[3] / "examples/substations/fleet.csv").groups
    assert [group.problem for group in groups] == [None] * 5 and all(group.network for group in groups)


def test_a_network_a_delay_and_faults_of_its_domains_are_read(tmp_path):
    columns = {"Failure kind": "Byzantine:1, outage:1@OUTPOST or crash:1@site", "Max latency (ms)": "60 ms"}
    (group,) = read(tmp_path, inventory(**columns, Uniform="yes")).groups
    assert (group.problem, group.budget, group.max_delay, group.network.ranks) == (None, None, 60, (*NODES,))
    assert group.faults == ("byzantine:1,outage:1@Outpost,uniform", "crash:1@site,uniform")


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        (inventory(NODES[:-1]), 'net.toml has "RTU_6", which the group does not'),
        (inventory([*NODES[:-1], "RTU_7"]), 'net.toml lacks "RTU_7", and has "RTU_6"'),
        ("Group,Size,Failure kind,Network\nMoor,7,1 liar,net.toml", "has 6 nodes, but the group has 7"),
        (inventory(Network="gone.toml"), "there is no network file"),
        (inventory(Network="x" * 300 + ".toml"), "there is no network file"),
        (inventory(Network="10.0.0.0/24"), 'The column "Network" is not known'),
        (inventory(Network="ring").replace("Network", "Network file"), "which ends in .toml"),
        (inventory(sites=[*SITES[:-1], "East"]), "net.toml puts them in different sites"),
        (inventory(**{"Failure kind": "1 outage"}), "a controller or of a whole site"),
        (inventory(**{"Failure kind": "not crash:1@site"}), "is not a fault model"),
        (inventory(**{"Failure kind": "crash:1@rack"}), "no such domain"),
        (inventory(**{"Failure kind": "crash:1@site", "Count": 2}), "has its own counts"),
        (inventory(**{"Max steps": 3}), "limit its delay instead"),
        (inventory(**{"Max delay": 2}), 'The column "Max delay" is not known'),
        (inventory(**{"Max delay (s)": 2}), "is not known"),
        *(
            (inventory(**{"Max delay (ms)": one}), f'"{one}" under')
            for one in ("2 s", "1.500", "3 steps", "0.5")
        ),
        ("Group,Size,Kind,Budget,Network file,Max delay ms\nMoor,7,1 liar,90,,60", "needs a network file"),
        ("Group,Size,Kind,Budget\nMoor,7,crash:1@site,90", "needs a network file"),
    ],
)
def test_nothing_about_a_network_is_guessed(tmp_path, text, problem):
    (group,) = read(tmp_path, text).groups
    assert problem in group.problem


def run(text, *options, extra="", live="confirmed", outcome="found"):
    """The cluster has plans that end in `extra`, and calls one kept if it was given as installed."""
    saved, ran = {}, api.LiveRun(live, "", "", 0, {"ledger_format": 7})

    def plan(origin, question):
        text = (CORE_OF_FOUR if origin.ranks[0] < "RTU_5" else THROUGH_THE_CORE) + extra
        costs = charges(parse(text, origin.adversary), origin.adversary, origin.network)
        kept = api.InstalledPlan(text, origin.ranks) in question.installed
        proof = api.Proof("", "k", 3, 1, "", "", ran)
        return api.Plan(origin.ranks[0], origin.ranks, text, "k", *costs, 40, 3, False, kept, proof)

    def submit(question, request_id):
        if question.is_on_network:
            plans = tuple(plan(one, question) for one in question.problem().origins() if outcome == "found")
            result = {"answer": api.Answer(outcome, reason="Nothing was found"), "plans": plans}
        else:
            protocol = found(source("bracha"), 6, "byzantine:1")
            result = {
                "answer": api.Answer(
                    "found", (replace(protocol, proofs=(replace(protocol.proofs[0], live=ran),)),)
                )
            }
        saved[request_id] = api.Request(request_id, "e", question, "done", 0, **result)
        return saved[request_id]

    report = api.KeyReport("", 6, "", "", "verified", ())
    client = Batching(
        submit=submit, request=lambda name, wait=0: saved[name], show=lambda key: report, status=Mock()
    )
    client.status.return_value.builds = ()
    Path("fleet.csv").write_text(text)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(fleet, "connected", lambda *_, **__: nullcontext(client))
        arguments = ["fleet.csv", "--out", "report", "--rollout", "out", "--offline", "--json", *options]
        printed = json.loads(CliRunner().invoke(fleet.command, arguments, catch_exceptions=False).stdout)
    *_, last = saved.values()
    return printed["groups"][0] | printed["rollout"][0] | {"asked": last.question}


def test_a_group_moves_to_plans_and_back_and_keeps_its_keys():
    Path("fleet.mapping.toml").write_text('codes.Site = "harmless"')
    sized, epochs = inventory(Network="", Budget=99).replace("Network", "Network file"), []
    for text, why in (
        (sized, ""),
        (inventory(), "it has a network now"),
        (sized, "it has no network any more"),
    ):
        done = run(text)
        assert done["why"] == why
        home = min(Path(done["folder"]).glob("rtu*"))
        bundle, group, keys = load_member(home / "protocol.bundle", home / "group.json", home / "member.keys")
        bundle.check(group.certificate)
        epochs.append((len(bundle.origins), keys.public, len(list(Path("report").glob("plans/*")))))
    assert epochs == [(0, keys.public, 0), (6, keys.public, 3), (0, keys.public, 0)]


def test_the_report_has_plans_that_check_accepts_and_the_bytes_of_each_link():
    run(inventory())
    (answer,), links = (
        list(csv.DictReader(Path("report", name).read_text("utf-8-sig").splitlines()))
        for name in ("answers.csv", "plans/links.csv")
    )
    checked = [
        "check",
        f"report/{answer['Protocol file']}",
        "--network",
        "net.toml",
        "--fault",
        "byzantine:1",
    ]
    assert CliRunner().invoke(cli, checked).exit_code == 0
    assert [(one["Site"], one["Other site"]) for one in links] == [
        ("centre", far) for far in ("centre", "east", "west")
    ]
    assert f"{int(links[1]['Bytes for an idle day']):,}" in Path("report/report.html").read_text()


def test_installed_plans_stay_until_they_no_longer_serve_or_others_gain():
    assert run(inventory(), extra=WASTE, live="inconclusive")["state"] == "blocked"
    first = run(inventory(), extra=WASTE)
    assert first["state"] == "new"
    Path("net.toml").write_text(NETWORK.replace("price = 20", "price = 21"))
    for options in (
        {"extra": WASTE},
        {"extra": WASTE + "# alike\n"},
        {"live": "inconclusive"},
        {"outcome": "none-found"},
    ):
        again = run(inventory(), **options)
        assert (again["state"], again["outcome"], len(again["asked"].installed)) == ("unchanged", "found", 6)
        assert [plan["source"] for plan in again["plans"]] == [plan["source"] for plan in first["plans"]]
    assert "at least 5% cheaper" in run(inventory())["why"]
    assert not run(inventory(), "--renew-protocol", "Moor")["asked"].installed
    for text, why in (
        (inventory(**{"Max delay (ms)": 5}), "takes more than 5 ms"),
        (inventory(Budget=9), "budget is now 9"),
    ):
        blocked = run(text, outcome="none-found")
        assert blocked["state"] == "blocked" and why in blocked["why"]
    assert "take up to 40 messages" in run(inventory(Budget=9))["reason"]


@pytest.mark.parametrize(
    ("old", "new", "why"),
    [
        ("]\n[sites]", '{ between = ["east", "west"], price = 1, delay = 1 }]\n[sites]', "its links"),
        ('[["east"], ["west"]]', '[["east"]]', "other controllers may now fail together"),
    ],
)
def test_a_change_of_the_network_is_a_new_epoch(old, new, why):
    text = inventory(**{"Failure kind": "byzantine:1,outage:1@outpost"})
    run(text)
    Path("net.toml").write_text(NETWORK.replace(old, new))
    done = run(text)
    assert done["state"] == "changed" and why in done["why"]


@pytest.mark.parametrize("title", ["Site", "Location", "Building", "Standort"])
@pytest.mark.parametrize(
    ("sites", "is_asked"),
    [
        (SITES, False),
        (["Central", "", "", "", "East", "West"], False),
        (["Central", "", "", "East", "", "West"], True),
        (["Centre"] * 5 + ["West"], True),
        ([*SITES[:4], "West", "East"], True),
    ],
)
def test_any_column_that_names_sites_is_compared_even_if_ignored(tmp_path, title, sites, is_asked):
    text = inventory(sites=sites).replace("Site", title)
    found = read(tmp_path, text, answers={("column", title): "ignore"})
    assert [one.key for one in found.questions] == [("sites", title)] * is_asked


@pytest.mark.parametrize("title", ["Substation", "Location"])
def test_a_site_of_the_network_file_is_no_question(tmp_path, title):
    Path("net.toml").write_text(NETWORK.replace("centre", "great_chilham").replace("east", "brook"))
    text = inventory(sites=["Great Chilham"] * 4 + ["Brook", "West"]).replace("Site", title)
    assert not read(tmp_path, text).groups[0].problem
    assert read(tmp_path, text.replace("West", "Scrapyard")).groups[0].problem


def test_a_location_is_compared_whatever_it_calls_the_sites(tmp_path):
    text = inventory(sites=["Substation 1"] * 5 + ["Substation 2"]).replace("Site", "Location")
    assert [one.key for one in read(tmp_path, text).questions] == [("sites", "Location")]
