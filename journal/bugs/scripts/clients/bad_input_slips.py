"""Input that is taken though it is bad, or refused though the manual allows it."""

import subprocess

from clients_rig import CONTROL, FLOOD, finish, put, rbf, up

cluster = up()
at, ask = ("--cluster", cluster["address"]), ("--n", 4, "--fault", "crash:1")
put("flood.rbp", FLOOD)
# The arguments, the right exit code, and the same two for the control.
CASES = [
    (("submit", *ask, "--budget", 20, *at, "--id"), "_north", 0, "north", 0),
    (("submit", *ask, "--budget", 20, *at, "--id"), "", 2, "south", 0),
    (("requests", *at, "--find"), "\udcfc", 2, "\xfc", 0),
    (("check", "flood.rbp", *ask, *at, "--shards"), 1025, 2, 4097, 2),
    (("requests", "--cluster"), "a..localhost:9", 2, ".localhost:9", 2),
    (("credentials", "one", "--host"), "head1,head2", 2, "head1", 0),
    (("credentials", "two", "--host"), "head1:7400", 2, "head1", 0),
]
wrong = 0
for args, *both in CASES:
    value, right = both[2:] if CONTROL else both[:2]
    try:
        code = rbf(*args, value, env={"RBFOUNDRY_TOKEN": cluster["token"]}, timeout=10).returncode
    except subprocess.TimeoutExpired:
        code = "no end in 10 s"
    wrong += code != right
    print(f"{args[0]} {args[-1]} {value!a}: {code}, expected {right}")
finish(wrong, f"{wrong} of {len(CASES)} commands ended otherwise than they should")
