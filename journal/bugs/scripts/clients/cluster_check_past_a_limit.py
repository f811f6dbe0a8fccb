"""`check --cluster` of a file past the limit on placements is `inconclusive`, and workers log tracebacks.

Without `--cluster` it is bad input. The control checks the file under fewer faults.
"""

from clients_rig import CONTROL, DATA, finish, put, rbf, up

address = up()["address"]
rule = "send M to next 11 of all, deliver"
file = put("ring.rbp", f"protocol ring\non broadcast: {rule}\non M from all: {rule}\n")
check = "check", file, "--n", 12 if CONTROL else 32, "--fault", "crash:1" if CONTROL else "crash:10"
here, there = rbf(*check), rbf(*check, "--cluster", address)
print(there.stdout[:300], there.stderr)
logged = sum(log.read_text().count("a job failed") for log in (DATA / "logs").iterdir())
finish(
    here.returncode != there.returncode or logged,
    f"exit {here.returncode} here and {there.returncode} on the cluster, with {logged} tracebacks",
)
