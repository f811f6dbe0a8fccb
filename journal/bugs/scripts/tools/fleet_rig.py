"""One group of a rollout on real controllers, handled as the manual says, each with a reader and a writer.

RBF names the command under test, and RBF_OLD an earlier release's. KEEP=1 keeps the folder.
"""

import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import defaultdict
from pathlib import Path

RBF = os.environ.get("RBF", str(Path(__file__).resolve().parents[4] / "scripts/rbfoundry"))
OLD = os.environ.get("RBF_OLD")
CONTROL = "--control" in sys.argv


def until(test, seconds, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def ask(name, timeout=None, **request):
    """Yields the replies, until the node stops or is silent."""
    with contextlib.suppress(OSError, ValueError), socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(timeout)
        connection.connect(f"{name}.socket")
        data = json.dumps(request).encode()
        connection.sendall(len(data).to_bytes(4) + data)
        with connection.makefile("rb") as file:
            while length := int.from_bytes(file.read(4)):
                yield json.loads(file.read(length))


class Fleet:
    def __init__(self):
        self.began, self._hosts, self._numbers = time.monotonic(), itertools.count(1), itertools.count()
        self.members, self.running, self.fault, self.epoch = {}, {}, "1 crash", 0
        self.events, self.sent, self.refusals = defaultdict(list), [], []
        self.programs, self.is_sending, self.key = {}, True, ()
        Path("bin").mkdir()
        os.environ["PATH"] = f"{Path('bin').resolve()}:{os.environ['PATH']}"
        os.environ.update({f"XDG_{k}_HOME": str(Path("home").resolve()) for k in ("CONFIG", "DATA", "STATE")})
        self.install(RBF)

    def install(self, release):
        Path("bin/rbfoundry").write_text(f'#!/bin/sh\nexec {release} "$@"\n')
        Path("bin/rbfoundry").chmod(0o755)

    def say(self, *words):
        print(f"{time.monotonic() - self.began:6.1f}", *words, flush=True)

    def run(self, *words, codes=(0,)):
        done = subprocess.run(["rbfoundry", *map(str, words)], capture_output=True, text=True, timeout=300)
        if codes and done.returncode not in codes:
            raise RuntimeError(f"{words}: exit {done.returncode}: {done.stdout}{done.stderr}")
        return done

    def up(self):
        self.run("up", "--data", "cluster", "--workers", 1, "--port", 0)

    def begin(self, names):
        self.members = {name: self.new_address() for name in names}
        self.up(), self.change("--time", 2), self.start(*names)
        if not self.settle():
            raise RuntimeError("the group does not start")

    def new_address(self):
        return f"127.9.{os.getpid() % 250}.{next(self._hosts)}:7601"

    def write_inventory(self):
        title, value = ("Network file", "ring.toml") if "--ring" in sys.argv else ("Budget", 200)
        rows = (f"North,{name},{self.fault},{value},{at}\n" for name, at in self.members.items())
        Path("fleet.csv").write_text(f"Group,Controller,Failure kind,{title},Address\n" + "".join(rows))
        pairs = itertools.pairwise([*self.members, next(iter(self.members))])
        links = ",".join(f"{{between = {json.dumps(pair)}, price = 5, delay = 5}}" for pair in pairs)
        sites = "".join(f'site-{name} = ["{name}"]\n' for name in self.members)
        Path("ring.toml").write_text(f"lan = {{price = 1, delay = 1}}\nlinks = [{links}]\n[sites]\n{sites}")

    def fleet(self, *words, codes=(0,)):
        self.write_inventory()
        place = "--rollout", "rollout", "--data", "cluster", *self.key
        return self.run("fleet", "fleet.csv", *place, *words, codes=codes)

    def propose(self, *words):
        said = self.fleet("--dry-run", "--save", "change.json", "--json", *words).stdout
        return json.loads(said)["rollout"][0]

    def apply(self, *words):
        self.run("fleet", "apply", "change.json", "--data", "cluster", *words)

    def change(self, *words):
        if (step := self.propose(*words))["state"] in ("new", "changed"):
            self.apply(*{"--offline"} & {*words})
            self.copy_out()
        return step

    def copy_out(self):
        self.epoch = max(int(path.name[6:]) for path in Path("rollout/north").glob("epoch-*"))
        shutil.copytree(f"rollout/north/epoch-{self.epoch}", "devices", dirs_exist_ok=True)

    def start(self, *names):
        for name in (name for name in names if not self.runs(name)):
            with open(f"{name}.log", "a") as log:
                print(f"--- start at {time.monotonic() - self.began:.1f}", file=log, flush=True)
                command = [f"devices/{name}/start", "--no-pipes", "--socket", f"{name}.socket"]
                self.running[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def runs(self, name):
        return name in self.running and self.running[name].poll() is None

    def reload(self, *names):
        for name in filter(self.runs, names):
            self.running[name].send_signal(signal.SIGHUP)

    def stop(self, *names, how=signal.SIGTERM):
        stopping = [self.running.pop(name) for name in names if name in self.running]
        for process in stopping:
            process.send_signal(how)
        for process in stopping:
            process.wait(60)

    def lose(self, name):
        """The device is gone, with its programs."""
        self.stop(name, how=signal.SIGKILL)
        self.programs.pop(name, None), self.events.pop(name, None)
        shutil.rmtree(f"devices/{name}/data", ignore_errors=True)

    def health(self, name):
        return next(ask(name, 5, request="health"), None)

    def send(self, name, text, seconds=20, **fields):
        verdict = None
        for reply in ask(name, seconds, request="send", text=text, confirm=True, **fields):
            if (verdict := reply["event"]) != "accepted":
                break
        return verdict

    def is_settled(self):
        healths = [*map(self.health, self.members)]
        return all(
            one
            and one["epoch"] == self.epoch
            and {*one["members"].values()} == {"up"}
            and not one["warnings"]
            for one in healths
        )

    def attest(self):
        for one in filter(None, map(self.health, self.members)):
            if any("attest" in text for text in one["warnings"]):
                self.say("attesting", one["member"], one["warnings"])
                next(ask(one["member"], 5, request="attest"), None)

    def status(self):
        return self.run("fleet", "status", "rollout", codes=(0, 20))

    def settle(self, seconds=60):
        return until(lambda: self.is_settled() and not self.status().returncode, seconds)

    def attach(self, *names):
        for name in (name for name in names if name not in self.programs):
            self.programs[name] = life = object()
            for program in self._read, self._write:
                threading.Thread(target=program, args=(name, life), daemon=True).start()

    def _read(self, name, life):
        events = self.events[name]
        after = events[-1]["position"] if events else None
        while self.programs.get(name) is life:
            for event in ask(name, request="follow", after=after):
                after = event.get("position")
                events.append(event) if after else self.refusals.append((name, self.epoch, event))
            time.sleep(0.1)

    def _write(self, name, life):
        while self.programs.get(name) is life and self.is_sending:
            number = next(self._numbers)
            text = f"{name} {'urgent' if number % 3 == 0 else 'plain'} {number}"
            if verdict := self.send(name, text, 3, urgent=number % 3 == 0):
                self.sent.append((text, verdict, self.epoch, round(time.monotonic() - self.began, 1)))
            time.sleep(0.1)

    def judge(self):
        """Yields each broken promise."""
        confirmed = {text: rest for text, verdict, *rest in self.sent if verdict == "confirmed"}
        had = {name: [one for one in self.events[name] if "text" in one] for name in self.members}
        versions = {one["text"]: one.get("version") for events in had.values() for one in events}
        yield from (f"a position was refused: {one}" for one in self.refusals)
        for name, events in had.items():
            texts = [one["text"] for one in events]
            if lacking := sorted((confirmed.keys() | versions.keys()) - {*texts}):
                yield f"{name} lacks {len(lacking)}: {[(one, confirmed.get(one)) for one in lacking[:4]]}"
            if len(texts) > len({*texts}):
                yield f"{name} got {len(texts) - len({*texts})} twice"
            if missed := [one for one in self.events[name] if one["event"] == "missed"]:
                yield f"{name} has {missed[:3]}"
            if other := [
                e for e in events if e.get("version") and versions[e["text"]] not in (None, e["version"])
            ]:
                yield f"{name} has another version: {other[0]}"
            lanes, origins = defaultdict(list), defaultdict(list)
            for one in (one for one in events if one["text"] in confirmed):
                origin, lane, number = one["text"].split()
                lanes[origin, lane].append(int(number))
                origins[origin] += [(int(number), one["version"])] if one.get("version") else []
            for lane, numbers in lanes.items():
                if wrong := [pair for pair in itertools.pairwise(numbers) if pair[0] > pair[1]]:
                    yield f"{name} got {lane} out of order: {wrong[:3]}"
            for origin, some in origins.items():
                if wrong := [pair for pair in itertools.pairwise(sorted(some)) if pair[0][1] > pair[1][1]]:
                    yield f"at {name}, the versions of {origin} fall: {wrong[:1]}"


def main(scenario):
    """`scenario(fleet)` returns whether the bug showed."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.chdir(folder := tempfile.mkdtemp(prefix="rbf-fleet-"))
    fleet = Fleet()
    try:
        code = int(bool(scenario(fleet)))
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        fleet.stop(*fleet.running, how=signal.SIGKILL)
        fleet.run("down", "--data", "cluster", codes=())
    if os.environ.get("KEEP") and code:
        Path("record.json").write_text(json.dumps({"sent": fleet.sent, "events": fleet.events}))
        print("kept", folder)
    else:
        shutil.rmtree(folder)
    print(("it behaves", "THE BUG SHOWS", "it could not run")[code])
    sys.exit(code)
