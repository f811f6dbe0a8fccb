"""Explains the ledger's condition to an operator, from what each replica says of itself.

Owns the wording and the choice of recovery command. It only advises: no decision of the protocol rests on it.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from rbfoundry.ledger.disk import QUORUM, REPLICAS, Identity, Position
from rbfoundry.ledger.space import Room

RECENT_SECONDS = 600
"""For this long a restart is counted, and a disk error that has passed is still reported."""
MANY_RESTARTS = 3


class ReplicaStatus(msgspec.Struct, frozen=True, tag=True):
    number: int
    state: str
    """leader, follower, catching up, recovering, disk fault or unreachable."""
    address: str = ""
    life: int = 0
    identity: Identity | None = None
    blank: bool = False
    view: int = 0
    head: int = 0
    head_view: int = 0
    """The last entry of its log, and the view in which that was written."""
    matched: int = 0
    """The last op that it has synced and knows to be in the leader's log."""
    commit: int = 0
    applied: int = 0
    free_bytes: int = 0
    bulk_reserve: int = 0
    """With less free space than this, it has no room for verdicts."""
    quorum_room: Room = Room.BULK
    """At the leader, what enough replicas have room for."""
    restarts_seen: tuple[int, ...] = (0,) * REPLICAS
    """How often it has lately seen each of the five start again."""
    restarts: int = 0
    """The most that any replica has seen of this one. `assess` fills it in."""
    problem: str | None = None

    @property
    def last(self) -> Position:
        return Position(self.head_view, self.head)

    @property
    def room(self) -> Room:
        return Room.left(self.free_bytes, self.bulk_reserve)

    @property
    def running(self) -> bool:
        return self.state not in ("unreachable", "disk fault")

    @property
    def recovered(self) -> bool:
        return self.state in ("leader", "follower")


class Health(msgspec.Struct, frozen=True):
    available: bool
    """Whether writes are being saved."""
    leader: int | None
    margin: int
    """How many more replicas can stop before writes do."""
    summary: str
    replicas: list[ReplicaStatus]
    warnings: list[str] = []
    recovery_command: str | None = None
    lost: bool = False
    """Too many disks are lost for waiting to help."""

    @property
    def explanation(self) -> str:
        """The summary, the warnings and the recovery command, a line each."""
        command = [f"To recover: {self.recovery_command}"] if self.recovery_command else []
        return "\n".join([self.summary, *self.warnings, *command])


def main_identity(replicas: Iterable[ReplicaStatus]) -> Identity | None:
    """The latest era of the ledger that most disks belong to."""
    identities = [replica.identity for replica in replicas if replica.identity and not replica.blank]
    if not identities:
        return None
    origin = Counter(identity.origin for identity in identities).most_common(1)[0][0]
    return max(identity for identity in identities if identity.origin == origin)


def assess(replicas: Sequence[ReplicaStatus], options: str = "") -> Health:
    """`options` are the arguments by which `rbfoundry ledger` reaches these replicas."""
    replicas = [replace(r, restarts=max(o.restarts_seen[r.number - 1] for o in replicas)) for r in replicas]
    identity = main_identity(replicas)
    holders = [r for r in replicas if r.running and not r.blank and r.identity == identity]
    voters = [r for r in holders if r.recovered]
    down = [r for r in replicas if not r.running]
    leader = max((r for r in voters if r.state == "leader"), key=lambda r: r.view, default=None)
    warnings = [warning for replica in replicas for warning in _warnings(replica)]
    margin = max(len(voters) - QUORUM, 0)

    def unavailable(summary: str, command: str | None = None, *, lost: bool = False) -> Health:
        return Health(False, None, margin, summary, list(replicas), warnings, command, lost)

    if len(voters) >= QUORUM:
        if margin == 0:
            warnings.insert(
                0,
                f"no margin left: do not restart {_named(voters)}. A restarted replica needs {QUORUM} others "
                f"to recover from, so first bring back or replace {_named(set(replicas) - set(voters))}",
            )
        if leader is None:
            return unavailable("writes wait: there is no leader. If this lasts, check the replicas' links")
        full = _named([r for r in voters if r.room <= leader.quorum_room] or [leader])
        if leader.quorum_room is Room.NONE:
            summary = f"writes wait: the disk is full at {full}. Free some space there"
            return Health(False, leader.number, margin, summary, replicas, warnings)
        if leader.quorum_room < Room.BULK:
            held = "verdicts" if leader.quorum_room is Room.COMMANDS else "verdicts, answers and large files"
            warnings.insert(0, f"{held} wait: the disk is nearly full at {full}. Free some space there")
        summary = f"{len(voters)} of {REPLICAS} replicas are current, and replica {leader.number} leads"
        return Health(True, leader.number, margin, summary, list(replicas), warnings)

    why = f"no quorum, so writes wait: {len(voters)} of {REPLICAS} replicas can vote and {QUORUM} must."
    kin = [r for r in replicas if r.running and not r.blank and _same_origin(r.identity, identity)]
    attest = f"rbfoundry ledger attest {options} --current {','.join(str(r.number) for r in kin)}"
    if len(holders) < QUORUM <= len(kin):
        return unavailable(
            f"{why} Only {_named(holders)} took part in the last attestation. If it was cut short, run it "
            "again. Otherwise start the other attested replicas.",
            attest,
        )
    if len(holders) + len(down) < QUORUM:
        best = max(holders, key=lambda r: r.last, default=None)
        return unavailable(
            f"the ledger will not start: only {len(holders)} of {REPLICAS} disks hold its data and {QUORUM} "
            f"must. The others are empty, corrupt or another ledger's, so saved records may be missing. "
            "Put the lost folders back, or restore from a backup or a surviving replica's folder."
            + (f" Replica {best.number} has the latest log." if best else ""),
            "rbfoundry ledger restore BACKUP_OR_REPLICA_FOLDER --data NEW_DIR",
            lost=True,
        )
    if not down:
        return unavailable(f"{why} All are running, and starting together. If this lasts, check their links.")
    if faulty := [r for r in down if r.state == "disk fault"]:
        if len(holders) < QUORUM:
            return unavailable(f"{why} Free or mend the disk at {_named(faulty)}, and it rejoins by itself.")
        why += f" Free or mend the disk at {_named(faulty)}."
    advice = (
        f"{why} A restarted replica cannot tell whether its disk is old, so it waits for {QUORUM} recovered "
        f"others, or for all {REPLICAS}. Start {_named(down)}; an empty folder will do for a lost disk."
    )
    if len(holders) < QUORUM:
        return unavailable(advice, f"rbfoundry replica {down[0].number} --folder FOLDER {options}")
    return unavailable(
        f"{advice} If that cannot be done, and you are sure that the disks of {_named(holders)} are not "
        "old copies, attest them. That fences the other disks for good.",
        attest,
    )


def _warnings(replica: ReplicaStatus) -> Iterator[str]:
    name = f"replica {replica.number}"
    if replica.problem:
        yield f"{name} ({replica.state}): {replica.problem}"
    if replica.restarts >= MANY_RESTARTS:
        yield f"{name} has restarted {replica.restarts} times in the last {RECENT_SECONDS // 60} minutes"
    if replica.running and (replica.room < Room.BULK or replica.free_bytes < 1.5 * replica.bulk_reserve):
        yield (
            f"{name} has only {replica.free_bytes >> 20} MiB of disk left, and takes no verdicts below "
            f"{replica.bulk_reserve >> 20} MiB"
        )


def _same_origin(one: Identity | None, other: Identity | None) -> bool:
    return one is not None and other is not None and one.origin == other.origin


def _named(replicas: Iterable[ReplicaStatus]) -> str:
    numbers = sorted(replica.number for replica in replicas)
    return f"replica{'s' * (len(numbers) != 1)} {', '.join(map(str, numbers))}"
