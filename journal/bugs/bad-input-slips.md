# Some bad input was taken, and some good input was refused

Status: fixed

Rank 3. Found by the testing of clients and connectors, on release 0.4.0.

**How it showed.** The id `_north` was refused, and an empty id became a random one. A filter that was not UTF-8 gave a traceback. A check took 4,096
shards where the limit is 1,024. The host `a..localhost` was tried for two minutes, and `credentials` took `a,b` and `a:7400` for hosts.
`journal/bugs/scripts/clients/bad_input_slips.py` at 3b2959cd shows them.

**Cause.** Each place tested too little or too much.

**Fix.** An id may start with any of its characters; only `.` and `..` are refused, since a URL cannot hold them. No earlier log has such an id,
because coordinators refused them first. The rest is bad input, with one test of hosts for both commands. The manual says that `live --cluster` needs
a token.

**Test.** `tests/web/test_client_faults.py::test_bad_input_is_refused_unsent`, `test_an_id_may_start_with_any_of_its_characters` and
`test_a_certificate_is_made_only_for_what_can_be_a_host`; `tests/web/test_guards.py::test_a_check_has_at_most_the_shards_that_a_director_uses`.

**Cost.** None.
