"""Backups and restores that are interrupted, write-protected or aimed at the wrong folder."""

import errno
import multiprocessing
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from rbfoundry.catalog.work import withdrawals
from rbfoundry.cli.main import cli
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage import restore as restoring
from rbfoundry.replica import admin, incarnation, statuses
from rbfoundry.replica.drafts import Draft
from rbfoundry.replica.snapshots import Borrower
from rbfoundry.system.durable import new_folder
from testbed.ledger.rig import ALL
from tests.ledger.disks import ENTRIES, filled_folder, never_compact, tickets_in
from tests.ledger.replicas import command, fill, rig, start_settled, trial

__all__ = ["rig"]


def in_a_process(work, *arguments) -> None:
    (process := multiprocessing.get_context("spawn").Process(target=work, args=arguments)).start()
    process.join()
    assert process.exitcode != 0


def restore_until(ending: signal.Signals, source: Path, data: Path) -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    restoring.sync_tree = lambda _: signal.raise_signal(ending)
    restoring.restore(source, data, b"")


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGINT])
def test_an_interrupted_restore_is_not_taken_for_an_empty_ledger(tmp_path, ending):
    source, data = filled_folder(tmp_path / "old"), tmp_path / "new"
    in_a_process(restore_until, ending, source, data)
    for make in (layout.prepare_ledger, layout.format_ledger):
        with pytest.raises(InputError, match="has not finished"):
            make(data)
    assert "has not finished" in CliRunner().invoke(cli, ["requests", "--data", str(data)]).output
    restoring.restore(source, data, b"")
    assert sorted(data.iterdir()) == [data / layout.NAME_FILE, *layout.prepare_ledger(data)]
    assert len(tickets_in(data / "replica-1")) == ENTRIES


def test_no_replica_starts_in_an_unfinished_restore(tmp_path, rig):
    source, data = filled_folder(tmp_path / "old"), tmp_path / "new"
    in_a_process(restore_until, signal.SIGKILL, source, data)
    replica = [sys.executable, "-m", "rbfoundry", "replica", "1", "--folder", data / "replica-1"]
    done = subprocess.run([*replica, *rig.options], capture_output=True, text=True, timeout=60)
    assert (done.returncode, "has not finished" in done.stderr) == (2, True)
    restoring.restore(source, data, b"")
    assert len(tickets_in(data / "replica-1")) == ENTRIES


def test_a_restore_fails_if_the_new_ledger_would_go_on_trusting_the_backups_proofs(tmp_path, monkeypatch):
    source, data = filled_folder(tmp_path / "old"), tmp_path / "new"
    with monkeypatch.context() as patch:
        patch.setattr(withdrawals, "review", lambda tables: {}["a row"])
        with pytest.raises(InputError, match=r"cannot be marked as restored: .*a row"):
            admin.restore(source, data)
    assert not list(data.glob("replica-*"))
    admin.restore(source, data)
    assert sorted(data.iterdir()) == [data / layout.NAME_FILE, *layout.prepare_ledger(data)]


def test_a_restore_takes_no_modes_from_a_write_protected_source(tmp_path):
    source = filled_folder(tmp_path / "old")
    for path in source.rglob("*"):
        path.chmod(0o500)
    restoring.restore(source, tmp_path / "new", b"")
    assert all(path.stat().st_mode & 0o200 for path in (tmp_path / "new").rglob("*"))
    for path in source.rglob("*"):
        path.chmod(0o700)


def test_no_ledger_is_made_inside_a_backup(tmp_path):
    source, other = filled_folder(tmp_path / "old"), filled_folder(tmp_path / "other")
    before = sorted(source.rglob("*"))
    for arguments in (["format"], ["restore", other], ["restore", source]):
        assert CliRunner().invoke(cli, ["ledger", *map(str, arguments), "--data", str(source)]).exit_code == 2
    with pytest.raises(InputError, match="inside"):
        restoring.restore(source, source / "new", b"")
    assert sorted(source.rglob("*")) == before


def test_a_command_about_saved_work_makes_no_ledger_in_the_default_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path))
    result = CliRunner().invoke(cli, ["audit"])
    assert (result.exit_code, "holds no ledger" in result.output, list(tmp_path.iterdir())) == (2, True, [])


def die_while_filling(folder: Path) -> None:
    with new_folder(folder) as draft:
        (draft / "part").touch()
        os.kill(os.getpid(), signal.SIGTERM)


def test_the_draft_of_a_killed_backup_goes_with_the_next_and_a_live_one_stays(tmp_path):
    in_a_process(die_while_filling, tmp_path / "monday")
    with new_folder(tmp_path / "tuesday") as slow:
        (slow / "part").touch()
        with new_folder(tmp_path / "wednesday"):
            pass
    assert sorted(str(path.relative_to(tmp_path)) for path in tmp_path.rglob("*")) == [
        "tuesday",
        "tuesday/part",
        "wednesday",
    ]


def claim_format_4() -> None:
    incarnation.FORMAT_VERSION = statuses.FORMAT_VERSION = 4


@trial
async def test_a_running_ledger_of_an_earlier_release_is_not_backed_up_under_this_format(rig, client):
    await start_settled(rig, client, *ALL, prepare=claim_format_4)
    result = await command("backup", rig.data / "backup", *rig.options)
    assert (result.exit_code, "earlier release" in result.output) == (2, True)


def test_a_path_that_is_not_utf_8_is_refused_in_words(tmp_path):
    with pytest.raises(InputError, match="UTF-8"):
        restoring.restore(filled_folder(tmp_path / "old"), tmp_path / os.fsdecode(b"n\xe9w"), b"")


@pytest.mark.parametrize("share", ["shows the owner", "shows another user"])
@trial
async def test_a_backup_whose_disk_fills_keeps_its_whole_files_for_the_next(rig, client, share):
    download, fetched = Borrower._download_file, []

    async def until_full(borrower, loan, name, draft):
        if any(one.endswith(".sst") for one in fetched) and not (rig.data / "room").exists():
            draft.arriving.write_bytes(b"a part")
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        await download(borrower, loan, name, draft)
        fetched.append(name)

    def tables_first(draft, *stock, take_stock=Draft.take_stock):
        take_stock(draft, *stock)
        draft.missing = dict(sorted(draft.missing.items()))

    await start_settled(rig, client, *ALL, prepare=never_compact)
    await fill(client, "saved", 5)
    arguments = "backup", (parent := rig.data / "backups") / "monday", *rig.options
    with pytest.MonkeyPatch.context() as patch:
        (
            patch.setattr(Borrower, "_download_file", until_full),
            patch.setattr(Draft, "take_stock", tables_first),
        )
        if share == "shows another user":
            patch.setattr(os, "geteuid", lambda: parent.parent.stat().st_uid + 1)
        assert "Free some space and run it again" in (await command(*arguments)).output
        assert [file.name for file in parent.glob(".unfinished-*/*/*.sst")] == fetched[-1:]
        (rig.data / "room").touch()
        assert (await command(*arguments)).exit_code == 0
    assert os.listdir(parent) == ["monday"]
