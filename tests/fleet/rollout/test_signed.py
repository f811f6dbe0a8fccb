"""A rollout whose protocols rely on the origin's signature."""
# ruff: noqa: F811

import csv
from pathlib import Path

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES
from testbed.networks.bundles import CORE_OF_FOUR, THROUGH_THE_CORE
from tests.check.cases import ONE_LIAR
from tests.fleet.desk import HEADER, MOOR, NORTH, _plan, check, desk  # noqa: F401
from tests.web.staged import found

WEIR = [f"Weir,w{host},1 liar,60,127.9.3.{host}," for host in range(1, 7)]


@pytest.fixture(autouse=True)
def asked(desk, monkeypatch):
    """The questions. A signed one gets a signed answer, which is cheaper."""
    questions, unsigned = [], desk.submit

    def signed_plan(plan, origin):
        text = (CORE_OF_FOUR if plan.origin < "e" else THROUGH_THE_CORE).replace("\n", "\nsigned\n", 1)
        new = _plan(text, origin)
        return replace(new, signed=True, proof=replace(new.proof, live=plan.proof.live))

    def submit(question, request_id):
        questions.append(question)
        if question.faults == ("byzantine:1",) and not question.is_on_network:
            one = found(ONE_LIAR if question.signed else CORE_OF_FOUR, question.n, *question.faults)
            run = api.LiveRun("confirmed", "w", "runs/1", 0, {"broadcasts": 27, "ledger_format": 7})
            one = replace(one, signed=bool(question.signed), proofs=(replace(one.proofs[0], live=run),))
            request = api.Request(request_id, "e", question, "done", 0, answer=api.Answer("found", (one,)))
        else:
            request = unsigned(question, request_id)
        if question.signed and request.plans:
            request = replace(
                request, plans=tuple(map(signed_plan, request.plans, question.problem().origins()))
            )
        desk._requests[request_id] = request
        return request

    monkeypatch.setattr(desk, "submit", submit)
    Path("fleet.csv").write_text("\n".join([HEADER, *NORTH, *MOOR, *WEIR, ""]))
    return questions


def states(steps):
    return {name: step["state"] for name, step in steps.items()}


def dossier(desk, *options, code=0):
    said = desk.run("fleet", "dossier", "fleet.csv", "--rollout", "out", *options, code=code)
    return said, " ".join(Path("dossier.html").read_text().split())


def test_groups_with_liars_get_signed_protocols_and_every_output_says_so(desk, asked):
    dry_run = desk.run("fleet", "fleet.csv", "--rollout", "out", "--offline", "--dry-run")
    assert RELIES_ON_SIGNATURES in dry_run and dry_run.count("messages, signed") == 2
    assert {(one.faults[0], bool(one.signed)) for one in asked} == {("crash:1", False), ("byzantine:1", True)}

    assert "2 groups rely on the origin's signature" in desk.run(
        "fleet", "fleet.csv", "--signed", "--out", "r"
    )
    with Path("r/answers.csv").open(encoding="utf-8-sig") as file:
        assert [row["Group"] for row in csv.DictReader(file) if row["Relies on"]] == ["Moor", "Weir"]
    assert "signs two values counts as a liar" in Path("r/report.html").read_text()
    groups = desk.run("fleet", "fleet.csv", "--signed", "--json")["groups"]
    assert [one["relies_on"] for one in groups] == ["", RELIES_ON_SIGNATURES, RELIES_ON_SIGNATURES]

    desk.change("--signed")
    _, page = dossier(desk, "--signed")
    assert page.count("signs two values counts as a liar") == 3  # both protocols, and the drawn group
    assert "proved those groups' protocols again" in check(desk, "--prove")
    assert set(states(desk.roll("--signed")).values()) == {"unchanged"}


def test_a_fleet_that_does_without_signatures_gets_and_keeps_no_signed_protocol(desk, asked):
    desk.roll("--signed")
    said, _ = dossier(desk, "--unsigned", code=20)
    assert said.count("which it no longer asks for") == 2

    asked.clear()
    assert states(desk.change("--unsigned")) == {"North": "unchanged", "Moor": "changed", "Weir": "changed"}
    assert not any(one.signed for one in asked)
    assert "counts as a liar" not in dossier(desk, "--unsigned")[1]
    steps = desk.propose("--unsigned", "--roll-back", "Moor", "1", "--roll-back", "Weir", "1")
    for name in "Moor", "Weir":
        assert steps[name]["state"] == "blocked" and "origin's signature" in steps[name]["why"]


def test_an_unsigned_rollout_still_stands_and_moves_only_as_to_any_cheaper_protocol(desk):
    desk.roll("--unsigned")
    assert "counts as a liar" not in dossier(desk, "--signed")[1]
    assert states(desk.change("--signed")) == {"North": "unchanged", "Moor": "changed", "Weir": "unchanged"}
    assert "signed" in desk.change("--signed", "--renew-protocol", "Weir")["Weir"]["protocol"]
    assert dossier(desk, "--signed")[1].count("signs two values counts as a liar") == 3
