# A lone search on a network takes its `--time` for each origin

Status: open

Rank 3. Found by the testing of the fixes for requests.

**How it showed.** `search --time 8` on a network of 16 distinct origins took 52 s on three workers, although the help says "Search this long".

**Cause.** Each origin that has no answer is owed 0.8 of that time in CPU-seconds, so one request makes [its own backlog](fleet-overruns-its-time.md).

**A fix, not built.** Share the time among a request's origins. That needs an outcome for a search that was cut short, as `fleet` has.

**Test.** `test_a_lone_search_on_a_network_takes_its_time_once` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py) is expected to fail.
