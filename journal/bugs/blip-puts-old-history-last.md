# A broken link puts the history from before an upgrade after later broadcasts

Status: fixed

Rank 1. Found in the testing of the fixes to removals, by reading the code, and shown on real processes.

**How it showed.** Member a broadcasts `breaker7=closed` on 0.5.0, and `breaker7=open` after the upgrade. Member c starts on an empty folder, and loses its links for 3 s while it fetches the old history.
It gets `open` and then `closed`. Without the break the order is right.

**Promise.** docs/controller-changes.md: "On an empty folder they come before their origin's later broadcasts."

**Cause.** `Imported.await_turn` waits only `while self._asking`, and `on_disconnect` empties that set. So silence ends the wait, though `imported_total` is below `_honest_total()`.

**Script.** `journal/bugs/scripts/removals/blip_puts_old_history_last.py` at 3b2959cd.

**Also without a break.** In a pair, c replaces b while a is down. It takes b's open lanes at once, but reads b's old history only after `heed_at`, so `_asking` is empty and the later setting comes first.
`journal/bugs/scripts/removals/bequest_puts_old_history_last.py` at 3b2959cd shows that.

**A second path.** A new member took a removed one's open lanes at once, but its old history only two seconds later (`journal/bugs/scripts/removals/bequest_puts_old_history_last.py` at 3b2959cd).

**Fix.** A source whose link has ended is awaited until a quorum has been in reach for ten seconds. The folder remembers that it began empty, so the wait outlasts a restart. A first delivery also waits until a removed member has been heard about the past.

**What stays.** A holder that stays away may be dead, so the later broadcasts then go first. Versions are right. Where the model says that a holder will return, [no timer ends the wait](timers-order-a-names-past.md).

**Tests.** `test_the_old_history_still_comes_first_if_fetching_it_is_interrupted` and `test_a_removed_members_old_history_comes_before_its_later_broadcasts`.
