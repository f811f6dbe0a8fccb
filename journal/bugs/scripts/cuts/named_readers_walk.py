"""Named readers under kills, on a folder in which an old release has left a bookmark. Also many clients,
and metrics.

Usage: FOLDER OLD_RBFOUNDRY
"""

# ruff: noqa: S101, SIM115

import json
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress

from ring_rig import RBF, WORK, rbf

from rbfoundry.live import NodeClient

OLD, HOST, wrong, children = sys.argv[2], f"127.{random.randint(64, 250)}.9.1", [], []
(WORK / "p.rbp").write_text(
    "protocol p\non broadcast: send A to all\nat all on A from all: send A to all, deliver\n"
)
(WORK / "token").write_text("a-token-for-the-metrics\n")
for words in (
    "bundle p.rbp --n 3 --fault crash:1 --key f.key --out p.bundle",
    f"keys k a={HOST}:22001 b={HOST}:22002 c={HOST}:22003 --fault crash:1 --foundry f.key.pub "
    "--bundle p.bundle",
):
    assert not (done := rbf(*words.split(), exe=OLD)).returncode, done


def spawn(out, *words, exe=RBF):
    streams = {
        "stdin": subprocess.DEVNULL,
        "stdout": open(WORK / out, "ab"),
        "stderr": open(WORK / "errors", "ab"),
    }
    children.append(subprocess.Popen([exe, *words], cwd=WORK, **streams))
    return children[-1]


def node(name, *more, exe=RBF):
    return spawn(
        f"{name}.out",
        "node",
        "p.bundle",
        "k/group.json",
        "--keys",
        f"k/{name}.keys",
        "--data",
        name,
        *more,
        exe=exe,
    )


def events(out):
    for line in (WORK / out).read_text().splitlines():
        with suppress(ValueError):
            if "text" in (event := json.loads(line)):
                yield event


def until(test, seconds=60):
    end = time.time() + seconds
    while not test() and time.time() < end:
        time.sleep(0.2)
    return test()


def send(path, texts):
    client = NodeClient(str(WORK / path))
    list(client.send_all([text.encode() for text in texts[:-1]]))
    client.send(texts[-1].encode(), confirm=True)
    confirmed.extend(texts)


confirmed = []
try:
    nodes = [node(name, "--first-start", "--socket", f"{name}.s", exe=OLD) for name in "abc"]
    assert until(lambda: not rbf("health", "a.s", exe=OLD).returncode)
    send("b.s", [f"old {at}" for at in range(100)])
    assert until(lambda: len(list(events("a.out"))) == 100)
    nodes[0].terminate(), nodes[0].wait()
    nodes[0] = node("a", "--no-pipes", "--socket", "a.s", exe=OLD)  # The bookmark stays at 100.
    assert until(lambda: not rbf("health", "a.s", exe=OLD).returncode)
    send("b.s", [f"old {at}" for at in range(100, 150)])
    time.sleep(1)
    for one in nodes:
        one.terminate(), one.wait()
    metrics = "--metrics", f"{HOST}:22010", "--metrics-token", "token"
    nodes = [node("a", *metrics), node("b", "--no-pipes"), node("c", "--no-pipes")]
    assert until(lambda: not rbf("health", "a/socket").returncode)
    time.sleep(2)
    print("after the upgrade, standard output has", len(texts := [one["text"] for one in events("a.out")]))
    wrong += ["the bookmark was not kept"] * (texts != confirmed)
    for token, code in (
        ("", 401),
        ("a-token-for-the-metric", 401),
        ("\xe9" * 20, 401),
        ("a-token-for-the-metrics", 200),
    ):
        request = urllib.request.Request(
            f"http://{HOST}:22010/metrics", headers={"Authorization": f"Bearer {token}"}
        )
        try:
            status = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).status
        except urllib.error.HTTPError as error:
            status = error.code
        wrong += [f"the token {token!r} gets {status}"] * (status != code)

    stop = threading.Event()

    def load():
        for number in range(10**9):
            send("b/socket", [f"new {number} {at}" for at in range(20)])
            if stop.wait(0.05):
                return

    (loader := threading.Thread(target=load)).start()
    read = lambda name: spawn(f"{name}.out", "receive", "a/socket", "--reader", name)  # noqa: E731
    readers = {name: read(name) for name in ("x", "y")}
    for _ in range(40):
        time.sleep(random.random() * 1.5)
        name, fault = (
            random.choice("xy"),
            random.choice(["reader", "reader", "rival", "pause", "node", "stop"]),
        )
        if fault == "reader":
            readers[name].kill()
        elif fault == "rival":
            readers[name] = read(name)
        elif fault == "pause":
            (
                readers[name].send_signal(signal.SIGSTOP),
                time.sleep(1),
                readers[name].send_signal(signal.SIGCONT),
            )
        else:
            nodes[0].send_signal(signal.SIGKILL if fault == "node" else signal.SIGTERM), nodes[0].wait()
            nodes[0] = node("a")
            time.sleep(1.5)
        readers = {name: one if one.poll() is None else read(name) for name, one in readers.items()}
    stop.set(), loader.join()
    assert until(lambda: not rbf("health", "a/socket").returncode)
    readers = {name: read(name) for name in readers}

    nodes[1].send_signal(signal.SIGSTOP), nodes[2].send_signal(signal.SIGSTOP)
    for at in range(2500):  # Each writer leaves at once, while nothing can be confirmed.
        with socket.socket(socket.AF_UNIX) as writer:
            writer.connect(str(WORK / "a/socket"))
            request = json.dumps({"request": "send", "text": (text := f"left {at} " + "x" * 20_000)}).encode()
            writer.sendall(len(request).to_bytes(4) + request)
            confirmed.append(text)
    time.sleep(3)
    nodes[1].send_signal(signal.SIGCONT), nodes[2].send_signal(signal.SIGCONT)
    for out in "a.out", "x.out", "y.out":
        until(lambda out=out: {*confirmed} <= {one["text"] for one in events(out)}, 90)
        got = list(events(out))
        fresh = [one["id"] for one in got if one["event"] == "delivery"]
        lacking = {*confirmed} - {one["text"] for one in got}
        left = [
            int(text.split()[1])
            for text in dict.fromkeys(one["text"] for one in got)
            if text.startswith("left")
        ]
        print(
            out,
            len(got),
            "events,",
            len(fresh),
            "deliveries,",
            len(lacking),
            "lacking",
            [t[:12] for t in sorted(lacking)[:5]],
        )
        wrong += [f"{out} lacks some"] * bool(lacking) + [f"{out} has a delivery twice"] * (
            len(fresh) != len({*fresh})
        )
        wrong += [f"{out} has those of closed connections out of order"] * (left != sorted(left))
finally:
    for child in children:
        child.kill()
print(len(confirmed), "sent;", wrong or "all is right")
sys.exit(bool(wrong))
