# A lying relay keeps two members on its route

Status: fixed

Rank 2. Found by the testing of changes and liars on real nodes.

**How it showed.** After 150 s two members still used the liar's route, and had stopped at 64 of 150 broadcasts.

**Cause.** The relay hung up only on the member that was called, whose own call then replaced the caller's connection. A connection that was replaced blamed nobody.

**Fix.** The time for which a peer is connected and not `up` adds up across connections. Past the limit on silence, a replaced connection blames its route too.

**Tests.** `test_a_route_is_blamed_though_each_of_its_connections_is_replaced_while_young` in `tests/controller/links/test_relays.py`.
