# After an upgrade, a member that is behind calls a correct one a liar

Status: fixed

Rank 2. Found by the testing of upgrades, on real processes. `journal/bugs/scripts/tools/folders_walk.py --abrupt` at 3b2959cd showed it with four members of 0.3.0, and `journal/bugs/scripts/tools/upgrade_blames_correct_member.py` at 3b2959cd repeats it with 0.5.0 as `RBF_OLD`.

**How it showed.** Two members had stopped before the rest, at different points. At the first start of today's release, `a` says that "b has sent a broadcast that no earlier release can have delivered, and is ignored until the next epoch", and its `faults_left` falls by one.
That happened in three of seven starts, and in none of eight with only one member behind.

**Promise.** `liar` means that a member sent what no correct one can. A member that was behind gets the old history from its peers.

**Cause.** By the code, `Imported.on_ask` works out the page after a cursor twice, for the list and for the payloads. If the server fetches more of an earlier lane in between, the second page is that lane's. `on_piece` then finds another origin than was listed, and raises `Malformed`.

**Fix.** The request for payloads names the lane that was listed. A page of another lane, which pruning can still cause, is no proof of a lie, and nothing is taken from it.

**Test.** `test_a_peer_that_gets_an_earlier_lane_between_its_list_and_its_page_is_no_liar`.
