# A connection with an urgent line now and then was not held to the window

Status: fixed

Rank 3, in 0.6.0. Found by the testing of limits and guards, on real processes.

**How it showed.** With no quorum, 100,000 lines were accepted, where the window is 2,048.

**Cause.** At each change of lane, a writer's waiting lines went past the window, to keep the order of versions and answers.

**Fix.** A line now takes its turn when it is read, so versions need no such step. The socket's answers need no order, and its lines wait.
Standard input still answers in order, so it keeps the step, and the manual gives its bound.

**Test.** `test_an_urgent_broadcast_passes_any_amount_of_ordinary_ones`, in `tests/controller/node/test_socket.py`.
