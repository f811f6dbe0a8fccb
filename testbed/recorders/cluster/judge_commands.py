"""Judges a record of commands.py against the inventories that it wrote, and not as the commands read them."""

import json
import re
import sys
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

from . import judge_shapes, reference
from .inventories import network
from .judge_shapes import is_refuted
from .judge_sizes import fewest

DESIGNED = "network", "faults", "max_delay", "budget"


def meaning(text):
    """What a proof or a price can depend on."""
    links = {pair: figures for pair, figures in reference.network(text)[1].items() if figures}
    return links, reference.placements_with_cuts(text, "outage:1@site,cut:1")


def is_linked(richer, poorer):
    """Whether the first network has every link of the second."""
    ours, theirs = (tomllib.loads(text).get("links", []) for text in (richer, poorer))
    return all(link in ours for link in theirs)


class Judge(judge_shapes.Judge):
    def __init__(self, events):
        super().__init__()
        calls = (one for one in events if one["kind"] == "call" and one["phase"] == "final")
        self.final = {call["path"]: call["reply"] for call in calls if call["status"] == 200}
        self.shown = defaultdict(list)  # by network and faults: when a command had printed each plan
        self.refusals, self.proposals, self.outcomes = [], {}, Counter()

    def saved(self, name, proof):
        standing = self.final.get(f"keys/{proof['key']}", {}).get("standing")
        self.test("B2 a proof is saved, and survives two losses", standing == "verified", name, standing)

    def served(self, name, event, group, plans):
        """The plans of one group or variant."""
        text, faults = group["network"], tuple(group["faults"])
        origins = sorted(plan["origin"] for plan in plans)
        self.test("W7 each origin has one plan", origins == sorted(reference.network(text)[0]), name)
        may_sign = "--unsigned" not in event["words"]
        for plan in plans:
            source, ranks = plan["source"], tuple(plan["ranks"])
            self.test("W5 ranks", ranks[0] == plan["origin"] and sorted(ranks) == origins, name)
            is_priced = judge_shapes.priced(group, plan) == plan | {"floodable": False}
            self.test("W5 costs on the group's own network", is_priced, name, plan["origin"])
            self.test("W7 within the delay", plan["delay"] <= (group["max_delay"] or plan["delay"]), name)
            self.test("P7 within the budget", plan["messages"] <= (group["budget"] or plan["messages"]), name)
            self.test("B4 random runs", not is_refuted(source, faults, text, ranks), name, plan["origin"])
            is_signed = reference.Protocol(source, len(ranks)).signed
            self.test("T6 signed only if allowed, and marked", plan["signed"] == is_signed <= may_sign, name)
            self.saved(name, plan["proof"])
            for at, rival in self.rivals(group, may_sign):
                if at < event["sent"] and rival["origin"] == plan["origin"] and not group["budget"]:
                    is_cheap = plan["price"] <= rival["price"]
                    self.test(
                        "W8 no dearer than before",
                        is_cheap,
                        name,
                        plan["origin"],
                        plan["price"],
                        rival["price"],
                    )
        self.shown[text, faults] += [(event["t"], plan) for plan in plans]

    def rivals(self, group, may_sign):
        return [
            (at, plan)
            for at, plan in self.shown[group["network"], tuple(group["faults"])]
            if plan["signed"] <= may_sign and plan["delay"] <= (group["max_delay"] or plan["delay"])
        ]

    def unserved(self, name, event, group, outcome, request=None):
        self.refusals.append((name, event, group, outcome))
        if outcome == "none-found" and "--time" in event["words"]:
            seconds = float(event["words"][event["words"].index("--time") + 1])
            searched = self.final[f"requests/{request}"]["answer"]["searched"]
            has_had = searched["seconds"] > seconds - 0.1 and searched["cpu_seconds"] >= 0.8 * seconds
            self.test("J8 none-found has had its time", has_had, name, searched)
            return
        is_limited = group["max_delay"] or group["budget"]
        self.test(
            "J10 a group with no limit gets plans", outcome == "impossible" or is_limited, name, outcome
        )

    def refusal(self, name, event, group, outcome):
        """Plans of any time refute a theorem, and those that were known refute `none-found`."""
        rivals = self.rivals(group, "--unsigned" not in event["words"])
        rivals = [plan for at, plan in rivals if outcome == "impossible" or at < event["sent"]]
        origins = {
            plan["origin"] for plan in rivals if plan["messages"] <= (group["budget"] or plan["messages"])
        }
        is_served = len(origins) == len(reference.network(group["network"])[0])
        is_excused = group["budget"] and outcome != "impossible"  # The cheapest plans may take more messages.
        self.test(
            "W8 W9 no known plans serve a group that got none", is_excused or not is_served, name, outcome
        )

    def of_size(self, name, event, group, answer):
        n, faults, found = answer["n"], group["faults"], answer["protocol"]
        least = answer["lower_bound"] if answer["signed"] else fewest(n, faults, None)
        outcome = "impossible" if least is None or group["budget"] < least else "found"
        self.test(
            "V12 F2 a size's outcome and bound",
            (answer["outcome"], answer["lower_bound"]) == (outcome, least),
            name,
            answer["outcome"],
        )
        if found:
            protocol = reference.Protocol(found["source"], n)
            self.test(
                "V5 J4 messages",
                least <= len(protocol.run()[0]) == found["messages"] <= group["budget"],
                name,
            )
            self.test("B4 random runs", not is_refuted(found["source"], tuple(faults), "", n), name)
            may_sign = "--unsigned" not in event["words"]
            self.test(
                "T6 signed only if allowed, and marked", found["signed"] == protocol.signed <= may_sign, name
            )
            self.test("J4 a proof for each model", [one["fault"] for one in found["proofs"]] == faults, name)
            for proof in found["proofs"]:
                self.saved(name, proof)

    def fleet(self, label, event):
        answers, files = event["reply"]["groups"], event["files"]
        names = [[one[key] for one in some] for some, key in ((event["groups"], "name"), (answers, "name"))]
        self.test("F1 each group is answered once", names[0] == names[1], label)
        rows = {row["Group"]: row for row in files["table"]}
        for group, answer in zip(event["groups"], answers, strict=False):
            name, outcome, plans = (label, group["name"]), answer["outcome"], answer["plans"]
            self.outcomes[f"groups {outcome}"] += 1
            read = answer["n"], answer["faults"], answer["max_delay"], answer["budget"], answer["problem"]
            size = sum(map(len, group["sites"].values()))
            written = size, group["faults"], group["max_delay"], group["budget"], None
            self.test("F1 a group is read as written", read == written, name, read, written)
            self.test("F2 J13 a fault is no outcome", outcome in judge_shapes.CODES, name, answer["reason"])
            self.test(
                "Q5 an accepted variant is served", outcome == "found" or "is_accepted" not in group, name
            )
            self.test("F7 the table has the outcome", rows[group["name"]]["Outcome"] == outcome, name)
            self.request(name, answer)
            if not group["network"]:
                self.of_size(name, event, group, answer)
            elif outcome == "found":
                self.served(name, event, group, plans)
            else:
                self.unserved(name, event, group, outcome, answer["request"])
            if outcome == "found":
                self.confirmed(name, answer)
                self.reported(name, answer, rows[group["name"]], files)
        code = 0 if all(answer["outcome"] == "found" for answer in answers) else 20
        self.test("F2 the exit code", event["code"] == code, label, event["code"])

    def request(self, name, answer):
        if answer["request"]:
            state = self.final.get(f"requests/{answer['request']}", {}).get("state")
            self.test("J1 a request that is named has ended, and is kept", state == "done", name, state)

    def confirmed(self, name, answer):
        for plan in answer["plans"]:
            run = plan["proof"]["live"] or {}
            self.test("F2 W10 confirmed live", run.get("outcome") == "confirmed" == plan["live"], name)
            price = (run.get("report") or {}).get("prices", {}).get(plan["origin"])
            self.test("W10 the run paid its price", price == plan["price"], name, plan["origin"], price)
        for proof in (answer["protocol"] or {}).get("proofs", ()):
            self.test("F2 W10 confirmed live", (proof["live"] or {}).get("outcome") == "confirmed", name)

    def reported(self, name, answer, row, files):
        saved, plans = files.get(row["Protocol file"]), answer["plans"]
        if not plans:
            return self.test(
                "F7 the report has the answer", saved and answer["protocol"]["source"] in saved, name
            )
        texts = [
            [(one["source"], one["ranks"]) for one in some] for some in (plans, json.loads(saved)["plans"])
        ]
        self.test("F7 the report has the answer", texts[0] == texts[1], name)
        return self.figures(name, plans, float(row["Mean price"]), int(row["Delay (ms)"]))

    def figures(self, name, plans, price, delay):
        mean = sum(plan["price"] for plan in plans) / len(plans)
        holds = abs(price - mean) < 0.051 and delay == max(plan["delay"] for plan in plans)
        self.test("Q1 F7 the mean price and the delay are the plans'", holds, name)

    def variant(self, name, group, row):
        """Rows that only buy and drop links are worked out again from their words."""
        changes = [
            re.fullmatch(r"(buy|drop) (\w+) to (\w+)( via \w+)?", one) for one in row["variant"].split("; ")
        ]
        if row["variant"] != "as it is" and not all(changes):
            return
        verbs = {frozenset(one.group(2, 3)): one[1] for one in changes if one}
        links = []
        for link in group["links"]:
            steps = [link["ends"], *([end, site] for site in link["via"] for end in link["ends"])]
            said = [verbs.get(frozenset(step)) for step in steps]
            links.append(link | {"exists": (link["exists"] or said[0] == "buy") and "drop" not in said})
        design = row["design"]
        is_same = meaning(network(group["sites"], links)) == meaning(design["network"])
        is_same &= (design["faults"], design["max_delay"]) == (group["faults"], group["max_delay"])
        self.test("Q1 a variant is what its words say", is_same, name)
        self.test("Q1 the rent", row["rent"] == sum(one["rent"] for one in links if one["exists"]), name)

    def study(self, label, event):
        [group], rows = event["groups"], event["reply"]["rows"]
        table = [(row["Variant"], row["Verdict"]) for row in event["files"]["table"]]
        self.test(
            "Q1 the table has the rows", table == [(row["variant"], row["verdict"]) for row in rows], label
        )
        named = {
            frozenset(one[1:3])
            for row in rows
            if (one := re.fullmatch(r"(buy|drop) (\w+) to (\w+)( via \w+)?", row["variant"]))
            and (one := one.groups())
        }
        self.test(
            "Q1 each link has its variant", {frozenset(one["ends"]) for one in group["links"]} <= named, label
        )
        for row in rows:
            name, verdict, design = (label, row["variant"]), row["verdict"], row["design"]
            self.outcomes[f"variants {verdict}"] += 1
            self.test("F2 J13 a fault is no outcome", verdict in judge_shapes.CODES, name, row["note"])
            self.test("Q3 only what is proven is suggested", verdict == "found" or not row["suggested"], name)
            self.variant(name, group, row), self.request(name, row)
            if verdict == "found":
                self.served(name, event, design, row["plans"])
                self.figures(name, row["plans"], row["price"], row["delay"])
            else:
                self.unserved(name, event, design, verdict, row["request"])
            for poorer in (one for one in rows if one is not row and one["verdict"] == "found"):
                theirs = poorer["design"]
                is_alike = all(theirs[key] == design[key] for key in DESIGNED[1:])
                if (
                    is_alike
                    and "controller" not in row["variant"] + poorer["variant"]
                    and is_linked(design["network"], theirs["network"])
                ):
                    prices = {plan["origin"]: plan["price"] for plan in row["plans"]}
                    holds = all(prices.get(one["origin"], 1e9) <= one["price"] for one in poorer["plans"])
                    self.test("Q2 a richer variant is no dearer", holds, name, poorer["variant"], row["note"])
        is_served = next(row for row in rows if row["variant"] == "as it is")["verdict"] == "found"
        self.test(
            "Q3 a group that is not served gets advice",
            is_served or any(row["suggested"] for row in rows),
            label,
        )
        self.test("Q4 the exit code", event["code"] == (0 if is_served else 20), label, event["code"])

    def propose(self, label, event):
        self.proposals[event["folder"]] = event
        self.test("G1 a dry run signs nothing", not event["files"], label)
        for group, read, step in zip(
            event["groups"], event["reply"]["groups"], event["reply"]["rollout"], strict=True
        ):
            self.outcomes[f"proposals {step['state']}"] += 1
            if step["state"] == "new":
                continue
            outcome = "impossible" if read["impossible"] else "none-found"
            if group["network"]:
                self.unserved((label, group["name"], step["why"]), event, group, outcome)
            else:
                self.test("F10 only an impossible size is blocked", read["impossible"], label, step)

    def apply(self, label, event):
        proposal = self.proposals[event["folder"]]
        steps = proposal["reply"]["rollout"]
        self.test(
            "G2 an apply does what was proposed",
            event["reply"].get("rollout") == steps,
            label,
            event["reply"],
        )
        self.test(
            "G2 the exit code",
            event["code"] == (0 if all(one["state"] == "new" for one in steps) else 20),
            label,
        )
        for group, step in zip(event["groups"], steps, strict=True):
            name, place = (label, group["name"]), group["name"].lower()
            nodes = [node for some in group["sites"].values() for node in some if step["state"] == "new"]
            own = {path: text for path, text in event["files"].items() if path.startswith(f"{place}/")}
            paths = {f"{place}/epoch-1/{node.lower()}/protocol.bundle" for node in nodes}
            self.test(
                "G3 one whole epoch, also after a kill",
                own.keys() == paths and len({*own.values()}) <= 1,
                name,
            )
            for text in {*own.values()}:
                self.signed(name, proposal, group, json.loads(text)["bundle"])

    def signed(self, name, proposal, group, bundle):
        """A bundle has the nodes' names in lower case."""
        text, faults, n = group["network"] or "", tuple(group["faults"]), bundle["n"]
        plans = [
            one | {"ranks": [rank.upper() for rank in one["ranks"]]} for one in bundle.get("origins", ())
        ]
        self.test(
            "F8 a bundle has a plan for each origin",
            sorted(one["ranks"][0] for one in plans) == sorted(reference.network(text)[0] if text else ()),
            name,
        )
        for plan in plans or [bundle]:
            protocol, costs = reference.Protocol(plan["source"], n), text and judge_shapes.priced(group, plan)
            fits = not text or (costs and costs["delay"] <= (group["max_delay"] or costs["delay"]))
            fits = fits and len(protocol.run()[0]) <= (group["budget"] or 1e9)
            self.test(
                "F8 a bundle fits its group",
                fits and protocol.signed <= ("--unsigned" not in proposal["words"]),
                name,
            )
            self.test(
                "B4 random runs",
                not is_refuted(plan["source"], faults, text, tuple(plan.get("ranks", ())) or n),
                name,
            )

    def dossier(self, label, event):
        is_new = [one["state"] == "new" for one in self.proposals[event["folder"]]["reply"]["rollout"]]
        groups = event["reply"].get("groups", ())
        holds = [not one["gaps"] for one in groups] == is_new and event["code"] == (0 if all(is_new) else 20)
        self.test("K3 K4 each group that was rolled out has all its evidence", holds, label, event["reply"])

    assess = dossier

    def command(self, event):
        label, said = f"{event['who']} at {event['sent']}", event["errors"][-600:]
        self.test("J1 every command ends", not event["stuck"], label, said)
        self.test("J22 no command crashes", "Traceback" not in event["errors"], label, said)
        if event["signal"] in ("SIGINT", "SIGKILL") and not event["reply"]:
            self.outcomes["commands cut short"] += 1
            left = [request["id"] for request in event.get("left") or ()]
            self.test("F2 Q4 Ctrl-C cancels the open requests", not left, label, left, said)
        elif event["step"] == "accept":
            self.test("Q5 a suggestion can be accepted", event["code"] == 0, label, event["code"], said)
        else:
            self.test("F2 Q4 a command outlasts the faults", event["reply"], label, event["code"], said)
            if event["reply"]:
                getattr(self, event["step"])(label, event)


def judge(events):
    judged = Judge(events := list(events))
    for event in events:
        if event["kind"] == "command":
            judged.command(event)
        elif event["kind"] == "reading":
            codes = judge_shapes.CODES.values() if event["words"][0] == "fetch" else [0]
            judged.test("A3 the other commands can show what was saved", event["code"] in codes, event)
        elif event["kind"] in ("end", "crash"):
            judged.test("J22 logs", event["kind"] == "end" and not event["errors"], event)
        elif event["kind"] in ("recovery", "settled"):
            judged.test("L6 the cluster comes to rest", event["well"], event)
    for refusal in judged.refusals:
        judged.refusal(*refusal)
    judged.test("J22 alarms", judged.final.get("alarms") == [], judged.final.get("alarms"))
    judged.test(
        "the run served groups and variants",
        judged.outcomes["groups found"] and judged.outcomes["variants found"],
    )
    print(dict(judged.tests), dict(judged.outcomes))
    for name, cases in judged.broken.items():
        print(name, len(cases), *(str(one)[:1500] for one in cases[:6]), sep="\n  ")
    kinds = Counter(event["kind"] for event in events)
    groups, variants = (
        sum(n for what, n in judged.outcomes.items() if what.startswith(word))
        for word in ("groups", "variants")
    )
    counted = f"{kinds['command']} commands, {groups} groups, {variants} variants, {kinds['fault']} faults"
    return bool(judged.broken), f"{len(judged.broken)} of {len(judged.tests)} tests broken; {counted}"


if __name__ == "__main__":
    sys.exit(judge(map(json.loads, Path(sys.argv[1]).read_text().splitlines()))[0])
