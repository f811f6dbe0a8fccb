"""Two machines are gone, and the name server does not answer for their names. The other three are healthy.

It runs in namespaces of its own, with loopback alone, its own /etc/hosts and a name server that it provides.
The C library's resolver has its default timeouts. With --control the server says at once that the names do
not exist. With --one only one machine is gone, resolv.conf lists two servers, and a follower is restarted.
"""

import os
import socket
import subprocess
import sys
import threading
import time

from operator_rig import CONTROL, IMPOSSIBLE, Roles, main, until

ONE = "--one" in sys.argv
if not os.environ.get("RBF_ALONE"):
    if subprocess.run(["unshare", "-rmn", "ip", "link", "set", "lo", "up"]).returncode:
        print("COULD NOT RUN: it needs `unshare -rmn` and `ip`")
        sys.exit(2)
    again = ["unshare", "-rmn", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv]
    os.execvpe("unshare", again, os.environ | {"RBF_ALONE": "1"})


def serve_names(host):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((host, 53))
        while True:
            query, asker = server.recvfrom(512)
            if CONTROL:
                server.sendto(query[:2] + b"\x81\x83" + query[4:], asker)


def scenario(home):
    def name(numbers):
        (home.dir / "hosts").write_text("".join(f"127.0.0.1 ledger{number}\n" for number in numbers))

    servers = [f"127.0.0.{number}" for number in range(1, 3 if ONE else 2)]
    for host in servers:
        threading.Thread(target=serve_names, args=(host,), daemon=True).start()
    name(range(1, 6))
    (home.dir / "resolv.conf").write_text("".join(f"nameserver {host}\n" for host in servers))
    (home.dir / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files dns\n")
    for file in ("hosts", "resolv.conf", "nsswitch.conf"):
        subprocess.run(["mount", "--bind", home.dir / file, f"/etc/{file}"], check=True)

    roles = Roles(home, hosts=[f"ledger{number}" for number in range(1, 6)])
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api = roles.api()
    api.ok("PUT", "requests/before", IMPOSSIBLE)
    lost = (1,) if ONE else (1, 2)
    name(range(1 + len(lost), 6))
    roles.kill(*lost)

    def saves(request, seconds):
        return until(lambda: api.call("PUT", f"requests/{request}", IMPOSSIBLE, 15)[0] == 200, seconds)

    wrong = []
    if not saves("after", 90):
        wrong.append("nothing is saved for 90 s")
    time.sleep(60 if ONE else 20)
    if ONE:
        follower = next(r["number"] for r in roles.health()["replicas"] if r["state"] == "follower")
        roles.kill(follower)
        roles.start(follower)
        back = until(lambda: roles.current() == 4, 90, pause=2)
        return not back, f"the restarted replica {'rejoins' if back else 'has not rejoined after 90 s'}"
    if not (health := roles.health())["available"]:
        wrong.append(f"`ledger status` says {health['summary'][:56]!r}")
    if (done := home.run("ledger", "backup", home.dir / "backup", check=False, timeout=400)).returncode:
        wrong.append(f"`ledger backup` exits {done.returncode}")
    if (done := home.run("token", "--revoke", "0123456789ab", check=False, timeout=400)).returncode:
        wrong.append(f"`token --revoke` exits {done.returncode}")
    roles.kill("coordinator1")
    roles.start("coordinator1")
    if not saves("restarted", 90):
        wrong.append("a restarted coordinator saves nothing for 90 s")
    return wrong, "; ".join(wrong) or "writes, status, backup, revocation and a restart all work"


main(scenario)
