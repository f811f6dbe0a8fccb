# Ctrl-C before a `search` was acknowledged left its request open, in silence

Status: fixed

Rank 2. Found by the testing of requests.

**How it showed.** With a cluster that was starting, or a ledger that was paused, the command exited 130 and the request was saved afterwards.

**Cause.** The one cancel overtook the submit or failed, and its error was dropped.

**Fix.** `search`, `check` and `fleet` share `client/leaving.py`. It repeats an unacknowledged submit, cancels, and names whatever may still be open,
also when the cluster stops answering. A coordinator whose ledger answered neither the submit nor the cancel does both once the ledger is back, if the
token is still good (`coordinator/cancels.py`). That is kept in its memory alone, so the command still names the request.

**Test.** `tests/web/test_client_faults.py::test_ctrl_c_cancels_a_search_or_names_its_request`;
`tests/web/test_guards.py::test_a_cancel_is_seen_through_if_the_submit_before_it_is_in_doubt`.

**Cost.** Ctrl-C takes about 10 s while the ledger is silent. A second Ctrl-C leaves at once.
