"""A signing key's passphrase protects every other key that is stored with it."""

import errno
import tarfile
from base64 import b64encode
from pathlib import Path
from unittest.mock import patch

import pytest

from rbfoundry.cli.commands.controllers.node import load_member
from rbfoundry.controller.certificates import signing_keys
from rbfoundry.controller.certificates.signing_keys import PASSPHRASE
from rbfoundry.controller.keys import Keys
from rbfoundry.fleet.status.credential import key_for, read_credential
from testbed.record_controllers import FIXTURES
from tests.fleet.desk import certificate, desk, edit, files  # noqa: F401

SECRET = {PASSPHRASE: "three old pylons"}
TYPED = {"input": "three old pylons\n"}


@pytest.fixture
def run(desk, monkeypatch):  # noqa: F811
    """As if each command were a process, which has unlocked no key yet."""
    monkeypatch.setattr(signing_keys, "_ROUNDS", 1)

    def run(line, **options):
        signing_keys._unlocked.clear()
        return desk.run(*line.split(), **options)

    return run


def roll(run, options="", **more):
    return run(f"fleet fleet.csv --rollout out --offline {options}", **{"env": SECRET} | more)


def member(home):
    return load_member(*(Path(home, name) for name in ("protocol.bundle", "group.json", "member.keys")))[2]


def holds(folder, keys):
    return any(b64encode(keys.secret) in data for data in files(folder).values())


def test_no_secret_is_stored_and_an_export_starts_a_controller(run):
    assert "fleet export" in roll(run)
    roll(run, "--new-key North n2")
    assert PASSPHRASE in run("fleet export out/north/epoch-2 devices", code=2)
    assert not Path("devices").exists()
    run("fleet export out/north/epoch-2 devices", env=SECRET)
    assert "has the files of epoch 2" in run("fleet export out/north/epoch-1 devices", env=SECRET, code=2)
    old_key = "fleet export out/north/epoch-1/{0}/member.keys devices/{0}/member.keys".format
    assert "no longer lists the key" in run(old_key("n2"), env=SECRET, code=2)
    run(old_key("n1"), env=SECRET)
    run("fleet export out/north/epoch-1/n2 former", env=SECRET)
    run("fleet export out/status.key monitor/status.key", env=SECRET)
    members = [member(home) for home in sorted(Path("devices").iterdir())]
    monitor = read_credential(Path("monitor/status.key")).key
    assert (*(keys.public for keys in members), monitor.public) == (
        *certificate("north").keys,
        certificate("north").monitor,
    )
    assert holds("devices", members[0])
    assert not any(holds("out", keys) for keys in (*members, monitor, member("former")))
    modes = {path.name: path.stat().st_mode & 0o777 for path in Path("devices/n1").iterdir()}
    assert modes["member.keys"] == 0o600 and modes["start"] & 0o100


def test_a_controller_says_how_to_get_its_key_unlocked(run):
    roll(run)
    home = "out/north/epoch-1/n1"
    said = run(f"node {home}/protocol.bundle {home}/group.json --keys {home}/member.keys --data d", code=2)
    assert "rbfoundry fleet export" in said


def test_a_dry_run_needs_no_passphrase_with_an_exported_status_key(run):
    roll(run)
    dry = "fleet fleet.csv --rollout out --dry-run --renew-protocol North"
    assert "is not here" not in run(f"{dry} --offline")
    assert "--status-key" in run(dry, code=2) and "status key is locked" in run("fleet status out", code=2)
    run("fleet export out/status.key copy.key", env=SECRET)
    assert "too few of its controllers answer" in run(f"{dry} --status-key copy.key")
    assert "no answer" in run("fleet status out --time 0.1", env=SECRET, code=20)


def test_a_passphrase_locks_every_epoch_and_its_removal_gives_the_same_files_back(run):
    roll(run, env={})
    roll(run, "--new-key North n2", env={})
    before, secrets = files(), [*map(Keys.load, Path("out").rglob("member.keys")), key_for(Path("out"))]
    run("passphrase out/foundry.key", **TYPED)
    assert not any(holds("out", keys) for keys in secrets)
    run("passphrase out/foundry.key", env=SECRET, input="another\n")
    run("passphrase out/foundry.key --remove", env={PASSPHRASE: "another"})
    assert files() == before


def test_a_key_that_is_kept_elsewhere_locks_its_rollout_when_it_next_signs(run):
    roll(run, "--key safe/key", env={})
    secrets = [member("out/moor/epoch-1/a"), key_for(Path("out"))]
    assert "no folder that" in run("passphrase safe/key --rollout safe", code=2, **TYPED)
    run("passphrase safe/key", **TYPED)
    roll(run, "--key safe/key")
    assert not any(holds("out", keys) for keys in secrets)
    assert "--key" in run("fleet export out/moor/epoch-1/a a", env=SECRET, code=2)
    run("fleet export out/moor/epoch-1/a a --key safe/key", env=SECRET)
    run("passphrase safe/key --remove --rollout out", env=SECRET)
    assert member("a") == member("out/moor/epoch-1/a") == secrets[0]


def test_a_group_from_another_rollout_has_its_keys_locked_anew(run):
    roll(run)
    Path("out").rename("other")
    Path("out").mkdir()
    Path("other/north").rename("out/north")
    Path("other/foundry.key").rename("out/north/operator.key")
    roll(run, "--renew-protocol North")
    Path("out/north/operator.key").unlink()
    run("fleet export out/north/epoch-2/n1 n1", env=SECRET)
    assert member("n1").public == certificate("north").keys[0]


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_the_keys_of_an_earlier_release_are_locked_and_exported_unchanged(run, release):
    with tarfile.open(FIXTURES / f"{release}.tar.xz") as archive:
        archive.extractall("old", filter="data")
    home = min(Path("old/rollout/north/epoch-1").glob("*/member.keys")).parent
    before = {path.name: data for path, data in files(home).items()}
    run("passphrase old/rollout/foundry.key", **TYPED)
    assert (home / "member.keys").read_bytes() != before["member.keys"]
    run(f"fleet export {home} device", env=SECRET)
    assert {path.name: data for path, data in files("device").items()} == before


@pytest.mark.parametrize(
    ("line", "words"),
    [
        ("out/north/epoch-1 out/bare", "bare keys within"),
        ("out/north/epoch-1/n1 out/north/epoch-1/n1", "bare keys within"),
        ("out all", "holds no controller's files"),
        ("out/north/epoch-9 none", "does not exist"),
        ("out/north/epoch-1/n2 n2", "is damaged"),
    ],
)
def test_an_export_that_is_refused_writes_nothing(run, line, words):
    roll(run)
    edit("out/north/epoch-1/n2/member.keys", '"n2"', '"n3"')
    before = files(".")
    assert words in run(f"fleet export {line}", env=SECRET, code=2)
    assert files(".") == before


def test_the_keys_command_locks_what_it_writes_and_carries_it_on(run):
    run("keys one a=127.0.0.1:1 b=127.0.0.1:2 c=127.0.0.1:3 --fault crash:1")
    keys = Keys.load(Path("one/a.keys"))
    run("passphrase one/operator.key", **TYPED)
    assert "fleet export" in run("keys two --after one/group.json", env=SECRET)
    run("keys three --after two/group.json --new-operator safe/key", env=SECRET)
    assert not any(holds(folder, keys) for folder in ("one", "two", "three"))
    run("fleet export two/a.keys a.keys", env=SECRET)
    run("fleet export three/a.keys again.keys --key safe/key", env=SECRET)
    assert Keys.load(Path("a.keys")) == Keys.load(Path("again.keys")) == keys


def test_locking_removes_the_bare_keys_that_a_killed_unlocking_has_left(run):
    roll(run, env={})
    keys = [Path("out/foundry.key"), Path("out/status.key"), *Path("out").rglob("member.keys")]
    for path in keys:
        path.with_name(f".{path.name}.0123abcd.tmp").write_bytes(path.read_bytes())
    run("passphrase out/foundry.key", **TYPED)
    assert len(keys) > 10 and not list(Path("out").rglob("*.tmp"))


def test_an_export_goes_to_a_medium_that_keeps_no_modes(run):
    roll(run)
    with patch.object(Path, "chmod", side_effect=PermissionError(errno.EPERM, "not permitted")):
        run("fleet export out/north/epoch-1/n1 stick", env=SECRET)
    assert member("stick").member == "n1"
