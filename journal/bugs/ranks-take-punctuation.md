# A sign after the ranks in a comment makes a plan unreadable

Status: fixed

Rank 3. Found by the testing of the console and saved plans.

**How it showed.** `check --network` exits with 2 on a plan whose comment has `--ranks n1,...,w3` before a backtick, a full stop, a bracket or ", as installed". The message names the comment. Release 0.6.0 verifies these files.

**Cause.** `stated_ranks._RANKS` ends a name only at a space, a comma or a quotation mark, and goes on after a comma and a space.

**Fix.** Ranks have only the characters of names. Once they have named every node of the network, a full stop, or a comma and a space, ends them.

**Test.** `tests/language/test_stated_ranks.py`.
