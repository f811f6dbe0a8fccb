"""Judges networks, preferences, offers and histories, and hands the rest of the record to judge_sizes.py."""

import json
import re
import tomllib
from collections import Counter, defaultdict
from functools import cache

from .judge_sizes import is_closed, went_back
from .judge_sizes import judge as judge_the_rest


@cache
def nodes_of(text):
    return [node for site in tomllib.loads(text)["sites"].values() for node in site]


def lasting(view):
    kept = {name: value for name, value in view.items() if name not in ("cheaper", "unproven")}
    return json.loads(json.dumps(kept), object_hook=lambda o: {k: o[k] for k in o if k != "live"})


def lines(one):
    return len(one["source"].splitlines())


def rank(question, cost, time, length):
    return {"fastest": (time, cost), "simplest": (length, cost, time)}.get(
        question.get("prefer"), (cost, time)
    )


def fits(question, plan):
    limits = ("budget", "price"), ("max_delay", "delay"), ("max_sends", "most_sends")
    return all(question.get(limit) is None or plan[cost] <= question[limit] for limit, cost in limits)


def judge(events):
    tested, broken, notes = Counter(), defaultdict(list), Counter()

    def expect(promise, holds, *detail):
        tested[promise] += 1
        if not holds:
            broken[promise].append(str(detail)[:500])

    calls, seen, keys = [e for e in events if e["kind"] == "call"], defaultdict(list), {}
    for call in calls:
        path = call["path"].partition("?")[0].removesuffix("/cancel")
        if path.startswith("requests/"):
            seen[path[9:]].append(call)
        elif call["status"] == 200 and path == "requests":
            for request in call["reply"]:
                seen[request["id"]].append(call | {"reply": request})
        elif call["status"] == 200 and path.startswith("keys/") and call["phase"] == "final":
            keys[path[5:]] = call["reply"]
    shown = defaultdict(
        dict
    )  # network, faults, origin: (price, delay, sends, lines): when a client first saw it
    for call in (c for some in seen.values() for c in some if c["status"] == 200):
        question = call["reply"]["question"]
        for plan in call["reply"]["plans"]:
            points = shown[question["network"], tuple(question["faults"]), plan["origin"]]
            point = plan["price"], plan["delay"], plan["most_sends"], lines(plan)
            points[point] = min(points.get(point, 1e9), call["t"])
    costs_of, results_of = defaultdict(set), defaultdict(set)

    for name, some in seen.items():
        views = [call for call in some if call["status"] == 200]
        if not views:
            continue
        last = next((c["reply"] for c in views if c["phase"] == "final"), None)
        expect("J1 no acknowledged request is lost", last, name)
        expect(
            "L4 none is missing later",
            not went_back([c for c in some if c["status"] in (200, 404)], lambda c: c["status"] == 200),
            name,
        )
        if not last:
            continue
        question, answer = last["question"], last["answer"]
        brief = {
            k: v for k, v in question.items() if v not in (None, "", False) or (v == 0 and k == "seconds")
        } | {k: len(question[k]) for k in ("network", "offered", "installed") if k in question}
        expect("J1 every request ends", is_closed(last), name, last["state"], last["delay"], brief)
        closed = sorted((c for c in views if is_closed(c["reply"])), key=lambda c: c["t"])
        expect("J3 L4 none reopens", not went_back(views, lambda c: is_closed(c["reply"])), name)
        for call in closed:
            changed = (
                [k for k, v in lasting(call["reply"]).items() if lasting(last)[k] != v]
                if lasting(call["reply"]) != lasting(last)
                else []
            )
            expect("J3 T3 an ended request never changes", not changed, name, call["method"], changed)
        for put in (c for c in some if c["method"] == "PUT" and c["status"] in (200, 409)):
            same = (
                put["who"] == last["engineer"]
                and all(question.get(k) == v for k, v in put["body"].items())
                and all(
                    question.get(k) == put["body"].get(k, False if k == "first" else None)
                    for k in question.keys() - {"n", "label"}
                )
            )
            expect("J2 an id names one request", same == (put["status"] == 200), name)
        offered, offers = question.get("offered", []), last["offers"]
        for call in views if offered else ():
            expect("T3 results never change", call["reply"]["offers"] in ([], offers), name, call["method"])
        if answer and last["state"] == "done" and answer["outcome"] != "impossible":
            expect(
                "T3 one result for each file, in order",
                [o["name"] for o in offers] == [o["name"] for o in offered],
                name,
            )
        for file, result in zip(offered, offers, strict=False):
            notes[f"offers {result['outcome']}"] += 1
            expect("J10 T3 no small file is undecided", result["outcome"] != "undecided", name, result, brief)
            if result["outcome"] != "beaten":
                results_of[
                    file["source"],
                    question["n"],
                    tuple(question["faults"]),
                    question.get("network"),
                    tuple(question.get("origins", ())),
                ].add(result["outcome"])
            if result["key"] and result["outcome"] in ("proven", "failed"):
                standing = keys.get(result["key"], {}).get("standing")
                expect(
                    "T2 a result is saved",
                    standing == result["outcome"].replace("proven", "verified"),
                    name,
                    result,
                    standing,
                )
            said = re.search(r"proven with ([\d,]+)@(\d+)", result["detail"])
            if said and answer:
                m, s = int(said[1].replace(",", "")), int(said[2])
                if m <= question["budget"] and s <= (question["max_steps"] or 99):
                    expect(
                        "T2 no worse than a proven file",
                        any(p["messages"] <= m and p["steps"] <= s for p in answer["protocols"]),
                        name,
                    )
        times = [gain["seconds"] for gain in last["history"]]
        expect("T5 the history is in order", times == sorted(times) and len(times) <= 50, name)
        back = went_back(views, lambda c: round(c["reply"]["effort"]["seconds"], 3))
        if not offered:
            expect("T5 the time used never goes back", not back, name, back and back["t"], brief)
        expect(
            "J3 effort is never negative",
            all(min(c["reply"]["effort"].values()) > -1e-6 for c in views),
            name,
        )
        if not answer:
            continue
        expect("J20 nothing is retracted", not answer["retracted"], name)
        waits, done = not question["first"] and question["seconds"] != 0, last["state"] == "done"
        if "network" not in question:
            if among := [*answer["protocols"], *filter(None, [answer["simplest"]])]:

                def order(p, question=question):
                    return rank(question, p["messages"], p["steps"], lines(p))

                winner = next(p for p in among if p["key"] == answer["winner_key"])
                expect(
                    "T1 the winner is the preferred one",
                    order(winner) == min(map(order, among)),
                    name,
                    brief,
                    list(map(order, among)),
                )
                then = (closed[0]["reply"] if waits else last)["answer"]
                runs = {
                    (proof["live"] or {}).get("outcome")
                    for p in [*then["protocols"], then["simplest"]]
                    if p and p["key"] == winner["key"]
                    for proof in p["proofs"]
                }
                expect("J7 T1 the winner is run live", not done or runs == {"confirmed"}, name, runs, brief)
            continue

        notes[f"network answers {answer['outcome'] if done else 'cancelled'}"] += 1
        nodes, plans = nodes_of(question["network"]), last["plans"]
        origins = [node for node in nodes if node in question.get("origins", nodes)]
        served = [plan["origin"] for plan in plans]
        expect(
            "W7 each origin is served or unserved, in order",
            served == [o for o in origins if o not in last["unserved"]]
            and (answer["outcome"] == "found") == (served == origins),
            name,
        )
        open_until = max(
            [
                min(c["sent"] for c in some),
                *(c["sent"] for c in views if c["reply"]["state"] in ("queued", "searching")),
            ]
        )
        open_until = min(c["sent"] for c in some) if not done else open_until
        for origin in origins:
            plan = next((p for p in plans if p["origin"] == origin), None)
            for (price, delay, sends, length), at in shown[
                question["network"], tuple(question["faults"]), origin
            ].items():
                if not fits(question, {"price": price, "delay": delay, "most_sends": sends}):
                    continue
                if answer["outcome"] == "impossible":
                    expect("W9 no plan beats a refusal", origin != answer["origin"], name, brief)
                elif at < open_until:
                    theirs, ours = (
                        rank(question, price, delay, length),
                        plan and rank(question, plan["price"], plan["delay"], lines(plan)),
                    )
                    expect(
                        "W7 W8 T1 no worse than a plan shown before",
                        plan and (ours <= theirs or (plan["kept"] and theirs[0] > 0.95 * ours[0])),
                        name,
                        origin,
                        ours,
                        theirs,
                        brief,
                    )
        for plan in plans:
            expect("W7 within the limits", fits(question, plan), name)
            expect(
                "W5 ranks, and no f",
                plan["ranks"][0] == plan["origin"]
                and sorted(plan["ranks"]) == sorted(nodes)
                and not re.search(r"\bf\b", re.sub("#.*", "", plan["source"])),
                name,
            )
            bound = last["lower_bounds"][plan["origin"]]
            expect(
                "W9 no plan beats its bound",
                plan["price"] >= bound and plan["optimal"] == (plan["price"] == bound),
                name,
            )
            expect(
                "W7 B2 a plan is saved as verified",
                keys.get(plan["key"], {}).get("standing") == "verified",
                name,
            )
            own = {"source": plan["source"], "ranks": plan["ranks"]}
            expect(
                "W11 `kept` is the installed plan",
                plan["kept"] == (own in question.get("installed", ())),
                name,
                plan["origin"],
                plan["kept"],
            )
            costs_of[
                question["network"], tuple(question["faults"]), plan["source"], tuple(plan["ranks"])
            ].add(tuple(plan[k] for k in ("key", "price", "delay", "most_sends", "messages", "steps")))
        if done and plans:
            runs = {
                (plan["proof"]["live"] or {}).get("outcome")
                for plan in (closed[0]["reply"] if waits else last)["plans"]
            }
            expect(
                f"W10 the plans are confirmed {'before' if waits else 'after'} the answer",
                runs == {"confirmed"},
                name,
                runs,
                brief,
            )
        if done and answer["outcome"] == "none-found":
            notes[f"none-found with seconds={question['seconds']}"] += 1
            if question["seconds"] is None:
                expect(
                    "J8 none-found has had its search",
                    answer["searched"]["seconds"] >= 24 and answer["searched"]["cpu_seconds"] >= 20,
                    name,
                    answer["searched"],
                    brief,
                )
            is_easy = (
                len(nodes) < 10
                and "absent" not in question["network"]
                and not any(question.get(k) for k in ("budget", "max_delay", "max_sends"))
            )
            if question["seconds"] != 0:
                expect(
                    "J10 a small mesh with no limits gets plans",
                    not is_easy,
                    name,
                    closed[0]["t"],
                    last["effort"],
                    brief,
                )
        if (
            done
            and question["seconds"]
            and answer["outcome"] != "impossible"
            and not question["first"]
            and not all(p["optimal"] for p in plans)
        ):
            expect(
                "J8 T5 --time T searches for T",
                last["effort"]["seconds"] > question["seconds"] - 0.3
                or question.get("prefer") in ("simplest", "fastest")
                or "installed" in question,
                name,
                last["effort"],
                brief,
            )
    for costs in costs_of.values():
        expect("W5 W6 one plan has one key and one set of costs", len(costs) == 1, costs)
    for file, results in results_of.items():
        expect("T3 J10 one file has one result", len(results) == 1, results, file[1:3], file[0][:60])

    for promise, count in sorted(tested.items()):
        print(
            f"{'BROKEN' if broken[promise] else 'held  '} {promise}: {count - len(broken[promise])}/{count}"
        )
        print("".join(f"         {detail}\n" for detail in list(dict.fromkeys(broken[promise]))[:6]), end="")
    print("notes:", dict(notes))

    new = {
        name
        for name, some in seen.items()
        for c in some
        if c["status"] == 200
        and (
            "network" in c["reply"]["question"]
            or c["reply"]["question"].get("prefer") in ("fastest", "simplest")
        )
    }
    rest = []
    for event in json.loads(
        json.dumps(events), object_hook=lambda o: {k: o[k] for k in o if k != "unproven"}
    ):
        path = event.get("path", "").partition("?")[0] if event["kind"] == "call" else ""
        if path == "requests" and event["status"] == 200:
            if event["phase"] == "final":
                rest.append(event | {"reply": [r for r in event["reply"] if r["id"] not in new]})
        elif path == "status" and event["status"] == 200 and event["reply"]["counts"]:
            event["reply"]["counts"]["requests"] -= len(new)
            rest.append(event)
        elif path.startswith("requests/") and event["status"] == 409:
            if event["method"] != "PUT":  # Those have been judged above.
                rest.append(event)
        elif not path.startswith("requests/") or path.split("/")[1] not in new:
            rest.append(event)
    is_broken, line = judge_the_rest(rest)
    bad = [promise for promise in broken if broken[promise]]
    return is_broken or bool(
        bad
    ), f"{len(bad)} of {len(tested)} tests of plans and steering broken over {len(new)} requests; {line}"
