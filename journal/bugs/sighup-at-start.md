# A reload during the start ended a node

Status: fixed

Rank 2. Found by the testing of controllers.

**How it showed.** The node died of SIGHUP, with no word.

**Cause.** The handler was installed after the imports and the proof.

**Fix.** The entry point blocks the signal until the handler is there, and the two shell wrappers ignore it until then.

**Test.** `tests/controller/test_output.py::test_a_reload_during_the_start_does_not_end_the_node`.

**Cost.** A `rbfoundry node` that is started with no wrapper is still unguarded while Python itself starts, for some 20 ms.
