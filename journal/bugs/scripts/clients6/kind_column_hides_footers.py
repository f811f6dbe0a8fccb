"""`--column kind=...` switches off every title and footer, also those about the size, budget or steps.

In the control the column is found by its title, and the option is left out.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

TITLE, OPTION = ("Failure kind", ()) if rig.CONTROL else ("Design basis", ("--column", "kind=Design basis"))
TABLE = f"Group,Size,{TITLE},Budget\nNorth,7,3 crashes,90\nSouth,10,1 liar,200\n\n"
FOOTERS = "North now has 9 controllers", "North budget cut to 40 messages", "all groups at most 2 steps"
rig.judge([(one, *[f"{TABLE}Note: {one}\n"] * 2, {"North": None}, *OPTION) for one in FOOTERS])
