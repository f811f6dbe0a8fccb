# A rollout takes "Gateway IP" or "Old IP address" for the controllers' own

Status: fixed

Rank 2. Found by the testing of the clients (script (`journal/bugs/scripts/clients2/address_of_another_thing.py` at 3b2959cd)).

**How it showed.** The signed folders held addresses at which no controller listens, even beside a column "Address".

**Cause.** Any title that ended in "IP" outranked "Address" and "Host".

**Fix.** A title that names another machine or the past is no address. One with an unknown word ties with "Address", so the rollout asks.
Ranking "Mgmt IP" above other such titles was tried, and silently beat "SCADA IP".

**Test.** `tests/fleet/test_exports.py::test_the_address_of_another_thing`
