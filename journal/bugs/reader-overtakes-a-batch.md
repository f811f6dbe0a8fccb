# `Client.answers` ended early if it overtook the batch's sender

Status: fixed

Rank 1. Found by a reading of the code after 0.10.0, and reproduced by its test.

**How it showed.** A reader of a batch of 67 questions ended without an error after 64 answers. Another engineer could also take the id of question 64, which was then refused.

**Cause.** The ledger did not keep how many questions a part had announced, so a batch was `closed` between two parts.

**Fix.** It keeps that number from format 11 on, and a page shows it as `more`. `closed` keeps its meaning, since a program that polls for it would otherwise wait for ever for a sender that has died. `answers` waits for the rest, and raises an error after its patience. A sender whose part is refused says that no more will come. The ids of a batch are its engineer's.

**Test.** [test_parts.py](../../tests/catalog/test_parts.py)
