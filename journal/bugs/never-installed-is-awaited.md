# Replacing a device that never ran leaves the whole group behind

Status: open

Rank 2. Found in the testing of the fixes to removals, by reading the code, and shown on real processes.

**How it showed.** Of three new members, a and b start without `--first-start`, as a rollout's do. Device c never works, and is replaced by d. All three then show the others as `behind`,
and warn that the group is outside its proof, and that confirmed broadcasts may be left only at c. Members a and b confirm nothing. `fleet status` says `outside model`, and `fleet --close` is blocked. If c has run once, all are `up` and confirm.

**Promise.** docs/controller-changes.md has that wait only "if another member has lost its folder". None has.

**Cause.** `Holdings.advance` sets `forgot` for every suspect folder, even one that looks new, and clears it only once all peers are level.
The two cannot tell this from both having lost their folders, but that is more than `crash:1` allows.

**Script.** `scripts/removals/never_installed_is_awaited.py`.
