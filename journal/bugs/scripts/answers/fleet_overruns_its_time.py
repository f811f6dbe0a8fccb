"""Does `fleet --time 5` take many times that on an idle cluster, if twelve groups have budgets too tight?

With --control the budgets are loose.
"""

import time
from pathlib import Path

from answers_rig import CONTROL, ask, main, up

SECONDS = 5


def scenario():
    shapes = [(n, liars) for liars in (2, 3) for n in range(3 * liars + 1, 3 * liars + 7)]
    rows = (f"G{b}x{n},{n},{b} liars,{999 if CONTROL else (2 * b + 1) * (n - 1) + 1}" for n, b in shapes)
    Path("fleet.csv").write_text("\n".join(["Group,Controllers,Failure kind,Budget", *rows]))
    up()
    began = time.monotonic()
    groups = ask("fleet", "fleet.csv", "--time", SECONDS, "--out", "report", codes=(0, 20))["groups"]
    took = time.monotonic() - began
    searched = max(one["effort"]["seconds"] for one in ask("requests"))
    print([one["outcome"] for one in groups])
    return (
        searched > 3 * SECONDS,
        f"--time {SECONDS} took {took:.0f} s, and one search lasted {searched:.0f} s",
    )


main(scenario)
