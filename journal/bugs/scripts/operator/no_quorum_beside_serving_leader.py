"""Do `ledger status` and `ledger backup` believe a serving leader, when three followers are out of reach?

All five replicas run and hear each other. This machine reaches the leader and one follower, or with --control
the leader and two.
"""

from operator_rig import CONTROL, IMPOSSIBLE, Roles, free_ports, main


def scenario(home):
    cluster = Roles(home)
    cluster.start(1, 2, 3, 4, 5)
    cluster.wait()
    leader, addresses, api = cluster.health()["leader"], list(cluster.replicas), cluster.api()
    hidden = [number for number in range(1, 6) if number != leader][1 + CONTROL :]
    for number, port in zip(hidden, free_ports(3), strict=False):
        addresses[number - 1] = f"127.0.0.1:{port}"
    home.env["RBFOUNDRY_REPLICAS"] = ",".join(addresses)
    cluster.start("coordinator1")
    api.ok("PUT", "requests/before", IMPOSSIBLE)
    health = cluster.health()
    backup = home.run("ledger", "backup", home.dir / "backup", check=False)
    api.ok("PUT", "requests/after", IMPOSSIBLE)
    return backup.returncode or not health["available"], (
        f"writes are saved, `ledger backup` exits with {backup.returncode}, status: {health['summary']}"
    )


main(scenario)
