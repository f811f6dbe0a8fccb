# Leads and loose judges that are still open

The testing of the fixes for 0.7.0 left these. None has been followed to its end.

## Allowances in the controllers' simulator that excuse too much

[The others have been narrowed](narrower-allowances.md). These are left:

- `has_lost_time` demands a correction only from two right clocks. It does not demand one from a single peer that has kept running, which the product makes and `test_clocks.py` checks.
- `has_left_in_vain` excuses a pair's confirmed lines if the old key's folder is thrown away and the partner fails before the pair is whole. `keys` could refuse that change instead.
- `within_the_models` counts a removed member that is down in the end as a fault of its groups, even if it went down after a later group was whole.
- `Member` reads the machine's `started` and `epoch` to decide when an origin's word must count.

## Controllers

- A restart clears the hour's warning of `missed`. Health says "has not been able to fetch" during a slow but sound catch-up.
- Two members' memory still rose by 3 MiB in the last ten of 25 minutes.
- Not tried: real packet loss, removals on networks with relays, removed members that lie, and folders of 0.4.0 on real processes.

## Ledger and checks

- A request's sharded proof keeps no count of workers, so it may still give up after ten minutes. Only 16 checks' counts outlast a takeover.
- `restore` may accept a set-aside folder that was emptied for room.
- A ledger that was formatted with a fast clock may outrank a later one.

## Requests

- No switch of the learner's guard has met a fault. The cluster's recorder cancels no tasks.
