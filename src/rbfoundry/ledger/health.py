"""Explains the ledger's condition to an operator, from what each replica says of itself.

Owns the wording and the choice of recovery command. It only advises: no decision of the protocol rests on it.
"""

import math
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from rbfoundry.ledger import runs, seats
from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.disk import QUORUM, REPLICAS, History, Identity, Position
from rbfoundry.ledger.election import leader_of
from rbfoundry.ledger.seats import Roster, Tenant
from rbfoundry.ledger.space import Room

RECENT_SECONDS = 600
"""For this long a restart is counted, and a disk error that has passed is still reported."""
MANY_RESTARTS = 3
MAX_INCARNATIONS_COUNTED = 1000


class Restarts:
    """Counts the incarnations of a replica, whose own count is lost if it returns with an empty disk."""

    def __init__(self) -> None:
        self._incarnations: dict[int, float] = {}

    def heard(self, incarnation: int) -> None:
        if incarnation not in self._incarnations:
            self._incarnations[incarnation] = time.monotonic() if self._incarnations else -math.inf
            if len(self._incarnations) > MAX_INCARNATIONS_COUNTED:
                del self._incarnations[next(iter(self._incarnations))]

    @property
    def recent(self) -> int:
        since = time.monotonic() - RECENT_SECONDS
        return sum(first_heard > since for first_heard in self._incarnations.values())


class ReplicaStatus(msgspec.Struct, frozen=True, tag=True):
    number: int
    state: str
    """leader, follower, catching up, recovering, disk fault, other ledger or unreachable."""
    address: str = ""
    incarnation: int = msgspec.field(default=0, name="life")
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
    """The most that any replica, or whoever inspects them, has seen of this one. `assess` fills it in."""
    problem: str | None = None
    format: int = 4
    """That of its release. Those up to format 4 did not say."""
    follows: int | None = None
    """The number of the leader that it hears from."""
    serving: bool = True
    """At the leader, whether a quorum has saved an entry of its view, and is still in touch."""
    useless: tuple[int, ...] = ()
    """At the leader, the numbers of those that it does not hear from, or whose disks save nothing."""
    oldest_era: int = 0
    """Its disk proves that those of earlier eras were fenced."""
    views_seen: tuple[int, ...] = (0,) * REPLICAS
    """The view that each of the five had promised when it was last heard from as a voter."""
    saved_seen: int = 0
    """The last entry that a leader has told it is saved. Its own log may end before that."""
    copied: bool = False
    """Its folder is a copy, on which it has not yet recovered."""
    hears: tuple[int, ...] = ()
    """At the leader, the numbers of those that have just answered it."""
    settled: bool = True
    """It has been current on this folder since that was formatted, restored or upgraded."""
    started: float | None = None
    """When its process began, by its own clock."""
    peers: tuple[str, ...] = ()
    """The address at which it looks for each of the five."""
    strangers: tuple[int, ...] = ()
    """The numbers of another ledger's replicas that keep calling it."""
    untrusted: bool = False
    """It runs, but its certificate was refused."""
    history: History = History()
    tenant: Tenant = Tenant()
    roster: Roster = Roster()
    """The latest in its log, or else the one that it was told."""
    is_roster_saved: bool = False
    disputed_by: tuple[int, ...] = ()
    """The numbers of the replicas whose folders keep this one from winning a first start."""
    ledger: str = ""
    """The one that it is told."""
    other_ledger: str = ""
    """Another that it is told, or that its folder holds. It then counts as a replica without data."""
    is_old: bool = False
    """Its log ends before the milestone beside its folder, so it counts as a lost disk."""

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


def main_identity(replicas: Sequence[ReplicaStatus]) -> Identity | None:
    """That of three recovered replicas, or else the latest era."""
    disks = [(r.identity, r.recovered) for r in replicas if r.identity and not r.blank]
    working = [identity for identity, _ in disks if disks.count((identity, True)) >= QUORUM]
    return max(working or (identity for identity, _ in disks), default=None)


def fenced(replicas: Sequence[ReplicaStatus]) -> list[ReplicaStatus]:
    """Those whose disks were left out of an attestation, after which the ledger went on."""
    kin = [r for r in replicas if r.identity and not r.blank]
    return [r for r in kin if r.identity and any(r.identity.era < other.oldest_era for other in kin)]


def gone_back(replicas: Sequence[ReplicaStatus]) -> list[ReplicaStatus]:
    """Those whose disks lack a promise that another replica has heard from them, and so are old copies.

    An entry in another's log shows such a promise too: its leader had entered its view.
    """

    def promised(replica: ReplicaStatus, other: ReplicaStatus) -> int:
        led = other.identity == replica.identity and leader_of(other.head_view) == replica.number - 1
        return max(other.views_seen[replica.number - 1], other.head_view if led else 0)

    kin = [r for r in replicas if r.identity]
    restarted = (r for r in kin if r.state == "recovering" and not r.blank)
    return [r for r in restarted if any(promised(r, other) > r.view for other in kin)]


def copied(replicas: Sequence[ReplicaStatus]) -> list[ReplicaStatus]:
    """Those whose folders are copies, and may be old.

    A folder that was never current shows no sign of it. But a ledger starts with all five, so if another
    disk has been current, this folder is from before that start.
    """
    started = {r.identity for r in replicas if r.settled and r.identity and not r.blank}
    return [r for r in replicas if r.copied or (not r.settled and not r.blank and r.identity in started)]


def coming_back(replicas: Sequence[ReplicaStatus]) -> list[ReplicaStatus]:
    """Those that are catching up from a leader, if they will make its quorum whole."""
    for leader in (r for r in replicas if r.state == "leader"):
        led = [r for r in replicas if r.identity == leader.identity and r.follows == leader.number]
        others = [r for r in led if r.state in ("follower", "catching up")]
        if 1 + len(others) >= QUORUM:
            return [r for r in others if not r.recovered]
    return []


def mixed_releases(replicas: Sequence[ReplicaStatus]) -> str | None:
    answering = [r for r in replicas if r.state != "unreachable"]
    latest = max([FORMAT_VERSION, *(r.format for r in answering)])
    if earlier := [r for r in answering if r.format < latest]:
        return (
            f"an earlier release runs at {named(earlier)}, and releases do not work together. "
            f"Install the new release there, and start all {REPLICAS} replicas on their own folders"
        )
    return None


def assess(replicas: Sequence[ReplicaStatus], options: str = "", ledger: str = "") -> Health:
    """`options` are the arguments by which `rbfoundry ledger` reaches these replicas of `ledger`.

    The recovery command is one that is safe to run whatever the unreachable replicas hold. So it is never
    `attest`, which rests on what only the operator can know.
    """
    told = [replica.ledger for replica in replicas if replica.ledger]
    ledger = ledger or max(told, key=told.count, default="")
    replicas = [r if r.ledger in ("", ledger) else _stranger(r, ledger) for r in replicas]
    replicas = [
        replace(r, restarts=max(r.restarts, *(o.restarts_seen[r.number - 1] for o in replicas)))
        for r in replicas
    ]
    identity = main_identity(replicas)
    holders = [r for r in replicas if r.running and not r.blank and r.identity == identity]
    voters = [r for r in holders if r.recovered]
    leader = max((r for r in voters if r.state == "leader"), key=lambda r: r.view, default=None)
    warnings = [warning for replica in replicas for warning in _warnings(replica)]
    warnings += [*_of_other_ledgers(replicas), *_of_lists(replicas)]
    if useless := [r for r in voters if leader and r.number in leader.useless]:
        voters = [r for r in voters if r not in useless]
        warnings.append(
            f"nothing is being saved at {named(useless)}: check the links to the leader, and the disks"
        )
    margin = max(len(voters) - QUORUM, 0)
    mixed = mixed_releases(replicas)

    def unavailable(summary: str, command: str | None = None, lost: bool = False) -> Health:
        return Health(False, None, margin, summary, list(replicas), warnings, command, lost)

    if mixed and (leader is None or sum(r.format == leader.format for r in voters) < QUORUM):
        return unavailable(f"writes wait: {mixed}. Nothing is lost")
    untrusted = [r for r in replicas if r.untrusted]
    if len(voters) < QUORUM and untrusted:
        return unavailable(
            f"the ledger cannot be judged from here: the certificate of {named(untrusted)} is refused. "
            f"Give all {REPLICAS} and this machine one valid set of credentials, and keep every folder"
        )
    if len(voters) < QUORUM <= len(voters) + len(useless):
        return unavailable(f"writes wait: only {len(voters)} of {REPLICAS} replicas are current")
    if len(voters) < QUORUM:
        return unavailable(*_without_quorum(replicas, holders, options))
    warnings += [mixed] if mixed else []
    if margin == 0 and not mixed:
        others = [r for r in replicas if r not in voters]
        warnings.insert(
            0,
            f"no margin left: do not restart {named(voters)}. A restarted replica needs {QUORUM} others "
            f"to recover from, so first bring back or replace {named(others)}",
        )
    if leader is None or not leader.serving:
        what = "there is no leader" if leader is None else f"no quorum follows replica {leader.number} yet"
        return unavailable(f"writes wait: {what}. If this lasts, check the replicas' links and disks")
    full = named([r for r in voters if r.room <= leader.quorum_room] or [leader])
    if leader.quorum_room is Room.NONE:
        summary = f"writes wait: the disk is full at {full}. Free some space there"
        return Health(False, leader.number, margin, summary, replicas, warnings)
    if leader.quorum_room < Room.BULK:
        held = "verdicts" if leader.quorum_room is Room.COMMANDS else "verdicts, answers and large files"
        warnings.insert(0, f"{held} wait: the disk is nearly full at {full}. Free some space there")
    summary = f"{len(voters)} of {REPLICAS} replicas are current, and replica {leader.number} leads"
    return Health(True, leader.number, margin, summary, list(replicas), warnings)


def _without_quorum(
    replicas: Sequence[ReplicaStatus], holders: Sequence[ReplicaStatus], options: str
) -> tuple[str, str | None, bool]:
    """Why writes wait, the command that helps, and whether too many disks are lost."""
    voting = sum(r.recovered for r in holders)
    why = f"no quorum, so writes wait: {voting} of {REPLICAS} replicas can vote and {QUORUM} must."
    down = [r for r in replicas if not r.running]
    silent = [r for r in down if r.state == "unreachable"]
    start = f"rbfoundry replica {silent[0].number} --folder FOLDER {options}" if silent else None
    if len(silent) == REPLICAS:
        advice = "Start those that are stopped. If they run, restart none, and check this machine's links."
        return f"{why} None answers from here. {advice}", start, False
    if late := coming_back(replicas):
        return f"{why} The leader is bringing {named(late)} up to date, and then they resume.", None, False
    left_out = fenced(replicas)
    kin = [r for r in replicas if r.running and r.identity and not r.blank]
    if passed_over := [r for r in kin if r not in holders and r not in left_out]:
        advice = (
            f"The last attestation has not reached {named(passed_over)}. If it was cut short, run it again."
        )
        return f"{why} {advice}{f' Otherwise start {named(silent)}.' * bool(silent)}", start, False
    if len(left_out) >= QUORUM:
        advice = (
            f"The folder at {named(r for r in kin if r not in left_out)} was attested without the others. If "
            "it comes from a copy, move it away and start on an empty one. If the others are fenced disks or "
            "old images, start the replicas that the ledger went on with, or restore from it."
        )
        return f"{why} {advice}", None, False
    mix_up = ""
    if strangers := [r for r in replicas if r.other_ledger]:
        mix_up = (
            f" Note that another ledger is at {named(strangers)}. After a restore, give every machine the "
            "new ledger.name and restart its roles. Keep every folder."
        )
    why += mix_up
    if len(holders) + len(down) < QUORUM:
        why = (
            f"the ledger will not start: only {len(holders) + len(down)} of {REPLICAS} disks may hold its "
            f"data and {QUORUM} must. The others are empty, corrupt, fenced or another ledger's, so saved "
            "records may be missing. Put the lost folders back, or restore from a backup or a surviving "
            f"replica's folder.{mix_up}"
        )
        if down:
            unread = f"the disk at {named(down)} could not be read, and may hold more than any other"
            return f"{why} Do not restore yet: {unread}. Start or mend it first.", start, True
        if holders:
            why += f" Replica {max(holders, key=lambda r: r.last).number} has the latest log."
        return why, "rbfoundry ledger restore BACKUP_OR_REPLICA_FOLDER --data NEW_DIR", True
    if left_out:
        why += f" An attestation fenced the disk at {named(left_out)}."
    if old := gone_back(replicas):
        why += f" The disk at {named(old)} is an old copy."
    if copies := [r for r in copied(replicas) if r in holders and r not in old]:
        why += f" The folder at {named(copies)} is a copy, and may be old."
    if not down and (advice := _why_no_cold_start(replicas, holders)):
        return f"{why} {advice}", None, False
    if not down:
        return f"{why} All are running, and starting together. If this lasts, check their links.", None, False
    if faulty := [r for r in down if r not in silent]:
        why += f" Free or mend the disk at {named(faulty)}, and it rejoins by itself."
    if silent:
        why += (
            f" A restarted replica cannot tell whether its disk is old, so it waits for {QUORUM} recovered "
            f"others, or for all {REPLICAS}. Start {named(silent)}"
        )
        if (old or copies) and len(replicas) - len(holders) + len(old) + len(copies) > REPLICAS - QUORUM:
            why += (
                ". Beside an old disk, empty folders could lose saved records, so use their own if you can."
            )
        elif holders and seats.disks_needed(_roster(holders, replicas), holders) == REPLICAS:
            why += ", and not on an empty folder, since this is the ledger's first start."
        else:
            why += "; an empty folder will do for a lost disk."
    if len([r for r in holders if r not in (*old, *copies)]) >= QUORUM:
        why += ' If that cannot be done, read "Attesting" in docs/recovery.md.'
    return why, start, False


def _roster(holders: Sequence[ReplicaStatus], replicas: Sequence[ReplicaStatus]) -> Roster:
    return seats.in_force(max(holders, key=lambda r: r.last), replicas)


def _why_no_cold_start(replicas: Sequence[ReplicaStatus], holders: Sequence[ReplicaStatus]) -> str:
    """All five run, and three or more of them hold data."""
    voters, roster = {r.number - 1: r for r in replicas}, _roster(holders, replicas)
    if strangers := [r for r in replicas if r.ledger != holders[0].ledger]:
        return f"Give {named(strangers)} this ledger's ledger.name, and restart the process there."
    if (old := [r for r in holders if r.is_old]) and len(holders) - len(old) < QUORUM:
        return (
            f"The folder at {named(old)} lacks entries that it had saved, so over two disks are bad. Put "
            'the present folders back, or read "Old folders" in docs/recovery.md.'
        )
    if left := seats.in_the_way(voters):
        return (
            f"The folder at {named(voters[index] for index in left)} was left behind by a move. Start the "
            "ledger on its present machines. To go back to such an address, use `rbfoundry ledger move`."
        )
    seated, needed = seats.seated(roster, voters), seats.disks_needed(roster, replicas)
    if len(holders) < needed:
        return (
            f"These folders have never run in this release, and a first start needs all {needed}. If "
            "the ledger has run on copies of them, start those instead. Otherwise put the missing folders "
            'in place, or read "Attesting" and "Backup and restore" in docs/recovery.md.'
        )
    if latest := next((r for r in holders if r.disputed_by), None):
        others = named(r for r in replicas if r.number in latest.disputed_by)
        return (
            f"The latest log, at replica {latest.number}, does not agree with the folder at {others}. Either "
            "may come from a copy that was started before the upgrade, so the first start waits. Read "
            '"Upgrading" in docs/recovery.md.'
        )
    if len(seated) < needed:
        return (
            f"The folder at {named(r for r in holders if r.number - 1 not in seated)} has no seat at its "
            f"address, and a start needs {needed} that have. If the ledger has since run on other folders, "
            'start those instead. Otherwise use its last list, or read "Moving a replica" in '
            "docs/recovery.md."
        )
    if odd := [r for r in holders if len(runs.strangers_to(r, replicas)) >= QUORUM]:
        return (
            f"The folder at {named(odd)} has run since the others last did. If it comes from a copy that was "
            "started, move it away and start on an empty one. If the others are old images, restore from it."
        )
    return ""


def _warnings(replica: ReplicaStatus) -> Iterator[str]:
    name = f"replica {replica.number}"
    if replica.problem:
        yield f"{name} ({replica.state}): {replica.problem}"
    if replica.restarts >= MANY_RESTARTS:
        yield f"{name} has restarted {replica.restarts} times in the last {RECENT_SECONDS // 60} minutes"
    if (
        replica.running
        and replica.bulk_reserve
        and (replica.room < Room.BULK or replica.free_bytes < 1.5 * replica.bulk_reserve)
    ):
        yield (
            f"{name} has only {replica.free_bytes >> 20} MiB of disk left, and takes no verdicts below "
            f"{replica.bulk_reserve >> 20} MiB"
        )


def _stranger(replica: ReplicaStatus, ledger: str) -> ReplicaStatus:
    problem = f"it is told ledger {replica.ledger}, and this machine ledger {ledger}"
    kept = {name: getattr(replica, name) for name in ("address", "format", "started", "ledger", "free_bytes")}
    return ReplicaStatus(
        replica.number, "other ledger", blank=True, other_ledger=replica.ledger, problem=problem, **kept
    )


def _of_other_ledgers(replicas: Sequence[ReplicaStatus]) -> Iterator[str]:
    listed = {replica.number for replica in replicas if replica.other_ledger}
    for number in sorted({number for replica in replicas for number in replica.strangers} - listed):
        yield f"replica {number} of another ledger keeps calling this one, and is ignored. Stop that process"


def _of_lists(replicas: Sequence[ReplicaStatus]) -> Iterator[str]:
    """A list that differs from all the others' for one replica is taken to be the one at fault."""
    for index in range(REPLICAS):
        routes = Counter(replica.peers[index] for replica in replicas if replica.peers)
        for replica in replicas:
            if replica.peers and routes[replica.peers[index]] == 1 and max(routes.values()) >= QUORUM:
                yield (
                    f"the list of replica {replica.number} has {replica.peers[index]} for replica "
                    f"{index + 1}, where the others have {routes.most_common(1)[0][0]}"
                )


def named(replicas: Iterable[ReplicaStatus]) -> str:
    numbers = sorted(replica.number for replica in replicas)
    return f"replica{'s' * (len(numbers) != 1)} {', '.join(map(str, numbers))}"
