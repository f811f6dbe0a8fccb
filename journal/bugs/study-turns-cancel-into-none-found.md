# `study` reports a cancelled variant as `none-found`

Status: fixed

Rank 1. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** A variant that was never searched was `none-found`, once other variants' plans had been offered to it.

**Cause.** The request that offered them took the place of the cancelled one. A dispute before an answer's first read was missed in a like way.

**Fix.** A variant remembers whether its search was cancelled. It is searched again if an answer is retracted, or if an offer's answer has lost plans.

**Tests.** Both tests in tests/study/test_setbacks.py.
