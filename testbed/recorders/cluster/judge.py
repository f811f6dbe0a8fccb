"""Judges a record: `python -m testbed.recorders.cluster.judge FOLDER/record.jsonl`.

It works out every cost and replays every trace by itself, and then hands the record to the other two judges.
"""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from . import judge_plans, reference
from .judge_sizes import is_closed, model, shown_in

COSTS = "price", "delay", "most_sends", "messages", "steps"
EXITS = {"found": 0, "impossible": 10, "none-found": 20}


class Judge:
    def __init__(self, events):
        self.tested, self.broken, self.events = Counter(), defaultdict(list), events
        self.calls = [event for event in events if event["kind"] == "call" and event["status"] == 200]
        self.last = {call["path"].partition("?")[0]: call["reply"] for call in self.calls}

    def expect(self, promise, holds, *detail):
        self.tested[promise] += 1
        if not holds:
            self.broken[promise].append(str(detail)[:500])

    def verdict(self, name, verdict, source, n, faults, text=None, ranks=None):
        protocol = reference.Protocol(source, n, None if text else sum(model(faults[0])[:2]))
        self.expect("V5 messages", verdict["messages"] == len(protocol.run()[0]), name)
        if not (trace := verdict.get("trace")):
            return
        if text:
            placed = tuple(frozenset(ranks[i] for i in trace[part]) for part in ("liars", "crashers"))
            under = [fault for fault in faults if placed in reference.placements(text, fault)]
        else:
            liars, crashes, _ = model(faults[0])
            under = faults * (len(trace["liars"]) <= liars and len(trace["crashers"]) <= crashes)
        self.expect("V4 W13 a trace's faulty nodes are a placement", under, name)
        try:
            shown = protocol.violations(trace, any("uniform" in fault for fault in under))
        except AssertionError as error:
            shown = [error]
        self.expect("B3 V4 W13 a trace replays to its violation", verdict["violation"] in shown, name, shown)

    def request(self, name, reply):
        question = reply["question"]
        for found in shown_in(reply):
            messages = reference.Protocol(found["source"], question["n"]).run()[0]
            self.expect("V5 messages", len(messages) == found["messages"], name)
        for plan in reply["plans"]:
            own = question["network"], tuple(question["faults"]), plan["source"], tuple(plan["ranks"])
            costs = reference.plan_costs(*own)
            self.expect("W5 W7 no missing link, and not floodable", costs and not costs["floodable"], name)
            self.expect(
                "W5 a plan's five costs", costs and all(costs[k] == plan[k] for k in COSTS), name, costs
            )

    def check(self, name, reply):
        question, verdict = reply["question"], reply["verdict"]
        if not verdict or verdict["verdict"] == "inconclusive":
            return
        source, faults = question["source"], question["fault"]
        if text := question.get("network"):
            costs = reference.plan_costs(text, tuple(faults), source, tuple(question["ranks"]))
            self.expect(
                "W5 a plan's five costs", costs and all(costs[k] == verdict[k] for k in COSTS), name, costs
            )
        self.verdict(
            name, verdict, source, question["n"], faults if text else [faults], text, question.get("ranks")
        )

    def key(self, name, reply):
        for saved in (one for one in reply["verdicts"] if one["verdict"]["verdict"] != "inconclusive"):
            on = saved["problem"]
            rest = (on["faults"], on["network_text"], on["ranks"]) if on else ([reply["fault"]],)
            self.verdict(name, saved["verdict"], saved["source"], reply["n"], *rest)

    def command(self, event):
        args, code = event["args"], event["code"]
        self.expect("J22 no command crashes", "Traceback" not in event["err"], args, event["err"][-300:])
        if args[0] in ("fetch", "follow") and (answer := self.last[f"requests/{args[1]}"]["answer"]):
            self.expect("A2 A3 exit codes", code == EXITS[answer["outcome"]], args, code, event["err"])
        elif args[0] == "replay":
            has_failed = self.last.get(f"keys/{args[1]}", {}).get("standing") == "failed"
            self.expect("A2 A3 exit codes", code == (10 if has_failed else 2), args, code, event["err"])
        elif args[0] in ("submit", "atlas", "requests", "checks"):
            self.expect("A8 the client outlasts a fault", code == 0, args, code, event["err"])

    def run(self):
        for path, reply in self.last.items():
            kind, _, name = path.partition("/")
            judging = {"requests": self.request, "checks": self.check, "keys": self.key}.get(kind)
            if judging and name and "/" not in name:
                judging(name, reply)
        for call in (
            call for call in self.calls if "?wait=" in call["path"] and not is_closed(call["reply"])
        ):
            wait, took = float(call["path"].partition("?wait=")[2]), call["t"] - call["sent"]
            self.expect(
                "A6 a wait lasts until the end or its time", took > wait - 0.2, call["path"], call["t"], took
            )
        for event in self.events:
            if event["kind"] == "command":
                self.command(event)
            elif event["kind"] == "known" and (verdict := self.last.get(event["path"], {}).get("verdict")):
                self.expect(
                    "V1 W3 S1 a known verdict",
                    verdict["verdict"] == event["verdict"],
                    event,
                    verdict.get("detail"),
                )
        for promise, count in sorted(self.tested.items()):
            broken = self.broken.get(promise, [])
            print(f"{'BROKEN' if broken else 'held  '} {promise}: {count - len(broken)}/{count}")
            print("".join(f"         {detail}\n" for detail in broken[:6]), end="")


def judge(events):
    (own := Judge(events)).run()
    is_broken, line = judge_plans.judge(events)
    return is_broken or bool(
        own.broken
    ), f"{len(own.broken)} of {len(own.tested)} tests of evidence broken; {line}"


if __name__ == "__main__":
    is_broken, line = judge([json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()])
    print(f"{'BUG' if is_broken else 'OK'}: {line}")
    sys.exit(is_broken)
