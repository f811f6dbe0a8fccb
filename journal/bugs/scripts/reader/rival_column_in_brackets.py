"""Of two columns for one role, the one with an unknown word in brackets is dropped with no problem."""

from reader_rig import SEVEN, judge, pick

FILES = [
    ("Controllers,Failure kind,Budget (draft),Budget (confirmed)", "7,3 crashes,60", 40, 60),
    ("Controllers,Failure kind,Budget (2026),Budget (FY 2027)", "7,3 crashes,60", 40, 60),
    ("Controllers,Failure kind,Budget,Budget (corrected)", "7,3 crashes,60", 40, 60),
    ("Failure kind,Budget,Size (draft),Size (confirmed)", "3 crashes,60,7", 9, 7),
    ("Failure kind,Budget,Controllers (2026),Controllers (incl. new bays)", "3 crashes,60,7", 9, 7),
    ("Controllers,Budget,Failure kind,Faults (draft),Faults (confirmed)", "7,60,crash,3", 4, 3),
]
YEARS = "Group,Controllers,Failure kind,Budget,\n,,,2026,2027\nAshford,7,3 crashes,60,{}\n"
judge(
    [
        *(
            (titles, f"Group,{titles}\nAshford,{values},{pick(other, same)}\n", pick(None, SEVEN))
            for titles, values, other, same in FILES
        ),
        ("Budget over 2026 and 2027", YEARS.format(pick(40, 60)), pick(None, SEVEN)),
    ]
)
