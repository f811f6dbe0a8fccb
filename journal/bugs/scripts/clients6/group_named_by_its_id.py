"""With "Group ID" beside "Group name", a remark that calls a group by its id is not heard.

In the control the remarks use the group's name.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig


def file(group, title, cell, footer):
    rows = [f"RTU-{k},{'G-01,North' if k < 8 else 'G-02,South'},3 crashes,90," for k in range(1, 16)]
    text = "\n".join([f"Controller,Group ID,Group name,Failure kind,Budget,{title}", *rows])
    return f"{text}{cell}\n\n{footer}\n".format(group)


CASES = (
    ("Notes", "moved to {}", ""),
    ("Also in group", "{}", ""),
    ("Notes", "", "Note: {} also includes RTU-15"),
    ("Notes", "", "Note: {} is Byzantine"),
)
rig.judge([(" ".join(one), file("G-01", *one), file("North", *one), {"North": None}) for one in CASES])
