"""What one member runs in one epoch, and the limits that it runs under. Does no I/O."""

import hashlib
from dataclasses import dataclass

import msgspec

from rbfoundry.controller.group import Group, Keys, fingerprint
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import Protocol

MAX_PAYLOAD = 1 << 20


def check_payload(payload: bytes) -> None:
    if len(payload) > MAX_PAYLOAD:
        raise InputError(f"the payload has {len(payload):,} bytes: expected at most {MAX_PAYLOAD:,}")


@dataclass(frozen=True, slots=True)
class Timing:
    """Durations in seconds. None of them bears on what is delivered, only on when, and as which event."""

    tick: float = 0.02  # how often a busy member looks at its clock
    idle_tick: float = 0.25
    report: float = 0.1  # between reports of a trickle of deliveries
    lag: float = 0.2  # how long the protocol gets to decide what others have, before it is fetched
    save: float = 0.25  # how long changes that nothing waits for may stay off the disk
    heartbeat: float = 1.0
    redial: float = 1.0  # the longest pause between two attempts to connect
    ask_again: float = 1.0  # for witnesses that do not answer
    recovery: float = 2.0  # how long a restarted member waits for the rest, once n - f have answered
    stall: float = 3.0  # after this long without progress, a member stops waiting for one source
    overdue: float = 10.0  # health warns of a broadcast that is unconfirmed for this long
    drain: float = 10.0  # how long a removed member may go on, once n - f members have the epoch without it
    stale: float = 60.0  # this long after the seal, a removed member's broadcasts come as replayed

    def __post_init__(self) -> None:
        if not (self.tick <= self.report < self.lag <= self.ask_again < self.stall < self.overdue):
            raise InputError("expected tick <= report < lag <= ask_again < stall < overdue")
        if self.recovery < 2 * self.redial:
            raise InputError("expected recovery to last for at least two redials")


@dataclass(frozen=True, slots=True)
class Limits:
    """Every bound on a controller's memory and disk. Members of a group need not agree on them."""

    history_bytes: int = 1 << 30  # deliveries kept on disk, for the program and for peers that catch up
    backlog_bytes: int = 1 << 30  # has no effect: a peer that is away is served from the history
    window: int = 2048  # own broadcasts that n - f members do not have yet, in each lane
    window_bytes: int = 8 << 20
    silence_seconds: float = 10.0  # a connection that is quiet for this long is made again
    overlap_seconds: float = 300.0  # how long old keys still serve, once n - f members have the new ones
    slots: int = (
        1024  # open instances in one stream; an origin uses half, and an eighth are worked on at once
    )
    vote_bytes: int = 2 << 20  # of values that one peer was first to send, for one origin and lane
    payload_bytes: int = 16 << 20  # of large payloads in one origin's and lane's open instances
    timing: Timing = Timing()

    def __post_init__(self) -> None:
        sizes = (
            self.history_bytes,
            self.window,
            self.window_bytes,
            self.slots,
            self.vote_bytes,
            self.payload_bytes,
        )
        if min(sizes) < 1 or self.silence_seconds <= 0:
            raise InputError("a limit is 0 or less: expected each to be positive")


class Config:
    """`me` is this member's index in the roster. `digest` binds connections to the epoch."""

    def __init__(self, protocol: Protocol, group: Group, keys: Keys, limits: Limits) -> None:
        if (
            keys.key_set != group.key_set
            or set(keys.pairs) != set(group.names)
            or keys.member not in keys.pairs
            or (group.signers and group.signers[keys.member] != keys.signer)
        ):
            raise InputError(
                f"these keys were not made with epoch {group.epoch} of group {group.name}: "
                "expected a key file from the same folder as the group file"
            )
        if group.protocol not in (None, fingerprint(protocol)):
            raise InputError(
                f"epoch {group.epoch} of group {group.name} was made for another protocol: "
                "expected the bundle that belongs with the group file"
            )
        self.protocol, self.group, self.keys, self.limits = protocol, group, keys, limits
        self.names = group.names
        self.n = len(self.names)
        self.name = keys.member
        self.me = self.names.index(self.name)
        models = group.models
        self.liars, self.f = group.roster.liars, group.roster.f
        self.quorum = max(self.n - self.f, 1)  # the members that can be waited for
        self.uniform = any(model.uniform for model in models)
        # With crashes alone, and no promise about what a crasher delivers, a forgotten vote does no harm.
        self.saves_votes = bool(self.liars) or self.uniform
        bound = (group.name, group.epoch, group.key_set, self.names, sorted(models), protocol.rules)
        signed = (
            msgspec.msgpack.encode((group.signers, group.earlier), order="sorted") if group.signers else b""
        )
        self.digest = hashlib.sha256(msgspec.msgpack.encode(bound) + signed).digest()[:16]
