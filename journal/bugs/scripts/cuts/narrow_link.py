"""A link passes small packets and loses large ones, as with a wrong MTU.

Usage: FOLDER narrow|silent
"""

import sys
import time

from ring_rig import Group, ring

from rbfoundry.live import NodeClient

group, waits = Group("abcd", ring("abcd"), "1 cut fibre"), []
try:
    group.start(*"abcd")
    group.settle()
    group.sever(["ab"], sys.argv[2])
    end = time.time() + 90
    while (began := time.time()) < end:
        NodeClient(group.socket("a")).send(b"x" * 3000, confirm=True)
        waits.append(time.time() - began)
        time.sleep(0.2)
finally:
    group.close()
print(
    len(waits), "confirmed in 90 s; the waits of over 2 s:", slow := [round(one) for one in waits if one > 2]
)
sys.exit(len(slow) > 2)
