"""Saved plans must serve while faults last: `outages_on_networks.py NETWORK FAULT SEED`.

NETWORK is one of testbed/data/networks. All that may fail are killed or paused, and another member restarts.
"""

import asyncio
import itertools
import random
import signal
import sys
import time

from groups_rig import main, rig

from rbfoundry.core.adversary import parse_adversary
from rbfoundry.core.network_file import parse_network

STEM, FAULT, dice = rig.ROOT / "testbed/data/networks" / sys.argv[1], sys.argv[2], random.Random(sys.argv[3])


async def serves(g, names, label):
    began, logs = time.monotonic(), [await g.follow(name) for name in names]
    await asyncio.gather(*(g.send(name, [f"{label} {name}"], seconds=120) for name in names))
    due = {f"{label} {name}" for name in names}
    await rig.require("the deliveries", lambda: all(due <= {e["text"] for e in log} for log in logs))
    g.say(f"confirmed and delivered in {time.monotonic() - began:.0f} s")
    await rig.require("their being up", lambda: g.all_up(names), 90)


async def scenario(g):
    network = parse_network(STEM.with_suffix(".toml").read_text())
    pairs = itertools.combinations(enumerate(network.nodes), 2)
    g.wires = {frozenset((one, other)) for (x, one), (y, other) in pairs if network.links[x][y]}
    where = "--network", f"{STEM}.toml", "--fault", FAULT
    await g.run("bundle", f"{STEM}.json", *where, "--key", "f.key", "--out", "plans.bundle")
    addresses = [f"{name}=127.0.0.1:{await g._relay('*', name)}" for name in network.nodes]
    await g.run("keys", "epoch-1", *addresses, *where, "--foundry", "f.key.pub", "--bundle", "plans.bundle")
    g.epoch, g.members, g.bundle = 1, list(network.nodes), "plans.bundle"
    await g.give_files()
    await asyncio.gather(*map(g.start, g.members))
    try:
        for at in range(6):
            await serves(g, g.members, f"calm {at}")
            faulty = network.names(dice.choice(parse_adversary(network, [FAULT]).faulty_sets))
            restarted = dice.choice(rest := [name for name in g.members if name not in faulty])
            g.say("killed" if at % 2 else "stopped", *faulty, "and restarted", restarted)
            for name in faulty:
                g.tell(name, signal.SIGKILL if at % 2 else signal.SIGSTOP)
            await g.stop(restarted)
            await g.start(restarted)
            await serves(g, rest, f"outage {at}")
            await asyncio.gather(*map(g.stop, faulty))
            await asyncio.gather(*map(g.start, faulty))
    except rig.CannotRun as error:
        g.say("BROKEN", error)
        await g.show()
        return True


main(scenario)
