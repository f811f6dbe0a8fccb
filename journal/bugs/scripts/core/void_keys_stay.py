"""A sealed epoch's keys can still be read from the data folder. The control looks for unused keys."""

import base64
import json
import signal
import time

from core_rig import BRACHA, CONTROL, Group, need, run


def main():
    group = Group(BRACHA, 4, "byzantine:1")
    group.start()
    for name in "e2", "unused":
        group.epoch(name, BRACHA, 4, after="e1")
    group.move("e2", *group.nodes)
    need(lambda: all(node.health["epoch"] == 2 for node in group.nodes) and group.is_well(), 30, "seal")
    time.sleep(12)
    node = group.nodes[0]
    node.stop(signal.SIGTERM)
    node.start()
    group.await_health()
    pairs = json.loads((group.folder / ("unused" if CONTROL else "e1") / "m0.keys").read_text())["pairs"]
    files = {file.name: file.read_bytes() for file in (node.folder / "data").iterdir()}
    found = [
        (peer, name)
        for peer, key in pairs.items()
        for name, data in files.items()
        if peer != "m0" and base64.b64decode(key) in data
    ]
    return found, f"void keys in the data folder, after the seal and a restart: {found}"


run(main)
