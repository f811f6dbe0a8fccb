"""`fleet` reads "and/or" and "or both" as "one kind or the other"."""

from clients_rig import judge

ONE = 'Group,Controllers,Failure kind,Budget\nNorth,13,"{}",400\n'.format
COUNTED = "Group,Controllers,Failure kind,Count,Budget\nNorth,13,{},2,400\n".format
BOTH, PLUS = {"North": {"fault": "byzantine:2,crash:3"}}, ONE("3 crashes plus 2 liars")
judge(
    [
        ("and/or", ONE("3 crashes and/or 2 liars"), PLUS, BOTH),
        ("or both", ONE("3 crashes or 2 liars, or both"), PLUS, BOTH),
        ("with --both together", ONE("3 crashes and/or 2 liars"), PLUS, BOTH, "--both", "together"),
        ("with a count", COUNTED("Crash and/or Byzantine"), COUNTED("Crash and Byzantine"), {"North": None}),
    ]
)
