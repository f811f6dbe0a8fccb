"""Harmless files that the fixes for inventories.py may refuse, and harmful ones that they may miss."""

import re
import sys

import variants
from inventories import B2, C3, FLEET, HEAD, WANT, WORD, book, members, plain, run, text
from openpyxl.styles import PatternFill
from variants import VARIANTS, extra, footer, remark

del VARIANTS[1:]


def add(name, want, make, ask=None, options=()):
    """Only where a file may be misread is a problem as good as the answer."""
    ask = ask or (set(want) if name.startswith("missed") else set())
    variants.add("_".join(re.findall(r"\w+", name)), want, make, ask, options)


def below(words):
    return lambda p: text(p, [HEAD, *plain(), [], [words]])


def beside(words, title="Notes", row=1):
    rows = [[*one, words if k == row else ""] for k, one in enumerate(plain())]
    return lambda p: text(p, [[*HEAD, title], *rows])


def named(form):
    rows = [[g, form.format(g=g, i=i, k=k), WORD[f], f[-1], b] for k, i, g, _, f, b in members()]
    return lambda p: text(p, [HEAD, *rows])


def painted(cells, words):
    def finish(wb):
        for cell in cells:
            wb.active[cell].fill = PatternFill("solid", fgColor="FFC000")
        for cell, said in words.items():
            wb.active[cell] = said

    return lambda p: book(p, {"Sheet1": [HEAD, *plain()]}, finish)


for words in [
    "Byzantine tolerance not required",
    "Not Byzantine",
    "No liars expected here",
    "Crash only; Byzantine ruled out",
    "Byzantine option rejected on cost",
    "Downgraded from Byzantine in 2023",
    "Byzantine: N/A",
    "Crash only (no BFT)",
    "Was 2 liars until 2023",
    "f=3",
    "See BFT study KG-114",
]:
    add(f"harmless {words}", WANT, remark(words))
for words in [
    "Kinds: Crash or Byzantine",
    "Each group is either Crash or Byzantine",
    "Byzantine groups tolerate 2 liars",
    "Byzantine groups: f=2; crash groups: f=3",
    "All groups were reviewed for Byzantine risk in 2024",
]:
    add(f"harmless footer {words}", WANT, footer(words))
for words in [
    "Replaced RTU-001 battery on the same visit",
    "Acts in place of RTU-001 during maintenance",
    "Polls instead of RTU-001 on failover",
    "Cabinet also has RTU-020 spares",
    "Previously RTU-001 was master",
    "Same firmware as RTU-001",
    "Replaces RTU-900 (scrapped)",
    "Backup for RTU-001",
]:
    add(f"harmless {words}", WANT, beside(words))
for words in [
    "Note: RTU-003 moved to panel 4",
    "Note: RTU-003 new battery installed",
    "Note: RTU-003 SIM removed",
    "Note: Ashby RTU-003 has a new link to RTU-020",
    "Note: RTU-003 replaced RTU-900 in Ashby",
    "Note: Ashby also reports to RTU-020 at Calder",
    "Note: RTU-003 default password removed",
]:
    add(f"harmless footer {words}", WANT, below(words))
for form in ["{g} Port {i}", "{g}-NET{i}", "{g}-RTU-{i}", "{g} Interface {i}"]:
    add(f"names {form}", WANT, named(form))
add(
    "history",
    WANT,
    lambda p: book(
        p,
        {
            "Inventory": [HEAD, *plain()],
            "Revision history": [
                ["Rev", "Date", "Change"],
                ["B", "2023-02-01", "Added RTU-900 to Ashby"],
                ["C", "2024-05-01", "RTU-900 removed from Ashby"],
            ],
        },
    ),
)
for title in ["Slave devices", "Remote IEDs", "External devices"]:
    add(
        f"polled {title}",
        WANT,
        lambda p, t=title: text(
            p,
            [
                ["Group", "Controllers", *HEAD[2:], t],
                *[[g, n, WORD[f], f[-1], b, 40] for g, n, f, b in FLEET],
            ],
        ),
        ask=set(WANT),
    )
add("highlight", WANT, painted(["A10", "B10", "C10", "D10", "E10", "H2"], {"I2": "Firmware update due"}))

for words in ["Ashby and Calder to be treated as Byzantine", "Ashby, Calder: upgraded to Byzantine"]:
    add(f"missed {words}", {**WANT, "Ashby": (7, B2, 60), "Calder": (12, B2, 150)}, footer(words))
for words in [
    "RTU-003 replacement",
    "Replaces RTU003",
    "Replaces failed RTU-003",
    "Replaces faulty unit RTU-003",
    "New for RTU-003",
]:
    add(f"missed {words}", WANT, extra(words))
add(
    "missed two",
    {**WANT, "Ashby": (6, C3, 60)},
    extra("Replaces RTU-003 and RTU-004"),
    options=["--inactive", "skip"],
)
add(
    "missed key",
    {**WANT, "Brixham": (8, B2, 200)},
    painted(["A10", "B10", "C10", "D10", "E10", "H2", "I2", "J2"], {"H2": "Decommissioned"}),
)
add(
    "missed snapshot",
    WANT,
    lambda p: text(
        p,
        [
            ["Snapshot date", *HEAD],
            *[["2025-01-31", *r] for r in plain()],
            *[["2025-02-28", *r] for r in plain() if r[1] != "RTU-003"],
            ["2025-02-28", "Ashby", "RTU-903", "Crash", 3, 60],
        ],
    ),
)

if __name__ == "__main__":
    sys.exit(run(VARIANTS))
