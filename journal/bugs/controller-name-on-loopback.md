# Controllers that are rolled out by host name listen where no peer reaches them

Status: open

Rank 2. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** A rollout folder starts its controller, and every accepted broadcast reaches every correct member. `Host` is a usual name for the column of addresses.

**How it shows.** The inventory gives four controllers by host name. Each machine's /etc/hosts maps its own name to 127.0.1.1, as Debian's and Ubuntu's
installers write it. All four start and accept lines, and none is ever delivered. Health shows the peers as `unreachable`, and nothing names the cause.
Names that have only an IPv6 address do the same (`--ipv6`). `start` and the unit give no `--listen`.

**Cause.** `listen` in `controller/controller.py` binds whatever the member's own name resolves to on its machine, and takes every name for IPv4.

**Script.** [controller_name_on_loopback.py](scripts/clients/controller_name_on_loopback.py). Control: names that resolve to one IPv4 address everywhere.
