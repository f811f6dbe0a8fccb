"""What a rollout, its log and its dossier state is true, and leaves out nothing that the operator needs."""
# ruff: noqa: F811

import re
import shutil
import tarfile
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.keys import Keys, public_key
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.dossier.seal import sealed, unsealed
from rbfoundry.fleet.rollout.differences import cautions
from rbfoundry.fleet.status.credential import read_credential
from testbed.certificates import Operator
from testbed.record_controllers import FIXTURES
from tests.fleet.desk import HEADER, NORTH, certificate, check, desk, edit, write  # noqa: F401
from tests.fleet.devices import answer, judged


@pytest.mark.parametrize("is_its_own", [False, True])
def test_a_dossier_cites_only_a_run_of_the_groups_own_plans_and_network(desk, is_its_own):
    desk.roll()
    edit("out/moor/record-1.json", "ledger_format", "drills")
    [request] = (one for one in desk._requests.values() if one.plans)
    network = request.question.network
    dearer = re.sub(r"price = (\d+)", r"price = 1\1", network)
    assert dearer != network
    problem = replace(request.question, network=network if is_its_own else dearer).problem()
    plans = [api.LiveRun.plan_name(problem.ranked(plan.ranks), plan.source) for plan in request.plans]
    run, show = api.LiveRun("confirmed", "w", "runs/2", 0, {"ledger_format": 7, "plans": plans}), desk.show
    desk.show = lambda key: replace(show(key), live=(run,))
    write(desk, code=0 if is_its_own else 20)


@pytest.mark.parametrize("change", [None, "price", "ranks"])
@pytest.mark.parametrize("is_sorted", [False, True])
def test_a_dossier_cites_a_run_under_other_names_only_of_the_same_design_and_plans(desk, change, is_sorted):
    desk.roll()
    edit("out/moor/record-1.json", "ledger_format", "drills")
    if is_sorted:
        Path("out/moor/record-1.json").unlink()
        edit("net.toml", '"a", "b", "c", "d"', '"d", "c", "b", "a"')
    [request] = (one for one in desk._requests.values() if one.plans)
    network = request.question.network
    network = re.sub(r"price = (\d+)", r"price = 1\1", network) if change == "price" else network
    problem = replace(request.question, network=network).problem()
    places = problem.ranks[::-1] if change == "ranks" else problem.ranks
    report = {
        "ledger_format": 10,
        "design": problem.design,
        "nodes": [f"twin-{name}" for name in problem.ranks],
        "plans": [api.LiveRun.placed_name(places, plan.ranks, plan.source) for plan in request.plans],
    }
    run, show = api.LiveRun("confirmed", "w", "runs/2", 0, report), desk.show
    desk.show = lambda key: replace(show(key), live=(run,))
    write(desk, code=20 if change else 0)
    assert (f"by the names twin-{problem.ranks[0]}" in Path("dossier.html").read_text()) == (not change)


def test_plans_of_an_earlier_tariff_are_cited_with_their_new_run_under_it(desk):
    desk.roll()
    edit("out/moor/record-1.json", "ledger_format", "drills")
    [request] = (one for one in desk._requests.values() if one.plans)
    [file] = (one for one in Path().glob("*.toml") if "price" in one.read_text())
    file.write_text(re.sub(r"price = (\d+)", r"price = 1\1", file.read_text()))
    problem = request.question.problem()
    plans = [api.LiveRun.plan_name(problem.ranked(plan.ranks), plan.source) for plan in request.plans]
    run, show = api.LiveRun("confirmed", "w", "runs/2", 0, {"ledger_format": 7, "plans": plans}), desk.show
    desk.show = lambda key: replace(show(key), live=(run,))
    write(desk)
    assert "runs/2" in Path("dossier.html").read_text()


def test_a_page_that_says_more_than_its_facts_is_refused_though_it_is_signed(desk):
    desk.roll()
    write(desk)
    assert check(desk, "--json")["page_compared"]
    key, file = signing_key(Path("out/foundry.key")), Path("dossier.html")
    page = unsealed(file.read_bytes(), public_key(key)).replace(b"within 30 messages", b"within 3 messages")
    file.write_bytes(sealed(page, key))
    assert '"group-north" does not show what its facts say' in check(desk, code=10)


@pytest.mark.parametrize("change", [("order 2", "order 3"), ('"signature"', '"other"')])
def test_an_edited_run_is_named_by_the_log_and_is_a_gap(desk, change):
    desk.roll()
    desk.roll("--renew", "North", "--note", "order 2")
    assert desk.run("fleet", "log", "out", "--json")["edited"] == []
    edit("out/applied.log/000002.json", *change)
    assert "run 2 is not as" in desk.run("fleet", "log", "out")
    assert "North: run 2 of the log" in write(desk, code=20)


def test_a_dossier_has_each_plans_price_and_delay(desk):
    desk.roll()
    write(desk)
    section = Path("dossier.html").read_text().partition('id="group-moor"')[2].partition("</section>")[0]
    words = " ".join(re.sub("<[^>]*>", " ", section).split())
    [request] = (one for one in desk._requests.values() if one.plans)
    assert all(f"{plan.origin} {plan.price} {plan.delay}" in words for plan in request.plans)


def test_a_liar_cannot_bring_back_an_epoch_whose_other_members_have_left():
    operator = Operator()
    for names in "abcd", "abce", "abef", "aefg":
        operator.certify(names, ["byzantine:1"])
    status = judged(operator, a=answer(operator, "a", epoch=1))
    assert (status.verdict, status.epoch) == ("no margin", 4)


def test_the_status_key_forgets_a_group_whose_folder_was_deleted(desk):
    desk.roll()
    Path("fleet.csv").write_text("\n".join([HEADER, *NORTH]))
    shutil.rmtree("out/moor")
    desk.roll()
    assert list(read_credential(Path("out/status.key")).groups) == ["north"]


def test_a_group_moves_to_a_rollout_that_has_no_other(desk):
    Path("fleet.csv").write_text("\n".join([HEADER, *NORTH]))
    desk.roll()
    shutil.copytree(Path("out").rename("old") / "north", "out/north")
    shutil.copy("old/foundry.key", "out/north/operator.key")
    assert desk.change("--renew-protocol", "North")["North"]["state"] == "changed"
    assert certificate("north").operator == public_key(signing_key(Path("out/foundry.key")))
    assert desk.roll()["North"]["state"] == "unchanged"


def test_a_renamed_controller_is_told_to_empty_its_data_folder(desk):
    desk.roll()
    edit("fleet.csv", "n4", "n5")
    assert "n5 has the address of n4, so empty" in desk.roll()["North"]["why"]


def test_a_controller_that_an_unreported_epoch_removed_is_told_of_its_new_key(desk):
    desk.roll()
    whole = Path("fleet.csv").read_text()
    edit("fleet.csv", NORTH[3] + "\n", "")
    desk.roll()
    Path("out/north/epoch-2/.unreported").write_text("removed n4")
    Path("fleet.csv").write_text(whole)
    assert "n4 got a new key" in desk.roll()["North"]["why"]


def test_a_step_names_a_limit_that_a_replacement_loses():
    first, second = (
        (operator := Operator()).certify("abcd", ["crash:1"]),
        operator.certify("abce", ["crash:1"]),
    )
    first = replace(first, members=(*first.members[:3], replace(first.members[3], prefixes=())))
    assert "e may broadcast anything, though d was limited" in cautions(first, first, second)


def test_a_full_disk_is_not_blamed_on_the_keys_record(desk, monkeypatch):
    desk.propose()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "write_bytes", Mock(side_effect=OSError(28, "No space left on device")))
        said = desk.apply(code=2)
    assert "foundry.key" not in said and "again" in said
    desk.apply()


def test_a_rollout_of_an_earlier_release_lists_its_groups_without_a_status_key(tmp_path):
    with tarfile.open(FIXTURES / "0.5.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    assert "0.7.0 or earlier" in read_credential(tmp_path / "rollout").groups["north"]


def test_the_status_key_is_not_taken_for_a_members_old_key_file(desk):
    desk.roll()
    with pytest.raises(InputError, match="status key"):
        Keys.load(Path("out/status.key"))


def test_a_later_run_shows_that_the_first_was_edited_and_lost_its_signature(desk):
    desk.roll("--note", "order 1")
    desk.roll("--renew", "North")
    for change in ("order 1", "order 9"), ('"signature"', '"other"'):
        edit("out/applied.log/000001.json", *change)
    assert desk.run("fleet", "log", "out", "--json")["edited"] == [1]
    Path("out/applied.log/000002.json").rename("out/applied.log/000003.json")
    assert desk.run("fleet", "log", "out", "--json")["edited"] == [1]


def test_a_group_that_has_moved_guards_the_key_of_its_new_rollout(desk):
    test_a_group_moves_to_a_rollout_that_has_no_other(desk)
    Path("out/foundry.key").rename("foundry.key")
    assert "name the key" in desk.run("fleet", "fleet.csv", "--rollout", "out", "--offline", code=2)
