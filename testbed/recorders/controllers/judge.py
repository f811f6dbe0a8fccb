"""Checks a record of starts.py against the controller's promises. It imports nothing from the product.

python -m testbed.recorders.controllers.judge FOLDER/record.json
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from testbed.recorders.controllers.programs import READERS, VERDICTS, is_answered

_LINE_BYTES, _LEAST_WEIGHT = 40, 512  # how a broadcast counts toward a share, at most
_CLOCK_LAG, _CLOCK_SLACK = 2.0, 0.05  # A running member reads the setting of its clock each second.
_COUNTER_DIGITS = 16  # at the end of a version, after its stream


def _is_alarm(line):
    return line["urgent"] and not line.get("expires_in")


class Judge:
    """`broken` has the cases of each broken promise, and `counts` what happened within the promises."""

    def __init__(self, record):
        self.record, self.broken, self.counts = record, defaultdict(list), Counter()
        self.runs, self.liars = record["runs"], record["liars"]
        self.logs = {name: _broadcasts(log) for name, log in record["logs"].items()}
        self.lines = {
            line["text"]: line | {key: run[key] for key in ("name", "folder", "is_sound", "ended")}
            for run in self.runs
            for line in run["lines"]
        }
        self.versions = {}
        checks = self.identities, self.sets, self.verdicts, self.order, self.readers, self.expiries, self.lies
        for check in checks:
            check()
        self.broken = {kind: cases for kind, cases in self.broken.items() if cases}

    def is_kept(self, run):
        return run["folder"] == self.record["folders"][run["name"]]

    def is_forced_out(self, line):
        """Whether a forced closing may have cut it off. Only too many faults take a confirmed one."""
        closings = (x for x in self.record["forced"] if x["calm"] < line["sent"] and self.precedes(line, x))
        return any("confirmed" not in line or closing["exceeds_model"] for closing in closings)

    def precedes(self, line, closing):
        """Whether it may be of an epoch that was closed by force. A version begins with its epoch."""
        version = self.versions.get(line["text"])
        return int(version[1:9], 16) < closing["epoch"] if version else line["sent"] < closing["ended"]

    def identities(self):
        seen = [x for run in self.runs for kind in READERS for x in _broadcasts(run[kind])]
        facts = {(x["origin"], x["id"], x["text"], x["version"]) for x in sum(self.logs.values(), seen)}
        self.broken["an id names two broadcasts"] += _repeats(id for _, id, _, _ in facts)
        self.broken["a version names two broadcasts"] += _repeats(
            (origin, version) for origin, _, _, version in facts if origin not in self.liars
        )
        for origin, id, text, version in facts:
            line = self.lines.get(text)
            if origin in self.liars:
                continue
            if not line or line["name"] != origin or line.get("accepted", {"id": id})["id"] != id:
                self.broken["never sent"].append((origin, id, text))
            elif self.versions.setdefault(text, version) != version:
                self.broken["two versions"].append(text)
            elif "refused" in line:
                self.broken["refused and delivered"].append(line)

    def sets(self):
        due = {text: "confirmed" for text, line in self.lines.items() if "confirmed" in line}
        for text, line in self.lines.items():
            if "accepted" in line and self.is_kept(line):
                due.setdefault(text, "accepted")
        kept = [(run["name"], _broadcasts(run["saving"])) for run in self.runs if self.is_kept(run)]
        for name, log in [*self.logs.items(), *kept]:
            since = self.record["returned"].get(name, 0)  # What a gone member alone held is lost.
            for each in (each for each in log if each["origin"] not in self.liars):
                if each["text"] in self.lines and self.lines[each["text"]]["sent"] > since:
                    due.setdefault(each["text"], "delivered")
        for name, log in self.logs.items():
            self.broken["twice in a log"] += _repeats((name, each["id"]) for each in log)
            missed = self.missed(self.record["logs"][name])
            self.broken["missed"] += [(name, each) for each in missed if not self.record["prunes"]]
            for text in due.keys() - {each["text"] for each in log}:
                if self.is_reported(text, missed):
                    self.counts["lacked, and reported as missed"] += 1
                elif self.is_forced_out(self.lines[text]):
                    self.counts[f"{due[text]}, and lacked after a forced closing"] += 1
                else:
                    self.broken[f"{due[text]} and lost"].append((name, self.lines[text]))

    def missed(self, events):
        return [x for x in events if x["event"] == "missed" and x["origin"] not in self.liars]

    def is_reported(self, text, missed):
        line, version = self.lines[text], self.versions.get(text)
        return _is_covered(line["name"], version, missed) and self.is_outrun(line, version=version)

    def is_outrun(self, line, until=math.inf, version=None):
        """Whether its origin has followed it with a share in the same lane, by version if both have one."""

        def follows(other):
            theirs = self.versions.get(other["text"])
            return theirs >= version if theirs and version else line["sent"] <= other["sent"] < until

        lane = (x for x in self.lines.values() if (x["name"], x["urgent"]) == (line["name"], line["urgent"]))
        later = filter(follows, lane)
        return sum(max(x["bytes"] + _LINE_BYTES, _LEAST_WEIGHT) for x in later) >= self.record["share"]

    def verdicts(self):
        for line in self.lines.values():
            self.counts.update(["sent", *line.keys() & {"accepted", *VERDICTS}])
            if len(line.keys() & VERDICTS) > 1:
                self.broken["two verdicts"].append(line)
            if not (line["ended"] or is_answered(line)):
                self.broken["no verdict"].append(line)
            is_given_up = line.keys() & {"unconfirmed", "refused"} and not self.is_forced_out(line)
            if "unconfirmed" in line and self.is_outrun(line, line["unconfirmed"]["at"]):
                self.counts["unconfirmed, a share later"] += 1
            elif "refused" in line and self.is_overtaken(line):
                self.counts["refused, behind the other lane"] += 1
            elif "refused" in line and self.makes_way(line):
                self.counts["refused, to let an alarm pass"] += 1
            elif is_given_up and line["is_sound"] and line["name"] in self.logs:
                self.broken["given up on a sound folder"].append(line)

    def makes_way(self, line):
        """Whether it is an urgent command that was still waiting when its member was sent an alarm."""
        others = (
            x for x in self.lines.values() if (x["name"], x["folder"]) == (line["name"], line["folder"])
        )
        is_waiting_command = line["urgent"] and not _is_alarm(line) and "accepted" not in line
        says_so = "without an expiry has passed it" in line["refused"]["error"]
        return (
            is_waiting_command
            and says_so
            and any(_is_alarm(x) and line["sent"] <= x["sent"] < line["refused"]["at"] for x in others)
        )

    def is_overtaken(self, line):
        """Whether the other lane has accepted one while this one waited, in a stream that then ended."""
        own = [x for x in self.lines.values() if x["name"] == line["name"] and "accepted" in x]
        streams = {x["text"]: self.versions.get(x["text"], "")[:-_COUNTER_DIGITS] for x in own}
        later = {streams[x["text"]] for x in own if x["sent"] > line["refused"]["at"]} - {""}
        return any(
            line["sent"] < x["accepted"]["at"] < line["refused"]["at"] and streams[x["text"]] not in later
            for x in own
            if x["urgent"] != line["urgent"]
        )

    def order(self):
        lines = sorted((self.lines[text] for text in self.versions), key=lambda line: line["sent"])
        confirmed = [line for line in lines if "confirmed" in line]
        self.broken["one folder's versions fall"] += self.outranked(lines, lines, "accepted", "folder")
        self.broken["a confirmed one is outranked"] += self.outranked(
            confirmed, confirmed, "confirmed", "name"
        )
        self.counts["confirmed, below an unconfirmed one of a lost folder"] = len(
            self.outranked(lines, confirmed, "accepted", "name")
        )
        had = {}  # when a folder first gave out each broadcast of its own name
        for run in self.runs:
            for each in (each for each in _broadcasts(run["saving"]) if each["origin"] == run["name"]):
                had.setdefault((run["folder"], each["text"]), each["at"])
        for name, log in self.logs.items():
            self.lanes_in_order(name, log, had)

    def lanes_in_order(self, name, log, had):
        """A broadcast follows its folder's earlier ones, and confirmed ones that the folder had."""
        latest, highest = defaultdict(dict), defaultdict(str)  # by lane. The first is also by folder.
        highest_command = defaultdict(str)  # An alarm makes nothing late that has an expiry.
        for each in (each for each in log if each["text"] in self.versions):
            line = self.lines[each["text"]]
            lane = line["name"], line["urgent"]
            for folder, later in latest[lane].items():
                known = had.get((folder, line["text"]), math.inf) if "confirmed" in line else math.inf
                if (line["sent"] if folder == line["folder"] else known) < later["sent"]:
                    if any(
                        x["calm"] < later["sent"] and self.precedes(line, x) for x in self.record["forced"]
                    ):
                        self.counts["late after a forced closing"] += 1
                    else:
                        self.broken["out of order"].append((name, later, line))
            is_late = each["version"] < (highest_command if line.get("expires_in") else highest)[lane]
            if not _is_alarm(line):
                highest_command[lane] = max(highest_command[lane], each["version"])
            if each.get("late", is_late) != is_late:
                self.broken["`late` is wrong"].append((name, each))
            self.counts["confirmed, and late"] += is_late and "confirmed" in line
            latest[lane][line["folder"]], highest[lane] = line, max(highest[lane], each["version"])

    def outranked(self, earlier, later, answer, scope):
        """Those of `later` that are below one of `earlier` which had the answer before they were sent."""
        moments = [(line["sent"], False, line) for line in later]
        moments += [(line[answer]["at"], True, line) for line in earlier if answer in line]
        highest, cases = defaultdict(tuple), []
        for _, is_answer, line in sorted(moments, key=lambda moment: moment[0]):
            key, entry = (line["name"], line[scope]), (self.versions[line["text"]], line["text"])
            if is_answer:
                highest[key] = max(highest[key], entry)
            elif entry < highest[key]:
                cases.append((highest[key], entry, line))
        return cases

    def readers(self):
        for name in {run["name"] for run in self.runs}:
            runs = [run for run in self.runs if run["name"] == name]
            for kind in READERS:
                events = [each for run in runs for each in run[kind]]
                self.broken["a reader got an error"] += [x for x in events if x["event"] == "error"]
                seen = {}  # with the folder that gave it
                for folder, each in ((run["folder"], x) for run in runs for x in _broadcasts(run[kind])):
                    if each["event"] == "delivery" and each["id"] in seen:
                        # A liar can misdate a batch, as it could send its payload again.
                        if each["origin"] in self.liars and seen[each["id"]] != folder:
                            self.counts["a liar's, delivered again after a lost folder"] += 1
                        else:
                            self.broken["a delivery of what the program had"].append((name, kind, each))
                    seen[each["id"]] = folder
                    self.counts[each["event"]] += 1
                lacking = [x for x in self.logs.get(name, []) if x["id"] not in seen]
                self.broken["a reader skipped an event"] += [(name, kind, x) for x in lacking]
            self.exactly_once(runs)

    def exactly_once(self, runs):
        """A program that passes its position sees nothing twice, for as long as the member takes it."""
        seen, position, folder = set(), 0, runs[0]["folder"]
        for run in runs:
            if run["was_refused"] and run["folder"] == folder:
                self.broken["a position was refused by its folder"].append((run["name"], position))
            if run["after"] is None:
                seen, position = set(), 0
            for each in (each for each in run["saving"] if "position" in each):
                if each["position"] <= position or each.get("id", "") in seen:
                    self.broken["an event twice after a position"].append((run["name"], each))
                seen.add(each.get("id"))
                position, folder = each["position"], run["folder"]

    def clock(self, name, since, until):
        """The least and the most that the member's clock can have read between two moments."""
        settings = self.record["clocks"][name]
        ends = [*(at + _CLOCK_LAG for at, _ in settings[1:]), math.inf]
        leads = [lead for (at, lead), end in zip(settings, ends, strict=True) if at <= until and since <= end]
        return since + min(leads) - _CLOCK_SLACK, until + max(leads) + _CLOCK_SLACK

    def expiries(self):
        """A member hands an event over after it was sent and the reader began, and before it is read."""
        for run in self.runs:
            for each in (x for kind in READERS for x in _broadcasts(run[kind]) if x["text"] in self.versions):
                line, is_expired = self.lines[each["text"]], each["event"] == "expired"
                least, most = self.clock(line["name"], line["sent"], each["at"])
                lasts = each["expires"] - each["time"] if each.get("expires") else math.inf
                if not (
                    least <= each["time"] <= most
                    and math.isclose(lasts, line.get("expires_in", math.inf), abs_tol=_CLOCK_SLACK)
                ):
                    self.broken["a time or an expiry is not the origin's"].append((line, each))
                least, most = self.clock(run["name"], max(line["sent"], run["began"]), each["at"])
                expires = each["time"] + lasts
                if expires > most if is_expired else expires < least:
                    self.broken["`expired` is wrong"].append((run["name"], each))

    def lies(self):
        ids = {
            name: {x["id"]: x for x in log if x["origin"] in self.liars} for name, log in self.logs.items()
        }
        every = {id: x for name in ids.keys() - self.record["returned"] for id, x in ids[name].items()}
        for name, log in self.record["logs"].items():
            missed = [x for x in log if x["event"] == "missed" and x["origin"] in self.liars]
            self.counts["missed, of a liar"] += len(missed)
            excused = missed if self.record["prunes"] or self.record["forced"] else []
            lacking = (every[id] for id in every.keys() - ids[name].keys())
            self.broken["a liar has split the sets"] += [
                (name, x) for x in lacking if not _is_covered(x["origin"], x["version"], excused)
            ]
        self.broken["a liar was idle"] += {*self.liars} - {each["origin"] for each in every.values()}
        self.counts["broadcasts of liars"] = len(every)


def _broadcasts(events):
    return [each for each in events if "version" in each]


def _is_covered(origin, version, missed):
    return any(
        x["origin"] in (None, origin) and (not version or x.get("first", "") <= version <= x.get("last", "~"))
        for x in missed
    )


def _repeats(items):
    return [item for item, count in Counter(items).items() if count > 1]


def report(record):
    """Returns whether every promise held."""
    judge = Judge(record)
    print(dict(+judge.counts))
    broken = record["broken"] | judge.broken
    for kind, cases in broken.items():
        print(f"BROKEN: {kind}, {len(cases)} times: {cases[:3]}")
    return not broken


if __name__ == "__main__":
    sys.exit(not report(json.loads(Path(sys.argv[1]).read_text())))
