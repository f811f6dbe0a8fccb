"""Cuts the model's links under load, and judges what clients were told.

Usage: FOLDER ring|liars|routed
"""

import random
import sys
import threading
import time

from ring_rig import Group, ring

from rbfoundry.live import NodeClient

ROUTED = ring("abcd").replace(
    "]\n[sites]", '{ between = ["sa", "sc"], price = 1, delay = 1, via = ["sb"] },\n]\n[sites]'
)
MESH = ring("abcde").replace(
    "]\n[sites]",
    "".join(
        f'{{ between = ["s{a}", "s{b}"], price = 10, delay = 5 }},\n'
        for a, b in ("ac", "bd", "ce", "da", "eb")
    )
    + "]\n[sites]",
)
names, network, fault, scenes = {  # Each scene has the cut pairs, and the members that are killed.
    "ring": (
        "abcde",
        ring("abcde"),
        "1 crash or 1 cut fibre",
        [(["ab"], ""), (["cd"], ""), ([], "b"), (["ea"], ""), (["bc"], "")],
    ),
    "routed": (
        "abcd",
        ROUTED,
        "outage:1@site or cut:1",
        [(["ab", "ac"], ""), (["ac"], "b"), (["cd"], ""), (["bc", "ac"], "")],
    ),
    "liars": (
        "abcde",
        MESH,
        "byzantine:1,cut:1",
        [(["ab"], "c"), (["cd"], "e"), (["ac"], ""), (["eb"], "a")],
    ),
}[sys.argv[2]]
group, stop, wrong = Group(names, network, fault), threading.Event(), []
confirmed, seen = [], {name: [] for name in names}


def send(name):
    for number in range(10**9):
        try:
            payloads = [
                f"{name} {number} {at} ".encode() + b"x" * random.choice([0, 0, 3000]) for at in range(10)
            ]
            list(NodeClient(group.socket(name)).send_all(payloads[:-1]))
            NodeClient(group.socket(name)).send(payloads[-1], confirm=True)
            confirmed.extend((time.time(), name, one) for one in payloads)
        except (ConnectionError, OSError):
            pass
        if stop.wait(0.2):
            return


def read(name):
    after = 0
    while True:
        try:
            for event in NodeClient(group.socket(name)).follow(after=after):
                after = getattr(event, "position", after)
                if hasattr(event, "payload"):
                    seen[name].append((event.id, event.payload))
                elif type(event).__name__ == "Missed":
                    wrong.append(f"{name} missed {event}")
        except (ConnectionError, OSError):
            time.sleep(0.2)


def lacking(members, sent):
    return {
        name: len(gap)
        for name in members
        if (gap := {one[2] for one in sent} - {one[1] for one in seen[name]})
    }


try:
    group.start(*names)
    group.settle()
    for name in names:
        for job in (send, read):
            threading.Thread(target=job, args=[name], daemon=True).start()
    for how in ("reset", "silent"):
        for pairs, dead in scenes:
            for name in dead:
                group.nodes[name].kill()
                group.nodes[name].wait()
            group.sever(pairs, how)
            began, alive = time.time(), set(names) - set(dead)
            while time.time() < began + 90 and (
                waiting := alive - {n for t, n, _ in confirmed if t > began + 12}
            ):
                time.sleep(0.2)
            sent, took = list(confirmed), time.time() - began
            while time.time() < began + 120 and (behind := lacking(alive, sent)):
                time.sleep(0.2)
            print(
                how,
                pairs,
                dead,
                f"{took:.0f} s, then {time.time() - began:.0f} s",
                waiting,
                behind,
                group.status(),
                flush=True,
            )
            wrong += [f"{how} {pairs}: {waiting} confirm nothing, {behind} lack some"] * bool(
                waiting or behind
            )
            group.start(*dead)
            if dead:  # It catches up while the links are still cut.
                began = time.time()
                while time.time() < began + 90 and (behind := lacking(names, sent)):
                    time.sleep(0.2)
                print(f"  caught up in {time.time() - began:.0f} s", behind, flush=True)
                wrong += [f"{dead} does not catch up"] * bool(behind)
    stop.set()
    time.sleep(20)
    wrong += [f"at the end {behind} lack some"] * bool(behind := lacking(names, confirmed))
    for name, events in seen.items():
        wrong += [f"{name} has an id twice"] * (len({one[0] for one in events}) != len(events))
        wrong += [f"{name} has another set"] * (set(events) != set(seen[names[0]]))
        for origin in names:
            order = [tuple(map(int, p.split()[1:3])) for _, p in events if p.startswith(origin.encode())]
            wrong += [f"{name} has {origin}'s out of order"] * (order != sorted(order))
finally:
    group.close()
print(len(confirmed), "confirmed;", wrong or "all is right")
sys.exit(bool(wrong))
