# After a restore, `export` refused a verified key as unbalanced

Status: fixed

Rank 2. Found by the testing of proofs, on release 0.4.0.

**How it showed.** Two spellings of one protocol were checked, and the second was redone first.

**Cause.** The first verdict's accounts were balanced against the other spelling.

**Fix.** A saved verdict carries its own text, and is balanced against that. The exported text is re-checked as before.

**Tests.**

- `test_after_a_restore_a_key_is_exported_whichever_spelling_is_proved_first` in [test_conversion.py](../../tests/catalog/test_older_rows.py)

**Costs and choices.** The exported accounts may still be those of another spelling of the same key.
