"""Two links of a full mesh are down for 15 s each, one after the other. `fleet status` is asked once all
are up.

Usage: FOLDER silent|reset|none
"""

import sys
import time

from ring_rig import Group, ring

CHORDS = "".join(f'{{ between = ["s{a}", "s{b}"], price = 10, delay = 5 }},\n' for a, b in ("ac", "bd"))
group = Group("abcd", ring("abcd").replace("]\n[sites]", f"{CHORDS}]\n[sites]"), "1 crash or 1 cut fibre")
try:
    group.start(*"abcd")
    group.settle()
    for pair in "ab", "cd":
        group.sever([pair] * (sys.argv[2] != "none"), sys.argv[2])
        time.sleep(15)
        group.sever([], "")
        time.sleep(60)
        print(f"every link has been up for 60 s since {pair}:", status := group.status(), flush=True)
finally:
    group.close()
sys.exit(status[0] != "ok")
