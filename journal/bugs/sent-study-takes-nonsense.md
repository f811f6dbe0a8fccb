# A sent study takes misspelt fields, and leaves its files behind

Status: fixed

Rank 3. Found by the testing of checkpoints and of studies over HTTP, on real processes at ad3b774f.

**How it showed.** A link with `"exist": true` was studied as one to buy. A group with no name, and a link from a site to itself, were taken. An error in a network named no group. A cancel left the workbook in the temporary folder.

**Cause.** A link is a dataclass, whose decoding drops unknown fields. The other tests were missing. A killed process deletes no folder.

**Fix.** Each is refused by name. The files are held in memory.

**Test.** tests/study/test_sent.py.
