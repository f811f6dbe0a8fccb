# A controller that is entered again keeps the last run's readers and waits

Status: fixed

Rank 2. Found by the testing of the controllers' programs, with an embedded member and two real peers (script (`journal/bugs/scripts/programs/reopened_controller_keeps_old_calls.py` at 3b2959cd)).

**How it showed.** A program leaves `async with node`, and enters the same object again, which [is meant to work](reopened-controller-hangs.md).

- A task that was handling an event meanwhile gets no further event and no error, while health shows all as `up`. It misses a confirmed alarm.
- If that task had a backlog, it stops the new run: "Cannot operate on a closed database".
- If `confirmed(id)` was waiting at the close, the same call in the new run raises "the controller is not running".

With a new object for each run, the old reader ends and `confirmed` returns.

**Promise.** Every accepted broadcast reaches every correct member's program. `confirmed(id)` "works across restarts".

**Cause.** `Controller._pages_of` tests `_readable`, which is true again, and goes on with the `Reader` of the last machine and its closed store. `Driver._release_callers` sets the events in `_unconfirmed` but leaves them there, so the next wait ends at once with no verdict.

**Fix.** Each entry makes its own events and locks. A reader, `ended` and `reconfigure` belong to the run in which they began, and end as that run did. Entering a running controller is refused.

**Tests.** `tests/controller/runtime/test_entering_again.py`.
