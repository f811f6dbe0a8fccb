# A log without its signatures passes for one of 0.6.0

Status: fixed

Rank 2. Found by the design of the log.

**How it showed.** Whoever could write beside the signing key could edit the log, remove its signatures and the marks beside the key, and get a complete dossier.

**Cause.** Only those marks said that a run had been signed.

**Fix.** The certificates say so: any with a generation is from a release that signs its runs. Putting the log's head into each certificate was the alternative, but controllers of 0.8.0 refuse a field that they do not know. [A later fix](key-holder-rewrites-the-log.md) found a field that they know.

**Test.** `test_an_edited_log_is_a_gap_though_it_has_lost_every_signature` in tests/fleet/rollout/test_evidence.py.
