# After an upgrade from 0.8.0, later answers had an old warning, and an open `--time` began again

Status: fixed

Rank 3. Found by a reading of the code after 0.10.0, and reproduced by its test.

**How it showed.** A later request got the dearer plan of an earlier batch, with that batch's warning and no search. A request with `--time 30` that had had 25 s ended after 55 s.

**Cause.** Release 0.8.0 kept warnings and time with the problem. Today's coordinator keeps them with the request and its limits, and took over neither.

**Fix.** A search on a network that has such a warning is begun again without it. Dropping only the warning would have served the dearer plan in silence. An inherited request keeps its clock, but not the CPU time, which may have gone to other limits.

**Test.** The two tests after `as_saved_by_0_8` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
