# A task read the atlas's protocols once for each origin

Status: fixed

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** After 263 protocols of its size had been stored, a request on a network cost the replicas 155 ms in place of 51 ms. Under a backlog that became an outage.

**Cause.** For each origin that was priced, `starts.group` scanned every size of every family, and sent the text of every protocol of that size and of up to 128 plans. The worker then parsed them all, in a child process that kept nothing.

**Fix.** Protocols are listed by size in the order of their arrival. A worker keeps the texts that it has read, with their messages, and its query names them. With 592 protocols, a task's read went from 45 ms and 410 kB to 3.2 ms once for each worker, and 0.15 ms and 4 kB after that. On real processes, a request now costs the replicas 33 ms before 433 protocols and 39 ms after them. [The state machine's share](../requests/state-machine-costs.md) has the options.

**Cost.** The ledger's format is 10, and its first command lists the protocols that are already there. Each protocol for up to 16 nodes is stored once more for each problem that it serves. A worker keeps up to 8 million characters of texts. An atlas with more than that in the sizes that a worker meets, about 12,000 protocols, is read again whenever the worker has passed the limit.

**Tests.** `tests/catalog/test_starts.py`, and `test_the_protocols_of_an_earlier_ledger_become_starts_on_networks`.
