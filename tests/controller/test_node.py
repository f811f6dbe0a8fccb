"""The `node` and `keys` commands, where they go beyond the library."""

import json
import os
import subprocess
import sys

from rbfoundry.controller.bundle import signing_key
from rbfoundry.controller.disk import Disk
from rbfoundry.controller.group import Member, make_group, save_group
from rbfoundry.controller.machine.store import STREAM
from rbfoundry.controller.machine.wire import ORDINARY, URGENT, StreamName
from testbed.known import DATA


def test_a_node_confirms_each_line_and_puts_marked_ones_in_the_urgent_lane(tmp_path):
    save_group(tmp_path / "epoch", *make_group("test", [Member("a", "127.0.0.1:0")], ["crash:0"]))
    files = [DATA / "protocols/eager.rbp", tmp_path / "epoch/group.json", "--keys", tmp_path / "epoch/a.keys"]
    options = ["--data", tmp_path / "a", "--first-start", "--urgent", "ALARM", "--backlog", "8"]
    command = [sys.executable, "-m", "rbfoundry", "node", *files, *options]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as node:
        node.stdin.write(b"ALARM 1\nsetting\n")
        node.stdin.close()
        events = []
        while len(events) < 6:
            if (event := json.loads(node.stdout.readline()))["event"] != "health":
                events.append(event)
        node.terminate()
    accepted = [event["id"] for event in events if event["event"] == "accepted"]
    for each in accepted:
        kinds = [event["event"] for event in events if event["id"] == each]
        assert (kinds[0], sorted(kinds[1:])) == ("accepted", ["confirmed", "delivery"])
    versions = {event["text"]: event["version"] for event in events if event["event"] == "delivery"}
    assert versions["ALARM 1"] < versions["setting"]
    disk = Disk(tmp_path / "a")
    assert sorted(StreamName.read(key).lane for key, _ in disk.scan(STREAM)) == [ORDINARY, URGENT]
    disk.close()


def test_the_folders_of_new_keys_are_synced(tmp_path, monkeypatch):
    synced, fsync = set(), os.fsync
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: (synced.add(os.fstat(descriptor).st_ino), fsync(descriptor))
    )
    signing_key(tmp_path / "signing/foundry.key")
    save_group(tmp_path / "epoch", *make_group("test", [Member("a", "127.0.0.1:1")], ["crash:0"]))
    assert {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))} <= synced
