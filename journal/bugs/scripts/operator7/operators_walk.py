"""A random walk of faults and operators' commands under load: operators_walk.py SEED SECONDS [KINDS].

Each episode strikes several times, with at most two bad disks, and then mends everything. All five must
recover, every acknowledged request must be there, every backup must hold what came before it, and no revoked
token may be served. --sabotage rolls all five disks back, which must be caught. --upgraded begins under
RBF_OLD. --small-disks also fills disks, and does not go with the kind `restore`.
--disk-faults also slows and fails syncs, and damages files. --twins wakes replaced machines.
--clocks starts replicas with wrong clocks, and needs libfaketime.
"""

import contextlib
import itertools
import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter

from machines_rig import BRACHA, CONTROL, FIVE, IMPOSSIBLE, OLD, RBF, fill, main, until

WORDS = [word for word in sys.argv[1:] if not word.startswith("--")]
KINDS = WORDS[2].split(",") if WORDS[2:] else ["mixed", "mixed", "mixed", "cold", "cold", "attest", "restore"]
DISK_FAULTS = ["syncs", "rot"] * 3 * ("--disk-faults" in sys.argv)


class Walk:
    def __init__(self, site):
        self.s, self.rng = site, random.Random(int(WORDS[0]))
        self.names, self.counts = itertools.count(), Counter()
        self.saved, self.revoked, self.wrong, self.backups = [], [], [], []
        self.bad, self.copies, self.twins, self.foreign = set(), {}, [], {}
        self.generation, self.verified, self.is_loading = 0, 0, True

    def load(self, via):
        while time.sleep(0.05) or True:
            if not self.is_loading:
                continue
            name, saved, generation = f"r{next(self.names)}", self.saved, self.generation
            if self.s.call("PUT", f"requests/{name}", IMPOSSIBLE | {"label": name}, via)[0] == 200:
                saved.append(name)
            for one in saved[-1:] + random.sample(saved, min(len(saved), 1)):
                status, reply = self.s.call("GET", f"requests/{one}", via=3 - via)
                is_wrong = status in (404, 500) or (status == 200 and reply["question"]["label"] != one)
                if is_wrong and generation == self.generation:
                    self.wrong.append(f"{one} reads {status} {reply}")
            for token in self.revoked[-2:]:
                if self.s.call("GET", "requests", via=via, token=token)[0] == 200:
                    self.wrong.append("a revoked token is served")

    def act(self, kind, number=None):
        number = number or self.rng.choice(FIVE)
        self.counts[kind] += 1
        self.s.say(" ", kind, number, getattr(self, kind)(number) or "")

    def command(self, *args):
        done = self.s.run(*args, check=False)
        if "Traceback" in done.stderr or "a bug" in done.stderr:
            self.wrong.append(f"{args}: {done.stderr}")
        return done

    def fresh(self):
        return self.s.dir / f"folder-{next(self.names)}"

    def spoil(self, n):
        if len(self.bad | {n}) > 2:
            return False
        self.bad.add(n)
        (self.s.folders[n].parent / "filler").unlink(missing_ok=True)
        self.s.kill(n)
        shutil.rmtree(self.s.folders[n], ignore_errors=True)
        return True

    # Single strikes

    def kill(self, n):
        self.s.kill(n)

    def restart(self, n):
        self.s.kill(n)
        self.s.start(n)

    def start(self, _):
        self.s.signal(signal.SIGCONT, *FIVE)
        self.s.start(*FIVE)

    def pause(self, n):
        self.s.signal(signal.SIGSTOP, n)

    def cut(self, n):
        self.s.cut([n], others := self.rng.sample([*FIVE, "c1", "c2"], self.rng.choice((1, 2, 4, 7))))
        return others

    def heal(self, _):
        self.s.heal()

    def coordinator(self, n):
        self.restart(f"c{n % 2 + 1}")

    def wipe(self, n):
        if self.spoil(n):
            self.s.start(n)

    def copy(self, n):
        self.s.kill(n)
        if self.s.folders[n].exists():
            shutil.rmtree(self.copies.get(n, self.fresh()), ignore_errors=True)
            self.copies[n] = shutil.copytree(self.s.folders[n], self.fresh())
        self.s.start(n)

    def old(self, n, copies=None):
        copies = self.copies if copies is None else copies
        if n in copies and self.spoil(n):
            shutil.copytree(copies[n], self.s.folders[n])
            self.s.start(n)
            return "done"

    def stray(self, n):
        self.s.relist()  # With an old list, stray_disk_misses_moves.py shows.
        return self.old(n, self.foreign)

    def move(self, n):
        self.s.kill(n)
        if self.rng.random() < 0.5 or n in self.bad:
            self.spoil(n)
        listed = self.s.env["RBFOUNDRY_REPLICAS"].split(",")
        self.s.hosts[n] = self.s.new_host()
        listed[n - 1] = f"{self.s.hosts[n]}:7421"
        self.s.start(n, options=("--replicas", ",".join(listed)))
        time.sleep(1)
        for attempt in range(12):
            if not (done := self.command("ledger", "move", n, listed[n - 1])).returncode:
                break
            if attempt:
                self.heal(0), self.start(0)
        else:
            self.wrong.append(f"a move fails: {done.stderr}")
        stale = sum(f"{self.s.hosts[i]}:" not in self.s.env["RBFOUNDRY_REPLICAS"] for i in FIVE)
        self.own[n] = listed[n - 1]
        if stale > 2 or self.rng.random() < 0.3:
            self.s.relist()
        return listed[n - 1], attempt

    def twin(self, n):
        """A paused machine is replaced by an empty one, and then wakes or reboots."""
        if n not in self.s.running or len(self.bad | {n}) > 2:
            return None
        self.pause(n)
        name, host, folder = f"twin{next(self.names)}", self.s.hosts[n], self.s.folders[n]
        args = self.s.running[n].args[1:]
        self.s.running[name], self.s.folders[n] = self.s.running.pop(n), self.fresh()
        self.bad.add(n), self.twins.append(name), self.move(n)
        self.s.signal(signal.SIGCONT, name)
        if self.rng.random() < 0.4:
            self.s.kill(name), self.s.spawn(name, host, *args)
        return folder.name

    def ballast(self, _):
        for _ in range(80):
            body = {"source": f"{BRACHA}#{'x' * 250_000}", "n": 4, "fault": "byzantine:1"}
            if self.s.call("PUT", path := f"checks/b{next(self.names)}", body, timeout=1)[0] != 200:
                return "stopped"
            self.s.call("POST", f"{path}/cancel", timeout=1)

    def full(self, n):
        if self.s.mounts:
            n = self.rng.choice((n, self.s.health()["leader"] or n))
            fill(self.s.mounts[n - 1], free := self.rng.choice((0, 1 << 20, 3 << 20, 15 << 20)))
            return n, free

    def syncs(self, n):
        fault = self.rng.choice(("100 0", "10 0", "3 0", "0 300", "0 1500"))
        for one in {n, *self.rng.sample(FIVE, self.rng.choice((0, 0, 2, 5)))}:
            (self.s.dir / f"{one}.syncs").write_text(fault)
        return fault

    def rot(self, n):
        """The replica is restarted after a while, so that damage which it has not met is not left over."""
        files = [f for f in self.s.folders[n].rglob("*") if f.is_file() and "set-aside" not in str(f)]
        if len(self.bad | {n}) > 2 or not files:
            return None
        self.bad.add(n)
        file, how = self.rng.choice(sorted(files)), self.rng.choice(("flip", "cut", "delete"))
        with contextlib.suppress(OSError), file.open("r+b") as opened:
            opened.seek(self.rng.randint(0, file.stat().st_size * 9 // 10))
            {"flip": lambda: opened.write(b"\xa5Z"), "cut": opened.truncate, "delete": file.unlink}[how]()
        time.sleep(4)
        if n in self.s.running and self.s.running[n].poll() is not None:
            self.wrong.append(f"{n} has exited: {self.s.log(n)[-600:]}")
        self.restart(n)
        return file.name, how

    def backup(self, _):
        before = list(self.saved)
        if self.s.current() and not self.command("ledger", "backup", folder := self.fresh()).returncode:
            self.backups.append((folder, before))
            return "done"

    def revoke(self, _):
        token = self.command("token", "bob").stdout.strip()
        if self.s.current() and not self.command("token", "--revoke", token).returncode:
            self.revoked.append(token)
            return "done"

    # Episodes

    def mixed(self):
        kinds = "kill restart restart start start pause cut cut heal coordinator wipe copy old stray move"
        more = ["full", "full", "ballast"] * 2 * bool(self.s.mounts) + DISK_FAULTS
        more += ["twin"] * 4 * ("--twins" in sys.argv)
        for _ in range(self.rng.randint(4, 12)):
            self.act(self.rng.choice([*kinds.split(), "ballast", "backup", "revoke", *more]))
            time.sleep(self.rng.choice((0, 0.1, 0.5, 1, 2)))

    def cold(self):
        for _ in range(self.rng.randint(0, 2) if "--twins" in sys.argv else 0):
            self.act("twin")
        self.s.kill(*self.rng.sample(FIVE, self.rng.randint(3, 5)))
        for _ in range(self.rng.randint(0, 2)):
            self.act(self.rng.choice(("wipe", "old", "stray")))
        marks = {n: len(self.s.log(n)) for n in FIVE}
        self.start(0)
        until(lambda: any("catching up" in self.s.log(n)[marks[n] :] for n in FIVE), 10, 0.002)
        for _ in range(self.rng.randint(1, 4)):
            self.act(self.rng.choice(("kill", "restart", "pause", "cut", "wipe", "old", *DISK_FAULTS)))
        time.sleep(self.rng.choice((0.5, 3)))

    def attest(self):
        kept = self.rng.sample(FIVE, self.rng.randint(3, 4))
        left = [n for n in FIVE if n not in kept]
        self.s.signal(signal.SIGSTOP, *left) if self.rng.random() < 0.5 else self.s.kill(*left)
        time.sleep(self.rng.choice((0, 2)))
        self.s.kill(*(restarted := self.rng.sample(kept, self.rng.randint(len(kept) - 2, len(kept)))))
        self.s.start(*restarted)
        time.sleep(2)
        done = self.command("ledger", "attest", "--current", ",".join(map(str, kept)))
        self.s.say("  attest", kept, restarted, done.returncode, done.stderr.strip())
        if not done.returncode:
            self.s.wait(len(kept))
            self.bad = set(left)
            self.rng.choice((self.mixed, self.cold))()

    def restore(self):
        self.is_loading = False
        self.generation += 1
        from_backup = self.backups and self.rng.random() < 0.5
        leader, before = self.s.health()["leader"], list(self.saved)
        self.s.kill(*(FIVE if self.rng.random() < 0.5 else list(self.s.running)))
        source, before = self.backups[-1] if from_backup else (self.s.folders[leader], before)
        self.s.run("ledger", "restore", source, "--data", data := self.fresh())
        self.s.say("  restored", source.name, "beside", list(self.s.running))
        self.foreign, self.copies, self.backups = self.s.folders, {}, []
        self.s.use(data), self.s.relist(), self.start(0)
        for _ in range(self.rng.randint(0, 2)):
            self.act("stray")
        self.s.start("c1", "c2", "w1", "learner")
        self.s.wait()
        earlier = self.s.token
        self.s.enrol()
        for via in (1, 2):
            if not until(lambda via=via: self.s.call("GET", "requests", via=via)[0] == 200, 30):
                self.s.say("  coordinator", via, "has not found the restored ledger")
                self.counts["left behind"] += 1
                self.restart(f"c{via}")
        self.revoked.append(earlier)
        self.saved, self.verified, self.is_loading = before, 0, True

    def sabotage(self):
        self.s.kill(*FIVE)
        copies = {n: shutil.copytree(self.s.folders[n], self.fresh()) for n in FIVE}
        self.start(0), self.s.wait(), time.sleep(3), self.s.kill(*FIVE)
        self.s.folders = copies

    def mend(self):
        for name, process in self.s.running.items():
            if process.poll() is not None:
                self.wrong.append(f"{name} has exited: {self.s.log(name)[-600:]}")
        self.heal(0), self.start(0)
        fillers = [disk / "filler" for disk in self.s.mounts if (disk / "filler").exists()]
        if 0 < len(fillers) < 3 and not until(lambda: self.s.current() >= 5 - len(fillers), 25):
            self.s.say("WAITS for room:", self.command("ledger", "status").stdout)
        for filler in fillers:
            filler.unlink()
        began = time.monotonic()
        if not until(lambda: self.s.current() == 5, 60):
            self.wrong.append(f"no recovery: {self.command('ledger', 'status').stdout}")
            return
        for via in (1, 2):
            self.s.ok("PUT", f"requests/m{next(self.names)}", IMPOSSIBLE, via=via)
        took = time.monotonic() - began
        for name in self.saved[self.verified :]:
            self.verified += 1
            if self.s.call("GET", f"requests/{name}")[0] == 404:
                self.wrong.append(f"{name} is lost")
            self.counts["read back"] += 1
        for n in FIVE:
            for aside in self.s.folders[n].glob("set-aside-*"):
                if n not in self.bad:
                    self.wrong.append(f"sound disk {n} was set aside: {(aside / 'reason.txt').read_text()}")
                shutil.rmtree(aside)
        self.bad.clear(), self.s.kill(*self.twins)
        self.s.say(f"mended in {took:.1f} s", "SLOW" * (took > 9))


def scenario(site):
    walk, start = Walk(site), site.start
    walk.own = {}

    def start_at_own_address(*names, options=()):
        """A moved replica has its new address in its own list, even while the others' lists are old."""
        for name in names:
            listed = site.env["RBFOUNDRY_REPLICAS"].split(",")
            if "--clocks" in sys.argv and name in FIVE:
                site.clocks[name] = walk.rng.choice((0, 30, -30, 86400, -86400))
            if name in walk.own:
                listed[name - 1] = walk.own[name]
            start(name, options=options or ("--replicas", ",".join(listed)))

    site.start = start_at_own_address
    site.exe = OLD if "--upgraded" in sys.argv else RBF
    site.format()
    for n in FIVE * ("--small-disks" in sys.argv):
        site.folders[n] = shutil.move(site.folders[n], site.small_disk(f"disk-{n}", 400) / "replica")
    if site.exe != RBF:
        site.start(*FIVE, "c1"), site.wait(), site.enrol(), site.ok("PUT", "requests/old", IMPOSSIBLE)
        site.kill(*site.running)
        site.exe = RBF
    site.start(*FIVE, "c1", "c2", "w1", "learner"), site.wait(), site.enrol()
    (site.dir / "w1").mkdir(exist_ok=True), (site.dir / "w1" / "drain").touch()
    site.say(site.dir)
    for via in (1, 2):
        threading.Thread(target=walk.load, args=(via,), daemon=True).start()
    while time.monotonic() < site.began + int(WORDS[1]) and not walk.wrong:
        site.say(kind := "sabotage" if "--sabotage" in sys.argv else walk.rng.choice(KINDS))
        walk.counts[kind] += 1
        time.sleep(3) if CONTROL else getattr(walk, kind)()
        walk.mend()
    if not walk.wrong:
        walk.verified = 0
        walk.mend()
    logs = {name: site.log(name) for name in site.hosts}
    walk.wrong += [f"a traceback at {name}" for name, log in logs.items() if "Traceback" in log]
    walk.counts["snapshots"] = sum(log.count("installed a snapshot") for log in logs.values())
    return walk.wrong, f"{walk.wrong[:5]} {dict(walk.counts)}"


main(scenario)
