# Over slow links a returning member fetches the same bytes again and again

Status: fixed

Rank 2. Found by the testing of the core, on real processes (script (`journal/bugs/scripts/core4/slow_link_never_catches_up.py` at b61f0fd)).

**How it showed.** At 64 kbit/s the links carried 2.1 MB in 100 s, and 120 of 600 kB were delivered. At 1 Mbit/s, after 16 restarts of the peers, they carried 31 MB for 20 kB.

**Cause.** Each stream has up to five transfers from a source, and they take turns on its link. Each was timed as if it were alone, so all ran out of time together.
A transfer that could not go on at once from another source then dropped what it had.

**Fix.** A source has stalled only if all its transfers together have. What has come is kept while a transfer waits. Witnesses are not asked for again while a transfer runs: at 32 kbit/s,
their answers each second had filled the links. A liar that serves other transfers to withhold one is still
bound by the time for that whole transfer, as one that trickles is.

**What was tried.** The first change alone left some cases undone after twelve times the time that the bytes take. Keeping 2 MiB for each peer broke the test of a liar's share of memory.

**What it broke.** The testing of this fix found that kept bytes counted as a transfer under way, so a member that had skipped waited for ever for a dead origin's later stream,
and delivered none of its confirmed lines (rank 1; `journal/bugs/scripts/core5/half_a_payload_holds_a_flow.py` at b61f0fd7). Only transfers with a source count now.

**Cost.** Up to 1 MiB more memory for each peer, while transfers from it have timed out. Links still carry more than is owed: 1.3 to 1.7 times in simulated time.

**Test.** `tests/controller/test_slow_links.py` at b61f0fd
