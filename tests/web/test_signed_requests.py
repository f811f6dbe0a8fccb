"""Signed and unsigned requests side by side on one real cluster."""

import json

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.language.parse import is_signed
from rbfoundry.proof.prove import prove, prove_plan
from testbed.networks.known import problem_of
from tests.check.cases import ONE_LIAR
from tests.launch.site import until
from tests.web.real import cluster  # noqa: F401

PAIR = problem_of("pair-8")
OFFERED = (api.OfferedProtocol(ONE_LIAR, n=7),)


@pytest.fixture
def client(cluster):  # noqa: F811
    return cluster.client


def one_liar(n, **options):
    return api.Question(n, ("byzantine:1",), **{"budget": 100, "seconds": 0} | options)


def on_lan(n, price=1, **options):
    nodes = [f"a{number}" for number in range(n)]
    network = f"lan = {{ price = {price}, delay = 1 }}\n[sites]\na = {json.dumps(nodes)}\n"
    return api.Question(faults=("byzantine:1",), network=network, origins=("a0",), **{"seconds": 0} | options)


def test_a_signed_protocol_serves_only_signed_requests(client):
    answer = client.search(one_liar(7, signed=True, offered=OFFERED, seconds=0.1))
    winner = answer.answer.winner
    assert (winner.messages, winner.signed, winner.optimal, answer.lower_bound) == (14, True, True, 14)
    assert (winner.proofs[0].live.outcome, answer.relies_on) == ("confirmed", RELIES_ON_SIGNATURES)

    grown = client.search(one_liar(9, signed=True)).answer.winner
    assert (grown.messages, grown.signed) == (18, True)
    assert prove(grown.source, Model(9, liars=1)).outcome == "verified"
    assert [(plan.price, plan.signed) for plan in client.search(on_lan(7, signed=True)).plans] == [(14, True)]
    assert [plan.price for plan in client.search(on_lan(7, price=3, signed=True)).plans] == [42]

    for question in one_liar(7), one_liar(9), one_liar(7, signed=False), on_lan(7), on_lan(7, price=3):
        plain = client.search(question)
        texts = [one.source for one in (*plain.front, *plain.plans, plain.answer.cheapest_over_budget) if one]
        assert not (any(map(is_signed, texts)) or plain.relies_on or plain.cheaper)
    assert client.search(one_liar(7, budget=14)).answer.outcome == "impossible"
    assert client.search(one_liar(7, budget=13, signed=True)).answer.outcome == "impossible"
    assert [one.outcome for one in client.search(one_liar(7, offered=OFFERED)).offers] == ["unreadable"]
    for cell in client.atlas().cells:
        assert cell.signed or not any(point.signed for point in cell.front)


def test_a_protocol_for_liars_or_crashes_does_not_serve_crashes_alone(client):
    both = api.Question(6, ("byzantine:1", "crash:1"), 100, seconds=0, offered=OFFERED, signed=True)
    assert client.search(both).answer.winner.signed
    crashes = api.Question(6, ("crash:1",), 100, first=True, signed=True)
    for question in crashes, replace(crashes, signed=False):
        answer = client.search(question)
        assert not (answer.relies_on or any(one.signed for one in answer.front))


def test_a_signed_request_is_never_dearer_than_the_known_unsigned_answer(client):
    question = api.Question(8, ("byzantine:2",), 200, seconds=0, signed=True)
    assert client.search(question).answer.outcome == "none-found"
    plain = client.search(replace(question, signed=False, seconds=0.2)).answer.winner
    for n, most in (8, plain.messages), (9, plain.messages + 7):
        answer = client.search(replace(question, n=n))
        assert answer.answer.winner.messages <= most and not answer.relies_on

    question = api.Question(faults=PAIR.faults, network=PAIR.network_text, origins=("a1",), signed=True)
    (plain,) = client.search(replace(question, signed=False, seconds=0.3)).plans
    (borrowed,) = client.search(replace(question, seconds=0)).plans
    assert borrowed.price <= plain.price and not borrowed.signed


def test_signed_plans_are_searched_run_shown_and_kept_from_unsigned_requests(cluster, client, tmp_path):  # noqa: F811
    signed = on_lan(5, signed=True, seconds=1, offered=OFFERED)
    answer = client.search(replace(signed, offered=(api.OfferedProtocol(ONE_LIAR),)))
    (plan,) = answer.plans
    assert (plan.price, plan.signed, plan.proof.live.outcome) == (10, True, "confirmed")
    assert prove_plan(plan.source, signed.problem().ranked(plan.ranks)).verdict.key == plan.key
    for command in ("fetch", answer.id), ("show", plan.key):
        assert RELIES_ON_SIGNATURES in " ".join(cluster.call(*command).split())
    assert cluster.json("fetch", answer.id)["relies_on"] == RELIES_ON_SIGNATURES
    cluster.call("export", plan.key, "--out", tmp_path / "out", "--time", 20)

    installed = (api.InstalledPlan(plan.source, plan.ranks),)
    assert client.search(on_lan(5, signed=True, installed=installed)).plans[0].kept
    plain = client.search(on_lan(5, installed=installed))
    assert not any(one.signed for one in plain.plans) and "it is signed" in plain.warnings[0]


def test_a_signed_file_is_checked_on_the_cluster_and_audited(cluster, client, tmp_path):  # noqa: F811
    (file := tmp_path / "signed.rbp").write_text(ONE_LIAR)
    verdict = cluster.json("check", file, "--n", 11, "--fault", "byzantine:1")
    assert (verdict["verdict"], verdict["relies_on"]) == ("verified", RELIES_ON_SIGNATURES)
    failed = cluster.json("check", file, "--n", 11, "--fault", "byzantine:2", code=10)
    cluster.call("replay", failed["key"], code=10)
    assert not client.search(one_liar(11)).warnings
    audit = client.start_audit()
    assert not until(lambda: (now := client.audit(audit.id, wait=1)).done and now).disputed


def test_the_field_takes_only_true_or_false():
    with pytest.raises(InputError, match="expected true or false"):
        one_liar(7, signed="no").require_askable()


def test_the_console_asks_for_a_signed_protocol(cluster, client, page):  # noqa: F811
    earlier = client.search(one_liar(7, signed=True, offered=OFFERED))
    page.goto(cluster.call("console").strip())
    page.get_by_label("Liars to survive").fill("1")
    page.get_by_label("Message budget").fill("14")
    page.get_by_label("Signed").check()
    page.get_by_role("button", name="Find protocols").click()
    expect(page.locator("#relies-on")).to_contain_text(RELIES_ON_SIGNATURES)
    expect(page.locator("#guarantees")).to_contain_text(RELIES_ON_SIGNATURES)
    page.get_by_role("link", name="Edit and ask again").click()
    expect(page.get_by_label("Signed")).to_be_checked()

    console = page.url.partition("#")[0]
    page.goto(f"{console}#/keys/{earlier.answer.winner.key}")
    expect(page.locator("#page")).to_contain_text(RELIES_ON_SIGNATURES)
    page.goto(f"{console}#/atlas?faults=byzantine:1, signed")
    expect(page.locator("#page")).to_contain_text("(signed)")
    page.goto(f"{console}#/requests/{client.search(on_lan(7, signed=True)).id}")
    expect(page.locator("#guarantees")).to_contain_text(RELIES_ON_SIGNATURES)
