"""Rejected ways to shorten a command that starts its own cluster. See journal/import-chains.md.

python benchmarks/alternatives/start_cold.py 40            times them in turn, 40 requests each
python benchmarks/alternatives/start_cold.py early search --n 7 ...      runs one command that way
"""

import gc
import os
import sys


def early() -> None:
    """Fork the supervisor before anything is loaded, so that it copies fewer of the command's pages."""
    import socket

    gc.set_threshold(100_000, 50, 100)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    pid = os.fork()
    from rbfoundry.cli.web import load_web
    from rbfoundry.launch import nursery
    from rbfoundry.system import processes

    if not pid:
        processes._become(processes.Child("supervisor", print, [theirs.fileno()]))
        ours.detach()
        nursery._await_plan(theirs, load_web)
        os._exit(0)
    theirs.close()
    nursery._waiting.append((pid, ours))


def kill_all() -> None:
    """The command kills the whole cluster with one signal. A ledger that was not new would not be healed."""
    from rbfoundry.launch import local

    def stop(data: object, stop: object = local.stop) -> None:
        os.killpg(local.find(data).pid, 9)
        stop(data)

    gc.set_threshold(100_000, 50, 100)
    local.stop = stop


def at_once(workers: int) -> None:
    gc.set_threshold(100_000, 50, 100)
    import rbfoundry.launch.nursery as nursery

    def await_plan(*arguments: object, await_plan: object = nursery._await_plan) -> None:
        from rbfoundry.launch import family

        family.AT_ONCE = workers
        await_plan(*arguments)

    nursery._await_plan = await_plan


WAYS = {
    "product": lambda: None,
    "early": early,
    "kill-all": kill_all,
    "early,kill-all": lambda: (early(), kill_all()),
    "16-at-once": lambda: at_once(16),
}


def compare(samples: int) -> None:
    import statistics
    import subprocess
    import tempfile
    import time

    taken = {way: [] for way in WAYS}
    for sample in range(samples):
        n = 7 + sample % 10
        request = f"search --n {n} --fault byzantine:2 --budget {6 * (n + 4)} --first --seed {sample}".split()
        for way, times in taken.items():
            with tempfile.TemporaryDirectory() as data:
                started = time.perf_counter()
                line = [sys.executable, __file__, way, *request, "--data", data]
                subprocess.run(line, stdout=subprocess.DEVNULL, check=True)
                times.append(1000 * (time.perf_counter() - started))
    for way, times in taken.items():
        print(f"{way:16} median {statistics.median(times):4.0f}  worst {max(times):4.0f} ms")


if __name__ == "__main__":
    if sys.argv[1] in WAYS:
        WAYS[sys.argv.pop(1)]()
        from rbfoundry.__main__ import main

        main()
    else:
        compare(int(sys.argv[1]))
