# A member that learns late that its folder is old still shows as `up`

Status: fixed

Rank 2. Found by the simulator (hard seed 600002849).

**How it showed.** A member on an empty folder passed for new, and ended its start. A late peer then showed that it had run before, so it stopped voting and held its ordinary broadcasts. Its peers went on showing it as `up`, and counted it in `faults_left`.

**Cause.** Health and statuses asked only whether the start had ended.

**Fix.** They also ask whether the folder is suspect, so the member is `recovering` again.

**Test.** `test_a_member_that_a_late_peer_shows_to_be_on_an_old_folder_is_recovering_again` in `tests/controller/simulation/test_looks_new.py`.
