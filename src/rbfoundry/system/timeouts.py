"""The timeouts of connections, calls and start-up that depend on each other, in seconds.

The relations are checked when this module loads, so a change that breaks one cannot run.
"""

# Connections
CONNECT = 3.0
"""For TCP and TLS together."""
LONGEST_CONNECT = 6.0
"""After each attempt that timed out, a process allows the next one longer, up to this."""
SIGN_IN = 10.0
"""A server drops a connection that has shown no certificate or token by then."""
EVICTION_GRACE = 0.25
"""A full server keeps a connection at least this long before it makes room for a newer one."""
KEEPALIVE_PROBE = 10
SILENT_PEER = 30
"""The kernel ends a connection whose far end has taken nothing, or answered no probe, for this long."""

# Live runs
LIVE_RUN = 120.0
"""For a live run's nodes, unless its caller gives them longer."""

# Engineers' calls
LEDGER_CALL = 2.0
"""A coordinator waits this long for the ledger, and then answers 503."""
LONGEST_WAIT = 60.0
"""A coordinator holds a call with `wait` for at most this long."""
LONGEST_POLL = 2.0
"""A client cuts a wait into calls of at most this long."""
LEDGER_POLL = 5.0
"""A coordinator does likewise, since the ledger holds a read to its end even if the caller has left."""
BODY_ARRIVAL = 30.0
IDLE_CONNECTION = 3600.0
LATE_REPLY = 0.2
"""A call that submits or waits goes to the other coordinator as well once its reply is this late."""
FIRST_GRACE, LONGEST_GRACE = 3.0, 30.0
"""How long a client allows beyond the wait that it asked for. It doubles after each round of silence."""
PATIENCE = 120.0
"""By default, a client gives up once no coordinator has served a call for this long."""

# A local cluster
RESTART_PAUSE, LONGEST_RESTART_PAUSE = 0.25, 8.0
STARTING = 15.0
"""A role that keeps failing this soon after the start is taken to be unable to run."""
READY = 60.0
"""`up` waits this long for the ledger and the workers."""
SETTLE = 30.0
"""A cluster that is stopping gives its replicas this long to catch up."""

_RELATIONS = {
    "a caller gives up on a handshake before its server does": CONNECT <= LONGEST_CONNECT < SIGN_IN,
    "a full server makes room before a caller gives up": 8 * EVICTION_GRACE < CONNECT,
    "one lost probe does not end a connection": 2 * KEEPALIVE_PROBE < SILENT_PEER,
    "a client hears why the ledger is silent": LEDGER_CALL < FIRST_GRACE,
    "the other coordinator is asked before the first is given up": LATE_REPLY < FIRST_GRACE <= LONGEST_GRACE,
    "a wait hides no silence": LONGEST_POLL + LATE_REPLY < FIRST_GRACE,
    "a client outlasts a silent coordinator's longest wait": LONGEST_POLL + LONGEST_GRACE < PATIENCE,
    "a role gets a second try while it counts as starting": 2 * RESTART_PAUSE < STARTING,
    "`up` hears of a role that cannot start": STARTING < READY < PATIENCE,
}
if broken := [relation for relation, holds in _RELATIONS.items() if not holds]:
    raise ValueError(f"the timeouts no longer ensure that {'; '.join(broken)}")
