"""Records the catalog's rows after release 0.8.0 has proved a plan against the loss of a region.

Run it with the Python of that release, from the root of that release's checkout, whose tests it uses:

    python -m record_regions catalog-regions-0.8.0.xz
"""

import lzma
import sys
from pathlib import Path

import msgspec
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import CheckJob, ProveJob
from rbfoundry.core.problem import Problem
from rbfoundry.worker.pricing import Pricing
from tests.coordinator.test_networks import Networked, evidence
from tests.coordinator.test_outcomes_last import hold

FLOOD = (
    "protocol flood\non broadcast: send M to others, deliver\n"
    "at others on M from all: send M to others, deliver\n"
)
HUB = """lan = { price = 1, delay = 1 }
links = [
  { between = ["west", "hub"], price = 10, delay = 5 },
  { between = ["east", "hub"], price = 10, delay = 5 },
  { between = ["west", "east"], price = 20, delay = 1, via = ["hub"] },
]
[sites]
west = ["w1", "w2"]
hub = ["h1"]
east = ["e1"]
[domains]
zone = [["west"], ["hub"], ["east"]]
hall = [["w1", "w2"], ["h1"], ["e1"]]
"""
RANKS = "w1", "w2", "h1", "e1"

world, zone, hall = Networked(), ("outage:1@zone",), ("outage:1@hall",)
hold(world, FLOOD, HUB, RANKS, zone)
world.search("zone", HUB, faults=zone, origins=("w1",), seconds=0)
world.search("hall", HUB, faults=hall, origins=("w1",), seconds=0)
world.search("stingy", HUB, faults=zone, budget=1)
world.run(20)
world.quick = ProveJob, Pricing
world.search("open", HUB, faults=zone, origins=("w1", "e1"), seconds=600)
world.search("confirming", HUB, faults=zone, origins=("w2",), seconds=0.5)
world.run(3)
problem = Problem.on_network(HUB, zone, RANKS)
world.do(c.SubmitCheck(CheckJob("check", "ada", api.CheckQuestion(FLOOD).about(problem))))
piece = evidence(FLOOD, problem)
piece = replace(piece, verdict=replace(piece.verdict, note=None))
world.do(c.SaveCheck(world.stamp, "check", piece.verdict.body, piece))
print({name: world.request(name).state for name in ("zone", "hall", "stingy", "open", "confirming")})
rows = {key: row for key, row in world.ledger.table.scan(b"") if not key.startswith(b"\0")}
Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(rows)))
