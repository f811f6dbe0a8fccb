"""Records programs beside real members through faults and changes of the group, and judges the record.

README.md describes it.
"""

import argparse
import itertools
import json
import os
import random
import re
import resource
import shutil
import signal
import string
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

from testbed.recorders.controllers.judge import report
from testbed.recorders.controllers.programs import Run, is_answered
from testbed.recorders.controllers.starts_rig import CannotRun, Group, require, spawn, within

_CLOCK_ERRORS = 0, 0, -3600, 3600, -86400, -1_700_000_000
_ATTACKS = "flood", "reconnect", "fork", "equivocate", "streams", "epochs"  # with short payloads
_LARGE_BYTES = 1100, 5000, 20_000, 100_000, 1 << 20
_EXPIRIES = 0.5, 5, 7200
_DISTURBANCES = (
    "kill restart restart stop copy copy empty old image image pause cut cut stall mend epoch clock"
)
_LEAST_SHARE_MIB, _USUAL_SHARE_MIB = 4, 32
_PATIENCE_SECONDS, _LIARS_SECONDS = 45, 12


class Recorder:
    def __init__(self, group, options):
        self.group, self.options, self.random = group, options, random.Random(options.seed)
        faults = sum(map(int, re.findall(r"\d+", options.fault.partition(" or ")[0])))
        self.most = faults - len(group.liars)  # that may be dead or lose folders
        self.runs, self.running, self.folders, self.positions = [], {}, Counter(), {}
        self.lost, self.paused, self.images = set(), set(), {}  # an image has the epoch of its files
        self.returned = {}  # when each device that has come back had stopped
        self.faulty = set()  # the lost, and the names whose gone keys count until the closing
        self.loading, self.broken, self.forced, self.done = True, defaultdict(list), [], Counter()
        self.is_probing, self.burst_until = False, 0.0  # with --quiet, the only times at which it sends
        self.calm_since = 0.0  # when all were last seen up, with every earlier epoch closed

    def note(self, kind, *words):
        self.done[kind] += 1
        print(f"{time.monotonic():.1f}", kind, *words, flush=True)

    def load(self):
        choices = random.Random(0)
        for number in itertools.takewhile(lambda _: self.loading, itertools.count()):
            runs = [run for run in list(self.running.values()) if run.name not in self.paused]
            is_busy = self.is_probing or not self.options.quiet
            if runs and (is_busy or time.monotonic() < self.burst_until):
                run, urgent = choices.choice(runs), choices.random() < 0.4
                text = f"{run.name} {urgent:d} {number} "
                if not urgent and choices.random() < self.options.large:
                    text = (text + choices.randbytes(1 << 19).hex())[: choices.choice(_LARGE_BYTES)]
                expiry = {"expires_in": _EXPIRIES[number % 3]} if number % 10 == 0 else {}
                run.writers[urgent].send(text, confirm=is_busy, **expiry)
            time.sleep(1 / self.options.rate)

    # Devices.

    def start(self, name):
        if name not in self.running:
            clock = self.random.choice(_CLOCK_ERRORS)
            self.note("start", name, clock)
            self.group.start(name, clock)
            run = Run(self.group, name, self.folders[name], name not in self.lost, self.positions.get(name))
            self.running[name] = run
            self.runs.append(run)

    def kill(self, name, how=signal.SIGKILL, code=None):
        if run := self.running.pop(name, None):
            how = signal.SIGKILL if name in self.paused else how
            expected = code or (0 if how == signal.SIGTERM else -how)
            if (ended := self.group.kill(name, how)) != expected:
                self.broken["a wrong exit code"].append((name, ended, self.group.log(name)[-600:]))
            self.paused.discard(name)
            run.end()
            self.positions[name] = run.position

    def copy(self, name):
        """Half are snapshots, after which the same process runs on."""
        if is_snapshot := name in self.running and name not in self.paused and self.random.random() < 0.5:
            self.note("snapshot", name)
            (process := self.group.processes[name]).send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
        else:
            self.kill(name)
        copy = self.group.folder / f"{name}.copy"
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(self.group.folder / name, copy / "data")
        for suffix in "json", "bundle":
            shutil.copy(self.group.folder / f"{name}.{suffix}", copy)
        self.images[name] = self.group.given[name]
        if is_snapshot:
            process.send_signal(signal.SIGCONT)

    def lose(self, name, kind):
        """An `image` is written into the same files, so that the member cannot see that it is old."""
        self.kill(name)
        self.lost.add(name), self.faulty.add(name)
        self.folders[name] += 1
        folder, copy = self.group.folder / name, self.group.folder / f"{name}.copy"
        kind = kind if name in self.images else "empty"
        self.note(f"lose:{kind}", name)
        if kind == "image":
            (folder / "history.db-wal").unlink(missing_ok=True)
            for file in copy.glob("data/history.db*"):
                shutil.copyfile(file, folder / file.name)
        else:
            shutil.rmtree(folder)
            if kind == "old":
                shutil.copytree(copy / "data", folder)
        if kind != "empty" and self.random.random() < 0.5:
            self.note("old files", name)
            self.group.given[name] = self.images[name]
            for file in copy.glob(f"{name}.*"):
                shutil.copy(file, self.group.folder)

    def disturb(self):
        group, self.burst_until = self.group, time.monotonic() + 0.5
        name = self.random.choice([*group.honest, *sorted(self.lost & {*group.honest}) * 2])
        kind = self.random.choice(_DISTURBANCES.split())
        others = self.random.sample(group.members, self.random.randint(1, len(group.members)))
        if kind in ("empty", "old", "image"):
            if len(self.faulty | {name}) <= self.most and name in group.used:
                self.lose(name, kind)
        elif kind != "epoch" or self.may_change:
            self.note(kind, name, *others * (kind in ("cut", "stall")))
        if kind in ("kill", "restart", "stop"):
            self.kill(name, signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        elif kind == "copy":
            self.start(name)
            self.copy(name)
        elif kind == "pause" and name in self.running:
            self.paused.add(name)
            group.processes[name].send_signal(signal.SIGSTOP)
        elif kind in ("cut", "stall"):
            getattr(group, kind)(name, others)
        elif kind == "clock":
            group.set_clock(name, self.random.choice(_CLOCK_ERRORS))
        elif kind == "mend":
            group.mend()
        elif kind == "epoch" and self.may_change:
            self.may_change = False
            group.certify()
            group.give_files([name])
        if kind != "kill":
            self.start(name)
        time.sleep(self.random.choice([0, 0.2, 1, 3]))

    def storm(self, may_change=False):
        self.may_change = may_change
        for _ in range(self.random.randint(3, 9)):
            self.disturb()
        self.heal()

    # What must come about.

    def heal(self):
        group = self.group
        self.note("heal")
        group.mend()
        while self.paused:
            group.processes[self.paused.pop()].send_signal(signal.SIGCONT)
        for name in group.honest:
            self.start(name)
        group.give_files()
        began = time.monotonic()
        require("all being up", self.are_up)
        self.demand("no closing in the files", self.has_closed)
        self.demand("a lasting warning", lambda: not any(map(self.warnings, group.honest)))
        self.lost.clear(), self.faulty.clear()
        since = time.monotonic()
        self.demand_broadcasts(group.honest, "confirmed", ["delivery"])
        self.calm_since = since
        self.note("calm", f"after {since - began:.1f} s")

    def waits_for_liars(self, words):
        """Whether some member has a warning with the words, which has named only liars for a while."""
        warnings = (text for name in self.group.honest for text in self.warnings(name) if words in text)
        names = {name for text in warnings for name in text.rpartition(": ")[2].split(", ")}
        has_lasted = time.monotonic() > self.group.signed_at + _LIARS_SECONDS
        return has_lasted and names and names <= self.group.liars.keys()

    def are_up(self):
        """Liars may leave slots open, which a new certificate ends. They may also hold up its closing."""
        group = self.group
        if all(map(group.is_up, group.honest)):
            return True
        if group.liars and self.has_closed() and self.waits_for_liars("until slots from before its start"):
            self.note("a new certificate for open slots")
            group.certify()
            group.give_files()
        return False

    def has_closed(self):
        """Once health names only liars, their devices are replaced."""
        group = self.group
        if group.epoch == 1 or (self.forced and self.forced[-1]["epoch"] == group.epoch):
            return True
        if group.liars and self.waits_for_liars("`--gone`"):
            self.demand_broadcasts(group.honest, "confirmed")
            self.renew_liars(sorted(group.liars), gone="".join(group.processes.keys() - {*group.members}))
        return all(group.closing_in(name) == group.epoch for name in group.honest)

    def renew_liars(self, names, gone=""):
        group = self.group
        self.note("new keys for liars", names, gone)
        group.certify(*(f"--new-key={name}" for name in names), gone=gone)
        for name in names:
            self.stop_liar(name)
            shutil.rmtree(group.folder / name)
        group.give_files()
        for name in names:
            group.start(name)

    def stop_liar(self, name):
        if (code := self.group.kill(name)) != -signal.SIGKILL:
            self.broken["a liar has stopped"].append((name, code, self.group.log(name)[-600:]))

    def warnings(self, name):
        warnings = self.group.health(name)["warnings"]
        may_miss = self.options.prunes or self.group.liars
        return [text for text in warnings if not (may_miss and "were missed" in text)]

    def demand(self, failure, holds):
        if not within(_PATIENCE_SECONDS, holds):
            health = {name: self.group.health(name) for name in self.running}
            self.note("FAILED", failure, *map(_summary, health.values()))
            self.broken[failure].append(time.monotonic())

    def demand_broadcasts(self, names, answer, kinds=("delivery", "replayed"), lanes=(False, True)):
        """From each of them in each lane, a new broadcast gets the answer and reaches them all."""
        since, runs = time.monotonic(), [self.running[name] for name in names]

        def has_reached_all():
            readers = [reader.events for run in runs for reader in run.readers.values()]
            recent = (itertools.takewhile(lambda x: x["at"] > since, reversed(x)) for x in readers)
            common = set.intersection(*({x["text"] for x in log if x["event"] in kinds} for log in recent))
            return all(
                any(x["sent"] > since and answer in x and x["text"] in common for x in writer.lines())
                for run in runs
                for writer in (run.writers[urgent] for urgent in lanes)
            )

        self.is_probing = True
        self.demand(f"nothing is {answer} and reaches {len(names)} members", has_reached_all)
        self.is_probing = False

    # The larger steps.

    def install(self, members):
        """Without as many members as may fail. Two must run, since one alone may be a replaced device."""
        group = self.group
        group.certify(*[f"--share={_LEAST_SHARE_MIB}"] * self.options.prunes, add=members)
        group.give_files()
        for name in group.liars:
            group.start(name)
        count = min(max(2, len(group.honest) - self.most), len(group.honest))
        for name in (first := self.random.sample(group.honest, count)):
            self.start(name)
        if "byzantine" in group.fault and not group.gives_first_start:  # Only a strong set shows a new name.
            self.demand_broadcasts(first, "accepted", lanes=[True])
            lacking = (len(members) + self.most + len(group.liars)) // 2 + 1 - count
            for name in [name for name in group.honest if name not in first][: max(lacking, 0)]:
                self.start(name)
                first.append(name)
        self.demand_broadcasts(first, "accepted")
        self.heal()

    def outage(self):
        """The others must go on delivering after restarts on their own folders, and confirm once attested."""
        names = self.random.sample(self.group.honest, len(self.group.honest))
        crashed, left = names[: self.most], names[self.most :]
        restarted = left[: self.random.randint(1, len(left))]
        self.note("crash", crashed, "and restart", restarted)
        for name in crashed + restarted:
            self.kill(name)
        for name in left:
            self.start(name)
        self.demand_broadcasts(left, "accepted")
        if len(left) > self.most:
            for name in left:
                self.group.health(name, "attest")
            self.demand_broadcasts(left, "confirmed")

    def go_back(self):
        """A member goes back to its folder of an epoch that has closed."""
        self.copy(name := self.random.choice(self.group.honest))
        self.start(name)
        self.group.certify()
        self.heal()
        if self.most:
            self.lose(name, self.random.choice(["empty", "old", "image"]))
            self.start(name)
            self.storm()

    def newcomers(self, count):
        return "".join([name for name in string.ascii_lowercase if name not in self.group.used][:count])

    def replace(self):
        """The removal comes amid faults, while some or all of those that stay lack its latest broadcasts."""
        group = self.group
        removed, *others = self.random.sample(group.honest, len(group.honest))
        group.certify(add=self.newcomers(1))
        group.give_files()
        self.heal()
        for name in (absent := self.random.choice([others[: self.most], [removed]])):
            group.cut(name, group.members)
        for number in range(6):  # so that handing over takes a while
            self.running[removed].writers[0].send(f"{removed} owes {group.epoch} {number}".ljust(1 << 20))
        time.sleep(1)
        self.note("remove", removed, "without", absent)
        group.certify(remove=removed)
        group.give_files()
        leaving = self.running.pop(removed)  # It may stop at any time, so it is not asked for its health.
        for writer in leaving.writers * 20:
            writer.send(f"{removed} last {self.random.random()}")
        self.storm()
        self.demand("a removed member does not stop", lambda: group.processes[removed].poll() is not None)
        self.running[removed] = leaving
        self.kill(removed, code=3)
        if not group.liars:  # Otherwise it may have been written off.
            lines = (line for line in leaving.lines() if "accepted" in line)
            self.broken["a removed member gave no verdict"] += [x for x in lines if not is_answered(x)]

    def write_off(self):
        """A dead member is replaced, at once or after an attempt to remove it in the ordinary way."""
        group = self.group
        dead, *others = self.random.sample(group.honest, len(group.honest))
        group.cut(dead, self.random.sample(others, self.random.randint(0, len(others))))
        time.sleep(1)
        self.kill(dead)
        self.folders[dead] += 1
        self.faulty.add(dead)
        self.note("gone", dead)
        new = self.newcomers(1)
        if self.random.random() < 0.5:
            group.certify(add=new, remove=dead)
            group.give_files()
            self.start(new)
            self.demand_broadcasts(group.honest, "accepted")
        group.certify(add="" if new in group.members else new, gone=dead)
        group.give_files()
        self.start(new)
        self.storm()

    def rejoin(self):
        """A device that has left comes back under its name, with a new key and its old folder."""
        group = self.group
        if not group.used - {*group.members}:
            self.write_off()
            self.heal()
        back = self.random.choice(sorted(group.used - {*group.members}))
        leaving = self.random.choice(group.honest)
        self.note("back", back, "for", leaving)
        self.images.pop(back, None)
        self.returned[back] = max(run.ended for run in self.runs if run.name == back)
        self.kill(leaving)
        self.folders[leaving] += 1
        self.lost.add(back), self.faulty.add(leaving)
        group.certify(add=back, gone=leaving)
        group.give_files()
        self.start(back)
        self.storm()

    def renew(self):
        """A new key goes on with the old folder, or has none. Without faults to spare, it is a liar's."""
        group = self.group
        name = self.random.choice(group.honest if self.most else sorted(group.liars))
        if name in group.liars:
            self.renew_liars([name])
        else:
            self.note("new key", name)
            group.cut(name, self.random.choice([[], group.members]))  # so that it alone holds some
            time.sleep(1)
            group.certify(f"--new-key={name}")
            self.kill(name)
            self.images.pop(name, None)
            self.faulty.add(name)
            if self.random.random() < 0.5:
                self.lose(name, "empty")
            group.give_files()
            self.start(name)
        self.storm()

    def force(self):
        """Up to one more member than the model allows is lost for good."""
        group = self.group
        if group.is_byzantine_pair and group.has_replaced_a_key:
            return self.force_in_vain()
        most = min(self.most + 1, len(group.honest) - 1)
        count = 0 if group.has_fixed_names else self.random.randint(0, most)
        dead = "".join(self.random.sample(group.honest, count))
        self.note("gone by force", dead)
        group.cut(self.random.choice(group.honest), self.random.choice([[], group.members]))
        time.sleep(1)
        for name in dead:
            self.kill(name)
            self.folders[name] += 1
            self.faulty.add(name)
        closing = {"calm": self.calm_since, "exceeds_model": count > self.most}
        group.certify("--close", add=self.newcomers(count), gone=dead)
        self.forced.append(closing | {"epoch": group.epoch, "ended": float("inf")})
        group.give_files()
        self.storm()
        self.forced[-1]["ended"] = self.calm_since
        return None

    def force_in_vain(self):
        """A member could then not tell what it has missed from what the replaced key signs later."""
        try:
            self.group.certify("--close")
        except CannotRun as error:
            if "Leave out --close" not in str(error):
                raise
        else:
            self.broken["a Byzantine pair that has replaced a key was closed by force"].append(
                self.group.epoch
            )

    def record(self):
        """Each larger step comes at least once."""
        steps = [self.outage, self.go_back, self.renew, self.force]
        if not self.group.has_fixed_names:  # A protocol that is given may serve only one size.
            steps += [self.replace] * (not self.options.protocol) + [self.write_off, self.rejoin] * (
                self.most > 0
            )
        steps = [step for step in steps if step.__name__ in (self.options.step or [step.__name__])]
        deadline = time.monotonic() + self.options.seconds
        for done, step in enumerate(itertools.cycle(self.random.sample(steps, len(steps)))):
            is_over = done >= len(steps) and time.monotonic() > deadline
            if is_over or any(self.broken.values()) or len(self.newcomers(self.most + 1)) <= self.most:
                return
            self.storm(may_change=True)
            self.note(step.__name__)
            step()
            self.heal()

    def finish(self):
        """Returns the record, with each member's whole log."""
        self.loading, group = False, self.group
        group.mend()
        for name in self.paused:
            group.processes[name].send_signal(signal.SIGCONT)
        self.running = {x: run for x, run in self.running.items() if group.processes[x].poll() is None}
        runs = self.running.values()
        within(_PATIENCE_SECONDS, lambda: all(is_answered(x) for run in runs for x in run.lines()))
        for name in group.liars.keys() & group.processes:
            self.stop_liar(name)
        logs = {name: group.client(name).ask("follow", after=0) for name in self.running}
        readers, sizes = [*logs.values(), *(x for run in runs for x in run.readers.values())], None
        while sizes != (sizes := [len(reader.events) for reader in readers]):
            time.sleep(8)
        for name in group.used - group.liars.keys():
            lines = group.log(name).splitlines()
            self.broken["a traceback"] += [(name, line) for line in lines if "Traceback" in line]
        return {
            "runs": [run.record() for run in self.runs],
            "logs": {name: list(reader.events) for name, reader in logs.items()},
            "folders": {name: self.folders[name] for name in group.used},
            "liars": sorted(group.liars),
            "forced": self.forced,
            "returned": self.returned,
            "clocks": group.clocks,
            "prunes": self.options.prunes,
            "share": (_LEAST_SHARE_MIB if self.options.prunes else _USUAL_SHARE_MIB) << 20,
            "broken": {kind: cases for kind, cases in self.broken.items() if cases},
        }


def _summary(health):
    states = {name: state for name, state in health["members"].items() if state != "up"}
    return f"\n  {health['member']} in epoch {health['epoch']}: {states} {health['warnings']}"


def _options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", default="crash:3", help="of 'A or B', the faults follow A")
    for option, default in ("--n", 7), ("--seed", 1), ("--seconds", 120), ("--rate", 30), ("--liars", 0):
        parser.add_argument(option, type=int, default=default)
    parser.add_argument("--large", type=float, default=0.02, help="the share of settings that are large")
    parser.add_argument("--prunes", action="store_true", help="members keep as little history as they may")
    parser.add_argument("--quiet", action="store_true", help="members must recover with no load to wake them")
    parser.add_argument("--attack", action="append", help="of the liars, in place of the usual ones")
    parser.add_argument("--step", action="append", help="take only these larger steps")
    parser.add_argument("--protocol", type=os.path.abspath, help="a .rbp file, or a network's saved plans")
    parser.add_argument("--network", type=os.path.abspath, help="its nodes must be a, b, c and so on")
    parser.add_argument("--keep", action="store_true", help="keep the record even if every promise held")
    return parser.parse_args()


def main():
    options = _options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    group = Group(Path(tempfile.mkdtemp(prefix="starts-")), options.fault, options.network, options.protocol)
    members, choices = string.ascii_lowercase[: options.n], random.Random(f"liars {options.seed}")
    for name in choices.sample(members, options.liars):
        attacks = options.attack or choices.sample(_ATTACKS, len(_ATTACKS))
        group.liars[name] = [f"--seed={options.seed}", *(f"--attack={attack}" for attack in attacks)]
    group.gives_first_start = options.seed % 2 == 1
    group.options = ["--history=1"] * options.prunes
    recorder = Recorder(group, options)
    print("The record is in", group.folder)
    try:
        spawn(recorder.load)
        try:
            recorder.install(members)
            recorder.record()
        except CannotRun as error:
            alive = [
                x for x in recorder.running.keys() - recorder.paused if group.processes[x].poll() is None
            ]
            recorder.note("FAILED", error, *(_summary(group.health(name)) for name in alive))
            recorder.broken[str(error)].append(time.monotonic())
        record = recorder.finish()
    finally:
        for name in list(group.processes):
            group.kill(name)
    (group.folder / "record.json").write_text(json.dumps(record))
    print(dict(recorder.done))
    if (has_held := report(record)) and not options.keep:
        shutil.rmtree(group.folder)
    return not has_held


if __name__ == "__main__":
    sys.exit(main())
