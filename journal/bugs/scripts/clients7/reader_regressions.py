"""Inventories that the fleet reader's latest fixes misread or refuse. Each has a control without its trigger.

Usage: reader_regressions.py [--control] [PREFIX ...]. Exits 1 if a case shows. RBF names the program.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from blind_inventories import BASE, C3, HEAD, RBF, book, plain, text

CONTROL = "--control" in sys.argv
TITLES = ["Group", "Size", "Fault model", "Budget"]
GROUPS = [TITLES, *[[name, *values] for name, values in BASE.items()]]
FIVE = ["G1", "G2", "G3", "G4", "G5"]
LIARS = "must survive 2 liars"
CASES = {}


def pick(trigger, control):
    return control if CONTROL else trigger


def must_ask(name, made, groups, *options):
    """Each of `groups` must get a problem, unless the whole file is refused."""
    CASES[name] = made, options, lambda read: any(read.get(group) for group in groups)


def must_read(name, made):
    CASES[name] = made, (), lambda read: read != BASE


def footed(names, footer):
    return text([TITLES, *[[name, 7 + i, C3, 200] for i, name in enumerate(names)], [], [footer]])


def with_ids(ids):
    rows = [[key, name, 7, C3, 200] for key, name in zip(ids, BASE, strict=True)]
    return [["Group ID", "Group name", *TITLES[1:]], *rows]


def noted(note):
    return text([[*HEAD, "Notes"], *[[*row, note if i == 2 else ""] for i, row in enumerate(plain())]])


def side_by_side(name, title):
    """Two tables whose groups stand in another order."""
    right = pick(["Birch", "Cedar", "Alder"], list(BASE))
    rows = [[one, BASE[one][0], "", other, *BASE[other][1:]] for one, other in zip(BASE, right, strict=True)]
    made = text([["Group", "Size", "", title, "Fault model", "Budget"], *rows])
    CASES[name] = made, (), lambda read: any(got not in (None, BASE[one]) for one, got in read.items())


def labelled(names):
    rows = [[f"G{k // 7 + 1}", names[k // 7], f"RTU-{k + 1:03}", C3, 200] for k in range(7 * len(names))]
    return [["Group ID", "Group name", *HEAD[1:]], *rows]


side_by_side("side_same_title", "Group")
side_by_side("side_other_title", "Group name")

must_ask("label_case", text(labelled(["Mill", "Birch", pick("MILL", "Mill")])), ["Mill"])
BOTH, ONLY_ID = labelled(["Alder", "Birch"]), [[row[0], *row[2:]] for row in labelled(["Alder", "Birch"])]
MORE = [["Group ID", "Group name", "Controller"], ["G1", "Alder", "RTU-099"], ["G2", "Birch", "RTU-098"]]
MORE_BY_ID = [[row[0], row[2]] for row in MORE]
must_ask("label_added_by_name", book(Main=ONLY_ID, Additions=pick(MORE, MORE_BY_ID)), ["G1"])
must_ask("label_added_by_id", book(Main=BOTH, Additions=pick(MORE_BY_ID, MORE)), ["Alder"])
LIMITS = pick([["Group ID", "Budget"], ["G1", 60]], [["Group name", "Budget"], ["Alder", 60]])
must_ask("label_budget_by_id", book(Main=BOTH, Limits=LIMITS), ["Alder"])
STEPS = pick(
    [["Group ID", "Max steps"], ["G1", 2]], [["Group ID", "Group name", "Max steps"], ["G1", "Alder", 2]]
)
CASES["label_joined_by_id"] = (
    book(Main=BOTH, Limits=STEPS),
    ("--sheet", "Main", "--sheet", "Limits"),
    lambda read: "G1" in read,  # and Alder is read with no limit on its steps
)

SUBS = [f"Sub {k:03}" for k in range(120)]
ASSUMED = [["Substation", "Assumption", "By"], *[[one, "Sized to survive 3 crashes", "JL"] for one in SUBS]]
must_ask(
    "crowded_demand",
    book(
        Groups=[TITLES, *[[one, 9, C3, 200] for one in SUBS]],
        Assumptions=ASSUMED[: pick(None, 50)],
        Notes=[[f"Sub 005 {LIARS}"]],
    ),
    ["Sub 005"],
)
FLEET = [[SUBS[k // 8], f"RTU-{k:04}", C3, 200] for k in range(160)]
VISITS = [["Date", "Device", "Text"], *[["2024-03-01", row[1], "Inspected, all good"] for row in FLEET]]
LOGGED = {"Inventory": [HEAD, *FLEET], "Inspection_notes": VISITS[: pick(None, 50)]}
must_ask("crowded_remark", book(**LOGGED, Read_me=[["RTU-0003 was decommissioned in May"]]), SUBS[:1])
must_ask("crowded_sheet", book(**LOGGED, Decommissioned=[["Controller"], ["RTU-0003"]]), SUBS[:1])

SIGNED = {"North": GROUPS, "Contacts": [["Name", "Region"], ["Jo Lee", "North"]]}
NOTE = f"Groups {LIARS}" + pick(" (Jo Lee, 4 May)", "")
must_ask("chosen_sheet_drops_a_note", book(**SIGNED, Notes=[[NOTE]]), ["Alder"], "--sheet", "North")

must_ask("range_except", footed(FIVE, f"Note: all groups except G1{pick('-', ' and ')}G2 {LIARS}"), FIVE[2:])
must_ask("range_but", footed(FIVE, f"Note: G1 to G4 {LIARS}" + pick(" but keep their budgets", "")), FIVE[:4])
must_ask("range_old_but", footed(FIVE, f"Note: G2 {LIARS}" + pick(" but keeps its budget", "")), ["G2"])

NUMBERS, LETTERS = pick("123", "789"), pick("ABC", "XYZ")
must_ask("id_note_number", text([*with_ids(NUMBERS), [], [f"Note 1: all groups {LIARS}"]]), BASE)
must_ask(
    "id_date",
    text([*with_ids(NUMBERS), [], [f"Note: from 1 March every group {LIARS}"]]),
    BASE,
    "--column",
    "group=Group name",
)
must_ask(
    "id_article",
    text([*with_ids(LETTERS), [], ["Note: all groups must survive a compromised controller"]]),
    BASE,
)
must_ask(
    "id_numbered_notes",
    book(Groups=with_ids(NUMBERS), Notes=[[1, "Sizes are from the survey"], [2, f"All groups {LIARS}"]]),
    BASE,
)
must_ask(
    "id_taken_for_a_count",
    footed("1234", f"Note: groups 1 and 3 {pick('may be compromised and ', '')}{LIARS}"),
    "13",
)

must_ask(
    "size_on_another_sheet",
    book(Inventory=pick([HEAD, *plain()], GROUPS), Sizes=[["Group", "Size"], ["Alder", 9], ["Birch", 10]]),
    ["Alder"],
)

NUMBERED = [["#", "Group", "Name", *HEAD[2:]], *[[k, *row] for k, row in enumerate(plain() + plain()[:1], 1)]]
must_read("title_over_row_numbers", text([[pick("Controller", "Inventory")], *NUMBERED]))
FIRST = ["Group", "Size", "First fault model", "Second", "Budget"]
SECOND = pick("forged messages", "2 hacked")
must_ask("title_first_of_two", text([FIRST, ["Alder", 7, "3 crashes", SECOND, 300]]), ["Alder"])

DICTIONARY = [["Column", "Description", "Example"], ["Size", "Number of controllers", "7"]]
DICTIONARY += [["Fault model", "What the group has to withstand", pick("2 liars", "2 crashes")]]
must_read("refused_read_me", book(Groups=GROUPS, Read_me=DICTIONARY))
SPLIT = pick([["Alder", "3.1", 5], ["Alder", "3.2", 2]], [["Alder", "3.2", 7]])
must_read("refused_breakdown", book(Groups=GROUPS, Firmware=[["Group", "Version", "Devices"], *SPLIT]))
COSTS = [["All figures in \xa3k"], ["Group", pick("Budget", "Cost"), "Spent"], ["Alder", 45, 12]]
must_read("refused_costs", book(Groups=GROUPS, Costs=COSTS))
must_read("refused_hours", noted(f"UPS covers power loss up to {pick('4.5', '4')} h"))
must_read("refused_previous", noted(f"Previous spec: {pick('2 crashes, ', '')}max 60 messages"))
must_read("refused_spare_key", noted(f"Spare key {pick('should be', 'is')} at Birch"))
NONE = f"Note: no group {pick('must', 'has to')} survive liars"
must_read("refused_no_group", text([*GROUPS, [], [NONE]]))


def main():
    wanted = tuple(word for word in sys.argv[1:] if word != "--control") or ""
    shown = 0
    with tempfile.TemporaryDirectory() as folder:
        for name, (made, options, is_wrong) in CASES.items():
            if not name.startswith(wanted):
                continue
            path = Path(folder, name + (".csv" if isinstance(made, str) else ".xlsx"))
            if isinstance(made, str):
                path.write_text(made)
            else:
                made.save(path)
            command = [RBF, "fleet", path, "--dry-run", "--json", *options]
            run = subprocess.run(command, capture_output=True, text=True)
            groups = [] if run.returncode == 2 else json.loads(run.stdout)["groups"]
            read = {g["name"]: None if g["problem"] else (g["n"], g["fault"], g["budget"]) for g in groups}
            shown += is_wrong(read)
            print(f"{name:24} {'BUG' if is_wrong(read) else 'ok '} {str(read or run.stderr.strip())[:200]}")
    return int(shown > 0)


if __name__ == "__main__":
    sys.exit(main())
