# Replicas that were moved out of a local cluster forked the ledger

**Found by** an independent test of the operator's tools, from a lead of an earlier one.

**How it showed.** Three replicas of a cluster that `up` runs were moved to other addresses, with copies of their folders. The next `up` started the five old folders, and two ledgers acknowledged different writes.

**Cause.** The replicas of `up` give no address, since they take any free port. A disk without an address held its seat wherever that seat was, so a folder that had been left behind still counted.

**Fix.** A seat that has an address is held only from there. A seat that gets its first address also notes that it has left the folder of `up`, so a folder that is still there counts as left behind, like any other.
Five current folders that move into `up` together keep their seats, as any five do.

The first fix had only the first rule. An independent test broke it by giving the other two replicas addresses as well: all five then seemed to have moved together.

A second independent test moved two, and then three during a stop. So once any seat has an address, a cold start counts the other seats only for folders that `up` runs.

**What remains.** If the first three replicas leave `up` during one stop, none of their old folders knows it. Those three and two empty folders are a copy of the ledger, and can start.

**Tests.** The last two in `tests/ledger/membership/test_left_addresses.py`.
