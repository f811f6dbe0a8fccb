"""A remark, title or footer asks for more than was read, and the group has no problem."""

from reader_rig import SEVEN, judge, pick

GROUPS = "Group,Controllers,Failure kind,Budget,Notes\nAshford,7,3 crashes,60,{}\nDover,7,2 liars,200,\n"
REMARKS = [
    "Must survive 3 crashes or 2 liars",
    "Must tolerate 2 crashes plus 1 liar",
    "Needs to survive 4 controller outages",
    "Must tolerate a single compromised RTU",
    "Must be byzantine fault tolerant",
]
TITLES = [
    "All groups must survive 3 crashes or 2 compromised controllers",
    "All substations must survive 2 liars",
    "Requirement: must survive 2 liars",
    "Design basis: every group tolerates 2 liars",
]
MET, RIGHT = "All groups must survive 3 crashes", pick(None, SEVEN)
FOOTNOTE = GROUPS.format("").replace("Ashford", "Ashford*") + "\n* must also tolerate {}\n"
judge(
    [
        *((text, GROUPS.format(pick(text, MET)), RIGHT) for text in REMARKS),
        *((text, f"{pick(text, MET)}\n\n{GROUPS.format('')}", RIGHT) for text in TITLES),
        ("a footnote", FOOTNOTE.format(pick("2 compromised controllers", "3 crashes")), RIGHT),
    ]
)
