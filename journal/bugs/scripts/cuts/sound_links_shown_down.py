"""`fleet status` on a ring where no link is ever cut.

Usage: FOLDER pause|restart|none
"""

import signal
import sys
import time

from ring_rig import Group, ring

group = Group("abcde", ring("abcde"), "1 crash or 1 cut fibre")
try:
    group.start(*"abcde")
    group.settle()
    print("after the start:", group.status(), flush=True)
    if sys.argv[2] == "pause":
        group.nodes["c"].send_signal(signal.SIGSTOP)
        time.sleep(15)
        group.nodes["c"].send_signal(signal.SIGCONT)
    elif sys.argv[2] == "restart":
        group.nodes["c"].terminate()
        group.nodes["c"].wait()
        time.sleep(5)
        group.start("c")
    group.settle()
    for _ in range(6):
        time.sleep(15)
        print(status := group.status(), flush=True)
finally:
    group.close()
sys.exit(status[0] != "ok")
