"""A dossier, a report and a rollout's log agree on what is evidence, and on what it is called."""
# ruff: noqa: F811

import re
import shutil
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.controller.certificates.signing_keys import PASSPHRASE, signing_key
from rbfoundry.controller.keys import Keys, public_key
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.dossier.seal import sealed, unsealed
from rbfoundry.fleet.rollout.records import logged, read_log
from tests.fleet.desk import check, desk, edit, write  # noqa: F401


def test_a_dossier_whose_run_an_earlier_release_confirmed_has_a_gap(desk):
    desk.roll()
    edit("out/moor/record-1.json", "ledger_format", "drills")
    with (
        patch.object(api.LiveRun, "is_outdated", False),
        patch("rbfoundry.fleet.dossier.page.version", return_value="0.6.0"),
    ):
        write(desk)
    said = check(desk, code=20)
    assert "1 of 2" in said and "may have lacked drills or faults" in said


def test_the_report_and_the_rollout_call_a_set_of_plans_the_same(desk):
    edit("net.toml", '"c"', '"C"')  # Its folder's name sorts elsewhere.
    [logged] = re.findall(r"plans ([0-9a-f]{8})", desk.roll()["Moor"]["protocol"])
    [file] = Path("fleet-report/plans").glob("*.json")
    assert file.name.startswith(logged)
    assert f"<code>{logged}" in Path("fleet-report/report.html").read_text()


@pytest.mark.parametrize("goes_on", [False, True])
def test_an_edited_log_is_a_gap_though_it_has_lost_every_signature(desk, goes_on):
    desk.roll("--note", "order 2")
    for change in ("order 2", "order 3"), ('"signature"', '"other"'):
        edit("out/applied.log/000001.json", *change)
    if goes_on:
        desk.roll("--renew", "North")
    assert "run 1 of the log has lost its signature" in write(desk, code=20)
    check(desk, code=20)
    shutil.rmtree("out/foundry.key.signed")
    assert "run 1 of the log has lost its signature" in write(desk, code=20)


def test_a_log_that_the_keys_holder_has_rewritten_is_a_gap(desk):
    desk.roll("--note", "order 2")
    entry = replace(read_log(Path("out"))[1], note="order 3")
    Path("out/applied.log/000001.json").unlink()
    with logged(Path("out"), entry, signing_key(Path("out/foundry.key"))):
        pass
    assert "the log has been rewritten since its epoch 1" in write(desk, code=20)
    check(desk, code=20)


def test_a_page_that_its_signer_made_differ_from_its_facts_passes_with_no_release(desk):
    desk.roll()
    write(desk)
    later = patch("rbfoundry.fleet.dossier.page.version", return_value="99")
    with later:
        assert check(desk, "--json")["page_compared"]
    key, file = signing_key(Path("out/foundry.key")), Path("dossier.html")
    page = unsealed(file.read_bytes(), public_key(key))
    file.write_bytes(sealed(page.replace(b"</h1>", b" for another fleet</h1>", 1), key))
    assert "does not show what its facts say" in check(desk, code=10)
    with later:
        assert "Do not rely on the page" in check(desk, code=20)


def test_a_log_of_0_6_0_needs_no_signatures(desk, monkeypatch):
    monkeypatch.setattr("rbfoundry.controller.group.GENERATION", 0)
    desk.roll()
    edit("out/applied.log/000001.json", '"signature"', '"other"')
    write(desk)


def test_a_passphrase_protects_the_controllers_keys_too(desk, monkeypatch):
    monkeypatch.setenv(PASSPHRASE, "a long passphrase")
    desk.roll()
    monkeypatch.delenv(PASSPHRASE)
    with pytest.raises(InputError):
        Keys.load(next(Path("out/north").rglob("member.keys")))


def test_a_run_that_an_earlier_release_confirmed_signs_no_epoch(desk):
    short = api.LiveRun("confirmed", "w", "runs/1", 0, {"broadcasts": 27, "drills": 4110})
    with patch.object(api, "LiveRun", return_value=short):
        assert "an earlier release" in desk.roll(code=20)["North"]["why"]


def test_a_run_that_an_earlier_release_confirmed_completes_no_dossier(desk):
    desk.roll()
    edit("out/north/record-1.json", "ledger_format", "drills")
    said = desk.run("fleet", "dossier", "fleet.csv", "--rollout", "out", code=20)
    assert "no record of a confirmed live run" in said
