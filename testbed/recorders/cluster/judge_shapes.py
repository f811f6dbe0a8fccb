"""Judges a record of shapes.py. It also plays random runs of each proven text, and looks for a violation."""

import itertools
import json
import random
import sys
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path

from . import reference
from .rig import ended

CODES = {"found": 0, "impossible": 10, "none-found": 20}
LIMITS = ("budget", "price"), ("max_delay", "delay"), ("max_sends", "most_sends"), ("max_steps", "steps")


def breaks(protocol, liars, crashers, cut, uniform, rng):
    """Whether one random run to a final state violates a property."""
    correct = set(range(protocol.n)) - liars - crashers
    kinds = {test[0] for rules in protocol.rules.values() for tests, *_ in rules for test in tests}
    lying, losing = rng.random(), rng.random()
    forgeable = (0, 1) if 0 in liars or not protocol.signed else (0,)
    ways = itertools.product(liars, correct | crashers, sorted(kinds), forgeable)
    flying = [one for one in ways if rng.random() < lying]
    got, sent, locks, delivered = set(), set(), {}, {}

    def act(node, value):
        for tests, verb, kind, to in rng.sample(protocol.rules[node], len(protocol.rules[node])):
            holds = (sum((s, node, t, value) in got for s in some) >= k for t, k, some in tests)
            if not (all(holds) if tests else value == 0):
                continue
            if verb == "deliver":
                delivered.setdefault(node, value)
            elif locks.setdefault((node, kind), value) == value or verb == "relay":
                new = {(node, other, kind, value) for other in to} - sent
                sent.update(new)
                sure = {one for one in new if node in correct and frozenset(one[:2]) not in cut}
                flying.extend(one for one in new if one in sure or rng.random() > losing)

    if 0 not in liars:
        act(0, 0)
    while flying:
        got.add(message := flying.pop(rng.randrange(len(flying))))
        if message[1] not in liars:
            act(message[1], message[3])
    values = {value for node, value in delivered.items() if uniform or node in correct}
    forged, lacking = 0 not in liars and 1 in values, correct - delivered.keys()
    return bool(forged or len(values) > 1 or (lacking and (values or 0 in correct)))


@cache
def is_refuted(source, faults, text, ranks):
    """`ranks` is a number of nodes where there is no network."""
    rng = random.Random(source)
    if isinstance(ranks, int):
        ranks = tuple(f"x{i}" for i in range(ranks))
        text = f"lan = {{ price = 1, delay = 1 }}\n[sites]\na = {json.dumps(ranks)}"
    for fault in faults:
        placed = [reference.in_ranks(one, ranks) for one in reference.placements_with_cuts(text, fault)]
        placed.sort(key=lambda one: (sorted(one[0]), sorted(one[1]), sorted(map(sorted, one[2]))))
        protocol = reference.Protocol(source, len(ranks), max(len(a | b) for a, b, _ in placed))
        for one in rng.choices(placed, k=40):
            if breaks(protocol, *one, "uniform" in fault, rng):
                return True
    return False


def fits(question, costs):
    costs = {"price": costs["messages"]} | costs
    return all(question.get(limit) is None or costs[cost] <= question[limit] for limit, cost in LIMITS)


def place(question, one):
    cost, time = (one["price"], one["delay"]) if "price" in one else (one["messages"], one["steps"])
    orders = {"fastest": (time, cost), "simplest": (len(one["source"].splitlines()), cost)}
    return orders.get(question.get("prefer"), (cost, time))


def priced(question, plan):
    asked = question["network"], tuple(question["faults"]), plan["source"], tuple(plan["ranks"])
    return (costs := reference.plan_costs(*asked)) and plan | costs


def fixed(job):
    answer = job.get("answer") or {}
    texts = [
        (one["source"], one.get("ranks")) for one in (*job.get("plans", ()), *answer.get("protocols", ()))
    ]
    names = "state", "effort", "offers", "history", "verdict", "finished", "warnings"
    return texts, answer.get("outcome"), answer.get("winner_key"), [job.get(name) for name in names]


class Judge:
    def __init__(self):
        self.tests, self.broken = Counter(), defaultdict(list)

    def test(self, name, holds, *about):
        self.tests[name] += 1
        if not holds:
            self.broken[name].append(about)

    def plans(self, path, job, earlier):
        question, shown = job["question"], {one["origin"]: one for one in job["plans"]}
        for origin, plan in shown.items():
            self.test("W5 costs", priced(question, plan) == plan | {"floodable": False}, path, origin)
            self.test("W7 limits", fits(question, plan), path, origin)
            self.test("W9 bound", plan["price"] >= job["lower_bounds"][origin], path, origin)
            asked = plan["source"], tuple(question["faults"]), question["network"], tuple(plan["ranks"])
            self.test("B4 random runs", not is_refuted(*asked), path, origin)
        rivals = [priced(question, one) for one in earlier if one["origin"] in job["lower_bounds"]]
        for rival in (one for one in rivals if one and fits(question, one)):
            own, origin = shown.get(rival["origin"]), rival["origin"]
            if job["answer"]["outcome"] == "impossible":
                self.test("W9 impossible", job["answer"]["origin"] != origin, path, origin)
            elif job["state"] == "done" and not (own and question.get("first")):
                is_close = (
                    own and own["kept"] and 100 * place(question, rival)[0] > 95 * place(question, own)[0]
                )
                holds = is_close or (own and place(question, own) <= place(question, rival))
                self.test(
                    "W8 no worse", holds, path, origin, own and place(question, own), place(question, rival)
                )
        for old in question.get("installed") or () if job["state"] == "done" else ():
            if (own := shown.get(old["ranks"][0])) and (old := priced(question, old)) and fits(question, old):
                is_better = 100 * place(question, own)[0] <= 95 * place(question, old)[0]
                self.test("W11 kept", own["kept"] or is_better, path, own["origin"])

    def protocols(self, path, job, earlier):
        question, answer = job["question"], job["answer"]
        shown = [one for one in (*answer["protocols"], answer["simplest"]) if one]
        for one in shown:
            self.test("J4 limits", fits(question, one) and one["messages"] >= answer["lower_bound"], path)
            self.test(
                "V5 cost",
                len(reference.Protocol(one["source"], question["n"]).run()[0]) == one["messages"],
                path,
            )
            self.test(
                "B4 random runs",
                not is_refuted(one["source"], tuple(question["faults"]), "", question["n"]),
                path,
            )
        winner = next((one for one in shown if one["key"] == answer["winner_key"]), None)
        for rival in (one for one in (*earlier, *shown) if fits(question, one)):
            self.test("T1 no worse", winner and place(question, winner) <= place(question, rival), path)

    def check(self, path, job, outcomes):
        question, verdict = job["question"], job["verdict"]
        faults = [question["fault"]] if isinstance(question["fault"], str) else question["fault"]
        where = question.get("network", ""), tuple(question.get("ranks", ())) or question["n"]
        asked, outcome = (question["source"], tuple(faults), *where), verdict["verdict"]
        if outcome == "inconclusive":
            return self.test("J10 inconclusive", verdict["reason"] == "state-limit", path, verdict["detail"])
        self.test("S1 one outcome", outcomes.setdefault(asked, outcome) == outcome, path)
        if outcome == "verified":
            return self.test("B4 random runs", not is_refuted(*asked), path)
        f = sum(int(term.partition(":")[2] or 0) for term in faults[0].split(",")) if not where[0] else None
        protocol, uniform = reference.Protocol(asked[0], question["n"], f), "uniform" in "".join(faults)
        return self.test(
            "B3 trace", verdict["violation"] in protocol.violations(verdict["trace"], uniform), path
        )


def judge(events):
    judged, sent, first, last, outcomes, held = Judge(), {}, {}, {}, {}, defaultdict(list)
    for event in events:
        kind, path, reply = event["kind"], event.get("path", "").partition("?")[0], event.get("reply")
        if kind == "page":
            judged.test("A10 page", event["status"] in (200, 503), event["path"], event["end"])
        elif kind == "fetch" and path in first:
            judged.test("A3 fetch", event["code"] == CODES[first[path][1]["answer"]["outcome"]], event)
        elif kind in ("end", "crash"):
            judged.test("J22 logs", kind == "end" and not event["errors"], event)
        elif kind == "call":
            judged.test("J22 status", event["status"] != 500, path, reply)
            judged.test("J1 readable", path not in last or event["status"] in (0, 200, 503), path, reply)
            sent.setdefault(path, event["sent"])
            if event["status"] == 200 and path == "alarms":
                judged.test("J22 alarms", not reply, str(reply)[:2000])
            elif event["status"] == 200 and "/j" in path and not path.endswith("cancel"):
                last[path] = reply
                if path in first and first[path][0] < event["sent"]:
                    judged.test("J3 fixed", fixed(reply) == fixed(first[path][1]), path)
                elif ended(reply):
                    first.setdefault(path, (event["t"], reply))
    for path, job in last.items():
        judged.test("J1 ends", ended(job), path, job.get("delay"))
    for path, (at, job) in first.items():
        question = job["question"]
        said = str([job.get("offers"), job.get("warnings")])
        judged.test(
            "J13 nothing is given up", "'undecided'" not in said and "may lack" not in said, path, said
        )
        if path.startswith("checks"):
            job["verdict"] and judged.check(path, job, outcomes)
            continue
        group = (
            question.get("network", "").partition("[sites]")[2],
            question["n"],
            *sorted(question["faults"]),
        )
        earlier = [one for seen, one in held[group] if seen < sent[path]]
        (judged.plans if "network" in question else judged.protocols)(path, job, earlier)
        answer = job["answer"]
        shown = *job["plans"], *answer["protocols"], *filter(None, [answer["simplest"]])
        held[group] += [(at, one) for one in shown]
        if job["state"] == "done" and not question["first"] and question["seconds"] != 0:
            winners = [one["proofs"] for one in shown if one["key"] == answer["winner_key"]]
            for proof in [*(one["proof"] for one in job["plans"]), *itertools.chain(*winners)]:
                judged.test("J7 live run", (proof["live"] or {}).get("outcome") == "confirmed", path)
    print(dict(judged.tests), Counter((job.get("answer") or {}).get("outcome") for job in last.values()))
    for name, cases in judged.broken.items():
        print(name, len(cases), *(str(one)[:1500] for one in cases[:6]), sep="\n  ")
    return bool(judged.broken), f"{len(judged.broken)} kinds of test failed, over {len(last)} jobs"


if __name__ == "__main__":
    sys.exit(judge(map(json.loads, Path(sys.argv[1]).read_text().splitlines()))[0])
