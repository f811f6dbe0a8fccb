# After a forced closing, a member reports as missed a batch that it later delivers

Status: fixed

Rank 3. Found by an independent test of the controller, on e3536fcd. Release 0.10.0 did not have it.

**How it showed.** A member fetched a file of 1 MB from the lone holder at once, and pledged it. The two peers whose pledges it needed had links of 15 kB/s. It reported `missed` after 40 s, and delivered the file after 65 s.

**Cause.** Only bytes that reached the member itself renewed its wait, and it had them all.

**Fix.** A member that has pledged the next slot also waits for as long as its peers need to fetch the pledged bodies at 4 KiB a second, up to 9 minutes. A liar must serve a signed body to buy that time, so one that shows it to a single member delays the report and cannot prevent it. A restart forgets the sizes, and the largest is then assumed.

**Test.** `what_slow_peers_have_yet_to_pledge_is_not_missed`, `a_member_that_has_pledged_waits_for_its_slow_peers` and `a_body_that_one_member_is_shown_hides_no_loss` in `testbed/streams/cases/salvaging.py`, with mutants.
