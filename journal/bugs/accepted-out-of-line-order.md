# With `--urgent`, a program that resumes after the highest accepted line loses lines

Status: fixed

Rank 1, and in no release. Found by the testing of the fix for [urgent-behind-input](urgent-behind-input.md), on real processes.

**How it showed.** `journal/bugs/scripts/core3/accepted_out_of_line_order.py` at b61f0fd7. An alarm on line 5,001 is accepted while lines 2,049 to 5,000 wait in memory. After a stop the program
goes on behind the alarm, which was right in release 0.4.0.

**Cause.** An urgent line was answered before the ordinary lines that it had passed. So was a refused one.

**Fix.** Answers come in the order of the lines, and `confirmed` after its `accepted`. The urgent line is still sent at once. The lines that it has passed are then saved without
waiting for room, also at a stop, so its answer waits only for this node's disk. Lines in memory and lines beyond the window share the bound of 32 MiB.

At first a stop gave those answers two seconds, which lost most of 100,000 (`journal/bugs/scripts/core5/stop_leaves_lines_unanswered.py` at b61f0fd7). It now goes on while the reader reads.
The test of that showed that a stop also dropped answers along with the unwritten deliveries. It writes them again.

**What was considered.** Saving the passed lines first would hold the alarm up for seconds. Holding its answer until they find room would leave it unanswered while the group is cut off.

**Cost.** The answer to an urgent line comes later by the time that it takes to save those lines. They then count as unconfirmed in `health`, which
raises its alarm if they take over ten seconds. Behind 220,000 lines on a busy host, an alarm arrived after 1.4 s (0.8 s before) and was answered after 10 s.

**Test.** `test_an_urgent_line_passes_a_full_window_of_ordinary_ones` and the two after it, in `tests/controller/test_output.py` at b61f0fd.
