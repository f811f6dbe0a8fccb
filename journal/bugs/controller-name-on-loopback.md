# Controllers that are rolled out by host name listen where no peer reaches them

Status: fixed

Rank 2. Found by the testing of clients and connectors.

**How it showed.** Each machine mapped its own name to 127.0.1.1, as Debian does, or had only an IPv6 address. All four controllers ran, and
none delivered (`journal/bugs/scripts/clients/controller_name_on_loopback.py` at 3b2959cd).

**Cause.** A controller bound whatever its name resolved to on its own machine, and took every name for IPv4.

**Fix.** It shares the cluster's rule, in `system/listening.py`: an own name that is loopback here stands for all of the machine's
addresses. `localhost`, numeric addresses and `--listen` are bound as given.

**Test.** In `tests/controller/test_listening.py` at b61f0fd: `test_a_name_that_is_loopback_or_ipv6_here_is_reached`.
