# After an upgrade beside a dead member, all others stay recovering

Status: fixed

Rank 2. Found by the second testing of changes and upgrades, on real processes.

**How it showed.** Three of four members were upgraded from 0.7.0 while the fourth was down. They sent and confirmed, but `fleet status` said `outside model`, with a margin of -3, for as long as the fourth was away.

**Cause.** To the rules a converted folder is empty, and an empty folder is a fault until every peer has answered.

**Fix.** The conversion leaves a note. Such a folder is `up` once a strong set has shown that its name has no past. It still votes no sooner than an empty one, and one whose name has run waits for every peer. Taking the conversion for `--first-start` would have ended every wait, but a copy from before the upgrade could then vote twice. Where the members that are left are no strong set, they must still be attested.

**Test.** `test_converted_members_are_up_beside_one_that_is_down_and_an_emptied_one_is_not` in tests/controller/migration/test_folders.py.
