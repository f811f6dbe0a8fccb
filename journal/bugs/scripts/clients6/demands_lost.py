"""A remark in the manual's own words is lost behind an unrelated "no" or "old", and other plain signs.

In the control each remark stands alone, and each move is written as a remark.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

LIARS, BUDGET = "must survive 2 liars", "budget cut to 40 messages"


def remark(text):
    return f'Group,Size,Failure kind,Budget,Notes\nNorth,7,3 crashes,90,\nSouth,10,1 liar,200,"{text}"\n'


def column(title, cell):
    rows = [f"RTU-{k},{'North' if k < 8 else 'South'},3 crashes,90," for k in range(1, 16)]
    return "\n".join([f"Controller,Group,Failure kind,Budget,{title}", *rows]) + f"{cell}\n"


REMARKS = {
    f"No change: {LIARS}": LIARS,
    f"No firewall on site - {LIARS}": LIARS,
    f"Per memo No 7 {LIARS}": LIARS,
    f"old modem; {BUDGET}": BUDGET,
    "liars raised to 2": "liars now 2",
    "Liars increased from 1 to 2": "liars now 2",
    "liars = 2": "liars: 2",
    "byzantine:2 from 2026": "byzantine:2",
}
COLUMNS = {"Moved to": "North", "Transferred to": "North", "Reassigned to": "North", "Replaced by": "RTU-14"}
rig.judge(
    [(text, remark(text), remark(plain), {"South": None}) for text, plain in REMARKS.items()]
    + [
        (title, column(title, cell), column("Notes", f"{title} {cell}"), {"South": None})
        for title, cell in COLUMNS.items()
    ]
)
