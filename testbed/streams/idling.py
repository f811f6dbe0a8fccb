"""Measures what correct members send, write and keep in memory while nothing happens."""

import gc
import sys
from collections import deque

from testbed.streams.judge.bounds import Idle, judge_idle
from testbed.streams.resting import REST_SECONDS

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
    """For a group at rest. Liars make no more moves, and their puppets go on.

    A puppet may hold back what it has signed, so the wait counts from the last event of a liar's name.
    It may also fetch a command late, and then has its receipt saved.
    """
    if any(world[label].is_running for label in world.correct(world.devices) if label not in world.roster):
        return  # A removed member has yet to leave.
    seconds = BEATS * world.limits.timing.heartbeat
    since, deadline = world.now, world.now + REST_SECONDS
    while True:
        world.run(max(since + seconds - world.now, 0))
        devices = [world[label] for label in world.correct() if world[label].is_running]
        before = [(device.sent_bytes, device.commits) for device in devices]
        receipts, began = _liars_receipts(world), world.now
        world.run(seconds)
        last = max(_last_event_of_a_liar(world, devices), began * (receipts != _liars_receipts(world)))
        if last <= since or last > deadline:
            break
        since = last
    for device, (sent, commits) in zip(devices, before, strict=True):
        rate = (device.sent_bytes - sent) / seconds / device.clock_rate / max(len(device.links), 1)
        judge_idle(
            world.record, device.label, Idle(rate, device.commits - commits, memory_of(device.machine))
        )


def _last_event_of_a_liar(world, devices):
    names = {liar.name for liar in world.liars if liar.label in world.roster}
    events = (event for device in devices for event in device.folder.log)
    return max((event.at for event in events if event.origin in names), default=0)


def _liars_receipts(world):
    return [liar.machine.receipts.places for liar in world.liars if liar.is_running]
