# Four seconds of silence turn held broadcasts into `missed`

Status: fixed

Rank 1. Found by the testing of controllers under crashes and restarts.

**How it showed.** A member's inbound links stalled for 4 s while it caught up. It missed over 2,000 of 5,000 broadcasts that five peers
held.

**Cause.** After two unanswered seconds it jumped to the highest floor of any peer, whatever the others reported.

**Fix.** Without liars, nothing is skipped that a connected peer holds. A holder that is away, or that may lie, has ten seconds, counted
only while this member hears its group ([never-skips](never-skips.md)).

A peer that has not pruned the slot also gets 0.2 s to report it. The simulator found that case.

**Tests.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_silent_links_make_a_member_skip_nothing_that_a_peer_holds`, `test_the_only_holder_may_restart_while_a_member_fetches_from_it`,
`test_a_peer_whose_report_is_a_moment_late_is_not_passed_over`.
