"""`--time 0` is `none-found` although resizing a protocol of the atlas gives one within the limits.

The atlas holds an offered protocol for 5 nodes whose slowest listener is the one that resizing drops.
The control leaves out `--max-steps`, and gets that very protocol, which takes 2 steps.
"""

import json

from clients_rig import CONTROL, finish, must, put, rbf, up

TEXT = """protocol careful
role core = 2
role near = 1
role far = 1
on broadcast: send M to core, deliver
at core on M from origin + core: send M to core + near, deliver
at core on M from core: send N to far, send O to far
at near on M from core: deliver
at far on N from core and O from core: deliver
"""
asking = "search", "--cluster", up()["address"], "--fault", "crash:1", "--budget", 99, "--time", 0, "--json"
print(json.loads(must(*asking, "--n", 5, "--from", put("backup.rbp", TEXT)))["offers"])
answer = json.loads(rbf(*asking, "--n", 4, *(() if CONTROL else ("--max-steps", 2))).stdout)
costs = [(one["messages"], one["steps"]) for one in answer["protocols"]]
finish(answer["outcome"] != "found", f"{answer['outcome']} {costs}")
