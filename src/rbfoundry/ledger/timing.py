"""The ledger's timeouts, and how they depend on each other. Safety rests on none of them.

The protocol counts ticks of its own process. Replicas' clients count seconds.
"""

TICK_SECONDS = 0.05

# Between replicas
HEARTBEAT_TICKS = 2
LEAST_PATIENCE_TICKS = 5
"""A follower waits this long, plus twice the longest silence that its leaders have lately come back from."""
SILENCE_KEPT = 0.99
"""The share of that silence which is remembered a tick later."""
PATIENCE_TICKS = 24
"""The longest that a follower waits for a silent leader."""
GIVE_UP_TICKS = 2 * PATIENCE_TICKS
"""How long a leader goes on without a quorum, and a candidate before it lets others stand."""
LEFT_TICKS = 5 * PATIENCE_TICKS
"""How long a disk that was just attested watches three others go on without it, before it is set aside."""
STALLED_TICKS = 10 * PATIENCE_TICKS
"""A follower whose disk has saved nothing for this long is not shown as current."""
DEFER_TICKS = 6
"""How long a replica leaves an election to one that is better placed."""
IN_TOUCH_TICKS = 8
"""A leader that no quorum has answered for this long may have been replaced, and so names no leader."""

# Between a client and a replica
WATCH_SECONDS = 0.12
"""A leader that leaves calls unanswered this long is asked whether it still leads. Then the others are."""
PATIENT_WATCH_SECONDS = 2.0
"""The same while only bulk or yielding commands wait. Hundreds of workers may have one in the queue."""
HOLD_SECONDS = 0.25
"""How long a replica holds a call for a leader, or for room, before it tells the client to try again."""
LOCATE_SECONDS = 0.6
"""How long a client waits for a replica to name the leader."""
DETOUR_SECONDS = 2.0
"""How long it waits for a leader that is silent to it alone, before it has a follower pass its calls on."""
INSPECT_SECONDS = 2.0
"""How long it waits for a replica's status."""
SILENT_SECONDS = 4
"""A connection whose peer's machine has acknowledged nothing for this long is closed."""
VET_SECONDS = 10.0
"""How long a vetting process may take for one command before it is replaced. The next gets twice as long."""
SHARED_VET_SECONDS = 5.0
"""How long a follower waits for a leader that vets some of its backlog, before it takes that back."""
ATTEMPT_SECONDS = 20.0
"""How long a client waits for one replica to save a command or answer a query."""
TURN_SECONDS = 0.01
"""How long a replica goes on applying entries, or answering queries, before heartbeats get a turn."""
AHEAD_SECONDS = 0.1
"""A batch's commands in the log take at most this long to apply, and so does bulk. Others wait for them."""
ROUND_SECONDS = 0.025
"""The leader logs the commands of batches, and confirms their queries, no more often than this."""
GATHER_SECONDS, PATIENT_GATHER_SECONDS = 0.005, 0.05
"""While one of its groups is with the leader, a follower gathers the next for so long."""
CATCH_UP_SECONDS = 1.0
"""How long a follower that is behind in applying holds back each group of commands that yield, or of bulk."""
HOME_SECONDS = 20.0
"""A client draws its follower anew about this often, so that one which has come back gets its share."""
MOVES_WAIT_SECONDS, MOVES_RETRY_SECONDS = 20.0, 1.0
"""How long a replica holds a call for news of moves, and the shortest pause after one that fails."""
PEER_MOVES_RETRY_SECONDS = 0.25
"""The same pause between replicas, which are few."""

# Snapshots
TRANSFER_SECONDS = 30.0
"""How long a borrower waits for a snapshot to be made, or for the next piece of it."""
REPLACED_SECONDS = 1.0
"""How long it waits instead for a lender that does not lead. That grows with each try."""
STALE_LOAN_SECONDS = 5.0
"""How long a borrower without room waits, before it asks whether a later snapshot outdoes its own state."""
IDLE_LOAN_SECONDS = 60.0
"""How long a lender keeps a snapshot that nobody reads."""

_USUAL_PATIENCE_TICKS = LEAST_PATIENCE_TICKS + 2 * HEARTBEAT_TICKS
_RELATIONS = {
    "a follower outlasts a lost heartbeat": 2 * HEARTBEAT_TICKS < _USUAL_PATIENCE_TICKS <= PATIENCE_TICKS,
    "a cut-off leader stops naming itself before it is replaced": (
        2 * HEARTBEAT_TICKS < IN_TOUCH_TICKS < _USUAL_PATIENCE_TICKS
    ),
    "a replica that defers stands before the reports that it heard expire": DEFER_TICKS < PATIENCE_TICKS,
    "a candidate outlasts the patience of those who voted for it": PATIENCE_TICKS < GIVE_UP_TICKS,
    "a client doubts a silent leader before the followers replace it": (
        2 * WATCH_SECONDS < _USUAL_PATIENCE_TICKS * TICK_SECONDS
    ),
    "a client outwaits a replica that holds its call": 2 * HOLD_SECONDS < LOCATE_SECONDS < ATTEMPT_SECONDS,
    "a leader that is silent to all is replaced before a client makes a detour": (
        PATIENCE_TICKS * TICK_SECONDS < DETOUR_SECONDS
    ),
    "a leader is replaced before its connections are closed": GIVE_UP_TICKS * TICK_SECONDS < SILENT_SECONDS,
    "a client outwaits a vetting process that hangs": VET_SECONDS < ATTEMPT_SECONDS,
    "a snapshot outlasts its borrower's patience": TRANSFER_SECONDS < IDLE_LOAN_SECONDS,
}
if _broken := [relation for relation, holds in _RELATIONS.items() if not holds]:
    raise ValueError(f"the ledger's timeouts no longer ensure that {_broken[0]}")
