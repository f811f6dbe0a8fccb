# Ctrl-C in the re-checker's SAT call ended in a traceback

Status: fixed

Rank 3. Found by the testing of processes.

**How it showed.** One interrupt in three gave `pysolvers.error` and exit 1.

**Cause.** On the main thread python-sat installs its own handler, which jumps out of the solver.

**Fix.** The re-checker calls the solver as python-sat does on other threads, with no handler. The interrupt is raised when that call of 1,000
conflicts returns.

**Test.** `tests/cli/test_signals.py::test_ctrl_c_in_the_solver_is_an_ordinary_interrupt`.

**Cost.** The re-checker is a new build. It uses two low-level functions of python-sat, whose version is pinned.
