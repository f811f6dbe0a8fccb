"""With `--urgent`, a line gets a higher version than an urgent one that was written and `accepted` after it.

No member is down. A program writes 10,000 readings, one setting, and then an urgent line for that setting.
Every member that keeps the highest version ends with the first. `--control` leaves the readings out.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

READINGS = [f"meter={number}" for number in range(0 if rig.CONTROL else 10_000)]
LINES = [*READINGS, "breaker7=closed", "breaker7=open"]


async def main():
    epoch = rig.Epoch("abc", "crash:1", FLOOD)
    nodes = [rig.Node(name, epoch) for name in "abc"]
    for node in nodes:
        await node.start("--first-start", "--urgent", "breaker7=open")
    await rig.all_up(nodes)
    nodes[0].say(*LINES)
    await rig.must(lambda: all(len(node.events) == len(LINES) for node in nodes), 90, "no deliveries")
    await rig.must(lambda: len(nodes[0].accepted) == len(LINES), 30, "no answers")
    texts = {event["id"]: event["text"] for event in nodes[0].events}
    last, kept = texts[nodes[0].accepted[-1]], []
    for node in nodes:
        kept.append(max((e["version"], e["text"]) for e in node.events if "breaker7" in e["text"])[1])
    return kept != [last] * 3, f"the last accepted line is {last}; the members keep {kept}"


rig.run(main)
