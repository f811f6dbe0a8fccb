"""Bounds on a member at rest. They follow from what was sent and from the time, and not from what lies."""

from math import inf
from typing import NamedTuple

from testbed.streams.judge.record import need

ROWS_AT_FIRST = 64
ROWS_A_START = 8  # for each process of any member, and for each certificate and member
ROWS_A_BROADCAST = 6
ROWS_A_LIAR = 400, 4  # at once, and for each second since
IDLE_BYTES_A_SECOND = 1  # without the link's framing
ASKING_BYTES_A_SECOND = 10  # for each broadcast that a member lacks, whose body may be lost
MEMORY_AT_FIRST, MEMORY_A_KEY, MEMORY_A_STREAM, MEMORY_A_LISTING = 60_000, 9000, 3500, 200
MEMORY_A_BROADCAST, MEMORY_A_LIE = 500, 4000  # A lie may stay undecided, with its instance and its body.


class Idle(NamedTuple):
    bytes_a_second: float  # to each peer
    commits: int
    memory: int


def judge_idle(record, label, idle):
    """An idle member sends heartbeats, writes nothing, and keeps no payload in memory."""
    text = f"{label} sends each peer {idle.bytes_a_second:.0f} bytes a second while idle"
    logs = (run.folder.log for run in record.runs if run.ended == inf)
    had = set.intersection(*({event.payload for event in log} for log in logs))
    unfinished = {*record.calls, *record.lies} - had
    need(idle.bytes_a_second <= IDLE_BYTES_A_SECOND + ASKING_BYTES_A_SECOND * len(unfinished), "idle", text)
    need(not idle.commits, "idle", f"{label} writes to its disk {idle.commits} times while idle")
    keys = {label for terms in record.certificates.values() for label in terms.roster}
    most = MEMORY_AT_FIRST + (MEMORY_A_KEY + MEMORY_A_LISTING * len(record.streams)) * len(keys)
    most += MEMORY_A_STREAM * len(record.streams) + MEMORY_A_BROADCAST * len(record.calls)
    most += sum(MEMORY_A_LIE + len(payload) for payload in record.lies)
    need(idle.memory <= most, "bounds", f"{label} keeps {idle.memory} bytes in memory while idle")


def judge_folder(record, label, rows, history_bytes, now):
    """`rows` are the folder's, as any tool could list them."""
    starts = len(record.runs) + sum(len(terms.roster) for terms in record.certificates.values())
    starts *= 1 + len(record.forgetting) * record.newest.faults.has_liars
    lying = sum(ROWS_A_LIAR[0] + ROWS_A_LIAR[1] * (now - at) for at in record.liars.values())
    most = ROWS_AT_FIRST + ROWS_A_START * starts + ROWS_A_BROADCAST * (len(record.calls) + len(record.lies))
    need(len(rows) <= most + lying, "bounds", f"{label} keeps {len(rows)} rows")
    names = {label[0] for terms in record.certificates.values() for label in terms.roster}
    for name in sorted(names - {label[0] for label in record.liars}):
        calls = [call for call in record.calls.values() if call.name == name]
        sent = sum(len(call.payload) for call in calls)
        if sent > record.share:
            tags = {call.payload[:24]: call for call in calls if len(call.payload) > 24}
            _judge_history(record, label, rows, tags, history_bytes)


def _judge_history(record, label, rows, tags, history_bytes):
    """Each lane keeps its share, the batch that fills it, and what is not yet stable."""
    everything = b"".join(rows.values())
    for urgent in (False, True):
        kept = [
            len(call.payload) for tag, call in tags.items() if call.urgent == urgent and tag in everything
        ]
        most = max(history_bytes, 2 * record.share) + max(kept, default=0)
        need(sum(kept) <= most, "bounds", f"{label} keeps {sum(kept)} bytes of one lane")
