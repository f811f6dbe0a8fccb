# With two broken links, a sharded check never ended

Status: fixed

Rank 2. Found by the testing of sharded checks under faults.

**How it showed.** It fenced a worker every 15 s.

**Cause.** A fenced worker joined again, and was dealt the next one's ranges.

**Fix.** The director remembers each broken link, and admits no worker while its other end is a member.

**Cost.** A worker whose link has been mended stays out until the next try.

**Tests.** `test_a_check_ends_though_two_links_between_workers_stay_broken` in `tests/shard/test_keeping_on.py`.
