"""The promises of a group of controllers, judged from the lines that went in and the events that came out."""

from collections import Counter, defaultdict
from typing import Any, NamedTuple

from rbfoundry.chaos.history import (
    Began,
    GroupSettled,
    History,
    NodeInput,
    NodeOutput,
    NodeStarted,
    Struck,
    Stuck,
)
from rbfoundry.chaos.judge.findings import Finding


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
        self.sent: dict[str, tuple[str, int]] = {}
        """Each line's origin, and the disk that it then had."""
        self.accepted: dict[str, str] = {}
        self.got: dict[str, list[Got]] = defaultdict(list)
        self.lost_disks: Counter[str] = Counter()
        starts: dict[str, NodeStarted] = {}
        lines: dict[str, list[str]] = {}
        for event in history.events:
            if isinstance(event, NodeStarted):
                starts[event.node], lines[event.node] = event, []
                self.lost_disks[event.node] += event.disk in ("old", "empty")
                self.got.setdefault(event.node, [])
            elif isinstance(event, NodeInput):
                lines[event.node] += event.lines
                self.sent |= dict.fromkeys(event.lines, (event.node, self.lost_disks[event.node]))
            elif isinstance(event, NodeOutput):
                printed, node = event.printed, event.node
                if printed["event"] == "accepted":
                    self.accepted[lines[node][printed["line"] - 1]] = printed["id"]
                elif printed["event"] in ("delivery", "replayed"):
                    self.got[node].append(
                        Got(printed.get("text", ""), printed, starts[node], self.lost_disks[node])
                    )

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
    for node, events in facts.got.items() if facts.settled else ():
        for text in sorted(texts - {one.text for one in events}):
            finding.breaches.append(f"{text} was {how}, and never reached {node}")
    finding.rests_on(len(texts), f"{how} lines", 100)
    finding.rests_on(facts.settled, "whole histories")


def nothing_is_forged(facts: GroupFacts, finding: Finding) -> None:
    ids = dict(facts.accepted)
    for node, events in facts.got.items():
        for text, printed, _, _ in events:
            genuine = text in facts.sent and facts.sent[text][0] == printed["origin"]
            finding.demand(genuine, f"{node} got {text!r} from {printed['origin']}, which never sent it")
            finding.demand(ids.setdefault(text, printed["id"]) == printed["id"], f"{text} has two ids")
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
    """Only a line that its origin took on a later disk may overtake another, which must then be marked."""
    for node, events in facts.got.items():
        highest: dict[str, tuple[int, int]] = {}
        seen: set[str] = set()
        for text, printed, _, _ in events:
            if text in facts.sent and text not in seen:
                seen.add(text)
                (origin, disk), flagged = facts.sent[text], printed.get("late")
                latest_disk, number = highest[origin] = max(
                    highest.get(origin, (0, 0)), (disk, _number(text))
                )
                in_order = number == _number(text) and not flagged
                excused = disk < latest_disk and flagged is not False
                finding.demand(in_order or excused, f"{node} got {text} out of order: {printed}")
    finding.rests_on(facts.faults["new epoch"], "changes of epoch")


def the_group_recovers(facts: GroupFacts, finding: Finding) -> None:
    finding.breaches += [stuck.problem for stuck in facts.history.of(Stuck)]
    for output in facts.history.of(NodeOutput):
        states = output.printed.get("members", {}).values()
        wrong = output.printed["event"] in ("missed", "refused") or "liar" in states
        finding.demand(not wrong, f"{output.node} printed {output.printed}")
    finding.rests_on(facts.faults.total(), "faults")
    finding.rests_on(facts.settled, "whole histories")


PROMISES = {
    "1. An accepted line survives restarts, and reaches every controller": accepted_lines_arrive,
    "2. All controllers deliver the same set": all_deliver_the_same,
    "3. Nothing is forged": nothing_is_forged,
    "4. Nothing is delivered twice": nothing_comes_twice,
    "5. Each origin's broadcasts keep their order": each_origin_keeps_its_order,
    "6. The group recovers by itself": the_group_recovers,
}
