# With Debian's /etc/hosts, or names with only IPv6 addresses, no ledger formed

Status: fixed

Rank 2. Found by the testing of access and clients, on release 0.4.0.

**How it showed.** Each replica listened on 127.0.1.1, in silence. `up --listen NAME` with such a name left a cluster that no command would use.

**Cause.** A role bound whatever its name resolved to on its own machine, and always as IPv4.

**Fix.** A replica or coordinator whose name resolves to loopback listens on all addresses, and the family comes from the look-up. `up` on loopback
gives out its address, and refuses `--advertise`. `journal/bugs/scripts/operator/own_name_on_loopback.py` at 3b2959cd tries it on real processes.

**Tests.**

- `test_a_role_whose_own_name_is_on_loopback_is_reached_at_another_address` in [test_own_cluster.py](../../tests/launch/test_own_cluster.py)
- `test_a_name_may_have_only_an_ipv6_address` in [test_own_cluster.py](../../tests/launch/test_own_cluster.py)
- `test_a_local_cluster_on_loopback_is_named_by_its_address` in [test_own_cluster.py](../../tests/launch/test_own_cluster.py)

**Costs and choices.** Such a port is open to the network, for peers with a certificate. Several replicas on one machine with such names need
different ports.
