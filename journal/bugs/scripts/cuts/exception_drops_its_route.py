"""One node's share of a routed link is marked as slower, in the way that the manual gives.

Usage: FOLDER
"""

import json
import os
import sys

from ring_rig import WORK, rbf

NETWORK = """lan = { price = 1, delay = 1 }
links = [
  { between = ["west", "hub"], price = 10, delay = 5 },
  { between = ["east", "hub"], price = 10, delay = 5 },
  { between = ["west", "east"], price = 20, delay = 10, via = ["hub"] },
  %s
]
[sites]
west = ["w1", "w2"]
hub = ["h1", "h2"]
east = ["e1", "e2"]
"""
for exception in "", '{ between = ["w1", "east"], price = 20, delay = 30 },':
    (WORK / "net.toml").write_text(NETWORK % exception)
    words = ["search", "--network", "net.toml", "--fault", "outage:1@site", "--first", "--json", "--data"]
    answer = json.loads((done := rbf(*words, os.environ.get("DATA", "data"))).stdout or "{}")
    print(exception or "no exception", answer.get("outcome"), answer.get("warnings"), done.stderr)
sys.exit(answer.get("outcome") == "found")
