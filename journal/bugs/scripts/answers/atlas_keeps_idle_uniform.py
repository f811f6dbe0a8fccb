"""After an upgrade, does the atlas list `byzantine:1,uniform`? Here RBF_OLD is the command of 0.3.0.

With --control the request has no `uniform`.
"""

from answers_rig import CONTROL, OLD, ask, down, main, up


def scenario():
    up(OLD)
    ask("search", "--n", 4, "--fault", "byzantine:1" + ",uniform" * (not CONTROL), "--budget", 30, exe=OLD)
    down(OLD)
    up()
    cells = [(one["faults"], one["state"]) for one in ask("atlas")["cells"] if one["n"] == 4]
    return any("uniform" in faults[0] for faults, _ in cells), f"the atlas has {cells}"


main(scenario)
