# A short run of `chaos` could call a promise untested

Status: fixed

A fault of the tests. Found by reading how much evidence runs of `test_work_ends_rightly_while_each_cut_holds` had to spare.

**How it showed.** That run restarts one replica, and promise 9 needs one restart. The judge counts it only if the clients saw both lives. The kill comes about a
second after the clients start, and on a busy machine only one look had been answered by then. With the first look put off by 5 s, the run counted no restart.

**Cause.** The first fault waited for a write, and not for the client that watches the replicas.

**Fix.** The ledger's faults begin once the history shows each replica running, and a leader. With the same delay the run then counted its restart.

**Cost.** Each round of faults begins one look later, which is about 0.2 s.

**Test.** [test_first_fault.py](../../tests/chaos/test_first_fault.py)
