# A replaced machine that wakes up logs nothing about it

Status: open

Rank 3. Found by the testing of the ledger's fixes.

**Promise.** "If the old machine wakes up, its process counts for nothing, and says so in its log" (docs/recovery.md).

**How it shows.** `scripts/operator/replaced_process_says_nothing.py`. Replica 4 is paused, its name is given to a new machine, and it wakes. After
30 s its last line is still "replica 4 is follower in view 5". It repeated 2 of 2. If the name leads to it again (`--control`), it says so at once.

**Cause.** `Machine._note_claims` (ledger/machine.py) learns of the later claim only from a message. `Life._turn` (replica/life.py) sends each reply
to the number's address, which the procedure has given to the new machine, so the old process hears nothing.

**Why it is open.** No fix was tried. The old process could be told only over the connection that it opened, and replicas send no replies that way.

**Test.** `test_a_replaced_process_learns_of_it` in tests/ledger/test_open_limits.py, expected to fail.
