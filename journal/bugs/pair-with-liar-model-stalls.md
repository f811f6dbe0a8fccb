# A pair under a liar model stalled after a restart

Status: fixed

Rank 2. Found by the testing of controllers, on release 0.4.0.

**How it showed.** The member that had been stopped never delivered again.

**Cause.** Catching up needed two witnesses, and there is one peer.

**Fix.** In a pair one witness is enough: the signature stops a forgery, and a lying peer leaves nobody to disagree with. A pair from 0.4.0 needs one
epoch with new keys.

**Test.** `test_a_pair_under_a_liar_model_catches_up` in `tests/controller/test_sealing.py` at b61f0fd.
