# The last holder is removed before it has handed on

Status: fixed

Found by reading the code, and shown in the simulator.

**How it showed.** After `--close`, one member was left with confirmed broadcasts. The next certificate removed it while they were on their way. It drained and exited, and nobody had them.

**Cause.** Of a closed epoch a member owed only what an honest set had. The others also stopped taking it for a survivor once they had the certificate.

**Fix.** A survivor stays one for as long as it has a seat. If it is removed, it owes all that it has vouched for before the forced closing.

**Test.** `a_lone_holder_that_is_removed_hands_on_first` in `testbed/streams/cases/salvaging.py`, with its mutant.
