"""A command whose output cannot be written exits with Python's 120, after a raw "Exception ignored".

In the control the output goes to /dev/null.
"""

import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

command = rig.RBF, "check", rig.put("flood.rbp", rig.FLOOD), "--n", 4, "--fault", "crash:1", "--json"
with open("/dev/null" if rig.CONTROL else "/dev/full", "wb") as output:
    process = rig.spawn(*command, stdout=output, stderr=subprocess.PIPE, text=True)
said = process.communicate()[1]
rig.finish(process.returncode > 1 or "Exception" in said, f"exit {process.returncode}: {said!r}")
