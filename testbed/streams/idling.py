"""Measures what correct members send, write and keep in memory while nothing happens."""

import gc
import sys
from collections import deque

from testbed.streams.judge.bounds import Idle, judge_idle

_CONTAINERS = dict, list, tuple, set, frozenset, deque
BEATS = 3


def memory_of(machine):
    """The bytes of all that its rules can reach, apart from certificates, protocols and the disk."""
    seen, queue = {id(machine): machine}, [machine]
    while queue:
        for each in gc.get_referents(queue.pop()):
            is_own = type(each).__module__.startswith("rbfoundry.controller.streams")
            if id(each) not in seen and (is_own or type(each) in (*_CONTAINERS, bytes)):
                seen[id(each)] = each
                queue.append(each)
    return sum(map(sys.getsizeof, seen.values()))


def idle(world):
    """For a group at rest. Liars make no more moves, and their puppets go on."""
    if any(world[label].is_running for label in world.correct(world.devices) if label not in world.roster):
        return  # A removed member has yet to leave.
    seconds = BEATS * world.limits.timing.heartbeat
    world.run(seconds)
    devices = [world[label] for label in world.correct() if world[label].is_running]
    before = [(device.sent_bytes, device.commits) for device in devices]
    world.run(seconds)
    for device, (sent, commits) in zip(devices, before, strict=True):
        rate = (device.sent_bytes - sent) / seconds / device.clock_rate / max(len(device.links), 1)
        judge_idle(
            world.record, device.label, Idle(rate, device.commits - commits, memory_of(device.machine))
        )
