# An urgent line waits behind a full window on standard input

Status: open

Rank 2. Found by the testing of liars.

**How it showed.** With 2,048 ordinary lines unconfirmed, an urgent line behind them is not accepted.

**Cause.** Standard input is one pipe, and the node stops reading it while the ordinary lane has no room.

**Fix.** None. Reading further ahead only moves the bound, and with no bound a writer could fill the node's memory or disk. It takes a second input. A
program that embeds `Controller` is not affected.

**Test.** `tests/controller/test_output.py::test_an_urgent_line_passes_a_full_window_of_ordinary_ones`, which is expected to fail.
