# Leads and loose judges that are still open

The testing of the fixes for 0.7.0 left these. None has been followed to its end.

## Allowances in the controllers' simulator that excuse too much

[The others have been narrowed](narrower-allowances.md). These are left:

- `has_left_in_vain` excuses a pair's confirmed lines if the old key's folder is thrown away and the partner fails before the pair is whole. `keys` could refuse that change instead.
- `_was_skipped_before_a_wait` also excuses an old line that the member has neither got nor skipped. Only the count of `missed` then shows it.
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
