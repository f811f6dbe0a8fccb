# Leads that are still open

The testing of the fixes for 0.7.0 left these. None has been followed to its end.

[The second review](second-review-of-the-judges.md#allowances-that-could-hide-harm) has dealt with the loose judges that were listed here.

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
