"""Records clients of real members through starts on sound, old and empty folders, and judges the record.

README.md describes it.
"""

import argparse
import itertools
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from testbed.recorders.controllers.starts_rig import CannotRun, Group, spawn, within

_BROADCASTS = "delivery", "replayed"
_CLOCK_ERRORS = 0, 0, -3600, 3600, -86400, -1_700_000_000
_ATTACKS = (
    "flood",
    "reconnect",
    "fork",
    "equivocate",
    "rounds",
    "epochs",
    "forge",
)  # those with short payloads


class Run:
    """One process of a member, with a reader and a writer for each lane."""

    def __init__(self, group, name, folder, is_sound):
        self.name, self.folder, self.is_sound, self.ended = name, folder, is_sound, None
        self.reader = group.client(name).ask("follow")
        self.writers = [(group.client(name), []) for _ in range(2)]

    def send(self, urgent, number):
        client, sent = self.writers[urgent]
        sent.append({"text": f"{self.name} {urgent:d} {number}", "sent": time.monotonic()})
        with suppress(OSError):
            client.ask("send", text=sent[-1]["text"], urgent=urgent, confirm=True)

    def lines(self):
        for client, sent in self.writers:
            by_id = {}
            for event in list(client.events):
                line = sent[event["line"] - 1] if "line" in event else by_id[event["id"]]
                line[event["event"]] = event
                by_id[event.get("id")] = line
            yield from sent


class Recorder:
    def __init__(self, group, fault, seed):
        self.group, self.fault, self.random = group, fault, random.Random(seed)
        self.most = int(fault.partition(":")[2]) - len(group.liars)  # that may be dead or lose folders
        self.runs, self.running, self.folders, self.lost, self.paused = [], {}, Counter(), set(), set()
        self.loading, self.broken, self.images = True, defaultdict(list), set()

    def note(self, *words):
        print(f"{time.monotonic():.1f}", *words, flush=True)

    def load(self, rate):
        choices = random.Random(0)
        for number in itertools.takewhile(lambda _: self.loading, itertools.count()):
            if runs := [run for run in list(self.running.values()) if run.name not in self.paused]:
                choices.choice(runs).send(choices.random() < 0.4, number)
            time.sleep(1 / rate)

    def attach(self, name):
        self.running[name] = run = Run(self.group, name, self.folders[name], name not in self.lost)
        self.runs.append(run)

    def start(self, name):
        if name not in self.running:
            clock = self.random.choice(_CLOCK_ERRORS)
            self.note("start", name, clock)
            self.group.start(name, clock)
            self.attach(name)

    def kill(self, name):
        if run := self.running.pop(name, None):
            self.group.kill(name)
            self.paused.discard(name)
            run.ended = time.monotonic()

    def lose(self, name, kind):
        """An `image` is written into the same files, so that the member cannot see that it is old."""
        self.kill(name)
        self.lost.add(name)
        self.folders[name] += 1
        folder, copy = self.group.folder / name, self.group.folder / f"{name}.copy"
        if kind == "image" and name in self.images:
            (folder / "history.db-wal").unlink(missing_ok=True)
            for file in copy.glob("history.db*"):
                shutil.copyfile(file, folder / file.name)
            return
        shutil.rmtree(folder)
        if kind == "old" and name in self.images:
            shutil.copytree(copy, folder)
        self.images.discard(name)

    def copy(self, name):
        self.kill(name)
        shutil.rmtree(self.group.folder / f"{name}.copy", ignore_errors=True)
        shutil.copytree(self.group.folder / name, self.group.folder / f"{name}.copy")
        self.images.add(name)

    def heal(self):
        self.note("heal")
        self.group.mend()
        while self.paused:
            self.group.processes[self.paused.pop()].send_signal(signal.SIGCONT)
        for name in self.group.honest:
            self.start(name)
        self.group.all_up()
        self.lost.clear()

    def install(self, members):
        """Without as many members as may fail. Two must run, since one alone may be a replaced device."""
        group = self.group
        group.certify(members, self.fault)
        group.give_files()
        for name in group.liars:
            group.start(name)
        self.demand_deliveries(self.random.sample(group.honest, max(2, len(group.honest) - self.most)))
        self.heal()

    def crash_most(self):
        """The others must go on delivering, also after restarts on their own folders."""
        names = self.random.sample(self.group.honest, len(self.group.honest))
        crashed, left = names[: self.most], names[self.most :]
        self.note("crash", crashed)
        for name in crashed + left[: self.random.randint(1, len(left))]:
            self.kill(name)
        self.demand_deliveries(left)

    def demand_deliveries(self, left):
        for name in left:
            self.start(name)
        since = time.monotonic()

        def delivers():
            runs = [self.running[name] for name in left]
            common = set.intersection(*({each.get("text") for each in run.reader.events} for run in runs))
            lanes = (sent for run in runs for _, sent in run.writers)
            return all(any(one["sent"] > since and one["text"] in common for one in sent) for sent in lanes)

        if not within(45, delivers):
            health = {name: self.group.health(name)["warnings"] for name in left}
            self.broken["no delivery with the allowed crashes"].append((since, left, health))

    def disturb(self):
        group, name = self.group, self.random.choice([*self.group.honest, *sorted(self.lost) * 2])
        kinds = "kill restart restart copy copy empty old image image pause cut cut mend epoch clock clock"
        self.note(kind := self.random.choice(kinds.split()), name)
        if kind in ("kill", "restart"):
            self.kill(name)
        elif kind == "copy":
            self.copy(name)
        elif kind in ("empty", "old", "image") and len(self.lost | {name}) <= self.most:
            self.lose(name, kind)
        elif kind == "pause" and name in self.running:
            self.paused.add(name)
            group.processes[name].send_signal(signal.SIGSTOP)
        elif kind == "cut":
            group.cut(name, self.random.sample(group.members, self.random.randint(1, len(group.members))))
        elif kind == "clock":
            group.set_clock(name, self.random.choice(_CLOCK_ERRORS))
        elif kind == "mend":
            group.mend()
        elif kind == "epoch" and self.may_change:
            self.may_change = False
            group.certify()
            group.give_files()
        if kind != "kill":
            self.start(name)
        time.sleep(self.random.choice([0, 0.2, 1, 3]))

    def record(self, seconds):
        """Each of the three larger steps comes at least once."""
        deadline, steps = time.monotonic() + seconds, (self.crash_most, self.close, self.replace)
        while time.monotonic() < deadline:
            for step in self.random.sample(steps, len(steps)):
                self.storm(may_change=True)
                self.note(step.__name__)
                step()
                self.heal()

    def storm(self, may_change):
        self.may_change = may_change
        for _ in range(self.random.randint(3, 9)):
            self.disturb()
        self.heal()

    def close(self):
        """Then a member goes back to its folder of the epoch that has just been closed."""
        self.copy(name := self.random.choice(self.group.honest))
        self.start(name)
        self.group.change()
        self.group.change(close=True)
        if self.most:
            self.note(kind := self.random.choice(["empty", "old", "image"]), name)
            self.lose(name, kind)

    def replace(self):
        """The removal comes amid faults, and while some of those that stay lack the latest broadcasts."""
        group = self.group
        gone, *others = self.random.sample(group.honest, len(group.honest))
        group.change(group.members + (new := chr(ord(max(group.used)) + 1)), self.fault)
        self.attach(new)
        for name in others[: self.most]:
            group.cut(name, group.members)
        time.sleep(1)
        self.note("remove", gone, "without", others[: self.most])
        group.certify(group.members.replace(gone, ""), self.fault)
        group.give_files()
        self.storm(may_change=False)
        if not within(45, lambda: group.processes[gone].poll() == 3):
            self.broken["a removed member does not stop"].append(gone)
        self.kill(gone)
        self.folders[gone] += 1

    def judge(self):
        self.loading, broken = False, self.broken

        def unanswered():
            lines = (line for run in self.running.values() for line in run.lines())
            return [line for line in lines if not line.keys() & {"confirmed", "unconfirmed", "refused"}]

        within(45, lambda: not unanswered())
        broken["no verdict"] += unanswered()
        self.group.kill(self.group.liars)
        readers = {name: self.group.client(name).ask("follow", after=0) for name in self.running}
        time.sleep(45 if self.group.liars else 8)  # a liar's last broadcast may need a round
        liars = self.group.liars
        self.judge_lies({name: list(reader.events) for name, reader in readers.items()})
        logs = {
            name: [x for x in reader.events if x["event"] in _BROADCASTS and x["origin"] not in liars]
            for name, reader in readers.items()
        }
        texts = [{each["text"] for each in log} for log in logs.values()]
        everywhere, versions = set.intersection(*texts), {}
        broken["the sets differ"] += sorted(set.union(*texts) - everywhere)
        for name, log in logs.items():
            missed = (each for each in readers[name].events if each["event"] == "missed")
            broken["missed"] += [(name, each) for each in missed if each["origin"] not in liars]
            broken["twice in a log"] += _repeats((name, each["text"]) for each in log)
            health = self.group.health(name)
            broken["not up"] += [(name, x) for x in self.group.honest if health["members"][x] != "up"]
            if not readers[name].count("missed"):
                broken["a lasting warning"] += [(name, text) for text in health["warnings"]]
        seen = [
            (run, each)
            for run in self.runs
            for each in run.reader.events
            if "version" in each and each["origin"] not in liars
        ]
        for _, each in seen:
            if versions.setdefault(each["text"], each["version"]) != each["version"]:
                broken["two versions"].append(each)
        lines = [line | {"run": run} for run in self.runs for line in run.lines()]
        self.judge_repeats(seen, {line["text"]: line for line in lines})
        broken["never sent"] += versions.keys() - {line["text"] for line in lines}
        self.judge_lines(sorted(lines, key=lambda line: line["sent"]), everywhere, versions)
        confirmed = {line["text"] for line in lines if "confirmed" in line}
        for name, log in logs.items():
            last = {}
            for lane, number in (each["text"].rsplit(" ", 1) for each in log if each["text"] in confirmed):
                if last.get(lane, -1) > int(number):
                    broken["out of order"].append((name, lane, last[lane], number))
                last[lane] = int(number)
        self.note(dict(Counter(key for line in lines for key in line.keys() - {"run", "text"})))

    def judge_lies(self, events):
        """Members may differ in a liar's broadcasts only where one reports `missed`."""
        lies = {name: [x for x in log if x.get("origin") in self.group.liars] for name, log in events.items()}
        facts = {
            name: {(x["origin"], x["id"], x.get("text"), x["version"]) for x in log if "version" in x}
            for name, log in lies.items()
        }
        every = set.union(*facts.values())
        self.broken["a liar's id names two broadcasts"] += _repeats(fact[1] for fact in every)
        for name, log in lies.items():
            missed = {each["origin"] for each in log if each["event"] == "missed"}
            lacking = [(name, fact) for fact in every - facts[name] if fact[0] not in missed]
            self.broken["a liar has split the sets"] += lacking
            self.broken["twice in a log"] += _repeats((name, x["id"]) for x in log if "version" in x)
        self.broken["a liar was idle"] += self.group.liars.keys() - {fact[0] for fact in every}
        self.note(len(every), "broadcasts of liars")

    def judge_repeats(self, seen, lines):
        """A second `delivery` takes lost folders at both ends, and a line that was not confirmed before."""
        first = {}
        for run, each in seen:
            if each["event"] == "delivery" and (line := lines.get(each["text"])):
                if before := first.get((run.name, each["text"])):
                    both_lost = (
                        before.folder != run.folder and line["run"].folder != self.folders[each["origin"]]
                    )
                    if not both_lost or ("confirmed" in line and line["confirmed"]["at"] < before.ended):
                        self.broken["a delivery twice"].append((run.name, each["text"]))
                first[run.name, each["text"]] = run

    def judge_lines(self, lines, everywhere, versions):
        broken, moments, highest = self.broken, [], defaultdict(tuple)
        for line in lines:
            run, text = line["run"], line["text"]
            is_kept = "confirmed" in line or ("accepted" in line and run.folder == self.folders[run.name])
            if is_kept and text not in everywhere:
                broken["confirmed and lost" if "confirmed" in line else "accepted and lost"].append(line)
            if run.is_sound and run.name in self.running and line.keys() & {"unconfirmed", "refused"}:
                broken["given up on a sound folder"].append(line)
            if text in versions:
                read = line["accepted"]["at"] if "accepted" in line else run.ended or time.monotonic()
                moments += [(line["sent"], False, line), (read, True, line)]
        for _, is_read, line in sorted(moments, key=lambda moment: moment[0]):
            run, entry = line["run"], (versions[line["text"]], line["text"])
            if is_read:
                highest[run.name] = max(highest[run.name], entry)
            elif entry < highest[run.name] and ("confirmed" in line or run.is_sound):
                broken["an earlier one outranks it"].append((highest[run.name], entry, line))


def _repeats(items):
    return [item for item, count in Counter(items).items() if count > 1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", default="crash:3")
    for option, default in ("--n", 7), ("--seed", 1), ("--seconds", 120), ("--rate", 30), ("--liars", 0):
        parser.add_argument(option, type=int, default=default)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    group = Group(Path(tempfile.mkdtemp(prefix="starts-")))
    members, choices = "abcdefghijklmnop"[: options.n], random.Random(f"liars {options.seed}")
    for name in choices.sample(members, options.liars):
        attacks = choices.sample(_ATTACKS, len(_ATTACKS))
        group.liars[name] = [f"--seed={options.seed}", *(f"--attack={attack}" for attack in attacks)]
    group.gives_first_start = options.seed % 2 == 1
    recorder = Recorder(group, options.fault, options.seed)
    try:
        spawn(recorder.load, options.rate)
        try:
            recorder.install(members)
            recorder.record(options.seconds)
        except CannotRun as error:
            recorder.broken[str(error)] += [group.health(name) for name in recorder.running]
        recorder.judge()
    finally:
        group.kill(list(group.processes))
    broken = {kind: cases for kind, cases in recorder.broken.items() if cases}
    for kind, cases in broken.items():
        print(f"BROKEN: {kind}, {len(cases)} times: {cases[:3]}")
    if not broken:
        shutil.rmtree(group.folder)
        return 0
    record = [(run.name, run.folder, list(run.lines()), run.reader.events) for run in recorder.runs]
    (group.folder / "record.json").write_text(json.dumps(record))
    print("The record is in", group.folder)
    return 1


if __name__ == "__main__":
    sys.exit(main())
