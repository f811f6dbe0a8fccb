"""`send` ends with its node. The next `send` on the same pipe broadcasts the rest of a half-read line.

The writer is `grep`, which writes in blocks. With `--file`, both read one open file.
`--control` restarts nothing.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from fleet_rig import CONTROL, ask, main

LINES = [f"set feeder{number:05}.limit=1500" for number in range(60_000 if "--file" in sys.argv else 400)]
SUPERVISED = "until rbfoundry send a.socket --confirm > answers; do sleep 0.5; done"


def scenario(fleet):
    fleet.begin("abcd")
    text = "".join(f"{line}\n" for line in LINES)
    if "--file" in sys.argv:
        Path("settings").write_text(text)
        writer, source = None, os.open("settings", os.O_RDONLY)
    else:
        writer = subprocess.Popen(["grep", "^set"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        writer.stdin.write(text), writer.stdin.flush()
        source = writer.stdout
    sender = subprocess.Popen(["sh", "-c", SUPERVISED], stdin=source)
    next(ask("b", 20, request="follow", after=0))
    if not CONTROL:
        time.sleep(2 * bool(writer))
        fleet.stop("a"), fleet.start("a"), fleet.settle()
    if writer:
        writer.stdin.close()
    code = sender.wait(60)
    events = list(ask("b", 3, request="follow", after=0))
    whole = set(LINES)
    pieces = [(one["event"], one["text"]) for one in events if one["text"] not in whole]
    fleet.say(f"send exits with {code}; b has {len(events)} events; never written: {pieces}")
    return pieces


main(scenario)
