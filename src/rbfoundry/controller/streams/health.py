"""Says how many more faults the group can take, whom this member waits for, and what is wrong now.

The rules supply plain facts. Only this module times them, and nothing that it concludes reaches the rules.
"""

import math
from collections import deque
from collections.abc import Callable, Collection, Hashable, Mapping
from dataclasses import dataclass, field
from enum import Enum
from hashlib import sha256
from typing import Any

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.certificates.margin import OUTSIDE, UNCOVERED, Margin, cover
from rbfoundry.controller.config import Timing
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.events import Health
from rbfoundry.controller.streams.reading.log import Log
from rbfoundry.core.protocol import mask, ranks

OVERDUE = "an accepted broadcast is overdue: a quorum has not confirmed it"
LACKING = "this member lacks broadcasts that its peers have"
HUNG = "this member's disk has not finished a write, so it can accept and deliver nothing"
MISSED = "broadcasts were missed, because they were older than the history kept"
CHANGING = "a change of epoch is under way: the old one runs until a quorum is ready for the new"
REMOVED = "this member has been removed: it sends nothing, and stops once its epoch has closed"

_MISSED_SECONDS = 3600  # of running, for which a loss stays a warning, so that monitoring sees it


def digest_in_health(certificate: Certificate, bundle: bytes) -> str:
    return sha256(certificate.digest + bundle).hexdigest()[:32]


class Wait(Enum):
    """What waits for other members. The warning ends with their names."""

    VOTING = (
        "this member's folder is empty or old, so it counts as a fault "
        "until it is attested or these peers answer: "
    )
    SENDING = (
        "this member sends only urgent broadcasts without an expiry "
        "until it is attested, or has caught up with more of these peers: "
    )
    LISTING = "this member accepts nothing until more of these peers answer: "
    RANKING = "this member confirms nothing until it is attested, or more of these peers answer: "
    HOLDING = "the members that hold a broadcast could all fail, so its confirmation waits for: "
    ADMITTING = "this member confirms nothing until it is attested, or these peers have heard more others: "
    OPEN_SLOTS = "this member counts as a fault until slots from before its start end, of these origins: "
    CLOSING = "the earlier epochs stay open until these members have drained, or are named with `--gone`: "
    DRAINING = "the earlier epochs may stay open until more of these members are in reach: "


@dataclass(slots=True)
class Standing:
    """What is known of one member. A peer's last four fields are from its status."""

    is_connected: bool = True
    is_refused: bool = False  # the last handshake in its name failed, or it runs another bundle
    is_byzantine: bool = False  # it has sent what no correct member can
    can_vote: bool = False  # it has spoken on this connection, and has learnt its past
    epoch: int = 0  # the one that it has entered
    counts: Mapping[Any, int] = field(default_factory=dict)  # of slots vouched for, by stream and lane
    unreachable: int = 0  # a mask over the roster of the members to which it has no connection


@dataclass(slots=True, kw_only=True)
class Facts:
    member: str
    certificate: Certificate  # the one that it has entered, or waits to enter
    bundle: bytes  # the digest of that epoch's bundle
    own: Standing
    peers: Mapping[bytes, Standing]  # by key. One that is left out is unreachable.
    is_honest: Callable[[int], bool]  # whether the members of a mask cannot all be Byzantine
    left_before_closing: Callable[[set[str]], Mapping[str, int]] = lambda down: {}
    origins: Mapping[Any, str] = field(default_factory=dict)  # the name whose stream each count is of
    waits: Mapping[Wait, Collection[str]] = field(default_factory=dict)
    warnings: Collection[str] = ()  # any others, which become alarms at once
    alarms: Collection[str] = ()
    unconfirmed: int = 0
    unconfirmed_since: float = math.inf  # the monotonic time since which the oldest has waited
    syncing_since: float = math.inf
    is_changing: bool = False  # it has a later certificate than the one that it has entered
    is_removed: bool = False
    backlog_bytes: int = 0
    votes_sent: int = 0
    votes_received: int = 0


_Counts = Mapping[Hashable, int]
_UNREACHABLE = Standing(is_connected=False)


class Watch:
    """`health` must be called on each heartbeat, since it raises the alarms and remembers the counts."""

    def __init__(
        self, log: Log, surroundings: Surroundings, timing: Timing, alarm: Callable[[str], None]
    ) -> None:
        self._log, self._monotonic, self._timing, self._alarm = log, surroundings.monotonic, timing, alarm
        self._since: dict[str, float] = {}  # when each present condition was first seen
        self._raised = {MISSED} if log.losses else set()
        self._losses, self._lost_at = log.losses, self._monotonic()
        self._margin: Margin | None = None
        self._samples: deque[tuple[float, _Counts, _Counts]] = deque()  # of the known and the spread counts
        self._targets: dict[bytes, _Counts] = {}  # what each member that has come back must still reach
        self._caught_up: set[bytes] = set()

    def health(self, facts: Facts) -> Health:
        now, certificate = self._monotonic(), facts.certificate
        standings = [
            facts.own if entry.name == facts.member else facts.peers.get(entry.key, _UNREACHABLE)
            for entry in certificate.members
        ]
        known = _known_counts(facts, standings)
        spread = _spread_counts(facts, standings, known)
        overdue, overdue_spread = self._sample(now, known, spread)
        states = [
            self._state(key, standing, facts, known, overdue_spread)
            for key, standing in zip(certificate.keys, standings, strict=True)
        ]
        members = dict(zip(certificate.names, states, strict=True))
        slow = {facts.origins[row] for row in known if spread[row] < min(known[row], overdue.get(row, 0))}
        if now >= facts.syncing_since + self._timing.stall:
            slow.add(facts.member)
        members |= {name: "behind" for name in slow if members.get(name) == "up"}
        faults_left, uncovered = self._margin_of(certificate, list(members.values()), standings)
        down = {name for name, state in members.items() if state != "up"}
        faults_left = min([faults_left, *facts.left_before_closing(down).values()])
        is_lacking = _lacks(facts.own, overdue, known)
        return Health(
            member=facts.member,
            epoch=certificate.number,
            digest=digest_in_health(certificate, facts.bundle),
            faults_left=faults_left,
            members=members,
            unconfirmed=facts.unconfirmed,
            backlog_bytes=facts.backlog_bytes,
            messages_sent=facts.votes_sent,
            messages_received=facts.votes_received,
            warnings=self._warnings(now, facts, faults_left, uncovered, is_lacking),
            alarms=list(facts.alarms),
        )

    def _sample(self, now: float, known: _Counts, spread: _Counts) -> tuple[_Counts, _Counts]:
        """Returns the counts that were known long enough ago for every member to have them.

        The second result has those of them that had also spread half that time ago.
        """
        samples, due = self._samples, now - self._timing.overdue
        if not samples or now >= samples[-1][0] + self._timing.overdue / 4:
            samples.append((now, known, spread))
        while len(samples) > 1 and samples[1][0] <= due:
            samples.popleft()
        if samples[0][0] > due:
            return {}, {}
        overdue = samples[0][1]
        *_, lately = (counts for at, _, counts in samples if at <= (now + due) / 2)
        return overdue, {stream: min(count, lately.get(stream, count)) for stream, count in overdue.items()}

    def _state(self, key: bytes, standing: Standing, facts: Facts, known: _Counts, overdue: _Counts) -> str:
        if standing.is_byzantine:
            return "liar"
        if standing.is_refused or not (standing.is_connected and standing.can_vote):
            self._targets.pop(key, None)
            self._caught_up.discard(key)
            if standing.is_refused:
                return "refused"
            return "recovering" if standing.is_connected else "unreachable"
        if key not in self._caught_up:
            if _lacks(standing, self._targets.setdefault(key, known), known):
                return "recovering"
            self._caught_up.add(key)
            del self._targets[key]
        is_behind = standing.epoch < facts.certificate.number or _lacks(standing, overdue, known)
        return "behind" if is_behind else "up"

    def _margin_of(
        self, certificate: Certificate, states: list[str], standings: list[Standing]
    ) -> tuple[int, list[str]]:
        """The faults left, and the members that the proof does not cover though they are up."""
        up = mask(index for index, state in enumerate(states) if state == "up")
        byzantine = mask(index for index, state in enumerate(states) if state == "liar")
        margin = self._margin
        if margin is None or margin.certificate is not certificate or margin.liars != byzantine:
            margin = self._margin = Margin(certificate, byzantine)
        broken = {
            (min(index, other), max(index, other))
            for index in ranks(up)
            for other in ranks(standings[index].unreachable & up & ~(1 << index))
        }
        sound = up & ~cover(broken, max(0, margin.faults_left(up)))
        uncovered = [certificate.names[index] for index in ranks(margin.uncovered(sound))]
        return margin.faults_left(sound), uncovered

    def _has_lost_lately(self, now: float) -> bool:
        """A restart begins the hour anew. A further loss raises the alarm again."""
        if self._log.losses > self._losses:
            if now >= self._lost_at + self._timing.overdue:
                self._raised.discard(MISSED)
            self._lost_at = now
        elif self._losses and now >= self._lost_at + _MISSED_SECONDS:
            self._log.clear_losses()
        self._losses = self._log.losses
        return bool(self._losses)

    def _warnings(
        self, now: float, facts: Facts, faults_left: int, uncovered: list[str], is_lacking: bool
    ) -> list[str]:
        timing = self._timing
        due = now - timing.overdue
        # For each condition that holds: how long it lasts before it is a warning, and before it is an alarm.
        held: dict[str, tuple[float, float]] = {}
        if facts.is_removed:
            held[REMOVED] = 0, math.inf
        elif faults_left < 0:
            held[OUTSIDE] = 0, timing.overdue
        if uncovered and not facts.is_removed:
            held[UNCOVERED + ", ".join(uncovered)] = 0, timing.overdue
        if facts.unconfirmed_since <= due:
            held[OVERDUE] = 0, 0
        for wait, names in facts.waits.items():
            if names:
                # A blank folder waits for a moment at least, and is no less a fault meanwhile.
                delay = 0 if wait is Wait.VOTING or _are_absent(names, facts) else timing.overdue
                held[wait.value + ", ".join(sorted(names))] = delay, timing.overdue
        if is_lacking:
            held[LACKING] = 0, 0
        if facts.syncing_since <= due:
            held[HUNG] = 0, timing.retry  # A process that was paused has not yet had the time to write.
        if self._has_lost_lately(now):
            held[MISSED] = 0, 0
        if facts.is_changing:
            held[CHANGING] = 0, math.inf
        held |= dict.fromkeys(facts.warnings, (0, 0))
        self._since = {text: self._since.get(text, now) for text in held}
        self._raised &= held.keys()
        for text, (_, alarm_delay) in held.items():
            if text not in self._raised and now >= self._since[text] + alarm_delay:
                self._raised.add(text)
                self._alarm(text)
        return [text for text, (delay, _) in held.items() if now >= self._since[text] + delay]


def _known_counts(facts: Facts, standings: list[Standing]) -> _Counts:
    """For each stream, the highest count that this member or an honest set has reached."""
    known = dict(facts.own.counts)
    for stream, own_count in known.items():
        counts = [(standing.counts.get(stream, 0), index) for index, standing in enumerate(standings)]
        ahead = 0
        for count, index in sorted((pair for pair in counts if pair[0] > own_count), reverse=True):
            ahead |= 1 << index
            if facts.is_honest(ahead):
                known[stream] = count
                break
    return known


def _spread_counts(facts: Facts, standings: list[Standing], known: _Counts) -> _Counts:
    """The known counts, without what only a stream's origin has and several others lack.

    One slow origin explains that better than several faults do.
    """
    members = zip(facts.certificate.names, standings, strict=True)
    running = {name: standing for name, standing in members if standing.is_connected and standing.can_vote}
    spread = dict(known)
    for stream, origin in facts.origins.items():
        others = [standing.counts.get(stream, 0) for name, standing in running.items() if name != origin]
        if origin in running and len(others) > 1:
            spread[stream] = min(known[stream], max(others))
    return spread


def _lacks(standing: Standing, earlier: _Counts, known: _Counts) -> bool:
    """Only as much of the earlier counts is due as is still known, since a closing can lower them."""
    return any(
        standing.counts.get(stream, 0) < min(count, known.get(stream, 0)) for stream, count in earlier.items()
    )


def _are_absent(names: Collection[str], facts: Facts) -> bool:
    """An answer that is on its way is no reason to warn, but none can come from these members."""
    keys = (entry.key for entry in facts.certificate.members if entry.name in names)
    return not any(facts.peers.get(key, _UNREACHABLE).is_connected for key in keys)
