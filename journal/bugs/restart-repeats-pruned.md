# An origin's restart makes every member hand over old broadcasts a second time

Status: open

Rank 2: duplicates, out of order, with a small `--history` and one restart on the member's own disk. Found by the testing of the core, from a lead.

**Promise.** Each broadcast is delivered once, in its origin's order. A restart is only a pause. With `--after`, nothing comes as `replayed`.

**How it shows.** `scripts/core/restart_repeats_pruned.py`: four members, Bracha, `--history 1`, all with `--after`. An origin is killed with 500 lines
in flight, and the others deliver some of them and go on broadcasting. When it starts again, the three members that never stopped
each get 10 to 130 of its lines a second time, as `replayed` and after later ones. The origin gets its own lines out of order.
Most trials show it, and the script makes up to five. The control has the default history.

**Cause.** The peers have pruned the first slots, so the origin skips its own stream (`Order.skip`, controller/machine/order.py). That closes
those instances with no value, and `Origin.on_closed` (origin.py) leaves their broadcasts pending, so they are placed in new slots, although
a pruned slot is stable and the origin's disk says what it had put there. The peers have pruned the ids too, so `Log.deliver` (log.py) cannot
drop the repeats, and marks them `replayed`. It needs an origin's unconfirmed broadcasts to exceed its share of the history.
