"""A first start, a lost folder, a cold start and changes of the group, all while one link is cut.

Usage: FOLDER PAIR HOW
"""

# ruff: noqa: S101

import shutil
import signal
import sys
import time

from ring_rig import RBF, WORK, Group, rbf, ring

group, sent, wrong = Group("abcde", ring("abcde"), "1 crash or 1 cut fibre"), [], []


def judge(step, epoch):
    began = time.time()
    try:
        group.settle(100)
        for name in group.names:
            while f"epoch {epoch}" not in (said := rbf("health", group.socket(name)).stdout):
                assert time.time() < began + 100, said
            done = rbf(
                "send", group.socket(name), text := f"{step} from {name}", "--confirm", "--timeout", 60
            )
            assert not done.returncode, done
            sent.append(text)
        for name in group.names:
            got = rbf(3, RBF, "receive", group.socket(name), "--after", 0, exe="timeout").stdout
            assert all(f'"{text}"' in got for text in sent), f"{name} lacks some"
    except AssertionError as error:
        wrong.append(f"{step}: {error}")
    print(step, f"{time.time() - began:.0f} s", wrong, flush=True)


def stop(*names):
    for name in names:
        group.nodes[name].kill(), group.nodes[name].wait()


def change(*options, reload):
    group.roll_out("--offline", *options)
    for name in reload:
        group.nodes[name].send_signal(signal.SIGHUP)


try:
    group.sever([sys.argv[2]], sys.argv[3])
    group.start(*"abcde"), judge("first start", 1)
    stop("a"), shutil.rmtree(WORK / "devices/a/data"), group.start("a"), judge("lost folder", 1)
    stop(*"abcde"), group.start(*"abcde"), judge("cold start", 1)
    change("--renew-protocol", "all", reload="abcde"), judge("new plans", 2)
    change("--new-key", "North", "b", reload="acde")
    try:
        print("the replaced key exits with", group.nodes["b"].wait(90), flush=True)
    except Exception:
        wrong.append("the replaced key runs on"), stop("b")
    group.start("b"), judge("new key", 3)
    change("--close", "all", reload="abcde"), judge("closing", 4)
finally:
    group.close()
sys.exit(bool(wrong))
