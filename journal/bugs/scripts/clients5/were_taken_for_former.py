"""A remark that asks for liars after "was" or "were" is taken for the former model, and is ignored.

The control says the same with "is" or "are".
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

FILE = 'Group,Controllers,Failure kind,Budget,Remarks\nNorth,10,{},120,"{}"\nSouth,8,2 crashes,45,\n'
REMARKS = [
    ("1 liar", "Must hold even if there were 2 liars"),
    ("2 crashes", "Must still work if one RTU were Byzantine"),
    ("1 liar", "Audit finding was 2 liars must be tolerated"),
    ("1 liar", "Regulator's decision was 2 Byzantine faults"),
]
rig.judge(
    [
        (
            text,
            FILE.format(kind, text),
            FILE.format(kind, text.replace("were", "are").replace("was", "is")),
            {"North": None},
        )
        for kind, text in REMARKS
    ]
)
