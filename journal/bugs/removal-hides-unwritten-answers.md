# A removed node exits with 3 although it could not write every answer

Status: fixed

Rank 3. Found by the testing of [the fix for held answers](removal-drops-held-answers.md), on real processes (script (`journal/bugs/scripts/programs2/removal_hides_unwritten_answers.py` at 3b2959cd)). Commit 2488c30d has it too.

**How it showed.** A program has stopped reading, and its pipe of 1 MiB is just full. The member is removed and exits with 3. Of 1,850 delivered lines, 1,800 have an answer, and nothing says that the rest were broadcast. After SIGTERM it exits with 1.
It takes a pipe that cannot be widened, such as one that an earlier stop has widened.

**Promise.** "If a stop cannot write every answer, the node exits with 1."

**Cause.** `Daemon.run` looks at `has_answered` and `printer.error` only after its `try`, which `Removed` leaves as an exception.

**Fix.** Unwritten answers go before the removal, so the node exits with 1. Its next start exits with 3.

**Test.** `tests/controller/node/test_removed_daemon.py`.
