"""A row for each port counts as a controller, if the controller's name does not end in a digit.

Four controllers are read as eight, so two liars seem to be tolerable. The control adds a digit.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig


def file(form, digit):
    names = (form.format(site, digit, lan) for site in ("Ald", "Bray", "Cor", "Den") for lan in (1, 2))
    return "Group,Controller,Failure kind,Budget\n" + "".join(f"North,{one},2 liars,90\n" for one in names)


FORMS = "{} RTU{} (LAN {})", "{}-BCU{}/eth{}", "{}1A{} LAN {}"
rig.judge([(form, file(form, ""), file(form, 1), {"North": {"n": 4}}) for form in FORMS])
