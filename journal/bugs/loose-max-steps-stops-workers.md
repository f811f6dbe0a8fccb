# A loose `--max-steps` stopped the workers

Status: fixed

Rank 1. Found by the testing of processes, on release 0.4.0.

**How it showed.** After one request with `--max-steps 1000000`, other jobs waited for minutes, with no warning.

**Cause.** The raw limit reached the search, which played that many rounds in one step. Every job of a worker waits for that step.

**Fix.** A limit of 12 or more reaches the workers as none. A worker whose step has lasted 4 s says so, and its work goes to others.

**Tests.**

- `test_a_loose_limit_on_steps_reaches_the_workers_as_none` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
