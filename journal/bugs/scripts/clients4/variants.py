"""Variants of the misread inventories, to show how far each mistake reaches. Used like inventories.py."""

import sys

from inventories import B2, CASES, FLEET, HEAD, WANT, WORD, book, plain, run, text
from openpyxl.styles import PatternFill

VARIANTS = [CASES[0]]


def add(name, want, make, ask=None, options=()):
    def named(path):
        return make(path)

    named.__name__ = f"{name}_{len(VARIANTS)}"
    VARIANTS.append((named, want, set(want) if ask is None else ask, options))


def footer(words, star=""):
    rows = [[g, n, WORD[f] + (star if g == "Ashby" else ""), f[-1], b] for g, n, f, b in FLEET]
    return lambda p: text(p, [["Group", "Controllers", *HEAD[2:]], *rows, [], [words]])


def remark(words):
    rows = [[g, n, WORD[f], f[-1], b, words if g == "Ashby" else ""] for g, n, f, b in FLEET]
    return lambda p: text(p, [["Group", "Controllers", *HEAD[2:], "Notes"], *rows])


def extra(words, title="Notes"):
    rows = [[*row, ""] for row in plain()]
    rows.insert(7, ["Ashby", "RTU-101", "Crash", 3, 60, words])
    return lambda p: text(p, [[*HEAD, title], *rows])


def keyed(words, below):
    def finish(wb):
        ws = wb.active
        swatch, label = ("A40", "B40") if below else ("H2", "I2")
        for cell in [*ws[10][:5], ws[swatch]]:
            cell.fill = PatternFill("solid", fgColor="FFC000")
        ws[label] = words

    return lambda p: book(p, {"Sheet1": [HEAD, *plain()]}, finish)


for words in [
    "Treat as Byzantine (f=2) since the March security audit",
    "Byzantine since the March audit",
    "Byzantine, f=2",
    "upgraded to Byzantine",
    "must survive 2 liars",
]:
    add("footnote", {**WANT, "Ashby": (7, B2, 60)}, footer(f"* {words}", "*"))
    add("remark", {**WANT, "Ashby": (7, B2, 60)}, remark(words))
add("footer", {g: (n, B2, b) for g, n, _, b in FLEET}, footer("Must survive 2 liars"))
for words in [
    "Replaces RTU-003",
    "Replacement for RTU-003",
    "Supersedes RTU-003",
    "formerly RTU-003",
    "Same unit as RTU-003",
    "Duplicate of RTU-003",
]:
    add("replaces", WANT, extra(words))
add("replaces", WANT, extra("RTU-003", "Replaces"))
for words in ["RTU-090 added to Ashby (not yet in the table above)", "Note: Ashby also includes RTU-090"]:
    add("added", {**WANT, "Ashby": (8, "crash:3", 60)}, lambda p, w=words: text(p, [HEAD, *plain(), [], [w]]))
for words in ["Taken off the network", "Decommissioned"]:
    for below in (False, True):
        add("key", {**WANT, "Brixham": (8, B2, 200)}, keyed(words, below))
for title in ["Remote-end controllers", "Additional controllers", "Backup controllers", "Remote RTUs"]:
    add(
        "second_size",
        {"Ashby": (9, "crash:3", 90)},
        lambda p, t=title: text(
            p, [["Group", "Controllers", t, "Failure kind", "Budget"], ["Ashby", 7, 2, "3 crashes", 90]]
        ),
    )

if __name__ == "__main__":
    sys.exit(run(VARIANTS))
