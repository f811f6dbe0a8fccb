"""Protocols with one role a node: the records, and fresh ones that random edits make from them.

A walk keeps an edit when the re-checker still verifies the result, so every case is one edit from a pass.
"""

import random
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from rbfoundry.core.model import Model
from rbfoundry.recheck import Recheck, recheck
from rbfoundry.recheck.reader import MAX_RULES, Faults, Test, ranks, read
from testbed.known import DATA, source


class Line(NamedTuple):
    """One action at one node."""

    node: int
    tests: tuple[Test, ...]
    action: str
    type: str
    targets: int


def faults_of(model: Model) -> Faults:
    return Faults(model.liars, model.crashes, model.uniform)


def records(folder: Path = DATA / "records") -> list[tuple[str, str, Model]]:
    """The name, text and model of every record, once for each model that its opening comment names."""
    texts = {
        path.stem: path.read_text() for path in sorted(folder.rglob("*.rbp"), key=lambda path: path.name)
    }
    return [
        (name, text, Model.parse(int(n), fault))
        for name, text in texts.items()
        for n, fault in re.findall(r"--n (\d+) --fault (\S+)", text)
    ]


def all_vote() -> list[tuple[str, str, Model]]:
    """Textbook protocols with slack in their quorums, which edits turn into irregular ones."""
    groups = [(10, "byzantine:2"), (13, "byzantine:2"), (16, "byzantine:2"), (12, "byzantine:1,crash:1")]
    return [("bracha", source("bracha"), Model.parse(n, fault)) for n, fault in groups]


def _lines(text: str, model: Model) -> list[Line]:
    return [
        Line(node, rule.tests, rule.action, rule.type, rule.targets[node] if rule.type else 0)
        for rule in read(text, model.n, faults_of(model))
        for node in ranks(rule.at)
    ]


def _text(lines: list[Line], n: int) -> str:
    def nodes(mask: int) -> str:
        return "+".join(f"p{rank}" if rank else "origin" for rank in ranks(mask))

    text = ["protocol per-node", *(f"role p{rank} = 1" for rank in range(1, n))]
    for node, tests, action, kind, targets in lines:
        trigger = " and ".join(
            f"{test.type} from {test.threshold} of {nodes(test.senders)}" for test in tests
        )
        effect = f"{action} {kind} to {nodes(targets)}" if kind else action
        text.append(f"at {nodes(1 << node)} on {trigger or 'broadcast'}: {effect}")
    return "\n".join(text) + "\n"


def _with_listener(rng: random.Random, lines: list[Line], n: int) -> list[Line]:
    """A new last node, which hears what another node hears and delivers when that one does."""
    twin = rng.choice([line.node for line in lines if line.tests and not line.type])
    copied = [line._replace(node=n) for line in lines if line.node == twin and line.tests and not line.type]
    return [line._replace(targets=line.targets | (line.targets >> twin & 1) << n) for line in lines] + copied


def _edited(rng: random.Random, lines: list[Line], n: int) -> list[Line]:
    def toggled(mask: int) -> int:
        return mask ^ 1 << rng.randrange(n) or mask

    place = rng.randrange(len(lines))
    line, others = lines[place], lines[:place] + lines[place + 1 :]
    edit = rng.choice(["drop", "action", "trigger", "targets", "targets", "senders", "senders", "count"])
    if edit == "drop":
        return others
    if edit == "action" and line.type:
        return [*others, line._replace(action="send" if line.action == "relay" else "relay")]
    if edit == "trigger":
        return [*lines, line._replace(tests=rng.choice([other.tests for other in lines if other.tests]))]
    if line.type and (edit == "targets" or not line.tests):
        return [*others, line._replace(targets=toggled(line.targets))]
    tests = rng.sample(line.tests, len(line.tests))
    if tests and edit == "count":
        tests[0] = tests[0]._replace(threshold=max(1, tests[0].threshold + rng.choice((-1, 1))))
    elif tests:
        tests[0] = tests[0]._replace(senders=toggled(tests[0].senders))
    return [*others, line._replace(tests=tuple(tests))]


def walk(seed: str, length: int, most_nodes: int = 24) -> Iterator[tuple[str, Model, Recheck]]:
    """Fresh protocols, each with the re-checker's answer."""
    rng = random.Random(seed)
    _, text, model = rng.choice([start for start in records() + all_vote() if start[2].n <= most_nodes])
    lines, n, faults = _lines(text, model), model.n, faults_of(model)
    for _ in range(length):
        grown = n < most_nodes and rng.random() < 0.15
        trial = _with_listener(rng, lines, n) if grown else _edited(rng, lines, n)
        if len(trial) > MAX_RULES:
            continue
        text = _text(trial, n + grown)
        answer = recheck(text, n + grown, *faults, seconds=60)
        yield text, Model.parse(n + grown, model.fault), answer
        if answer.outcome == "verified":
            lines, n = trial, n + grown
