# `uniform` with liars alone was accepted on a network

Status: fixed

Rank 1. Found by the testing of inputs and of verdicts, on release 0.6.0.

**How it showed.** The answer was `found`, with plans in which a node can deliver alone and crash.

**Cause.** The test of a new question returned early for a network.

**Fix.** Such a question is refused in the same words as without a network, and is never suggested as a milder one. `check` warns.

**Test.** `test_uniform_against_liars_is_refused_unless_some_placement_is_uniform` in `tests/coordinator/networks/test_networks.py`.

**Cost.** Such requests and inventory rows must be changed.
