# Near the bound on a key's work, one spelling gets a key and another is refused

Status: open

Rank 3. Found by a reading of the project's own records.

**How it shows.** 27 roles of one node each form cycles of lengths 2 to 7. With the roles in one order the file gets a key. In the reverse order it is refused
as bad input. No file gets a wrong key.

**Cause.** The search for the least labelling tries tied roles in the file's order. The sooner it meets a low certificate, the more branches it can cut.

**No fix was built.** A higher bound only moves the edge. Trying the lowest certificate first would narrow it, but must refine every tied role, which adds work for the
symmetric files that are common, and ties would still go by the file's order. A count that no spelling affects needs the canonical form that it is meant to bound.

**Test.** `test_every_spelling_gets_a_key_if_one_does` in [test_key_bound.py](../../tests/language/test_key_bound.py) is expected to fail.
