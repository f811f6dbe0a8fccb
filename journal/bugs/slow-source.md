# A liar that serves slowly stays the source of choice

Status: fixed

Rank 2. Found by the testing of controllers against liars.

**How it showed.** The liar served each payload after 2.8 s. A returning member had 105 of 600 lines after a minute, although four correct
peers held them all.

**Cause.** Sources were ranked by their stalls, and 2.8 s is no stall.

**Fix.** They are ranked by their slowest recent transfer, which counts half after ten seconds. A peer that only reports the slot is the
last resort. The same case now takes 4 s.

**Tried.** Ranking such peers with the witnesses gave a silent liar the first try, and the simulator then found an origin that gave up
waiting for its own highest version. An origin now also waits until every source has been tried.

**Test.** In `tests/controller/test_payload_shares.py` at b61f0fd:
`test_a_source_that_answers_just_before_it_would_stall_is_not_asked_for_long`.
