"""Holds what members say of their health against what their programs have seen."""

import math
from collections import Counter

from testbed.controller.judge import Violation, stored


def unhealthy(judge):
    """With every link up, health counts the faulty members and nobody else. Returns the violation, if any."""
    roster = judge.groups[-1].roster
    dead, lying = len(judge.gone.intersection(roster.names)), len(judge.liars.intersection(roster.names))
    for node in judge.correct:
        health = node.machine.health()
        down = [each.name for each in judge.correct if health.members.get(each.name) != "up"]
        if down or not roster.f - dead - lying <= health.faults_left <= roster.f - dead:
            return Violation("honest health", f"{node.name}: {health.faults_left} left, {health.members}")
        if warnings := _present_warnings(health):
            return Violation("honest health", f"{node.name} warns: {warnings}")
    return None


def check_states(judge):
    """At any moment: a member that has long lacked a broadcast is not `up`, unless it warns."""
    judge.watch()
    timing, now = judge.world.limits.timing, judge.world.now
    noticed, warned = (
        3 * timing.stall,
        timing.overdue + 3 * timing.stall,
    )  # with two rounds of checks to spare
    running = [node for node in judge.correct if node.up and node.deaf_until < now - noticed]
    for node in running:
        if node.started_at < now - noticed:
            _check_view(judge, node, running, now - noticed)
        if node.reading and max(node.started_at, node.deaf_until) < now - warned:
            _check_own_state(judge, node, running, warned)


def _check_view(judge, origin, running, since):
    confirmed = {key for key, when in origin.confirmed.items() if when < since}
    confirmed -= judge.program(origin).sent_before
    for peer in running:
        program = judge.program(peer)
        lacking = confirmed - program.first.keys() - program.missable - program.spurned.keys()
        known = peer.started_at < judge.world.now - 0.1  # the end of its last life takes a moment to show
        lacks = lacking and known and peer is not origin and peer.reading and lacking - stored(peer, lacking)
        if lacks and origin.machine.health().members.get(peer.name) == "up":
            raise Violation("honest health", f"{origin.name} shows {peer.name} as up, and it lacks history")


def _check_own_state(judge, node, running, seconds):
    """It can know what it lacks once more of its peers have it than can lie. A slow one is not stuck."""
    program, since, holders = judge.program(node), judge.world.now - seconds, Counter()
    moving = {event.origin for event, when in program.first.values() if when > since}
    # A skip ends the warning at once, and its events come only after the next sync.
    moving |= {origin for origin, when in program.skipped_at.items() if when > judge.world.now - 0.05}
    for theirs in (judge.program(peer) for peer in running if judge.reaches(node, peer, seconds)):
        events = (event for event in theirs.on_this_disk if event.origin not in moving)
        lacking = {event.id for event in events if _lacks(judge, program, event)}
        holders.update(key for key in lacking if theirs.first[key][1] < since)
    links = (judge.world.connected_since(node.name, name) for name in judge.world.parties)
    if any(judge.world.now - 0.5 < since < math.inf for since in links):
        return  # what it has warned of may just have ended
    if any(count > judge.groups[node.epoch - 1].roster.liars for count in holders.values()):
        health = node.machine.health()
        if health.members[node.name] == "up" and not _present_warnings(health):
            raise Violation("health warns", f"{node.name} is stuck, and shows itself up")


def check_warnings(judge, since):
    """After a long outage: whatever has been wrong from `since` on shows in some member's health."""
    judge.watch()
    running = [node for node in judge.correct if node.up and node.reading]
    health = {node.name: node.machine.health() for node in running}
    for node in running:
        own, program = health[node.name], judge.program(node)
        overdue = [key for key, when in node.accepted.items() if when <= since and key not in node.confirmed]
        if overdue and node.lives == 1 and not _present_warnings(own):
            raise Violation("health warns", f"{node.name} is silent about an unconfirmed broadcast")
        if +program.missed and node.lives == 1 and not own.warnings:
            raise Violation("health warns", f"{node.name} is silent about what it missed")
        old = [event for event in program.on_this_disk if program.first[event.id][1] <= since]
        for other in running:
            lacks = any(_lacks(judge, judge.program(other), event) for event in old)
            warnings = _present_warnings(own) or _present_warnings(health[other.name])
            if lacks and own.members.get(other.name) == "up" and not warnings:
                raise Violation(
                    "health warns", f"{other.name} lacks what {node.name} has, and both look well"
                )


def _present_warnings(health):
    """The one about `missed` stays until a restart, so it tells nothing of any later trouble."""
    return [text for text in health.warnings if "missed" not in text]


def _lacks(judge, program, event):
    told = program.has_missed(event.origin) if event.origin in judge.liars else event.id in program.missable
    return event.id not in program.first and event.id not in program.spurned and not told
