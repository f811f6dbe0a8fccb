# An urgent line waits behind a full window on standard input

Status: gone on the Unix socket. On a pipe it is fixed up to 32 MiB, and no fix is possible for any amount

Rank 2. Found by the testing of liars.

**How it showed.** With 2,048 ordinary lines unconfirmed, an urgent line behind them is not accepted.

**Cause.** Standard input is one pipe, and the node stopped reading it while the ordinary lane had no room.

**Fix.** With `--urgent`, it reads on, and keeps up to 32 MiB of ordinary lines in memory until there is room. Each counts for 128 bytes more than its length, so that is
about 200,000 short lines.

**What stays, and why.** A pipe is read in order, so a node finds an urgent line only by reading all before it. While the group is cut off it can pass none of those on,
and it may drop none. With room for N bytes, it sees the same of a writer whose next line after N bytes is urgent as of one whose ordinary lines never end. It must stop
reading for the second, and so it does for the first. A program that embeds `Controller` is not affected.

**Cost.** A writer is held back 32 MiB later. A node that stops drops the lines that it has read and not `accepted`, which were at most 64 KiB before. At first this also
[broke the order of `accepted`](accepted-out-of-line-order.md).

**Test.** `test_an_urgent_line_passes_a_full_window_of_ordinary_ones` in `tests/controller/test_output.py` at b61f0fd. The one for any amount goes past the bound, and
is expected to fail.
