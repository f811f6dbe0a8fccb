"""The promises of a group of controllers, judged from the lines that went in and the events that came out."""

from collections import Counter, defaultdict
from typing import Any, NamedTuple

from testbed.chaos.history import (
    Began,
    GroupSettled,
    History,
    NodeInput,
    NodeOutput,
    NodeStarted,
    Struck,
    Stuck,
)
from testbed.chaos.judge.findings import Finding

REMOVAL = "remove"
"""The fault after which a member never returns."""
REPLACEMENT = "shrink and grow"
"""The first victim is removed, and returns with a new key and an empty disk."""
CLOSING = "close"
"""A new certificate, after which the earlier epochs close."""
URGENT = "!"
"""How an urgent line begins."""


class Got(NamedTuple):
    """A `delivery` or a `replayed`. `disk` counts the disks that its controller had lost by then."""

    text: str
    printed: dict[str, Any]
    start: NodeStarted
    disk: int


class GroupFacts:
    def __init__(self, history: History) -> None:
        self.history = history
        self.settled = len(history.of(GroupSettled)) >= len(history.of(Began))
        """Whether every file is whole."""
        self.faults = Counter(strike.fault for strike in history.of(Struck)) or _noticed(history)
        self.removed = {name for one in history.of(Struck) if one.fault == REMOVAL for name in one.victims}
        self.sent: dict[str, tuple[str, int]] = {}
        """Each line's origin, and the disk that it then had."""
        self.accepted: dict[str, str] = {}
        self.got: dict[str, list[Got]] = defaultdict(list)
        self.lost_disks: Counter[str] = Counter()
        self.liars = {start.node for start in history.of(NodeStarted) if start.lies}
        self.lies: dict[str, list[dict[str, Any]]] = {}
        """What each correct member got of origins that lie. None of it is in `got`."""
        self.missed: defaultdict[str, Counter[str | None]] = defaultdict(Counter)
        """How many of each liar's broadcasts each member may have missed, by its own reports."""
        self.confirmed: set[str] = set()
        self.refused: set[str] = set()
        self.outputs = [output for output in history.of(NodeOutput) if output.node not in self.liars]
        self.complaints: list[NodeOutput] = []
        """Each `refused` and `missed` for which the promises leave no room."""
        self._starts: dict[str, NodeStarted] = {}
        self._lines: dict[str, list[str]] = {}
        self._leaving: set[str] = set()
        self._emptied: Counter[str] = Counter()  # the last of each member's disks that began empty
        for event in history.events:
            if isinstance(event, Struck):
                self._note_fault(event)
            elif isinstance(event, NodeStarted) and event.node not in self.liars:
                self._note_start(event)
            elif isinstance(event, NodeInput) and event.node not in self.liars:
                self._lines[event.node] += event.lines
                self.sent |= dict.fromkeys(event.lines, (event.node, self.lost_disks[event.node]))
            elif isinstance(event, NodeOutput) and event.node not in self.liars:
                self._note_output(event)

    def _note_fault(self, strike: Struck) -> None:
        if strike.fault.startswith((REMOVAL, REPLACEMENT)):
            self._leaving.add(strike.victims[0])

    def _note_start(self, start: NodeStarted) -> None:
        node = start.node
        self._starts[node], self._lines[node] = start, []
        self._leaving.discard(node)
        self.lost_disks[node] += start.disk in ("old", "empty")
        self.got.setdefault(node, [])
        self.lies.setdefault(node, [])
        if start.disk in ("new", "empty"):
            self._emptied[node] = self.lost_disks[node]

    def _note_output(self, output: NodeOutput) -> None:
        printed, node, kind = output.printed, output.node, output.printed["event"]
        if kind == "accepted":
            self.accepted[self._lines[node][printed["line"] - 1]] = printed["id"]
        elif kind == "refused":
            self.refused.add(self._lines[node][printed["line"] - 1])
            self.complaints += [output] * (node not in self._leaving)
        elif kind == "confirmed":
            self.confirmed.add(printed["id"])
        elif kind == "missed":
            # A gap in a member's own log has no origin. If it hides an honest line, that line is lacking.
            if self.liars and printed["origin"] in (None, *self.liars):
                self.missed[node][printed["origin"]] += printed["count"]
            else:
                self.complaints.append(output)
        elif printed.get("origin") in self.liars:
            self.lies[node].append(printed)
        elif kind in ("delivery", "replayed"):
            text = printed.get("text", "")
            self.got[node].append(Got(text, printed, self._starts[node], self.lost_disks[node]))

    def lacking(self, node: str, texts: set[str]) -> set[str]:
        """A member that has lost everything must get everything again.

        A removed member is owed each origin's lines up to the last that it got.
        """
        lacking = texts - {one.text for one in self.got[node] if one.disk >= self._emptied[node]}
        ever = {one.text for one in self.got[node]}
        if node not in self.removed:
            return lacking
        last: Counter[str] = Counter()
        for text in ever & self.sent.keys():
            last[self.sent[text][0]] = max(last[self.sent[text][0]], _number(text))
        return {text for text in lacking & self.sent.keys() if _number(text) < last[self.sent[text][0]]}

    def delivered(self) -> set[str]:
        """A line may vanish with its origin's disk, if no other controller had delivered it."""
        return {
            one.text
            for node, events in self.got.items()
            for one in events
            if node != one.printed["origin"] or one.disk == self.lost_disks[node]
        }


def _number(text: str) -> int:
    return int(text.rpartition("/")[2])


def _noticed(history: History) -> Counter[str]:
    """With no list of faults, those that the programs saw. Each member counts a partition for itself."""
    starts = history.of(NodeStarted)
    disks = Counter(start.disk for start in starts)
    healths = [one.printed for one in history.of(NodeOutput) if one.printed["event"] == "health"]
    well = [set(health["members"].values()) == {"up"} for health in healths]
    cut = ["unreachable" in health["members"].values() for health in healths]
    return Counter(
        {
            "kill": disks["kept"],
            "kill all": min(Counter(start.node for start in starts).values()) - 1,
            "old disk": disks["old"],
            "empty disk": disks["empty"],
            "cut off": sum(before and after for before, after in zip(well, cut[1:], strict=False)),
            "new epoch": len({health["epoch"] for health in healths}) - 1,
        }
    )


def accepted_lines_arrive(facts: GroupFacts, finding: Finding) -> None:
    """A lost disk may take only its last lines with it: those that nobody has overtaken."""
    last: Counter[tuple[str, int]] = Counter()
    for text in facts.delivered() & facts.sent.keys():
        last[facts.sent[text]] = max(last[facts.sent[text]], _number(text))
    owed = {
        text
        for text, (origin, disk) in facts.sent.items()
        if text in facts.accepted and (disk == facts.lost_disks[origin] or _number(text) < last[origin, disk])
    }
    _demand_everywhere(facts, finding, owed, "accepted")
    finding.rests_on(facts.faults["kill all"], "restarts of all")


def all_deliver_the_same(facts: GroupFacts, finding: Finding) -> None:
    _demand_everywhere(facts, finding, facts.delivered(), "delivered")
    finding.rests_on(facts.faults["empty disk"], "losses of disks")
    finding.rests_on(facts.faults["cut off"], "partitions")


def _demand_everywhere(facts: GroupFacts, finding: Finding, texts: set[str], how: str) -> None:
    for node in facts.got if facts.settled else ():
        for text in sorted(facts.lacking(node, texts)):
            finding.breaches.append(f"{text} was {how}, and never reached {node}")
    finding.rests_on(len(texts), f"{how} lines", 100)
    finding.rests_on(facts.settled, "whole histories")


def nothing_is_forged(facts: GroupFacts, finding: Finding) -> None:
    ids = dict(facts.accepted)
    versions: dict[str, str] = {}
    for node, events in facts.got.items():
        for text, printed, _, _ in events:
            genuine = text in facts.sent and facts.sent[text][0] == printed["origin"]
            finding.demand(genuine, f"{node} got {text!r} from {printed['origin']}, which never sent it")
            finding.demand(ids.setdefault(text, printed["id"]) == printed["id"], f"{text} has two ids")
            finding.demand(text not in facts.refused, f"{node} got {text}, which its origin had refused")
            version = versions.setdefault(text, printed["version"])
            finding.demand(version == printed["version"], f"{text} has two versions")
    finding.demand(len(set(ids.values())) == len(ids), "two lines share an id")
    finding.rests_on(sum(map(len, facts.got.values())), "events", 100)


def nothing_comes_twice(facts: GroupFacts, finding: Finding) -> None:
    for node, events in facts.got.items():
        last: dict[str, Got] = {}
        for one in events:
            if (before := last.get(one.text)) is not None:
                finding.demand(one.printed["event"] == "replayed", f"{node} delivered {one.text} again")
                once = one.start is before.start or (one.start.after is not None and one.disk == before.disk)
                finding.demand(not once, f"{node} replayed {one.text}, though it knew that it was handled")
            last[one.text] = one
    finding.rests_on(facts.faults["kill"], "kills")
    finding.rests_on(facts.faults["old disk"], "old disks")
    finding.rests_on(
        sum(start.after is not None for start in facts.history.of(NodeStarted)), "resumed programs"
    )


def each_origin_keeps_its_order(facts: GroupFacts, finding: Finding) -> None:
    """Only a line that its origin took on a later disk may pass another of its lane, which is then marked."""
    for node, events in facts.got.items():
        highest: dict[tuple[str, bool], tuple[int, int]] = {}
        seen: set[str] = set()
        for text, printed, _, _ in events:
            if text in facts.sent and text not in seen:
                seen.add(text)
                (origin, disk), flagged = facts.sent[text], printed.get("late")
                lane = origin, text.startswith(URGENT)
                latest_disk, number = highest[lane] = max(highest.get(lane, (0, 0)), (disk, _number(text)))
                in_order = number == _number(text) and not flagged
                excused = disk < latest_disk and flagged is not False
                finding.demand(in_order or excused, f"{node} got {text} out of order: {printed}")
    _confirmed_lines_keep_their_order(facts, finding)
    _versions_rise(facts, finding)
    finding.rests_on(facts.faults["new epoch"], "changes of epoch")


def _confirmed_lines_keep_their_order(facts: GroupFacts, finding: Finding) -> None:
    """Even across a lost disk."""
    for node, events in facts.got.items():
        last: dict[tuple[str, bool], str] = {}
        for text in dict.fromkeys(one.text for one in events):
            if facts.accepted.get(text) in facts.confirmed:
                before = last.get(lane := (facts.sent[text][0], text.startswith(URGENT)), text)
                finding.demand(
                    _number(before) <= _number(text), f"{node} got the confirmed {text} after {before}"
                )
                last[lane] = text


def _versions_rise(facts: GroupFacts, finding: Finding) -> None:
    """A line outranks all that its origin read before it on that disk, and if it is confirmed, on any."""
    versions = {one.text: one.printed["version"] for events in facts.got.values() for one in events}
    highest: dict[object, tuple[str, str]] = {}
    for text, (origin, disk) in facts.sent.items():
        if text in versions:
            is_confirmed = facts.accepted.get(text) in facts.confirmed
            version, earlier = highest.get(origin if is_confirmed else (origin, disk), ("", ""))
            finding.demand(version < versions[text], f"{earlier} outranks the later {text}")
            for scope in origin, (origin, disk):
                highest[scope] = max(highest.get(scope, ("", "")), (versions[text], text))


def the_group_recovers(facts: GroupFacts, finding: Finding) -> None:
    finding.breaches += [stuck.problem for stuck in facts.history.of(Stuck)]
    for output in facts.outputs:
        printed = output.printed
        accused = {name for name, state in printed.get("members", {}).items() if state == "liar"}
        finding.demand(accused <= facts.liars, f"{output.node} printed {printed}")
    finding.breaches += [f"{output.node} printed {output.printed}" for output in facts.complaints]
    finding.rests_on(facts.faults.total(), "faults")
    finding.rests_on(facts.settled, "whole histories")


def confirmed_lines_arrive(facts: GroupFacts, finding: Finding) -> None:
    """Even if their origin then lost its disk."""
    confirmed = {text for text, line_id in facts.accepted.items() if line_id in facts.confirmed}
    _demand_everywhere(facts, finding, confirmed, "confirmed")


def health_warns(facts: GroupFacts, finding: Finding) -> None:
    healths = [output for output in facts.outputs if output.printed.get("faults_left", 0) < 0]
    for output in healths:
        finding.demand(output.printed["warnings"], f"{output.node} gave no warning in {output.printed}")
    finding.rests_on(len(healths), "reports of too many faults")
    has_missed: set[str] = set()  # in its present start
    for event in facts.history.events:
        if isinstance(event, NodeStarted):
            has_missed.discard(event.node)
        elif isinstance(event, NodeOutput):
            node, printed = event.node, event.printed
            if printed["event"] == "missed":
                has_missed.add(node)
            elif printed["event"] == "health" and node in has_missed:
                finding.demand(printed["warnings"], f"{node} gave no warning after it had missed events")


def liars_split_no_sets(facts: GroupFacts, finding: Finding) -> None:
    """A member may lack only as many of each one's broadcasts as it has reported missed."""
    texts: dict[str, Any] = {}
    for node, lies in facts.lies.items():
        for lie in lies:
            text = lie["origin"], lie.get("text"), lie.get("base64"), lie["version"]
            is_first = texts.setdefault(lie["id"], text) == text
            finding.demand(is_first, f"id {lie['id']} names two payloads or versions")
        times = Counter(lie["id"] for lie in lies if lie["event"] == "delivery")
        finding.breaches += [f"{node} delivered {one} again" for one, count in times.items() if count > 1]
    for node, lies in facts.lies.items() if facts.settled else ():
        lacking = texts.keys() - {lie["id"] for lie in lies}
        unreported = Counter(texts[one][0] for one in lacking) - facts.missed[node]
        if unreported.total() > facts.missed[node][None] and node not in facts.removed:
            finding.breaches.append(
                f"{node} lacks {len(lacking)} of the liars' broadcasts, such as {min(lacking)}"
            )
    attacks = {output.printed.get("attack") for output in facts.history.of(NodeOutput)} - {None}
    finding.rests_on(len(attacks), "kinds of attack")
    finding.rests_on(len(texts), "broadcasts of liars", 20)


def settings_end_alike(facts: GroupFacts, finding: Finding) -> None:
    """Each program keeps the value with the highest version, as the manual's sample does."""
    ends: defaultdict[str, dict[str, tuple[str, str]]] = defaultdict(dict)
    outdated = 0
    for node, lies in facts.lies.items():
        for lie in lies:
            name, _, value = lie.get("text", "").partition("=")
            setting = f"{name} of {lie['origin']}"
            if value and lie["version"] > ends[setting].get(node, ("",))[0]:
                ends[setting][node] = lie["version"], value
            elif value:
                outdated += 1
    ids = {
        node: {lie["id"] for lie in lies if "=" in lie.get("text", "")} for node, lies in facts.lies.items()
    }
    every = set().union(*ids.values())
    members = ids.keys() - facts.removed
    whole = [node for node in members if not facts.missed[node].total() or ids[node] == every]
    for setting, values in ends.items() if facts.settled else ():
        found = {node: values.get(node, ("", "unset"))[1] for node in sorted(whole)}
        finding.demand(len(set(found.values())) <= 1, f"{setting} ends as {found}")
    finding.rests_on(len(ends), "settings of liars")
    # Those that were picked for holding every setting cannot differ, so they count only if none is left out.
    witnesses = (
        whole if len(whole) == len(members) else [node for node in whole if not facts.missed[node].total()]
    )
    finding.rests_on(len(witnesses), "members that missed no setting", 2)
    finding.rests_on(outdated, "settings that came after a higher version")


PROMISES = {
    "1. An accepted line survives restarts, and reaches every controller": accepted_lines_arrive,
    "2. All controllers deliver the same set": all_deliver_the_same,
    "3. Nothing is forged": nothing_is_forged,
    "4. Nothing is delivered twice": nothing_comes_twice,
    "5. Each origin's broadcasts keep their order": each_origin_keeps_its_order,
    "6. The group recovers by itself": the_group_recovers,
    "7. A confirmed line reaches every controller": confirmed_lines_arrive,
    "8. Health warns when the group is outside its proof": health_warns,
}
AGAINST_LIARS = {
    "9. All deliver the same broadcasts of a liar, each once and under its own id": liars_split_no_sets,
    "10. All end with the same settings, even if a liar forks its order": settings_end_alike,
}
