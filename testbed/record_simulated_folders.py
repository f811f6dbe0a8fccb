"""Saves the folders that 0.5.0's simulator leaves behind, which hold rows that calm runs never write.

Run it with that release's Python, from its checkout: record_simulated_folders.py FOLDER FIRST_SEED LAST_SEED
Beside each folder, a JSON file has the events that the release itself reads from it.
"""

import hashlib
import json
import sys
from collections import Counter
from contextlib import closing
from pathlib import Path

import msgspec

sys.path.insert(0, "")

from rbfoundry.controller.disk import Disk
from rbfoundry.controller.machine.log import Entry
from rbfoundry.controller.machine.store import ENTRY
from rbfoundry.controller.machine.wire import StreamName
from testbed.controller.schemes import SchemingRun


def printed(machine):
    events, entry = [], 0
    machine.log.durable = machine.log.position
    while entry < machine.log.position:
        some, entry = machine.log.read(entry)
        for event in map(machine.bookmark.offer, some):
            fields = msgspec.structs.asdict(event) | {"event": type(event).__name__.lower()}
            if "payload" in fields:
                fields["text"] = hashlib.sha256(fields.pop("payload")).hexdigest()[:16]
            events.append(fields)
    return events


def save(node, folder):
    """Returns how many entries of each kind and lane it has."""
    node.machine.log.write()
    node.machine.streams.write()
    with closing(Disk(folder)) as disk:
        for key, value in node.disk.rows.items():
            disk.put(key, value)
        disk.commit()
        disk.sync()
    folder.with_suffix(".json").write_text(json.dumps(printed(node.machine)))
    entries = [msgspec.msgpack.decode(data, type=Entry) for _, data in node.disk.scan(ENTRY)]
    return Counter(f"{entry.kind.name}-{StreamName.read(entry.stream).lane}" for entry in entries)


for seed in range(int(sys.argv[2]), int(sys.argv[3]) + 1):
    run = SchemingRun(seed)
    run.play()
    for node in run.world.nodes:
        if node.up:
            print(seed, node.name, dict(save(node, Path(sys.argv[1], f"{seed}-{node.name}"))))
