"""One incarnation of one replica, as a state machine: messages and ticks in, messages and a commit point out.

Owns the protocol's rules. Knows nothing of sockets, clocks, files or what the entries mean. Time is a count
of ticks, so a clock that jumps, or a process that was not scheduled, makes no timer run out.

Theory of operation
-------------------
The protocol is Viewstamped Replication with a durable log. Five replicas move through numbered views, and
replica `view % 5` is the only one that may lead a view. The leader appends commands to its log and sends them
on. An entry is committed once three replicas have synced it, so any three replicas include one that holds it.
An election needs three votes, and a replica votes only for a log as late as its own, so every leader starts
with every committed entry. Entering a view is a durable promise to take nothing more from earlier leaders.

That argument needs each replica to remember what it acknowledged and promised. Here a replica may come back
with an old or empty disk, and cannot tell. So each start is a new *incarnation*, with a random name, and
nothing that an earlier incarnation said counts for it. An incarnation earns its vote in two steps (`Status`):

1. DOUBTFUL to CATCHING_UP. It hears from three recovered others, and adopts their highest view. Three of the
   other four include a member of any quorum that an earlier incarnation belonged to, so it has its promises
   back.
2. CATCHING_UP to RECOVERED. It syncs the leader's log up to `_target`, which is where that log ended once the
   leader had seated this incarnation. The leader counts no earlier incarnation from then on, so it has its
   entries back.

Only RECOVERED incarnations vote, count toward a commit, or confirm a read. Two rules complete this:

- A voter may restart between its vote and the last one needed, and recover from three that have not heard of
  the election. So a candidate with enough votes asks the same incarnations again (`election.Campaign`).
- If fewer than three are recovered, nobody can recover. Then all five hold a *cold start*: every one must
  vote, and three must hold data. At most two disks are bad, so the latest of the five logs holds every
  committed entry. If five cannot be had, an operator attests three disks, in a new era that fences the rest.
  A voter that confirms its vote in a cold start is DOUBTFUL again, so no status outlasts one (`claims.py`).
  The seated incarnations that win it are its *electors*. One that hears so, from anyone, is CATCHING_UP, and
  may already vote for a log that ends in the winner's view or later (`election.may_vote`).
  Each cold start begins a *run*, by which the disks of a started copy are known and set aside (`runs.py`).
  Only seated disks count, so folders that moved replicas have left behind start nothing (`seats.py`).

A disk error interrupts an incarnation but not its process, which remembers what the disk
must hold (`memory.py`). If the disk still holds that, the same incarnation goes on (`resume`). To the others
it was only paused. One that was catching up keeps step 1, which is its view. It takes `_target` anew, as in a
new view, and has no vote until it is there.

A release may apply an old entry differently from the release that logged it, so states that were upgraded at
different entries have different *bases* (`state.basis`). A follower takes no entries while its basis is not
the leader's, and copies the leader's state first. So a log that ends in a view goes with the basis of that
view's leader, and once anything is committed, every later leader has that basis too.

A leader opens its view with an entry, and commits nothing until that entry is committed. It answers a
query only after two recovered followers have confirmed a heartbeat sent since the query came (`service.py`).

Who owns what: `election.py` counts reports and votes, `leadership.py` and `following.py` are the two sides of
one view, `claims.py` keeps an earlier incarnation that still runs from counting, `eras.py` attests and fences
disks, and `patience.py`, `pace.py` and `timing.py` hold the timeouts. This package decides when an
incarnation changes view or status. Its `member.py` holds the state, three files each add one job to that, and
`events.py` joins them. `replica/incarnation.py` performs the effects. The simulator in `testbed/ledger` runs
this same class under faults, and `replication.pml` beside it is a model of these rules.
"""

from rbfoundry.ledger.machine.events import Machine
from rbfoundry.ledger.machine.member import Lag

__all__ = ["Lag", "Machine"]
