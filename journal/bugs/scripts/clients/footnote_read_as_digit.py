"""A footnote mark after a number is read as one more digit."""

from clients_rig import judge

FILE = (
    "Group,Controllers,Failure kind,Budget,Max steps\nNorth,7,{},{},{}\n\n\xb9 To be reviewed in May\n".format
)
PLAIN = FILE("2 crashes", 90, 3)
judge(
    [
        ("the budget", FILE("2 crashes", "90\xb9", 3), PLAIN, {"North": {"budget": 90}}),
        ("the steps", FILE("2 crashes", 90, "3\xb9"), PLAIN, {"North": {"max_steps": 3}}),
        ("the kind", FILE("Crash\xb9", 90, 3), FILE("Crash", 90, 3), {"North": None}),
    ]
)
