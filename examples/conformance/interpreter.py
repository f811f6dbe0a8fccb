"""Runs an exported protocol.json against its conformance traces, as docs/evidence.md defines both.

Usage: python3 interpreter.py FOLDER. It needs only the standard library, and exits with 1 at a difference.
"""

import json
import sys
from pathlib import Path


class Node:
    """One node's part in one broadcast."""

    def __init__(self, rules, signed):
        self.rules, self.signed = rules, signed
        self.received = []  # (type, value, sender)
        self.sent = set()  # (type, value, receiver)
        self.locks = {}
        self.has_delivered = False

    def broadcast(self, value):
        return self.carry_out([rule for rule in self.rules if rule["when"] == "broadcast"], value)

    def receive(self, sender, kind, value, forged):
        if self.signed and forged:
            return [], False
        self.received.append((kind, value, sender))
        rules = [rule for rule in self.rules if rule["when"] != "broadcast"]
        return self.carry_out([rule for rule in rules if self.holds(rule["when"], value)], value)

    def holds(self, tests, value):
        return all(self.count(test, value) >= test["count"] for test in tests)

    def count(self, test, value):
        senders = [who for kind, x, who in self.received if kind == test["type"] and x == value]
        return len({who for who in senders if who in test["from"]})

    def carry_out(self, rules, value):
        """Returns the messages to send, as pairs of a type and a receiver, and whether to deliver."""
        sends, delivers = [], False
        for rule in rules:
            if rule["do"] == "deliver":
                delivers |= not self.has_delivered
                self.has_delivered = True
                continue
            kind = rule["type"]
            lock = self.locks.setdefault(kind, value)
            if rule["do"] == "send" and lock != value:
                continue
            sends += [[kind, to] for to in rule["to"] if (kind, value, to) not in self.sent]
            self.sent.update((kind, value, to) for to in rule["to"])
        return sorted(sends), delivers


def differences(protocol, traces):
    """Yields a sentence for each trace in which a node does not do what is expected."""
    for line, trace in enumerate(traces, 1):
        node = Node(protocol["nodes"][trace["node"]]["rules"], protocol["signed"])
        for number, step in enumerate(trace["steps"], 1):
            if step["do"] == "broadcast":
                done = node.broadcast(step["value"])
            else:
                done = node.receive(step["from"], step["type"], step["value"], step.get("forged"))
            if done != (step["sends"], step["delivers"]):
                yield f"trace {line} ({trace['about']}), step {number}: expected {step}, but got {done}"
                break


def main(folder):
    protocol = json.loads((folder / "protocol.json").read_text())
    if protocol["format"] != 1:
        sys.exit(f"the format is {protocol['format']}: expected 1")
    traces = [json.loads(line) for line in (folder / "traces.jsonl").read_text().splitlines()]
    if untested := {node["rank"] for node in protocol["nodes"]} - {trace["node"] for trace in traces}:
        sys.exit(f"traces.jsonl has no trace for node {min(untested)}: expected some for every node")
    if difference := next(differences(protocol, traces), None):
        sys.exit(difference)
    print(f"All {len(traces)} traces agree. The protocol's verdict is: {protocol['verdict']}.")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
