# An old answer comes back without its live run

Status: fixed

Rank 2. Found by the design review of release 0.8.0.

**How it showed.** After a restore, the repeated proof was cancelled and a new request proved the text. The old request was `found` again, with no live run and none queued.

**Cause.** The review of answers began again only when the generation changed, or when repeated proofs began or ended.

**Fix.** Any offer for a text or a price that did not stand starts it again.

**Tests.** `test_an_old_answer_gets_its_live_run_when_a_new_request_brings_its_proof_back` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
