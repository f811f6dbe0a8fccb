# Two tests of polishing raced the wall clock

Status: fixed

A fault of the tests. Found by comparing the state of every random generator after each test, in two runs of the scheduler's tests. Neither test was seen to fail.

**Cause.** The scripted worker polishes a real text for at most 0.3 s of wall time, and the tests demand that it gets shorter. That takes about 10 ms, so a pause of
the process within those would fail them. Given 3 ms, none of 40 seeds halved the text.

**Fix.** Their clock advances by a millisecond at each look, which allows 300 looks where 0.3 s allowed about 1,400. Of 1,500 seeds, all halved the text, and none took over 80 looks.

**Tests.** [test_polish.py](../../tests/coordinator/sizes/test_polish.py)
