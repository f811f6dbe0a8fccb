"""One flipped bit in a stopped member's history.db changes a small payload. Nobody may deliver the result.

The damaged member must stop and say why, and a healthy member that was away must get the real payload.
"""

import signal
import time

from core_rig import CONTROL, Group, need, run, until

RING = """protocol ring
at others on A from all: deliver, send A to next 3 of others
on broadcast: send A to others, deliver
"""


def main():
    group = Group(RING, 7, "crash:3")
    group.start()
    rotten, _, _, origin, *_, away = group.nodes
    away.stop(signal.SIGTERM)
    origin.say("tap7=1")
    need(lambda: origin.of("confirmed") and all(node.texts() for node in group.nodes[:6]), 20, "delivery")
    time.sleep(1)
    rotten.stop(signal.SIGTERM)
    rotten.start("--after", rotten.position)  # A start moves the redo file's rows to the database.
    need(lambda: rotten.health.get("members", {}).get(rotten.name) == "up", 20, "restart")
    rotten.stop(signal.SIGTERM)
    path = rotten.folder / "data/history.db"
    need(lambda: b"tap7=1" in path.read_bytes(), 0, "payload in the database")
    if not CONTROL:
        path.write_bytes(path.read_bytes().replace(b"tap7=1", b"tap7=9"))
    rotten.start("--after", 0)
    until(lambda: rotten.process.poll() is not None or rotten.health, 20)
    away.start("--after", 0)
    until(away.texts, 20)
    time.sleep(3)
    forged = [node.name for node in group.nodes if "tap7=9" in node.texts()]
    said = rotten.process.poll() is not None and "damaged" in rotten.errors()
    return forged or away.texts() != ["tap7=1"] or said == CONTROL, (
        f"tap7=9 was delivered at {forged}; the member that was away has {away.texts()}; "
        f"the other stopped as damaged: {said}"
    )


run(main)
