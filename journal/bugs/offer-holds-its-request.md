# One offered file kept its request open for ever

Status: fixed

Rank 2. Found by the review of the code for requests and the check of clients' records, on release 0.6.0.

**How it showed.** A file past the limit on a key crashed its job without end.

**Cause.** The job was in the worker's list of those that may be given up, but not in the coordinator's.

**Fix.** One exhaustive `match` says which jobs may end. A refused file is `unfit`, and a crash on one file does not keep the others from their
proofs.

**Test.** `test_a_request_goes_on_if_its_offers_can_never_be_proved` in `tests/coordinator/faults/test_kept_answers.py`.
