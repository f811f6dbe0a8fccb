# `run-sat.sh` for several models exited with 2 if one had no CNF

Status: fixed

Rank 3. Found by the testing of proofs, on release 0.4.0.

**How it showed.** It printed "cannot open crash1/run-sat.sh".

**Cause.** It ran each folder's script, whether or not there was one.

**Fix.** It says that the model has no CNF, runs the others, and exits with 20.

**Tests.**

- `test_the_script_for_several_models_gives_no_answer_without_a_cnf` in [test_export.py](../../tests/recheck/test_export.py)
