"""A node starts on an empty folder with its earlier pipe, and broadcasts the rest of a half-read line.

`--control` keeps the folder.
"""

import os
import subprocess
import time

from fleet_rig import CONTROL, ask, main

LINES = [f"set feeder{number:05}.limit=1500" for number in range(200)]


def scenario(fleet):
    def restart():
        fleet.stop("a")
        command = "devices/a/start", "--socket", "a.socket"
        fleet.running["a"] = subprocess.Popen(command, stdin=source, stdout=subprocess.DEVNULL)
        fleet.settle()

    source, sink = os.pipe()
    data = "".join(f"{line}\n" for line in LINES).encode()
    fleet.begin("abcd"), restart()
    os.write(sink, data[:4096])  # as a buffered writer does
    time.sleep(4)
    if not CONTROL:
        fleet.lose("a")
    restart()
    os.write(sink, data[4096:])
    events = list(ask("b", 5, request="follow", after=0))
    pieces = [(one["event"], one["text"]) for one in events if one["text"] not in LINES]
    fleet.say(f"b has {len(events)} events; never written: {pieces}")
    return pieces


main(scenario)
