# After a restart beside a dead member, waiting programs lock alarms out

Status: fixed

Rank 2. Found in an independent test of the rules for a start, by reading the code, and shown on real processes.

**How it showed.** One member of seven is dead under `crash:3`, and another restarts. Its ordinary broadcasts and its confirmations wait for the repair, and each waiting call keeps a connection. After 512 of them, an alarm got `busy` on each of 20 tries. If the programs timed out instead, and left 32 MiB behind, the socket let nobody in, not even `attest`.

**Promise.** Nothing that waits holds up an alarm (docs/controller-starts.md).

**Cause.** Only a full connection made way for an alarm. A full socket did not.

**Fix.** At a full socket, the oldest client that has waited three seconds for a strong set, or for confirmations alone, gives its place to the next. Its waiting broadcasts are refused, and it gets `busy`. Past 32 MiB, the older half of what closed connections have left waiting for a strong set is refused, with an incident.

**Cost.** A dismissed client never gets its confirmations. A writer that has hung up cannot be told of a refusal, though nothing of it had been accepted. Memory is bounded, so the only other choice is to keep the alarm out. If all 512 clients have come within three seconds, an alarm still gets `busy` until those have passed.

**Tests.** `test_an_alarm_takes_the_place_of_a_client_that_waits_for_peers` and `test_an_alarm_passes_what_closed_connections_have_left_waiting`.
