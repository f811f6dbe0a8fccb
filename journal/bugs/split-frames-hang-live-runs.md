# Live runs hang once long frames are read in parts

Status: fixed

Rank 2. Found by a rerun of the scripts about rollouts. It came with the change that reads a long frame in parts, and no release has it.

**How it showed.** `rbfoundry live` on Bracha's protocol never ended, and nor did a request that needed such a run.

**Cause.** A live run waits until each node has read as many frames as were sent to it, and each part counted as a frame.

**Fix.** A live run's nodes read each frame whole.

**Test.** The runs in tests/live/test_confirmed.py.
