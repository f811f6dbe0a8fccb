"""An origin restarts on its own disk after its peers have delivered, and pruned, what it had in flight."""

import signal
import time
from collections import Counter

from core_rig import BRACHA, CONTROL, Group, need, run

LINES = 500


def trial():
    group, history = Group(BRACHA, 4, "byzantine:1"), ("--history", 1024 if CONTROL else 1)
    origin, *peers = group.nodes
    group.start(*history, "--after", 0)
    for peer in peers:
        peer.send(signal.SIGSTOP)
    for number in range(LINES):
        origin.say(f"own-{number:04}", 500)
    need(lambda: len(origin.of("accepted")) == LINES, 10, "acceptance")
    time.sleep(0.3)
    origin.send(signal.SIGSTOP)
    for peer in peers:
        peer.send(signal.SIGCONT)
    time.sleep(2)
    origin.stop()
    for number in range(1000):
        for peer in peers:
            peer.say(f"{peer.name}-{number:04}", 500)
        time.sleep(0.002)
    need(lambda: all(len(peer.of("confirmed")) == 1000 for peer in peers), 30, "confirmations")
    origin.start(*history, "--after", origin.position)
    need(lambda: len({event["id"] for event in origin.of("confirmed")}) == LINES, 60, "catching up")
    time.sleep(2)
    twice = {peer.name: sum(count > 1 for count in Counter(peer.texts()).values()) for peer in peers}
    own = [text for text in origin.texts() if text.startswith("own")]
    in_order = own == sorted(own)
    for node in group.nodes:
        node.stop()
    return any(twice.values()) or not in_order, (
        f"lines that members which never restarted got twice: {twice}; the origin's own in order: {in_order}"
    )


def main():
    """How much the origin has sent when it stops depends on timing."""
    for _ in range(5):
        if (result := trial())[0]:
            break
    return result


run(main)
