# Replacing a device that never ran leaves the whole group behind

Status: open; no fix is possible without the operator's word

Rank 2. Found in the testing of the fixes to removals, by reading the code, and shown on real processes.

**How it showed.** Of three new members, a and b start without `--first-start`, as a rollout's do. Device c never works, and is replaced by d. All three then show the others as `behind`,
and warn that the group is outside its proof, and that confirmed broadcasts may be left only at c. Members a and b confirm nothing. `fleet status` says `outside model`, and `fleet --close` is blocked. If c has run once, all are `up` and confirm.

**Promise.** docs/controller-changes.md has that wait only "if another member has lost its folder". None has.

**Cause.** `Holdings.advance` sets `forgot` for every suspect folder, even one that looks new, and clears it only once all peers are level.

**Why it stays.** One lost folder gives the same view. Let a and c run and confirm before b is installed. Then a loses its folder, c is cut off, and b starts. Only c has the confirmed broadcasts, so `up` would invite a closing that loses them.
Only the operator can tell the two apart, with `--first-start` or `rbfoundry attest`. Broadcasts are delivered meanwhile.
A rollout cannot give that word for the operator: the folder that it writes is also the one that is copied to a replaced device, where `--first-start` would be false.

**Test.** `test_a_new_group_without_first_start_is_up_once_a_member_that_never_ran_is_replaced` is expected to fail.

**Script.** `journal/bugs/scripts/removals/never_installed_is_awaited.py` at 3b2959cd.
