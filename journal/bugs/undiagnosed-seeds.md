# Four seeds of the controller's simulator fail, and their causes are unknown

Status: open

Rank 3 until they are traced. Found by the [simulator](../testing/controller-simulator.md), and run again on ea6fd00. None was shrunk or shown on real
processes, so each may be a new bug, a known one or a mistake of the judge.

| Kind | Seed | First group | The judge's message |
|---|---|---|---|
| changing | 61389 | `ring`, 7, `crash:3` | `honest health: f: 1 left, {'a': 'up', 'b': 'up', 'f': 'behind', 'g': 'up', 'i': 'up', 'j': 'up', 'k': 'unreachable', 'l': 'up'}` |
| steady | 61606 | `bracha`, 4, `byzantine:1`, a lies | `honest health: b shows e as up, and it lacks history` |
| steady | 61158 | `bracha`, 5, `byzantine:1` | `no needless miss: c accepted b'k0=405..........', and b left it with ['d']` |
| steady | 61633 | `committee`, 6, `byzantine:1` | `no needless miss: f accepted b'k1=366', and c left it with ['d']` |

The first two keep 40,000 bytes of history, and the others 12,000.

**To see one.** `python -m benchmarks.controller.simulation --kind steady --shrink 61606`.

**Test.** `test_short_histories_break_no_promise_through_a_change` in [test_simulation.py](../../tests/controller/test_simulation.py), expected to fail.
