# Among liars, a member skips large files that a correct peer is serving fast enough

Status: fixed

Rank 2. Found by testing the neighbours of [only-holder-runs-out-of-time](only-holder-runs-out-of-time.md), and repeated on real processes.

**How it showed.** `journal/bugs/scripts/core7/files_take_turns.py` at b61f0fd. One peer alone still holds files of 1 MB, and serves them at twice the 64 KiB a second that it must.
The member reports them as `missed`. In simulated time it also did with two holders, and when a liar that held them too trickled one.

**Cause.** A holder's time went by single transfers, although they share its link.

- Five transfers take turns, and each was ended after the time that one alone needs. What had come was then dropped, and with it the holder's credit.
- Only the bytes of one stream counted for that stream, though the time is spent in all.
- A reset link, or a pause of the member, also dropped the bytes and the credit.
- A tick could come between a file's last bytes and their use, when they counted neither way. Only real processes showed that.
- Holders were charged while the member was asking another.

**Fix.** In `machine/payloads.py` and `machine/skipping.py`:

- The only holder's transfer is not ended for being long, and its bytes in all streams count until they are used.
- The bytes of a transfer that breaks off earn time, twice for each payload.
- Nobody is charged while more peers than can lie hold the next value and have not refused its payload. One of them is correct, and each round gives it longer.

**Cost.** A liar that is the only holder can take three times as long over a file, if it sends 64 KiB a second all the while. A member waits for slow holders, of which one must be correct, as it does without liars.

**Tried.** Sparing the holders only in a payload's first round, or starting the next round at once, still lost files of 1 MB with two holders.

**Test.** `test_it_is_not_given_up_because_the_files_that_it_serves_take_turns` and the six after it, in `tests/controller/test_only_holder.py` at b61f0fd.
