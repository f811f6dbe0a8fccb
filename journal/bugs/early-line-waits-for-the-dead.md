# An emptied member's urgent broadcast is delivered, but gets no verdict

Status: open

Rank 3. Found by the simulator, in relapse seed 700055237.

**How it showed.** A member lost its folder and sent an urgent broadcast. Every running member delivered it, but it was neither `confirmed` nor `unconfirmed`. Nothing was lost or misordered.

**Cause.** The batch is early, so its verdict waits until the run is informed (rule 13). One member was dead, and so was a removed one of the first certificate, which had never been closed. Health names both.

**Not tried.** Confirming without their answers could misorder a confirmed broadcast, and giving up would let a timer decide. Whether fewer answers would have been enough in this seed is not known.

**Test.** The seed is expected to fail in `tests/controller/simulation/test_seeds.py`.
