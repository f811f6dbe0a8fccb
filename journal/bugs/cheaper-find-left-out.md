# A cheaper find with a slow proof is left out of the answer

Status: open

Rank 2. Found by a reading of the project's own records.

**How it showed.** A request that has a protocol allows the proof of a cheaper find 1 to 10 s of computing, and then closes with the dearer one. The find shows as `cheaper` once it is proved.

**Cause.** The allowance is deliberate: a find may take hours to check and then fail, while the request has a proven answer.

**Fix.** None was built. The case of a request with no protocol [is fixed](slow-proof-left-out.md).

**Tests.**

- `test_a_cheaper_find_is_in_the_answer_though_its_proof_is_slow` in [test_open_limits.py](../../tests/coordinator/test_open_limits.py), expected to fail
