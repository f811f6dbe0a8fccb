"""Can an operator cancel an engineer's audit that has the id of the operator's ended request?

With --control the ids differ.
"""

from answers_rig import CONTROL, ask, main, run

from rbfoundry.client import Client


def scenario():
    ask("up", "--workers", 1)
    question = "--n", 7, "--fault", "byzantine:2", "--budget", 200
    ask("search", *question, "--time", 3)
    ask("submit", *question, "--time", 0, "--id", "other" if CONTROL else "nightly")
    run("down", "--data", "data")
    address = ask("up", "--workers", 0)["address"]
    with Client(address, run("token", "ada", "--data", "data").stdout.strip()) as ada:
        ada.start_audit("nightly")
        said = run("cancel", "nightly", "--data", "data", codes=None)
        if "--kind" in said.stderr:
            run("cancel", "nightly", "--kind", "audit", "--data", "data")
        return not ada.audit("nightly").cancelled, f"cancel said {said.stdout + said.stderr!r}"


main(scenario)
