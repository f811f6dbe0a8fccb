# An urgent line pulls all that waits on disk into memory, and small lots fill the shelf

Status: fixed

Rank 2. Found by reading the code of 0.10.0, and then shown by its test.

**How it showed.** With `--one-writer --urgent`, an alarm after a waiting line passed the whole shelf to the machine. And after 32 small lots, the shelf dropped broadcasts.

**Cause.** A change of lane let in everything ahead of the writer's last line. Each lot took one of the 32 files.

**Fix.** A change of lane stops at the shelf, so the alarm goes out at once and only its answer waits. A lot joins the last file while that is under 32 MiB and stays sorted.

**Test.** tests/controller/node/test_shelf.py.
