"""Judges the ledger, the learner, checks, audits and requests by group size."""

import bisect
import itertools
import json
import re
from collections import Counter, defaultdict

from . import reference

CLOSED = ("done", "cancelled")


def model(text):
    """Liars, crashers, uniform."""
    counts = dict(re.findall(r"(\w+):(\d+)", text))
    return int(counts.get("byzantine", 0)), int(counts.get("crash", 0)), "uniform" in text


def lets_all_fail(body):
    text = (body or {}).get("network")
    return text and any(
        len(liars | crashers) == len(reference.network(text)[0])
        for fault in body.get("faults", ())
        for liars, crashers in reference.placements(text, fault)
    )


def fewest(n, faults, steps):
    """The theorems of docs/bounds.md. None if there is no protocol."""
    models, steps = list(map(model, faults)), 99 if steps is None else steps
    liars, f = max(b for b, _, _ in models), max(b + c for b, c, _ in models)
    uniform = [(b, c) for b, c, u in models if u and c]
    if n == 1:
        return 0
    if (liars and 3 <= n <= liars + 2 * f) or any(n <= b + c + f for b, c in uniform):
        return None
    if steps < 1 or (steps == 1 and n >= 3 and (liars or uniform)):
        return None
    bounds = [(n - 1) * min(f + liars + 1, n - 1)]
    for b, c in uniform:
        bounds.append((n - 1) * (f + liars + 1) + f + b + 1)
        if not b:
            bounds += [
                (c + 1) * (n + min(c - 1, 2)),
                2 * c * n * (steps <= 2),
                (4 * n + 9) * (steps <= 3 and c == 3),
            ]
    if steps <= 2 and liars >= 2 and n >= 4:
        if n < 2 * liars + 2 * f:
            return None
        bounds.append((2 * f + 3) * (n - 1) - 1)
    return max(bounds)


def shown_in(request):
    answer = request.get("answer") or {}
    others = answer.get("simplest"), answer.get("cheapest_over_budget"), request.get("cheaper")
    return [*request.get("front", []), *answer.get("protocols", []), *filter(None, others)]


def is_closed(view):
    return view.get("state") in CLOSED or view.get("done") is True


def lasting(view):
    """What may never change once a job has ended."""
    kept = {name: value for name, value in view.items() if name not in ("cheaper", "progress")}
    return json.loads(json.dumps(kept), object_hook=lambda o: {k: o[k] for k in o if k != "live"})


def went_back(calls, rank):
    """The first call that saw less than one which had returned before it was sent."""
    done, best = sorted(calls, key=lambda call: -call["t"]), None
    for call in sorted(calls, key=lambda call: call["sent"]):
        while done and done[-1]["t"] < call["sent"]:
            earlier = rank(done.pop())
            best = earlier if best is None else max(best, earlier)
        if best is not None and rank(call) < best:
            return call


def totals(verdict):
    rows = verdict["accounts"]["ranges"]
    edges = [0, *(row[1] for row in rows)]
    balanced = edges[-1] == 1 << 32 and all(
        row[0] == low
        and row[2:4] == row[4:6]
        and row[6:8] == row[10:12]
        and not row[12]
        and row[4] == row[6] + row[8]
        and row[5] == (row[7] + row[9]) % 2**64
        for row, low in zip(rows, edges, strict=False)
    )
    return balanced, verdict["states"], sum(row[6] for row in rows), sum(row[7] for row in rows) % 2**64


def cell_of(thing):
    return tuple(sorted(set(thing["faults"]))), thing["n"]


def cost(point):
    return point["messages"], point["steps"]


def matched(point, front):
    return any(m <= point[0] and s <= point[1] for m, s in map(cost, front))


def judge(events):
    tested, broken, notes = Counter(), defaultdict(list), Counter()
    faults = [
        (e["t"], e["what"] if e["kind"] == "fault" else f"after {e['what']}")
        for e in events
        if e["kind"] in ("fault", "mended")
    ]

    def during(t):
        return t, faults[at - 1][1] if (at := bisect.bisect(faults, (t, ""))) else "calm"

    def expect(promise, holds, *detail):
        tested[promise] += 1
        if not holds:
            broken[promise].append(str(detail)[:420])

    def claim(verdict):
        if verdict["verdict"] == "verified" and "accounts" in verdict:
            expect("S2 a pass's accounts balance", totals(verdict)[0], verdict["key"])

    # Each job's and key's readings, those in lists included.
    calls = [e for e in events if e["kind"] == "call"]
    seen, lists, statuses, atlases = defaultdict(list), [], [], [e for e in events if e["kind"] == "atlas"]
    for call in calls:
        path, _, call["query"] = call["path"].partition("?")
        if call["method"] == "PUT" and call["status"] in (200, 400) and lets_all_fail(call["body"]):
            is_refused = call["status"] == 400 and "no node is correct" in str(call["reply"])
            expect("W4 a model that leaves no node correct is refused", is_refused, path, call["reply"])
            continue
        expect(
            "J22 no internal or unexpected error",
            call["status"] in (0, 200, 403, 404, 503)
            or (call["status"] == 409 and call["method"] == "PUT")
            or (call["status"] == 400 and call["method"] == "PUT" and "expected" in str(call["reply"])),
            during(call["t"]),
            path,
            call["reply"],
        )
        if "/" in path:
            seen[path.removesuffix("/cancel")].append(call)
        elif call["status"] == 200 and path == "requests":
            lists.append(call)
            for request in call["reply"]:
                seen[f"requests/{request['id']}"].append(call | {"reply": request})
        elif call["status"] == 200 and path == "status":
            statuses.append(call)
        elif call["status"] == 200 and path == "alarms":
            expect("J22 no alarm without cause", not call["reply"], call["reply"])
    listed = Counter(r["id"] for call in lists if call["phase"] == "final" for r in call["reply"])
    final = {
        path: next((c["reply"] for c in some if c["phase"] == "final" and c["status"] == 200), None)
        for path, some in seen.items()
    }
    known = defaultdict(dict)  # cell: cost: when a client had first been shown it
    for path, some in seen.items():
        for call in (c for c in some if c["status"] == 200 and path.startswith("requests/")):
            for found in shown_in(call["reply"]):
                points = known[cell_of(call["reply"]["question"])]
                points[cost(found)] = min(points.get(cost(found), 1e9), call["t"])
    for atlas in atlases:
        for cell in atlas["cells"]:
            for point in cell["front"]:
                known[cell_of(cell)][cost(point)] = min(
                    known[cell_of(cell)].get(cost(point), 1e9), atlas["t"]
                )
    asked, acknowledged, opened = {}, [], []

    for path, some in seen.items():
        kind, _, name = path.partition("/")
        views, last = [call for call in some if call["status"] == 200], final[path]
        if not views:
            expect(
                "B2 a key that was shown is saved",
                kind != "keys" or all(c["status"] != 404 for c in some),
                path,
            )
            continue
        gone = went_back([c for c in some if c["status"] in (200, 404)], lambda call: call["status"] == 200)
        expect("L4 what was read is never missing later", not gone, path, gone and during(gone["t"]))
        if kind == "keys":
            kept = last and all(
                one in last[part]
                for call in views
                for part in ("verdicts", "rechecks", "live")
                for one in call["reply"][part]
            )
            expect("B2 L2 a saved verdict survives two losses, unchanged", kept, path)
            for saved in last["verdicts"] if last else ():
                claim(saved["verdict"])
            twice = Counter(
                (one["build"], one["verdict"]["verdict"]) for one in (last or {}).get("verdicts", ())
            )
            expect("L11 B8 a verdict is saved once", max(twice.values(), default=1) == 1, path)
            for live in last["live"] if last else ():
                expect("B5 no live run is violated", live["outcome"] != "violated", path)
                notes["live runs that were inconclusive"] += live["outcome"] == "inconclusive"
            continue
        expect("B6 J1 L1 no acknowledged job is lost", last, path)
        if not last:
            continue
        expect("J1 every job ends", is_closed(last), path, last.get("state"), last.get("question"))
        closed = [call for call in views if is_closed(call["reply"])]
        other = next((c for c in closed if lasting(c["reply"]) != lasting(closed[0]["reply"])), None)
        changed = other and [
            k for k, v in lasting(other["reply"]).items() if lasting(closed[0]["reply"])[k] != v
        ]
        expect("J3 an ended job never changes", not other, path, changed)
        expect(
            "J3 L4 an ended job never reopens", not went_back(views, lambda c: is_closed(c["reply"])), path
        )
        if kind == "audits":
            expect("J19 audits dispute no sound key", not last["disputed"] and not last["undecided"], last)
            expect("L4 an audit never goes back", not went_back(views, lambda c: c["reply"]["audited"]), path)
            continue
        question, puts = last["question"], [call for call in some if call["method"] == "PUT"]
        for put in (put for put in puts if put["status"] in (200, 409)):
            same = put["who"] == last["engineer"] and all(question[k] == v for k, v in put["body"].items())
            same &= all(
                question.get(k) == put["body"].get(k, v)
                for k, v in (("first", False), ("seconds", None))
                if kind == "requests"
            )
            expect(
                "J2 L3 an id names one job; another body is a conflict", same == (put["status"] == 200), path
            )
        cancels = [c for c in some if c["method"] == "POST"]
        allowed = [c for c in cancels if c["who"] in (last["engineer"], "operator")]
        expect(
            "X2 only its owner or an operator cancels a job",
            (allowed or last["state"] != "cancelled")
            and all(c["status"] != 200 for c in cancels if c not in allowed),
            path,
        )
        for call in (c for c in allowed if c["status"] == 200):
            expect("J3 a cancel ends the job", is_closed(call["reply"]), path)
        if kind == "checks":
            if verdict := last["verdict"]:
                expect(
                    "J10 no check is inconclusive",
                    verdict["verdict"] != "inconclusive",
                    path,
                    verdict.get("detail"),
                )
                claim(verdict)
                saved = final.get(f"keys/{verdict['key']}") or {}
                expect("B2 a check's verdict is saved", saved.get("standing") == verdict["verdict"], path)
                if name.startswith("right"):
                    expect(
                        "J10 S1 shards give a calm run's states and checksum",
                        verdict["verdict"] == "verified"
                        and totals(verdict) == totals(final["checks/right-calm"]["verdict"]),
                        path,
                    )
                elif name.startswith("wrong"):
                    expect("J10 a wrong protocol fails on shards", verdict["verdict"] == "failed", path)
            continue

        expect("J2 a request is listed once", listed[name] == 1, path, listed[name])
        cell, budget, steps = cell_of(question), question["budget"], question["max_steps"]
        least, answer, acked = (
            fewest(question["n"], question["faults"], steps),
            last["answer"],
            min(c["t"] for c in views),
        )
        open_until = max(
            [
                min((c["sent"] for c in puts), default=0),
                *(c["sent"] for c in views if not is_closed(c["reply"])),
            ]
        )
        acknowledged.append((acked, min((c["sent"] for c in puts), default=0), name))
        opened += [(acked, open_until, name)] if open_until > acked else []

        def fits(point, budget=budget, steps=steps):
            return point[0] <= budget and (steps is None or point[1] <= steps)

        for found in {json.dumps(f): f for call in views for f in shown_in(call["reply"])}.values():
            expect(
                "J4 a proof for each model",
                [model(p["fault"]) for p in found["proofs"]] == list(map(model, question["faults"])),
                path,
            )
            expect("J4 integers only", not re.search(r"\b[nf]\b", re.sub("#.*", "", found["source"])), path)
            for proof in found["proofs"]:
                if saved := final.get(f"keys/{proof['key']}"):
                    expect("J4 a protocol shown is saved as verified", saved["standing"] == "verified", path)
        for call in views:
            expect("J4 within budget and steps", all(fits(cost(f)) for f in call["reply"]["front"]), path)
            expect(
                "J3 effort is never negative",
                min(call["reply"]["effort"].values()) > -1e-6,
                path,
                during(call["t"]),
                call["reply"]["effort"],
            )
        if not answer:
            continue
        protocols, outcome, effort = answer["protocols"], answer["outcome"], last["effort"]
        notes[f"answers {outcome}"] += not name.startswith("probe")
        expect(
            "V12 the bound, and `impossible`",
            answer["lower_bound"] == least and (outcome == "impossible") == (least is None or budget < least),
            path,
            least,
            question,
        )
        expect("J20 nothing is retracted without a dispute", not answer["retracted"], path)
        if outcome == "impossible":
            continue
        asked[cell] = min(asked.get(cell, 1e9), acked)
        costs = list(map(cost, protocols))
        expect(
            "J5 the front is cheapest first, and none is beaten",
            bool(costs) == (outcome == "found")
            and all(a[0] < b[0] and a[1] > b[1] for a, b in itertools.pairwise(costs))
            and all(fits(cost(f)) and f["optimal"] == (f["messages"] == least) for f in protocols),
            path,
            costs,
        )
        if simplest := answer["simplest"]:
            expect(
                "J5 simplest",
                fits(cost(simplest))
                and all(simplest["source"].count("\n") <= f["source"].count("\n") for f in protocols),
                path,
            )
        if over := answer["cheapest_over_budget"]:
            expect("J5 what is over the budget is so", not fits(cost(over)) and not protocols, path)
        if last["cheaper"] and protocols:
            expect("J3 `cheaper` is cheaper", last["cheaper"]["messages"] < costs[0][0], path)
        for point, at in known[cell].items():
            if at < open_until and fits(point):
                expect(
                    "J6 no answer is dearer than the ledger", matched(point, protocols), path, point, costs
                )
        if last["state"] == "cancelled":
            continue
        f = max(b + c for b, c, _ in map(model, cell[0]))
        for n in range(2 * f + 2, cell[1]) if question["seconds"] != 0 else ():
            for (m, s), at in known.get((cell[0], n), {}).items():
                if at < open_until and fits(point := (m + (2 * f + 1) * (cell[1] - n), s + 1)):
                    expect(
                        "J6 no answer is dearer than resizing",
                        matched(point, protocols),
                        path,
                        question,
                        n,
                        point,
                        costs,
                    )
        waits = not question["first"] and question["seconds"] != 0
        if protocols:
            first = min(closed, key=lambda call: call["t"])["reply"]["answer"]["protocols"][0]
            runs = [
                (proof["live"] or {}).get("outcome") for proof in (first if waits else protocols[0])["proofs"]
            ]
            expect(
                f"J7 the winner is confirmed live {'before' if waits else 'after'} the answer",
                set(runs) == {"confirmed"},
                path,
                runs,
                question,
            )
        if question["seconds"] and not (protocols and (question["first"] or protocols[0]["optimal"])):
            expect(
                "J8 --time T searches for T",
                effort["seconds"] > question["seconds"] - 0.3,
                path,
                question,
                effort,
                costs,
            )
        if question["seconds"] and not faults:
            expect(
                "J8 --time T ends after T",
                last["finished"] - last["submitted"] < question["seconds"] + 60,
                path,
                question,
            )
        if question["seconds"] is None and not protocols:
            expect(
                "J8 J9 none-found has had its search",
                answer["searched"]["seconds"] >= 5 and answer["searched"]["cpu_seconds"] >= 1,
                path,
                answer["searched"],
            )

    for call in lists:
        query, ids = (
            dict(part.split("=") for part in call["query"].split("&")),
            [r["id"] for r in call["reply"]],
        )
        expect(
            "A6 a list keeps to its filters",
            len(set(ids)) == len(ids) <= int(query["limit"])
            and all(
                query.get("engineer", r["engineer"]) == r["engineer"]
                and not ("open" in query and is_closed(r))
                and query.get("text", "") in r["question"]["label"]
                for r in call["reply"]
            ),
            call["path"],
        )
        if set(query) == {"limit"} and call["phase"] != "final" and ids:
            oldest = [acked for acked, _, name in acknowledged if name == ids[-1]]
            missed = [
                name
                for acked, sent, name in acknowledged
                if oldest and oldest[0] < sent and acked < call["sent"] and name not in ids
            ]
            expect("L4 a list misses nothing newer", not missed, during(call["t"]), missed)
        elif "open" in query and len(ids) < int(query["limit"]):
            missed = [name for since, until, name in opened if since < call["sent"] and call["t"] < until]
            expect("L4 a list misses nothing open", set(missed) <= set(ids), during(call["t"]), missed)
    for atlas in atlases:
        cells = {cell_of(cell): cell for cell in atlas["cells"]}
        expect(
            "J17 the atlas lists each cell asked for, once",
            len(cells) == len(atlas["cells"])
            and all(cell in cells for cell, at in asked.items() if at < atlas["sent"]),
            during(atlas["t"]),
        )
        for cell, points in known.items():
            lost = [
                p
                for p, at in points.items()
                if at < atlas["sent"] and not matched(p, cells.get(cell, {}).get("front", ()))
            ]
            expect("J17 the atlas loses no protocol", not lost, during(atlas["t"]), cell, lost)
        for (models, n), cell in cells.items():
            least, costs = fewest(n, models, None), list(map(cost, cell["front"]))
            expect(
                "J17 true bound, gap and front",
                cell["lower_bound"] == least
                and cell["gap"] == (costs[0][0] - least if costs else None)
                and all(a[0] < b[0] and a[1] > b[1] for a, b in itertools.pairwise(costs))
                and all(m >= fewest(n, models, s) for m, s in costs),
                models,
                n,
            )
    for cell in {cell_of(cell) for cell in atlases[-1]["cells"]} if atlases else ():
        readings = [
            a | {"cpu": c["effort"]["cpu_seconds"]} for a in atlases for c in a["cells"] if cell_of(c) == cell
        ]
        back = went_back(readings, lambda reading: reading["cpu"])
        expect("J5 J17 a cell's effort never goes back", not back, cell, back and during(back["t"]))
    counted = [call for call in statuses if call["reply"]["counts"]]
    for name in "verdicts", "requests", "proven", "live_runs":
        stale = went_back(counted, lambda call, name=name: call["reply"]["counts"][name])
        expect("L4 counts never go back", not stale, name, stale and during(stale["t"]))
    if counted and counted[-1]["phase"] == "final":
        counts = counted[-1]["reply"]["counts"]
        expect("L3 each request is counted once", counts["requests"] == sum(listed.values()), counts)
        expect(
            "J16 nothing is left open, or refused",
            not counts["open_requests"] and not counts["refused"],
            counts,
        )
        notes.update(
            {
                name: counts[name]
                for name in ("verdicts", "repeated", "expired_lease", "earlier_life", "live_runs")
            }
        )
    for event in events:
        if event["kind"] == "recovery":
            expect("L6 all five catch up", event["well"], during(event["t"]), event)
        elif event["kind"] == "canary":
            expect(
                "J10 J11 J12 L5 work ends while a minority is struck",
                event["ended"],
                during(event["t"] - 0.01),
                event["path"],
            )
        elif event["kind"] == "learner":
            expect(
                "N1 N4 B8 the learner equals a fresh one",
                event["fresh"] and event["survivor"] == event["fresh"],
                event,
            )
        elif event["kind"] == "states":
            expect("L2 the five replicas' states are equal", len(set(event["digests"])) == 1, event)
        elif event["kind"] == "crash":
            expect("J22 no role exits by itself", False, during(event["t"]), event)
        elif event["kind"] == "end":
            notes["snapshots installed"] = event["snapshots"]
            harmless = (
                r"File too large|Input/output error|set aside|Errno 27|the disk is full|BrokenPipeError"
            )
            for role, line in event["errors"]:
                expect(
                    "J22 no programming error is logged",
                    re.search(harmless, line),
                    role,
                    line[:150],
                    line[-230:],
                )
    expect("the run came to its end", any(event["kind"] == "end" for event in events))

    for promise, count in sorted(tested.items()):
        print(
            f"{'BROKEN' if broken[promise] else 'held  '} {promise}: {count - len(broken[promise])}/{count}"
        )
        print("".join(f"         {detail}\n" for detail in list(dict.fromkeys(broken[promise]))[:6]), end="")
    acks = sorted(
        c["t"] for c in calls if c["method"] == "PUT" and c["status"] == 200 and "probe" in c["path"]
    )
    print("notes:", dict(+notes))
    print(
        "longest gaps in writes:",
        [
            (round(gap, 1), during(t + gap / 2)[1])
            for gap, t in sorted(((b - a, a) for a, b in itertools.pairwise(acks)), reverse=True)[:8]
        ],
    )
    bad = [promise for promise in broken if broken[promise]]
    return bool(bad), (
        f"{len(bad)} of {len(tested)} tests broken; {len(calls)} calls, {len(faults) // 2} faults, "
        f"{tested['B6 J1 L1 no acknowledged job is lost']} jobs"
    )
