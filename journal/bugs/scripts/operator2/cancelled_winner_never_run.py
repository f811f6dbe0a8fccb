"""A request that 0.3.0 cancelled gets an answer at the upgrade. Is its winner ever run live?

RBF_OLD is 0.3.0. With --control, the request is asked and cancelled after the upgrade.
"""

from foundry_rig import CONTROL, OLD, RBF, main, until


def scenario(home):
    data = home.dir / "data"
    api = home.up(data, 1, RBF if CONTROL else OLD)
    api.ok("PUT", "requests/slow", {"n": 9, "faults": ["crash:3,uniform"], "budget": 500, "seconds": 600})
    if not until(lambda: api.get("requests/slow")["front"], 60):
        raise RuntimeError("nothing was found")
    api.ok("POST", "requests/slow/cancel")
    home.down(data)
    api = home.up(data, 2, RBF)

    def runs():
        winner = api.get("requests/slow")["answer"]["protocols"][0]
        return [(proof["live"] or {}).get("outcome") for proof in winner["proofs"]]

    confirmed = until(lambda: runs() == ["confirmed"], 60, 1)
    return not confirmed, f"the winner's live runs are {runs()}, with {api.get('status')['jobs']} jobs queued"


main(scenario, needs_old=True)
