# Members whose keys are replaced together never stop, if the rest are no quorum

Status: fixed in the manual

Rank 3. Found by the testing of the fixes for removals, on real processes (`journal/bugs/scripts/wills/record_removals.py five-renew-two` at 3b2959cd).

**How it showed.** In a group of five for one crash, `keys` accepts `--new-key d --new-key e`. Both still run after 150 s, and the old epoch goes on. Restarting them with their new keys ends the wait, and nothing is lost. It was the same at 35dcdcca.

**Promise.** "If it is still running, wait for it to stop in the same way. Restart it with the new key."

**Cause.** A replaced member stops only once the new epoch has begun, and that epoch's quorum needs one of the new keys.

**Fix.** The manual's step was wrong for this case, and now says to restart them without waiting. A member must not stop before the new epoch has begun, since that epoch may never come.
