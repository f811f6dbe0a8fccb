# With `--after`, new broadcasts come as `replayed`

Status: fixed

Rank 2. Found by the testing of controllers under crashes and restarts.

**How it showed.** Members were first started without `--first-start`. After each power cut, the one that started last got all 100 new lines
as `replayed`.

**Cause.** Such a member trusts a stream only if it greets one of its lives, and an origin greeted only the lives that it had met since its
own start.

**Fix.** An origin keeps each peer's last life on disk, and greets that.

**Test.** In `tests/controller/test_needless_replays.py` at b61f0fd:
`test_an_origin_greets_a_member_that_is_down_when_it_starts`.
