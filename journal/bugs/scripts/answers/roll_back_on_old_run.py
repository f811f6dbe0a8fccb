"""After an upgrade from 0.6.0, does a roll-back sign plans whose only live run had half the drills?

With --control, the cluster first repeats its live runs.
"""

import json
from pathlib import Path

from answers_rig import CONTROL, OLD, ask, down, main, until, up

FLEET = "fleet", "fleet.csv", "--rollout", "rollout", "--offline"


def inventory(kind):
    rows = (f"Mill,m{at},net.toml,{kind},127.0.0.1:760{at}" for at in range(4))
    Path("fleet.csv").write_text("\n".join(["Group,Controller,Network file,Must survive,Address", *rows]))


def scenario():
    Path("net.toml").write_text('lan = { price = 1, delay = 1 }\n[sites]\nm = ["m0", "m1", "m2", "m3"]\n')
    up(OLD)
    for kind in "1 liar", "1 crash":
        inventory(kind)
        ask(*FLEET, exe=OLD)
    down(OLD)
    key = json.loads(Path("rollout/mill/record-1.json").read_text())["provenance"]["proofs"][0]["key"]

    def drills():
        return max(one["report"]["drills"] for one in ask("show", key)["live"])

    if CONTROL:
        up()
        until(lambda: drills() >= 8000)
    inventory("1 liar")
    ask(
        *FLEET,
        "--roll-back",
        "Mill",
        "previous",
        "--dry-run",
        "--save",
        "back.json",
        **{} if CONTROL else {"exe": OLD},
    )
    applied = ask("fleet", "apply", "back.json", "--offline", codes=(0, 10, 20))
    most, written = drills(), applied.get("written", 0)
    return written and most < 8000, f"{written} epoch signed, for plans whose best run had {most} drills"


main(scenario)
