"""A command waits 8 s for a supervised `send --expire 2` while the node is down, and is a `delivery`.

`--control` pauses the node for as long instead, so that `send` lives on.
"""

import signal
import subprocess
import time

from fleet_rig import CONTROL, ask, main

SUPERVISED = "until rbfoundry send a.socket --expire 2 > answers 2> errors; do sleep 0.5; done"


def scenario(fleet):
    fleet.begin("abcd")
    sender = subprocess.Popen(["sh", "-c", SUPERVISED], stdin=subprocess.PIPE)
    time.sleep(2)
    fleet.running["a"].send_signal(signal.SIGSTOP) if CONTROL else fleet.stop("a")
    time.sleep(1)
    written = time.time()
    sender.stdin.write(b"PULSE breaker7\n"), sender.stdin.close()
    time.sleep(8)
    fleet.running["a"].send_signal(signal.SIGCONT) if CONTROL else fleet.start("a")
    event = next(ask("b", 30, request="follow", after=0))
    fleet.say(f"b gets it as `{event['event']}`, {time.time() - written:.1f} s after it was written")
    sender.wait(30)
    return event["event"] == "delivery"


main(scenario)
