"""What `fleet` prints, saves and exits with, given a cluster's answers."""

import csv
import json
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.cli.commands.protocols import fleet
from rbfoundry.cli.fleet import answers as fleet_answers
from rbfoundry.core.errors import InputError
from testbed.known import source
from tests.fleet.simulated import Batching
from tests.web.staged import found


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    lines = [f"North,N{host},1 crash,30,10.0.0.{host}\n" for host in range(1, 5)]
    (tmp_path / "fleet.csv").write_text("".join(["Group,Controller,Failure kind,Budget,Address\n", *lines]))

    def run(*options, name="ring", live="confirmed", delay=None, refusal=None):
        protocol, saved = found(source(name), 4, "crash:1"), {}
        proofs = tuple(
            replace(p, live=live and api.LiveRun(live, "", "", 0, {"ledger_format": 7}))
            for p in protocol.proofs
        )
        answer = api.Answer("found", (replace(protocol, proofs=proofs),))

        def submit(question, request_id):
            waiting = api.Request(request_id, "e", question, "queued", 0, delay=delay)
            saved[request_id] = [replace(waiting, state="done", answer=answer), waiting, waiting]
            return waiting

        def cancel(request_id):
            cancelled = replace(saved[request_id][0], state="cancelled", answer=api.Answer("none-found"))
            saved[request_id] = [cancelled]
            return cancelled

        def request(request_id, wait=0):
            if refusal and wait:
                raise InputError(refusal)
            return saved[request_id].pop() if saved[request_id][1:] else saved[request_id][0]

        report = api.KeyReport("", 4, "crash:1", "", "withdrawn" if refusal else "verified", ())
        client = Batching(
            submit=submit, request=request, cancel=cancel, show=lambda key: report, status=Mock()
        )
        client.status().builds = ()
        monkeypatch.setattr(fleet, "connected", lambda *_, **__: nullcontext(client))
        return CliRunner().invoke(fleet.command, ["fleet.csv", "--out", "report", "--offline", *options])

    return run


@pytest.mark.parametrize(("live", "code"), [("confirmed", 0), ("inconclusive", 20), (None, 20)])
def test_only_confirmed_groups_exit_0(run, live, code):
    done = run(live=live)
    assert (done.exit_code, "North is not tested" in done.output) == (code, bool(code))


def test_progress_says_what_holds_the_requests_up(run, monkeypatch):
    shown = []
    monkeypatch.setattr(fleet_answers, "status_line", lambda: nullcontext(shown.append))
    assert "waiting, since the workers' disks" in run(delay="the workers' disks are full").output
    assert "waiting for 1 of 1 group; the workers' disks are full" in shown


def test_a_withdrawal_is_reported_though_no_worker_can_search(run):
    run("--rollout", "out")
    done = run("--rollout", "out", refusal="every worker runs a withdrawn build")
    assert done.exit_code == 20
    assert "North is blocked: its protocol was disputed or withdrawn" in done.output
    assert "every worker runs a withdrawn build" in " ".join(done.output.split())


def test_a_withdrawal_is_reported_for_a_group_that_has_left_the_inventory(run, tmp_path):
    run("--rollout", "out")
    file = tmp_path / "fleet.csv"
    file.write_text(file.read_text().replace("North", "South").replace("10.0.0.", "10.0.1."))
    said = " ".join(run("--rollout", "out", refusal="every worker runs a withdrawn build").output.split())
    assert "north is no longer in the inventory, and its protocol was disputed or withdrawn" in said


def test_a_report_keeps_no_protocol_of_an_earlier_one(run, tmp_path):
    run(name="eager")
    (tmp_path / "report/protocols/mine.rbp").touch()
    run(name="ring")
    names = {path.stem for path in (tmp_path / "report/protocols").iterdir()}
    assert names == {"mine", found(source("ring"), 4, "crash:1").key[:12]}


def test_a_rollout_whose_output_was_lost_is_reported_again(run, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(fleet_answers, "print_as_json", Mock(side_effect=BrokenPipeError))
        assert run("--rollout", "out", "--json").exit_code
    assert "out/north/epoch-1" in run("--rollout", "out").output
    (row,) = csv.DictReader((tmp_path / "report/answers.csv").read_text().splitlines())
    assert (row["Rollout"], row["Folder"]) == ("new", "out/north/epoch-1")
    assert "out/north/epoch-1" in (tmp_path / "report/report.html").read_text()
    assert "1 unchanged" in run("--rollout", "out").output


def test_the_verdict_comes_first(run):
    assert run().stdout.startswith("1 of 1 group has a tested protocol.\nGroups: 1 found.")


def test_a_provisional_group_is_searched_and_not_rolled_out(run, tmp_path):
    file = tmp_path / "fleet.csv"
    file.write_text(file.read_text().replace("\n", ",40\n").replace("Address,40", "Address,Max latency (ms)"))
    done = run("--rollout", "out", "--json")
    said = json.loads(done.stdout)
    (group,), (change,) = said["groups"], said["rollout"]
    assert (done.exit_code, group["outcome"], change["state"]) == (20, "provisional", "blocked")
    assert group["protocol"]
    assert not (tmp_path / "out/north").exists()
    assert "Max latency (ms)" in (tmp_path / "report/report.html").read_text()
    (tmp_path / "fleet.mapping.toml").write_text('column."Max latency (ms)" = "ignore"')
    assert run("--rollout", "out").exit_code == 0
    assert (tmp_path / "out/north/epoch-1").exists()


@pytest.mark.parametrize("later", [{"name": "ring"}, {"name": "ring", "live": None}])
def test_a_report_names_the_protocol_that_is_deployed(run, tmp_path, later):
    run("--rollout", "out", name="eager")
    deployed, done = found(source("eager"), 4, "crash:1"), run("--rollout", "out", "--json", **later)
    (group,) = json.loads(done.stdout)["groups"]
    (row,) = csv.DictReader((tmp_path / "report/answers.csv").read_text().splitlines())
    assert (done.exit_code, row["Rollout"]) == (0, "unchanged")
    assert (row["Keys"], int(row["Messages"]), int(row["Steps"])) == (
        deployed.key,
        deployed.messages,
        deployed.steps,
    )
    assert (group["protocol"]["key"], group["protocol"]["source"]) == (deployed.key, deployed.source)
    assert (tmp_path / "report" / row["Protocol file"]).read_text() == deployed.source
    assert found(source("ring"), 4, "crash:1").key not in (tmp_path / "report/report.html").read_text()
    file = tmp_path / "fleet.csv"
    file.write_text(file.read_text().replace("10.0.0.1", "TBD"))
    said = " ".join(run("--rollout", "out").output.split())
    assert f"its latest epoch has the protocol {deployed.key[:12]}, at {deployed.messages} messages" in said


def test_the_rollouts_options_reach_their_groups(run):
    assert "--rollout DIR" in str(run("--close", "North").exception)
    assert "no such group" in str(run("--rollout", "out", "--new-key", "South", "N1").exception)
    run("--rollout", "out")
    assert "n2 got a new key" in run("--rollout", "out", "--new-key", "North", "N2").output
    assert "earlier epochs were closed by force" in run("--rollout", "out", "--close", "North").output
    assert "1 unchanged" in run("--rollout", "out", "--upgrade").output
