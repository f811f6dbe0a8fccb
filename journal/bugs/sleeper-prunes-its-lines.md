# A sleeper with a short history loses its confirmed lines, with no `missed`

Status: fixed

Rank 1: a silent loss, after a rare sequence. Found by a random run of real controllers, once in fifteen tries, and then repeated every time.

**How it showed.** The script (`journal/bugs/scripts/epochs/sleeper_prunes_its_lines.py` at b61f0fd). Under `crash:3` on release 0.4.0, with `--history 1`, d confirms 25 lines alone and is
switched off. The others upgrade, move to `byzantine:1` and fill their history. When d returns they get 9 of its lines, report nothing, and show all as `up`.

**Causes.**

- d fetched the newer history while it waited to send its lines again, and that pushed them out of its own. With signatures the same made them `missed`, and made
  a dead origin's lines [a gap at their only holder](gap-before-handover.md).
- What d had pruned before it slept (`--pruned`) was in an epoch without signers, in which [nobody may skip on one member's word](gap-told-to-one.md). Nothing told the others of it.

**Fix.** After a removal or more liars, pruning spares an origin whose oldest value n - f members of the new epoch lack, until that has spread or been sent again.
What is gone all the same, the origin names in its next value, and each member reports as `missed` the part that it lacks (`machine/losses.py`).

**Cost.** The origins that are spared may hold 1.25 times the history's limit, beside the others' shares. Past that they are pruned as before. A liar that was a member of an epoch
without signers can cause a `missed` in its own name at any time. The notice is an entry of a value's `after`, so no format changes.

**Not covered.** A member that was put back to an epoch with signers, and prunes there what it confirms alone, loses that with no `missed`, as a faulty member may.

**Tests.** `tests/controller/test_scarce_history.py` at b61f0fd
