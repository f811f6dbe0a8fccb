# Leads and loose judges that are still open

The testing of the fixes for 0.7.0 left these. None has been followed to its end.

## Allowances in the controllers' simulator that excuse too much

- `_could_not_wait` lets the mutant `own-clock-only` pass (hard seed 7100161).
- `is_lost`: a key stays lost even after it has handed over. `_absent` inherits that.
- `_awaits_a_removed_member` asks less than the product's own condition.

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
