# After a lost folder, two confirmed commands are delivered in reverse order

Status: fixed

Rank 1. Found in the testing of controllers' starts, by the [recorder](../../testbed/recorders/controllers/starts.py), on a pair (seeds 1 to 3). Release 0.6.0 has it too.

**How it showed.** Five members under `crash:2`. An urgent `OPEN` is confirmed. Its origin loses its folder, and sends one alarm while no holder of `OPEN` is in reach.
It recovers, delivers `OPEN` itself, and has `CLOSE` confirmed. A member that was cut off then gets `CLOSE` and after it `OPEN`, both as `delivery`, the second marked `late`.
Members that join later get the same order, as `replayed`. After a restored image, the ordinary lane shows it too.

**Cause.** The alarm forks the lane. `Origin._sign` goes on from it even once the run is informed, so `CLOSE` does not descend from `OPEN`. `Handovers.advance` takes the highest head first.

**What was tried.** Going back to the earlier chain once the run is informed put the confirmed broadcasts in order, but delivered an early `open` after a later `close`.

**Fix.** A peer's answer counts only once the run has the heads that it shows. The first informed batch names all heads, and members deliver those first. An early batch that does not follow them all is `unconfirmed`.
The main branch becomes the parent, so that joins do not nest with each lost folder.

**Cost.** A join takes a round. After a lost folder, an urgent broadcast is confirmed only once the last share of both lanes has been fetched. Headers have a further field.

**Test.** `test_confirmed_lines_keep_their_order_around_an_early_alarm` in `tests/controller/simulation/test_starts.py`, and `tests/controller/simulation/test_joins.py`.
