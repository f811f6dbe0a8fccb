"""`fleet` exits 0 although no live run has confirmed a group's protocol.

The workers cannot write the folders of their live runs for 30 s. The control has no fault.
"""

import json
import shutil
import threading

from clients_rig import CONTROL, DATA, finish, must, put, rbf, up

up()
file = put("fleet.csv", "Group,Controllers,Failure kind,Budget\nNorth,7,2 crashes,60\n")
if not CONTROL:
    shutil.rmtree(DATA / "live", ignore_errors=True)
    (DATA / "live").write_text("")
    question = "--n", 7, "--fault", "crash:2", "--budget", 60
    must("search", *question, "--first", "--data", DATA)  # It waits for no live run.
    threading.Timer(30, (DATA / "live").unlink).start()
wrong = 0
for seconds in (0, 1):
    done = rbf("fleet", file, "--data", DATA, "--time", seconds, "--out", "report", "--json")
    live = (json.loads(done.stdout)["groups"][0]["protocol"] or {}).get("live")
    print(f"--time {seconds}: exit {done.returncode}, and the live run is {live}. {done.stderr}")
    wrong += (done.returncode == 0) != (live == "confirmed")
finish(wrong, f"{wrong} of 2 exit codes disagree with the live run")
