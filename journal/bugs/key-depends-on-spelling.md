# Near the bound on a key's work, one spelling gets a key and another is refused

Status: open

Rank 3. Found by a reading of the project's own records.

**How it shows.** 27 roles of one node each form cycles of lengths 2 to 7. With the roles in one order the file gets a key. In the reverse order it is refused
as bad input. No file gets a wrong key.

**Cause.** The search for the least labelling tries tied roles in the file's order. The sooner it meets a low certificate, the more branches it can cut.

**What was tried.** We refined every tied role and tried the lowest certificate first. Over five spellings of that file, the work went from between 0.5 and 14.1 million steps to between
4.9 and 5.0, which is over the bound of 4 million for all of them. For cycles of 3, 3, 3, 4, 4, 4, 5 and 5 it still ranged from 6.8 to 9.4 million, since ties go by the file's order.
A higher bound only moves the edge. A count that no spelling affects needs the canonical form that it is meant to bound.

**Test.** `test_every_spelling_gets_a_key_if_one_does` in [test_key_bound.py](../../tests/language/test_key_bound.py) is expected to fail.
