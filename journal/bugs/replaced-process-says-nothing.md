# A replaced machine that wakes up logs nothing about it

Status: fixed

Rank 3. Found by the testing of the ledger's fixes.

**Promise.** "If the old machine wakes up, its process counts for nothing, and says so in its log" (docs/recovery.md).

**How it shows.** `journal/bugs/scripts/operator/replaced_process_says_nothing.py` at 3b2959cd. Replica 4 is paused, its name is given to a new machine, and it wakes. After
30 s its last line is still "replica 4 is follower in view 5". It repeated 2 of 2. If the name leads to it again (`--control`), it says so at once.

**Cause.** `Machine._note_claims` (ledger/machine.py) learns of the later claim only from a message. `Life._turn` (replica/incarnation.py) sends each reply
to the number's address, which the procedure has given to the new machine, so the old process hears nothing.

**Fix.** Each second, a process that hears no leader asks another replica for the status of whatever it finds at this process's address. That is a call, so
the answer comes back on the asker's connection. If another life answers there, the process says so in its log and its status. That also covers an old
machine that has rebooted, and so never held a claim.

**Test.** `test_a_process_whose_address_has_gone_to_a_replacement_says_so` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py).
