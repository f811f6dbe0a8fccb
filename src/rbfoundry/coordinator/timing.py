"""When a coordinator takes the lead, and when it gives up on a worker, in seconds.

The times that workers know too are named here again. The relations between all are checked on loading.
"""

from rbfoundry.cluster.timing import HOLD as HOLD
from rbfoundry.cluster.timing import IDLE_HOLD as IDLE_HOLD
from rbfoundry.cluster.timing import LONGEST_HOLD as LONGEST_HOLD
from rbfoundry.cluster.timing import OVERDUE_POLL as OVERDUE_POLL
from rbfoundry.cluster.timing import POLL as POLL
from rbfoundry.cluster.timing import RENEW_RESERVATION as RENEW_RESERVATION
from rbfoundry.cluster.timing import RESERVATION as RESERVATION
from rbfoundry.cluster.timing import SHORTEST_HOLD as SHORTEST_HOLD
from rbfoundry.cluster.timing import SILENT as SILENT
from rbfoundry.cluster.timing import STUCK as STUCK
from rbfoundry.cluster.timing import hold as hold
from rbfoundry.cluster.timing import quiet_hold as quiet_hold

# Leading
PULSE = 0.15
"""How often the active coordinator writes to the ledger, which is also how often it saves the effort."""
LOOK = 0.1
"""How often a standby reads the ledger."""
TAKEOVER = 0.5
BEACON, MISSED, CONFIRMED = 0.05, 0.15, 0.05
"""A beacon is missed after three periods. A fourth must pass, in case both coordinators stood still."""
QUICK_TAKEOVER, QUICK_FOR = 0.25, 1.0
"""When the beacon has just stopped, less silence in the ledger will do. If writes go on, it is only a cut."""
MISLED = 10.0
"""A beacon that was missed and came back shows an overloaded machine, and is not judged by for this long."""
WARY_TAKEOVER, WARY = 2.0, 30.0
"""One that has just lost the lead is slower to take it back, or two overloaded ones would take turns."""
OUT_OF_TOUCH, BUSY_TAKEOVER = 0.4, 5.0
"""While its reads take less than the first, the active one is only busy, and gets the second to write."""
STRANDED = 10.0
"""How long more workers may find only the standby than work for the active coordinator, before it leads."""
STALL = 1.0
"""A longer gap between two steps means that this process stood still, which is no fault of the workers."""

# Workers
LATE = 0.4
"""A worker polls again as soon as it is answered. After this, its search gets another as well."""
LEASE = 10.0
"""A worker that is silent for this long loses its lease, and what it then sends does not count."""
AWAY = 600.0
"""For this long, workers that have left are shown, and a check hopes for those that were drained."""
RECALL = 5.0
"""Once searches have been open for this long, sharded checks give back the hosts beyond half."""

_RELATIONS = {
    "a standby misses two pulses before it takes over": 2 * PULSE + LOOK < TAKEOVER < WARY_TAKEOVER,
    "a stopped beacon is noticed before the quick takeover": MISSED + CONFIRMED <= QUICK_TAKEOVER < TAKEOVER,
    "a held read is not out of touch": 3 * LOOK < OUT_OF_TOUCH < TAKEOVER,
    "a held poll is no silence": SHORTEST_HOLD <= HOLD <= IDLE_HOLD <= LONGEST_HOLD < SILENT - OVERDUE_POLL,
    "a search is doubled before a job, which costs more": LATE < OVERDUE_POLL,
    "a worker can try a second poll within its lease": SILENT < POLL < LEASE - LONGEST_HOLD,
    "a reservation outlasts one lost renewal": 2 * RENEW_RESERVATION < RESERVATION,
}
if broken := [relation for relation, holds in _RELATIONS.items() if not holds]:
    raise ValueError(f"the coordinator's times no longer ensure that {'; '.join(broken)}")
