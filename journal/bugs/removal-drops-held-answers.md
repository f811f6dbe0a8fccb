# A removed node exits without answering lines that it has broadcast

Status: fixed

Rank 2. Found by the recorder of the controllers' programs (seed 82, in a change of key), on real processes (script (`journal/bugs/scripts/programs2/removal_drops_held_answers.py` at 3b2959cd)). Commit 2488c30d has it too.

**How it showed.** A line on standard input waits, as an ordinary one does on a copied folder. The alarm after it goes out and is delivered, and its `accepted` is held back to keep the answers in order.
The member is then removed, and exits with 3. Neither line is answered. In the recorder, 16 delivered lines got no answer.
A program that sends its unanswered lines again, to the member with its new key, has them delivered twice. After SIGTERM the first line is `refused` and the alarm is `accepted`.

**Promise.** "Lines that got no answer before a clean stop were not broadcast. If a stop cannot write every answer, the node exits with 1."

**Cause.** `Daemon.run` calls `intake.finish()` after its `async with`, which `Removed` leaves as an exception. The held answers never reach the printer, so `Printer.drain` finds nothing unwritten.

**Fix.** A removal refuses the waiting lines too, which lets the held answers out. It still exits with 3 if nobody reads them.

**Test.** `test_a_removal_answers_an_urgent_line_even_if_those_before_it_found_no_room` in `tests/controller/node/test_input.py`.
