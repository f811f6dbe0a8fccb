"""A former leader's log goes back, under a later `floor`, to one with commands that were never saved.

It must show none of them, and lose nothing, also once it leads again. It comes back beside a running
leader, and then in a cold start with one disk lost. With --control its log is left alone.
"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from saved_rig import CONTROL, IMPOSSIBLE, Roles, Saved, lasting, main

ALL = 1, 2, 3, 4, 5


def scenario(home):
    cluster = Roles(home)
    cluster.start(*ALL, "coordinator1")
    cluster.wait()
    saved, aside = Saved(api := cluster.api()), []
    for turn, cold in enumerate((False, True) * 3):
        leader = cluster.health()["leader"]
        folder, rest = cluster.disks / f"replica-{leader}", [number for number in ALL if number != leader]

        def ask(number, turn=turn):
            status, reply = api.call("PUT", path := f"requests/r-{turn}-{number}", IMPOSSIBLE, timeout=0.5)
            if status == 200:
                saved.jobs[path] = lasting(reply)

        with ThreadPoolExecutor(30) as pool:
            pool.map(ask, range(2000))
            time.sleep(0.4)
            for number in rest:
                os.killpg(cluster.running[number].pid, signal.SIGSTOP)
            pool.shutdown(cancel_futures=True)
        logs = {path: path.read_bytes() for path in folder.glob("log-*")}
        cluster.kill("coordinator1", *ALL)
        # The others start without that log, so that they drop the commands that only it has.
        away = shutil.move(folder, home.dir / f"away-{turn}")
        cluster.start(*ALL), cluster.wait()
        cluster.kill(leader), shutil.rmtree(folder), shutil.move(away, folder), cluster.start(leader)
        cluster.wait(), time.sleep(0.5)
        cluster.kill(*ALL if cold else [leader])
        for path, content in {} if CONTROL else logs.items():
            path.write_bytes(content)
        if cold:
            shutil.rmtree(cluster.disks / f"replica-{rest[0]}")
        cluster.start(*ALL if cold else [leader])
        cluster.wait()
        for one in folder.glob("set-aside-*"):
            aside.append((one / "reason.txt").read_text().strip()), shutil.rmtree(one)
        for _ in range(12):  # Until it leads, and so answers from its own state.
            if (now := cluster.health()["leader"]) == leader:
                break
            cluster.kill(now), cluster.start(now), cluster.wait()
        cluster.start("coordinator1")
        saved.compare(f"turn {turn}")
        listed = api.get("status")["counts"]["requests"]
        cluster.kill(now), cluster.start(now), cluster.wait()
        if api.get("status")["counts"]["requests"] != listed:
            saved.wrong.append(f"two leaders differ in turn {turn}")
        print(turn, "it leads:", now == leader, aside[-1:], flush=True)
    return saved.wrong, f"{saved.compared} answers compared; {len(aside)} disks set aside; {saved.wrong}"


main(scenario)
