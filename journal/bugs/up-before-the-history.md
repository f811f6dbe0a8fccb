# An empty folder is `up` before it has the history

Status: fixed

Rank 1. Found by the testing of controllers under faults.

**How it showed.** A pair with default settings had confirmed 60 broadcasts of 1 MB. One member got a new disk, and its link was reset once as it caught up. `rbfoundry health` then exited with 0 at both. The other member
got a new disk, and 25 of the 60 were at no member. Both reported them as `missed` (`journal/bugs/scripts/nodes/up_before_the_history.py` at 3b2959cd). A cut of five seconds does the same (`--cut`).

**Promise.** After a lost folder, a member counts as one fault only until it and its peers show each other as `up`. A confirmed broadcast survives any allowed faults.

**Cause.** From reading the code: a suspect start ends too early. `has_caught_up` does not count a named batch whose fetch has been `tried`, and in a pair one member is a quorum, so nothing is on offer while the link is down.
`Deliveries.end_epoch` also counts unfinished deliveries as done. Once the start has ended, the window alone makes a member `up`, for the first ten seconds of the gap before it.

**Fix.** A member saves where a window lacks its past. It is not level with a peer, and so not `up`, until that gap is filled or skipped, unless the peer has one too. A suspect start keeps its goal through resets and changes, and waits while no lasting set is in reach.

**What was tried.** Counting every gap at once let a liar keep members `behind`, by naming ever new heads of an earlier epoch. Such a gap still gets ten seconds if the two were level on that connection.

**Test.** `test_an_empty_folder_is_not_up_before_it_has_the_history` in `tests/controller/simulation/test_starts.py`.
