"""Judges a record of batches.py: the batches' streams here, and each answer also by judge_shapes.py."""

import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path
from urllib.parse import parse_qs

from . import judge_shapes, reference
from .judge_refusals import is_unbounded, without_void_refusals
from .judge_shapes import fixed
from .rig import ended

LIMITS = judge_shapes.LIMITS[:3]
UNPREPARED = "label", "seconds", "first", "live"
"""The fields on which no bound, warning or theorem depends."""


class Judge(judge_shapes.Judge):
    def __init__(self, events):
        super().__init__()
        self.calls = [one for one in events if one["kind"] == "call"]
        self.withdrawn = {}  # by build, when that was first acknowledged
        self.views, self.sent = defaultdict(list), {}  # by request: its (call, view)s, and when it was asked
        self.by_batch, self.prepared = defaultdict(list), {}
        for call in self.calls:
            kind, name, *_ = *re.split("[/?]", call["path"]), ""
            self.test("J22 no internal error", call["status"] != 500, call["path"], call["reply"])
            if kind == "batches":
                self.by_batch[name].append(call)
            elif kind == "requests" and call["method"] == "PUT":
                self.sent.setdefault(name, (call["sent"], call["body"], call["who"]))
            if call["status"] == 200 and kind == "requests":
                self.views[name].append((call, call["reply"]))
            elif call["status"] == 200 and kind == "withdrawals" and call["method"] == "PUT":
                self.withdrawn.setdefault(name, call["t"])

    def parts(self, name, calls):
        """Returns how many questions were acknowledged."""
        size, cancels = 0, [one["sent"] for one in calls if one["method"] == "POST"]
        for call in (one for one in calls if one["method"] == "PUT" and one["status"] not in (0, 503)):
            first, questions = call["body"].get("first", 0), call["body"]["questions"]
            if questions[0]["label"] == "rival":
                self.test("J2 another question at an index is a conflict", call["status"] == 409, name)
                continue
            is_late = call["status"] == 409 and any(sent < call["t"] for sent in cancels)
            self.test(
                "J2 a part is taken, however often", call["status"] == 200 or is_late, name, call["reply"]
            )
            size = max(size, first + len(questions)) if call["status"] == 200 else size
            for index, question in enumerate(questions, first):
                self.sent.setdefault(f"{name}.{index}", (call["sent"], question, call["who"]))
        return size

    def batch(self, name, calls):
        size, order, served = self.parts(name, calls), {}, [one for one in calls if one["status"] == 200]
        for call in calls:
            earlier = [one["reply"] for one in served if one["t"] < call["sent"]]
            self.test("J1 a batch can always be read", not (earlier and call["status"] == 404), name)
            for field in ("size", "answered", "cancelled") if call["status"] == 200 else ():
                holds = all(one[field] <= call["reply"][field] for one in earlier)
                self.test("L4 a batch never goes back", holds, name, field, call["t"])
        for call, page in ((one, one["reply"]) for one in served):
            if call["method"] == "POST":
                self.test("a cancel ends every question", page["answered"] == page["size"], name)
            if call["method"] != "GET":
                continue
            end, _, lineage = page["next"].partition("-")
            after = parse_qs(call["path"].partition("?")[2]).get("after", ["0-"])[0].partition("-")
            start = int(end) - len(page["answers"])
            self.test("a page starts at its cursor", start == int(after[0]) * (after[2] == lineage), name)
            self.test(
                "a batch closes after its last answer", page["closed"] == (int(end) == page["size"]), name
            )
            for place, answer in enumerate(page["answers"], start):
                told = answer["index"], answer["refusal"]
                self.test("all readers get one order", order.setdefault(place, told) == told, name, place)
                if request := answer["request"]:
                    self.test("an answer is its index's", request["id"] == f"{name}.{told[0]}", name, place)
                    self.test("an answer is closed", ended(request), request["id"])
                    self.views[request["id"]].append((call, request))
                else:
                    is_bad = self.sent[f"{name}.{told[0]}"][1]["label"] == "bad"
                    is_cancelled = page["cancelled"] and "cancelled" in told[1]
                    self.test("J13 only a bad question is refused", is_bad or is_cancelled, name, told)
        last = served[-1]["reply"]
        self.test("J1 no acknowledged question is lost", last["size"] >= size, name)
        self.test("J1 every batch ends", last["closed"], name, last["delay"])
        indexes = sorted(index for index, _ in order.values())
        self.test("each question is answered once", indexes == list(range(last["size"])), name, indexes)

    def request(self, name, views):
        (_, asked, who), last = self.sent[name], views[-1][1]
        question, closed = last["question"], [(call, view) for call, view in views if ended(view)]
        own = {field: value for field, value in question.items() if value not in (None, "") and field != "n"}
        is_same = own == {"first": False} | {k: v for k, v in asked.items() if v is not None and k != "n"}
        self.test("J2 a request is what was asked", is_same and last["engineer"] == who, name, own, asked)
        self.test("J1 every request ends", ended(last), name, last["state"], last["delay"])
        cancels = (f"requests/{name}/cancel", f"batches/{name.partition('.')[0]}/cancel")
        if last["state"] == "cancelled":
            self.test("only a cancel cancels", any(one["path"] in cancels for one in self.calls), name)
        for call, view in views:
            proofs = [one["proof"] for one in view["plans"]]
            builds = {proof[field] for proof in proofs for field in ("checker_build", "rechecker_build")}
            holds = all(self.withdrawn.get(build, 1e9) > call["sent"] for build in builds)
            self.test("J21 no withdrawn proof is shown", holds, name, call["t"])
        if not closed:
            return
        self.test("J21 nothing stays retracted", not last["answer"]["retracted"], name)
        # A history and a warning speak of the proofs that stand now.
        changing = dict.fromkeys(("history", "warnings") if self.withdrawn else ())
        for _, view in closed:
            is_retracted = self.withdrawn and view["answer"]["retracted"]
            self.test(
                "J3 an answer never changes",
                is_retracted or fixed(view | changing) == fixed(last | changing),
                name,
            )
        self.test("J13 nothing is given up", not re.search("may lack|given up", str(last["warnings"])), name)
        if "network" in question:
            self.on_network(name, last)
        for plan in closed[0][1]["plans"] if last["state"] == "done" else ():
            if not (question["first"] or question["seconds"] == 0 or question.get("live") is False):
                is_retracted = closed[0][1]["answer"]["retracted"]
                self.test("W10 the run comes before the answer", is_retracted or plan["proof"]["live"], name)

    def on_network(self, name, job):
        question, answer, plans = job["question"], job["answer"], job["plans"]
        nodes = reference.network(question["network"])[0]
        origins = [node for node in nodes if node in question.get("origins", nodes)]
        served = [node for node in origins if node not in job["unserved"]]
        self.test("W7 the origins are those asked for", list(job["lower_bounds"]) == origins, name)
        self.test("W7 one plan an origin, in order", [one["origin"] for one in plans] == served, name)
        self.test("W7 found means all", (answer["outcome"] == "found") == (served == origins), name)
        is_impossible = answer["outcome"] == "impossible"
        said = job["lower_bounds"], job["assumes"], is_impossible and answer["reason"]
        subject = json.dumps({k: v for k, v in question.items() if k not in UNPREPARED}, sort_keys=True)
        if not is_unbounded(job):
            is_same = self.prepared.setdefault(subject, said) == said
            self.test("W9 one question has one preparation", is_same, name)
        if job["state"] == "done" and question["seconds"] is None and not is_impossible:
            is_free = all(question.get(limit) is None for limit, _ in LIMITS)
            # Without theorems, one that no plan can serve is searched for in vain.
            is_free &= not all(is_unbounded(view) for _, view in self.views[name] if ended(view))
            self.test("J10 a request with no limit gets plans", not is_free or served == origins, name)
        for plan in plans:
            is_signed = reference.Protocol(plan["source"], len(nodes)).signed
            self.test("a signed plan is marked", plan["signed"] == is_signed, name)
            self.test("only a signed request gets one", question.get("signed") or not is_signed, name)
            self.test(
                "W5 ranks", plan["ranks"][0] == plan["origin"] and set(plan["ranks"]) == set(nodes), name
            )
            run = plan["proof"]["live"] or {}
            if question.get("live") is not False:
                self.test("W10 every answer is confirmed", run.get("outcome") == "confirmed", name, run)
            if report := run.get("report"):
                self.test(
                    "W10 the run paid its price", report["prices"][plan["origin"]] == plan["price"], name
                )
                is_covered = report["placements"] == report["placements_covered"]
                self.test("W10 the run drilled every placement", is_covered, name)
                self.storms(name, question, report)

    def storms(self, name, question, report):
        allowed = [reference.placements(question["network"], fault) for fault in question["faults"]]
        for storm in report["storms"]:
            faulty = tuple(frozenset(report["nodes"][i] for i in storm[k]) for k in ("liars", "crashers"))
            self.test("W10 a storm is a placement", any(faulty in some for some in allowed), name, storm)

    def answers(self):
        """Each is no worse than those that had been shown for its network when it was asked."""
        firsts = [next(((c["t"], v) for c, v in views if ended(v)), None) for views in self.views.values()]
        held = defaultdict(list)
        for at, job in sorted(filter(None, firsts), key=lambda one: one[0]):
            question, answer = job["question"], job["answer"]
            group = question.get("network"), question["n"], *question["faults"]
            earlier = [
                one
                for seen, one in held[group]
                if seen < self.sent[job["id"]][0] and (question.get("signed") or not one["signed"])
            ]
            if answer["retracted"]:
                continue
            judging = self.plans if "network" in question else self.protocols
            # An installed plan may be from other faults. The answer then warns of it, and need not keep it.
            warned = re.findall(r"installed plan from (\w+)", " ".join(job["warnings"]))
            installed = [one for one in question.get("installed", ()) if one["ranks"][0] not in warned]
            judged = job | {"question": question | {"installed": installed}}
            is_early = self.withdrawn and job["state"] == "cancelled"  # It waits for no repeated proof.
            judging(job["id"], judged, [] if is_early else earlier)
            held[group] += [(at, one) for one in (*job["plans"], *answer["protocols"])]


def judge(events):
    judged = Judge(events := list(events))
    for name, calls in judged.by_batch.items():
        judged.batch(name, calls)
    puts = [call for call in judged.calls if call["path"].startswith("withdrawals/")]
    for name, views in list(judged.views.items()):
        judged.views[name] = views = without_void_refusals(judged.test, puts, views)
        if views:
            judged.request(name, sorted(views, key=lambda one: one[0]["t"]))
        else:
            del judged.views[name]
    judged.answers()
    for event in events:
        if event["kind"] in ("end", "crash"):
            judged.test("J22 logs", event["kind"] == "end" and not event["errors"], event)
        elif event["phase"] == "final" and event.get("path") == "status":
            judged.test("J16 no slot stays taken", not event["reply"]["counts"]["open_requests"])
        elif event["phase"] == "final" and event.get("path") == "alarms":
            judged.test("J22 alarms", all(one["kind"] == "withdrawal" for one in event["reply"]), event)
    lasts = (views[-1][1] for views in judged.views.values())
    print(dict(judged.tests), Counter((job["state"], (job["answer"] or {}).get("outcome")) for job in lasts))
    for name, cases in judged.broken.items():
        print(name, len(cases), *(str(one)[:1500] for one in cases[:6]), sep="\n  ")
    counted = f"{len(judged.by_batch)} batches and {len(judged.views)} requests"
    return bool(judged.broken), f"{len(judged.broken)} kinds of test failed, over {counted}"


if __name__ == "__main__":
    sys.exit(judge(map(json.loads, Path(sys.argv[1]).read_text().splitlines()))[0])
