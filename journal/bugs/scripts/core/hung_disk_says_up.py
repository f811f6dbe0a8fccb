"""A member's sync never returns. With --slow its disk was slow before, so it syncs on a thread."""

import sys
import time

from core_rig import BRACHA, CONTROL, Group, need, run, shim

HANGING = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    if (getenv("SLOW")) usleep(8000);
    while (!access(getenv("HANG"), F_OK)) usleep(50000);
    return syscall(SYS_fdatasync, file);
}
"""


def main():
    group = Group(BRACHA, 4, "byzantine:1")
    (hung, peer, *_), flag = group.nodes, group.folder / "hang"
    env = {"LD_PRELOAD": shim("hang", HANGING), "HANG": str(flag)}
    env |= {"SLOW": "1"} if "--slow" in sys.argv else {}
    for node in group.nodes:
        node.start("--first-start", env=env if node is hung else None)
    group.await_health()
    for number in range(60):
        hung.say(f"line {number}")
        time.sleep(0.02)
    need(lambda: len(hung.of("confirmed")) == 60, 20, "confirmations")
    if not CONTROL:
        flag.touch()
    peer.say("alarm")
    time.sleep(25)
    health, lacks = hung.health, "alarm" not in hung.texts()
    silent = health["members"][hung.name] == "up" and not health["warnings"] and not health["alarms"]
    return lacks and silent, (
        f"after 25 s it lacks the alarm: {lacks}; it says {health['members'][hung.name]}, faults_left "
        f"{health['faults_left']}, warnings {health['warnings']}; "
        f"its peer says {peer.health['members'][hung.name]}"
    )


run(main)
