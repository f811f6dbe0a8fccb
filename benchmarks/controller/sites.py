"""A wide-area network for one machine: it delays and drops real TCP packets. Run it in a network namespace.

A port of this machine is reached directly at NEAR, and through the slow network at FAR. Packets for FAR leave
by a TUN device, and come back with their two addresses swapped, which keeps their checksums right.
"""

import fcntl
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from collections import deque
from contextlib import contextmanager, suppress

NEAR, FAR = "10.213.0.1", "10.213.0.2"

_DEVICE, _QUEUES = "sites0", 4
_TUNSETIFF, _FLAGS = 0x400454CA, 0x0001 | 0x0100 | 0x1000  # IP packets, several queues, no header


def _relay(queue, seconds, loss, seed):
    rng, line = random.Random(seed), deque()
    while True:
        select.select([queue], [], [], max(line[0][0] - time.monotonic(), 0) if line else None)
        now = time.monotonic()
        with suppress(BlockingIOError):
            for _ in range(64):
                packet = os.read(queue, 2048)
                if packet[0] >> 4 == 4 and rng.random() >= loss:
                    line.append((now + seconds, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while line and line[0][0] <= now:
            os.write(queue, line.popleft()[1])


@contextmanager
def slow_network(round_trip_seconds, loss, seed):
    """Each packet, in either direction, is lost with the probability `loss`."""
    queues = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(_QUEUES)]
    for queue in queues:
        fcntl.ioctl(queue, _TUNSETIFF, struct.pack("16sH", _DEVICE.encode(), _FLAGS))
    for command in "link set lo up", f"addr add {NEAR}/24 dev {_DEVICE}", f"link set {_DEVICE} qlen 10000 up":
        subprocess.run(["ip", *command.split()], check=True)
    context = multiprocessing.get_context("fork")
    relays = [
        context.Process(
            target=_relay, args=(queue, round_trip_seconds / 2, loss, f"{seed} {queue}"), daemon=True
        )
        for queue in queues
    ]
    for relay in relays:
        relay.start()
    try:
        yield
    finally:
        for relay in relays:
            relay.kill()
