# `study` says `impossible` by a withdrawn build

Status: fixed

Rank 1. Found by reading the code of 0.10.0, and reproduced by its test.

**How it showed.** The command applied the theorems itself, and reported their verdicts after its build had been withdrawn.

**Cause.** Only a saved study's builds were looked up.

**Fix.** `study` and `fleet review` ask the ledger at the end, and then mark their rows as those of a saved study are marked.

**Test.** `test_the_command_rules_nothing_out_if_its_own_build_is_withdrawn` in tests/study/test_setbacks.py.
