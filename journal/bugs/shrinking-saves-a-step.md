# With `--max-steps`, an answer misses a resized protocol that would be quicker than its source

Status: fixed

Rank 3. Found by the testing of the cluster and its clients, by reading the code, and shown on real processes. It took a hand-written file: 547 found and recorded texts do not show it.

**How it showed.** The atlas holds an offered protocol for n=5 and `crash:1`, with 10 messages and 3 steps. `search --n 4 --time 0 --max-steps 2` is `none-found`. Without `--max-steps`, the same request resizes that protocol, and gets 6 messages in 2 steps.

**Promise.** An answer is never dearer than a protocol that the atlas could get by resizing.

**Cause.** `_least` in catalog/resizing.py allows one step fewer only if every listener is dropped. But `_shrunk` drops those that are sent most, and they may be the slowest. So the estimate is no lower bound, and the resizing is never tried.

**Script.** `journal/bugs/scripts/clients/shrinking_saves_a_step.py` at 3b2959cd.

**Fix.** Every shrinking is now expected to take the fewest steps that the theorems allow, which is a true lower bound. The ledger's rules use the estimate, so this came with format 8.

**Cost.** The first fix had every request wait for nearly every larger text to be shrunk. Now a shrinking that the old estimate would have passed over is tried only for a request whose winner it could beat. So a request without a limit on steps may lack a quicker protocol on its front, but never a cheaper winner.

**Test.** `tests/catalog/test_quicker_when_shrunk.py`.
