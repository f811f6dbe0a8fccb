"""Judges a record in which builds were withdrawn: `python -m ...judge_withdrawals FOLDER/record.jsonl`."""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from .judge import Judge
from .judge_refusals import without_void_refusals
from .rig import ended


def protocols(reply):
    answer = reply["answer"] or {}
    return [*answer.get("protocols", ()), *filter(None, [answer.get("simplest")])]


def proofs(reply):
    return [proof for one in protocols(reply) for proof in one["proofs"]] + [
        plan["proof"] for plan in reply["plans"]
    ]


def winning_proofs(reply):
    winners = [one for one in protocols(reply) if one["key"] == reply["answer"]["winner_key"]]
    return winners[0]["proofs"] if winners else [plan["proof"] for plan in reply["plans"]]


def is_confirmed(reply):
    return all((proof["live"] or {}).get("outcome") == "confirmed" for proof in winning_proofs(reply))


def gist(reply):
    """What must be the same whenever nothing is retracted."""
    plans = [[one[k] for k in ("origin", "source", "ranks", "price", "delay")] for one in reply["plans"]]
    texts = [[one[k] for k in ("key", "source", "messages", "steps")] for one in protocols(reply)]
    return reply["answer"]["outcome"], reply["answer"]["winner_key"], texts, plans


def within(question, **costs):
    return all(question.get(limit) is None or cost <= question[limit] for limit, cost in costs.items())


def costs_within(question, reply):
    """By origin, the best cost in what the question prefers, of that reply's answers within its limits."""
    best, is_fast = defaultdict(lambda: math.inf), question.get("prefer") == "fastest"
    for one in protocols(reply):
        if within(question, budget=one["messages"], max_steps=one["steps"]):
            best[""] = min(best[""], one["steps" if is_fast else "messages"])
    for one in reply["plans"]:
        if within(question, budget=one["price"], max_delay=one["delay"], max_sends=one["most_sends"]):
            is_free = question.get("prefer") == "simplest" or question.get("installed")
            best[one["origin"]] = 0 if is_free else one["delay" if is_fast else "price"]
    return best


class WithdrawalJudge(Judge):
    def __init__(self, events):
        super().__init__([event for event in events if event["kind"] != "command"])
        self.all, self.views = [one for one in events if one["kind"] == "call"], defaultdict(list)
        for call in self.calls:
            self.views[call["path"].partition("?")[0].removesuffix("/cancel")].append(call)
        puts = [one for one in self.all if one["method"] == "PUT" and one["path"].startswith("withdrawals/")]
        self.cancelled = {one["reply"]["kind"] for one in self.calls if one["path"].startswith("tasks/")}
        self.doubted_from = min((one["sent"] for one in puts), default=math.inf)
        self.withdrawn = {one["reply"]["build"]: one for one in reversed(puts) if one["status"] == 200}

    def gone(self, call):
        return {build for build, put in self.withdrawn.items() if put["t"] < call["sent"]}

    def job(self, path, views):
        first, last = views[0], views[-1]["reply"]
        self.expect("J1 a job ends", ended(last), path, last.get("state"), last.get("delay"))
        for view in views:
            own = [[one["reply"].get(k) for k in ("engineer", "question")] for one in (first, view)]
            self.expect("J2 an id names one job", own[0] == own[1], path)
        if last.get("state") == "cancelled" or last.get("cancelled"):
            paths, may = (f"{path}/cancel", f"tasks/{last['id']}/cancel"), (last["engineer"], "operator")
            asked = any(one["path"] in paths and one["who"] in may for one in self.all)
            self.expect("X2 only an owner or operator cancels", asked, path)

    def life_of_request(self, path, views):
        kept = without_void_refusals(self.expect, self.all, [(view, view["reply"]) for view in views])
        views = [view for view, _ in kept]
        for view in views:
            reply = view["reply"]
            beside = [*reply["front"], *filter(None, [reply["cheaper"]])]
            cited = [*proofs(reply), *(proof for one in beside for proof in one["proofs"])]
            builds = {proof[k] for proof in cited for k in ("checker_build", "rechecker_build")}
            self.expect("J21 no withdrawn proof is served", not builds & self.gone(view), path, view["t"])
        if not (closed := [view for view in views if ended(view["reply"])]):
            return
        first, last = closed[0]["reply"], closed[-1]["reply"]
        whole = [view["reply"] for view in closed if not view["reply"]["answer"]["retracted"]]
        for view in (view for view in views if view["sent"] > closed[0]["t"]):
            same = all(view["reply"][k] == first[k] for k in ("state", "finished", "effort"))
            self.expect("J3 L4 an end and its effort stay", same, path, view["t"])
        for view in (view for view in closed if view["reply"]["answer"]["retracted"]):
            self.expect("J20 only a withdrawal retracts", view["t"] > self.doubted_from, path)
        for reply in whole:
            self.expect("J3 an answer stays", gist(reply) == gist(whole[0]), path)
        self.expect("J21 old answers hold their protocols again", not last["answer"]["retracted"], path)
        if whole and closed[0]["t"] < self.doubted_from:
            self.expect("J21 and their fronts", last["fronts"] == first["fronts"], path)
            ends = [one["history"][-1:] for one in (first, last)]  # Withdrawn gains before it may stay out.
            self.expect("T5 and their last gain", ends[0] == ends[1], path, ends)
            kept = [gain for gain in first["history"] if gain in last["history"]]
            self.expect("T5 and no new gain", kept == last["history"], path)
        for before, after in zip(first["offers"], last["offers"], strict=True):
            may_lapse = "undecided" in (before["outcome"], after["outcome"]) and before["outcome"] != "proven"
            self.expect("T3 an offer's result stays", before == after or may_lapse, path, before, after)
        if "live-run" not in self.cancelled:
            self.expect("J7 every winner is run in the end", is_confirmed(last), path, last["state"])
        for build, put in self.withdrawn.items():
            earlier = (proof for view in closed if view["t"] < put["sent"] for proof in proofs(view["reply"]))
            if any(build in proof.values() for proof in earlier):
                self.expect(
                    "J21 a withdrawal lists its answers", last["id"] in put["reply"]["requests"], path
                )
        if last["state"] == "done" and whole:
            self.answer(path, whole[0], closed[0])

    def answer(self, path, reply, first):
        question = reply["question"]
        own = costs_within(question, reply)
        served = len(reply["plans"]) or bool(protocols(reply))
        self.expect("J4 W7 an answer is within its limits", len(own) == served, path)
        if reply["answer"]["outcome"] == "impossible":
            return
        self.expect(
            "T3 each file has a result", len(reply["offers"]) == len(question.get("offered", ())), path
        )
        if not question["first"] and question["seconds"] != 0 and not first["reply"]["answer"]["retracted"]:
            self.expect("J7 a default answer waits for its run", is_confirmed(first["reply"]), path)
        if reply["answer"]["outcome"] == "none-found" and question["seconds"]:
            spent = reply["effort"]
            enough = min(spent["seconds"], spent["cpu_seconds"] / 0.8) >= question["seconds"] - 0.1
            self.expect("J8 none-found has had its time", enough, path, spent, question["seconds"])
        for name, other in self.last.items():
            if not (name.startswith("requests/") and other["finished"]):
                continue
            alike = all(other["question"].get(k) == question.get(k) for k in ("n", "faults", "network"))
            if alike and other["finished"] < reply["submitted"]:
                for origin, cost in costs_within(question, other).items():
                    if not origin or origin in reply["lower_bounds"]:
                        holds, detail = own[origin] <= cost, (origin, own[origin], cost, first["t"])
                        self.expect("J6 W8 no worse than an earlier answer", holds, path, name, detail)

    def life_of_check(self, path, views):
        said = [(view, view["reply"]["verdict"]) for view in views if view["reply"]["verdict"]]
        for view, verdict in said:
            self.expect("J21 no withdrawn verdict is served", verdict["build"] not in self.gone(view), path)
            self.expect("J10 a check is decided", verdict["verdict"] != "inconclusive", path, verdict)
            self.expect("J3 a verdict stays", verdict["verdict"] == said[0][1]["verdict"], path)

    def whole_run(self, event):
        if event["kind"] == "learner":
            same = event["fresh"] and event["survivor"] == event["fresh"]
            self.expect("N1 N2 N4 the learner equals a fresh one", same, event["survivor"], event["fresh"])
            print({k: event["learning"][k] for k in ("rounds", "notes", "stale", "examples")})
        elif event["kind"] == "end":
            self.expect("J22 no error is logged", not event["errors"], len(event["errors"]), event["errors"])
        elif event["kind"] in ("crash", "settled", "recovery"):
            self.expect("J22 L6 no role crashes, and all recovers", event.get("well"), event)

    def run(self):
        for path, views in self.views.items():
            kind, _, name = path.partition("/")
            if name and kind in ("requests", "checks", "audits"):
                self.job(path, views)
            if name and kind == "requests":
                self.life_of_request(path, views)
            elif name and kind == "checks":
                self.life_of_check(path, views)
            elif kind == "audits":
                self.expect("J19 no sound key is disputed", not views[-1]["reply"]["disputed"], path)
            elif kind == "tasks" and (job := self.last.get(f"{views[0]['reply']['kind']}s/{name}")):
                is_cancelled = job.get("state") == "cancelled" or job.get("cancelled", False)
                told = any(view["reply"]["cancelled"] for view in views)
                self.expect("J24 a cancel says what it did", told == is_cancelled, path)
        for call in self.all:
            self.expect("J22 no internal error", call["status"] != 500, call["path"], call["reply"])
            if call["status"] == 404 and (views := self.views.get(call["path"].partition("?")[0])):
                self.expect("J1 nothing saved is lost", views[0]["t"] > call["sent"], call["path"])
        raised = sorted(alarm["evidence"].get("build", "") for alarm in self.last["alarms"])
        self.expect("J22 one alarm for each withdrawal", raised == sorted(self.withdrawn), raised)
        for event in self.events:
            self.whole_run(event)
        super().run()


def judge(record):
    (own := WithdrawalJudge([json.loads(line) for line in record.read_text().splitlines()])).run()
    kinds = Counter(event["kind"] for event in own.events)
    return bool(own.broken), (
        f"{len(own.broken)} of {len(own.tested)} tests broken; {kinds['call']} calls, "
        f"{kinds['fault']} faults, {len(own.withdrawn)} withdrawals"
    )


if __name__ == "__main__":
    is_broken, line = judge(Path(sys.argv[1]))
    print(f"{'BUG' if is_broken else 'OK'}: {line}")
    sys.exit(is_broken)
