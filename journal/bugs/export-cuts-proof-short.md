# With a full temporary folder, an export held a proof that was cut short

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** With 64 KiB free in `TMPDIR`, `export` reported success, and its `proof.drat` had 7,475 of 24,977 lines. drat-trim rejected it.

**Cause.** PySAT has CaDiCaL write the proof to a temporary file, and no write error is reported. `_proof` in `recheck/export/claims.py` returns whatever that file holds.

**Fix.** The solver writes to memory, which costs one more copy of the proof there.

**Tests.** `test_a_proof_is_whole_though_the_temporary_folder_takes_nothing` in `tests/recheck/test_export.py`.
