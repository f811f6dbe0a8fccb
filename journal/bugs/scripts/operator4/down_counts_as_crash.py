"""A local cluster is stopped with `down` and started with `up`, three times. Nothing fails.

docs/internals/ledger.md counts a replica's starts "since it last stopped on purpose". With --control, once.
"""

import json

from last_rig import CONTROL, main


def scenario(home):
    home.up(data := home.dir / "data")
    for _ in range(1 if CONTROL else 3):
        home.down(data)
        home.up(data)
    warnings = json.loads(home.run("ledger", "status", "--data", data, "--json").stdout)["warnings"]
    return any("restarted" in warning for warning in warnings), f"status warns of {warnings}"


main(scenario)
