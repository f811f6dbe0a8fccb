"""The upgrade as an operator types it, on the folders that earlier releases wrote."""

import json
import resource
import socket
import subprocess
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import msgspec
import pytest

from rbfoundry.controller.bundle import load_bundle
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.storage.disk import FORMAT, format_of
from rbfoundry.controller.upgrade.archive_file import ArchiveFile
from rbfoundry.core.errors import InputError
from testbed.ports import reserved_ports
from testbed.record_controllers import RELEASES
from tests.controller.certificates.commands import follow, group_in, run
from tests.controller.migration.upgraded import ARCHIVE, recorded, unpack

BUNDLE = "--bundle", "bracha.bundle"
ARCHIVING = "archive", ARCHIVE, "now/group.json"


def archive(names="abcd", stage="."):
    return run(*ARCHIVING, *(f"{name}={stage}/{name}" for name in names))


@pytest.fixture
def upgraded(in_a_folder_of_its_own):
    """The folder `next` has the new files of a group of 0.5.0."""
    unpack("0.5.0")
    archive()
    with reserved_ports(4) as ports:
        moves = (f"{name}=127.0.0.1:{port}" for name, port in zip("abcd", ports, strict=True))
        follow("next", "now", *moves, *BUNDLE, "--archive", ARCHIVE)
        yield


def node(name, *options):
    given = "next/group.json", "--keys", f"next/{name}.keys", "--data", name, "--archive", ARCHIVE
    return [sys.executable, "-m", "rbfoundry", "node", "bracha.bundle", *given, *options]


def first_events(name, count):
    command = node(name, "--after", "0")
    with ExitStack() as running:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        running.enter_context(process)
        running.callback(process.kill)
        events = (each for each in map(json.loads, process.stdout) if "position" in each)
        return [next(events) for _ in range(count)]


def test_a_node_gives_its_old_events_and_then_what_only_the_archive_has(upgraded):
    before = recorded("c")
    events = first_events("c", len(before) + 5)
    assert [(each["position"], each["id"]) for each in events[:-5]] == [
        (each["position"], each["id"]) for each in before
    ]
    # since b had pruned
    assert [(each["event"], each["origin"]) for each in events[-5:-3]] == [("missed", "a"), ("missed", None)]
    assert sorted((each["event"], each["text"][:5]) for each in events[-3:]) == [
        ("replayed", text) for text in ("ALARM", "large", "uncon")
    ]


@pytest.mark.parametrize("option", ["--after", "--listen"])
def test_a_refused_start_leaves_the_folder_to_the_earlier_release(upgraded, option):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        value = "999" if option == "--after" else f"127.0.0.1:{taken.getsockname()[1]}"
        done = subprocess.run(node("c", option, value), stdin=subprocess.DEVNULL, capture_output=True)
    assert done.returncode == 2
    assert format_of(Path("c/history.db")) < FORMAT


def test_a_conversion_without_room_says_so_and_loses_nothing(upgraded):
    limit = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    done = subprocess.run(
        node("c"), stdin=subprocess.DEVNULL, preexec_fn=limit, capture_output=True, text=True
    )
    assert (done.returncode, "as much free space" in done.stderr) == (2, True), done.stderr
    assert not Path("c/upgrade-draft").exists()
    ids = [each["id"] for each in recorded("c")]
    assert [each["id"] for each in first_events("c", len(ids))] == ids


@pytest.mark.parametrize("release", RELEASES.values())
def test_old_group_and_key_files_say_how_to_go_on_and_old_bundles_still_serve(release):
    unpack(release)
    for load, file in (Group.load, "now/group.json"), (Keys.load, "now/a.keys"):
        with pytest.raises(InputError, match=r"0\.5\.0 or earlier.*keys FOLDER --after.*--archive"):
            load(Path(file))
    assert "a new file" in run("enrol", "a", "--keys", "now/a.keys", code=2)
    assert "`rbfoundry archive`" in follow("next", "now", *BUNDLE, code=2)
    archive()
    assert "on its old data folder" in follow("next", "now", *BUNDLE, "--archive", ARCHIVE)
    group, old = group_in("next"), json.loads(Path("now/group.json").read_text())
    assert (group.epoch, msgspec.to_builtins(list(group.members))) == (3, old["members"])
    load_bundle(Path("bracha.bundle"), group).check(group.certificate)
    follow("later", "next")
    assert group_in("later").certificate.archive == ArchiveFile(ARCHIVE).digest


def test_a_group_of_0_7_0_goes_on_only_with_an_archive_of_which_the_digest_is_enough():
    unpack("0.7.0")
    for options in [], ["--close"], ["--new-key", "a"]:
        assert "`rbfoundry archive`" in follow("next", "now", *options, code=2)
    said = archive("abce", "level")
    assert "from the folders of 4 of 4 members" in said and "Left out" not in said
    follow("next", "now", "--archive", said.split("Digest: ")[1])
    before, after = group_in("now"), group_in("next")
    assert (after.certificate.archive, after.closed_before) == (ArchiveFile(ARCHIVE).digest, before.epoch + 1)
    assert after.certificate.keys == before.certificate.keys


def test_an_upgrade_may_replace_any_members_since_the_archive_has_their_history():
    unpack("0.7.0")
    archive("abce", "level")
    follow("next", "now", "--remove", "a", "--remove", "b", "x=h:1", "y=h:2", "--archive", ARCHIVE)
    assert group_in("next").names == list("cexy")


def test_the_archive_says_when_it_has_too_few_folders_and_is_empty_only_on_request():
    unpack("0.7.0")
    for arguments in [], ["--empty", "a=level/a"], ["a"], ["a=level/a", "a=level/b"]:
        assert "NAME=FOLDER" in run(*ARCHIVING, *arguments, code=2)
    assert "again with more folders" in archive("a", "level")
    ARCHIVE.unlink()
    assert "Wrote 0 broadcasts" in run(*ARCHIVING, "--empty")


def test_an_old_address_that_is_now_refused_can_be_given_anew():
    unpack("0.5.0")
    file = Path("now/group.json")
    file.write_text(file.read_text().replace("127.0.0.1", "127.000.000.001", 1))
    archive()
    assert "leading zeros" in follow("next", "now", "--archive", ARCHIVE, code=2)
    follow("next", "now", "a=127.0.0.1:1", "--archive", ARCHIVE)


@pytest.mark.parametrize("option", [["--data", "a"], ["--resend"]])
def test_enrol_leaves_the_conversion_to_the_archive(option):
    assert "`rbfoundry archive`" in run("enrol", "a", "--keys", "a.keys", *option, code=2)
    assert not Path("a.keys").exists()
