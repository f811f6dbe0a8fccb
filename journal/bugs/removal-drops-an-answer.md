# A removed node gives no answer to an urgent line that it has broadcast

Status: fixed

Rank 2. Found by a reading of the node, and shown on a real one.

**How it showed.** Ordinary lines on standard input waited for room, an urgent one passed them, and the member was removed. The urgent line was delivered, and the node exited with 3 without answering it.

**Cause.** Answers come in the order of the lines. Only a clean stop refused the waiting lines, which lets the held answer out.

**Fix.** A removal does so too.

**Test.** `test_a_removal_answers_an_urgent_line_even_if_those_before_it_found_no_room` in `tests/controller/runtime/test_input.py`.
