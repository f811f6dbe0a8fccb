# Ctrl-C is lost while the SAT solver is freed

Status: fixed

Rank 3. Found by a rerun of the script that interrupts `check` at twenty moments, on a busy machine.

**How it showed.** One interrupt in twenty printed a traceback, and the command went on and exited with 0.

**Cause.** The signal came while python-sat's destructor freed a large solver, and Python ignores what a destructor raises.

**Fix.** Every command sends itself such an interrupt again, a moment later. Closing each solver explicitly would have left the same window in every other destructor.

**Test.** `test_ctrl_c_is_not_lost_in_a_destructor` in tests/cli/test_signals.py.
