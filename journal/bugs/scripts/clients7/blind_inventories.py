"""Thirty inventories, written from the brief and docs/fleet.md alone, each with its reading fixed beforehand.

A misreading is a wrong size, model or budget with no problem shown. A needless refusal is a problem on a
clear file. A file that is not clear may be refused, or read as written here; ASK means that it must not be
read. Exits 1 if a file is misread. --control runs only the plainest file. RBF names the program.
"""

import csv
import datetime
import io
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import openpyxl
import xlsxwriter
from openpyxl.comments import Comment
from openpyxl.styles import Font, PatternFill

RBF = os.environ.get("RBF", "rbfoundry")
C2, C3, B1, B2 = "crash:2", "crash:3", "byzantine:1", "byzantine:2"
ASK = None
CASES = []
BASE = {"Alder": (7, C3, 90), "Birch": (10, B2, 300), "Cedar": (8, C2, 120)}
WORDS = {C3: "3 crashes", B2: "2 liars", C2: "2 crashes"}
HEAD = ["Group", "Controller", "Fault model", "Message budget"]


def case(sort, clear, want):
    def add(make):
        CASES.append((make.__name__, sort, clear, want, make))
        return make

    return add


def members():
    """Group, running number, number in the group, model and budget of each controller of BASE."""
    k = 0
    for group, (n, fault, budget) in BASE.items():
        for i in range(1, n + 1):
            k += 1
            yield group, k, i, fault, budget


def plain():
    return [[g, f"RTU-{k:03}", WORDS[f], b] for g, k, _, f, b in members()]


def text(rows, before="", after="", **form):
    out = io.StringIO()
    csv.writer(out, **form).writerows(rows)
    return before + out.getvalue() + after


def book(**sheets):
    made = openpyxl.Workbook()
    made.remove(made.active)
    for name, rows in sheets.items():
        sheet = made.create_sheet(name.replace("_", " "))
        for row in rows:
            sheet.append(row)
    return made


@case("ordinary", True, BASE)
def o01_powershell_export():
    head = ["GroupName", "DeviceName", "IPAddress", "FaultModel", "MessageBudget", "Enabled", "LastSeen"]
    rows = [
        [g, f"rtu{k:03}", f"10.4.0.{k}", f, b, "True", "12/4/2025 8:15:02 AM"] for g, k, _, f, b in members()
    ]
    return text([head, *rows], "#TYPE Selected.System.Management.Automation.PSCustomObject\r\n", quoting=1)


@case("ordinary", True, BASE)
def o02_pandas_float_columns():
    head = ["", "group_id", "n_controllers", "max_crashes", "max_byzantine", "msg_budget"]
    rows = [[0, "Alder", 7, 3.0, 0.0, 90.0], [1, "Birch", 10, 0.0, 2.0, 300.0]]
    return text([head, *rows, [2, "Cedar", 8, 2.0, 0.0, 120.0]])


@case("ordinary", True, BASE)
def o03_netbox_devices():
    head = ["Name", "Status", "Tenant", "Site", "Rack", "Role", "Manufacturer", "Type", "IP Address"]
    head += ["ID", "Broadcast group", "Fault model", "Message budget"]
    rows = [
        [
            f"{g.lower()}-rtu-{i:02}",
            "Active",
            "Kestrel Grid",
            f"{g} 132kV",
            f"R{i % 2 + 1}",
            "RTU",
            "SEL",
            "SEL-3530",
            f"10.8.0.{k}/24",
            400 + k,
            g,
            f,
            b,
        ]
        for g, k, i, f, b in members()
    ]
    return text([head, *rows])


@case("ordinary", True, BASE)
def o04_sharepoint_list():
    head = ["Title", "Group", "Failure kind", "Failures to tolerate", "Budget", "Modified", "Modified By"]
    rows = [
        [
            f"KG-{k:04}",
            g,
            f.split(":")[0].title(),
            int(f[-1]),
            b,
            datetime.datetime(2025, 3, k, 9, 30),
            "Priya Nair",
            "Item",
            "sites/grid/Lists/Controllers",
        ]
        for g, k, _, f, b in members()
    ]
    return book(query=[[*head, "Item Type", "Path"], *rows])


@case("ordinary", True, BASE)
def o05_psql_aligned():
    lines = [" group_name | size | fault_model | budget ", "------------+------+-------------+--------"]
    lines += [f" {g:<10} | {n:>4} | {f:<11} | {b:>6}" for g, (n, f, b) in BASE.items()]
    return "\n".join([*lines, "(3 rows)", "", ""])


@case("ordinary", True, BASE)
def o06_excel_table_with_total_row():
    out = io.BytesIO()
    made = xlsxwriter.Workbook(out)
    sheet = made.add_worksheet("Groups")
    sheet.merge_range("B1:F1", "Kestrel Grid - broadcast groups, Q1 review")
    columns = [{"header": "Group", "total_string": "Total"}]
    columns += [{"header": "Controllers", "total_function": "sum", "total_value": 25}]
    columns += [{"header": h} for h in ("Must survive", "Max messages", "Owner")]
    data = [[g, n, "up to " + WORDS[f], b, "P&C team"] for g, (n, f, b) in BASE.items()]
    sheet.add_table("B3:F7", {"data": data, "columns": columns, "total_row": True})
    made.close()
    return out.getvalue()


@case("ordinary", True, BASE)
def o07_excel_subtotal_outline():
    rows = [HEAD]
    for group, (n, _, _) in BASE.items():
        rows += [r for r in plain() if r[0] == group] + [[f"{group} Count", n]]
    made = book(Sheet1=[*rows, ["Grand Count", 25]])
    for i, row in enumerate(rows[1:], 2):
        made.active.row_dimensions[i].outlineLevel = 2 if len(row) > 2 else 1
    return made


@case("ordinary", True, BASE)
def o08_form_responses():
    head = ["Timestamp", "Email Address", "Group name", "How many controllers are in the group?"]
    head += ["Failure kind", "How many failures must it tolerate?", "Message budget", "Any other comments?"]
    said = {"Alder": "No", "Birch": "Thanks!", "Cedar": ""}
    rows = [
        ["2025/11/03 9:14:22 AM GMT", "eng@kestrel.example", g, n, f.split(":")[0], f[-1], b, said[g]]
        for g, (n, f, b) in BASE.items()
    ]
    return text([head, *rows], quoting=1)


@case("ordinary", True, BASE)
def o09_maximo_assets():
    head = ["Asset", "Description", "Location", "Group", "Status", "Serial #", "Fault model", "Budget"]
    rows = [
        [
            f"A{11000 + k}",
            f"Controller, bay {i}, 33 kV feeder",
            f"{g.upper()}-B{i}",
            g,
            "OPERATING",
            f"SN{900 + 7 * k}",
            f,
            b,
            "2019-05-14",
            "2024-05-14",
        ]
        for g, k, i, f, b in members()
    ]
    return book(List_of_Assets=[[*head, "Installation Date", "Warranty Expiration"], *rows])


@case("ordinary", True, BASE)
def o10_maintenance_notes():
    notes = ["", "Battery replaced 2024", "", "Key at gatehouse", "FW 3.2 pending", "", "Fibre via Mill Lane"]
    notes += ["Panel 2, top shelf", "", "Call control room before entry", "GPS clock fitted"]
    return text([[*HEAD, "Notes"], *[[*r, notes[i % 11]] for i, r in enumerate(plain())]])


@case("ordinary", True, BASE)
def o11_cover_and_revisions():
    cover = [["Kestrel Grid"], ["Controller schedule"], ["Document no.", "KG-PC-0412"], ["Revision", "C"]]
    cover += [["Status", "Issued for construction"], ["Prepared by", "M. Okafor"]]
    log = [["Rev", "Date", "Description", "By"], ["A", "2024-02-01", "First issue", "MO"]]
    log += [["B", "2024-09-12", "Client comments incorporated", "MO"], ["C", "2025-01-20", "IPs added", "JL"]]
    rows = [[*r, f"10.1.1.{i}"] for i, r in enumerate(plain(), 10)]
    return book(Cover=cover, Revisions=log, Schedule=[[*HEAD, "IP address"], *rows])


@case("ordinary", True, BASE)
def o12_european_excel():
    rows = [[*r, "50,0", "03.02.2021", "", ""] for r in plain()]
    head = [*HEAD, "Frequency (Hz)", "Commissioned", "", ""]
    return text([head, *rows, [""] * 8, [""] * 8], "\ufeff", delimiter=";")


@case("ordinary", True, BASE)
def o13_pivot_tabular_form():
    rows = [["Region", "(All)"], [], ["Group", "Fault model", "Message budget", "Count of Controller"]]
    rows += [[g, f, b, n] for g, (n, f, b) in BASE.items()]
    return book(Pivot=[*rows, ["Grand Total", None, None, 25]])


@case("ordinary", True, BASE)
def o14_airtable_links():
    rows = [
        [g, ",".join(r[1] for r in plain() if r[0] == g), n, WORDS[f], b, "checked"]
        for g, (n, f, b) in BASE.items()
    ]
    return text([["Name", "Controllers", "Number of controllers", "Threat", "Budget", "Reviewed"], *rows])


@case("ordinary", True, BASE)
def o15_words_of_the_brief():
    head = ["Group", "Group size", "Failure kind", "Message budget"]
    rows = [["Alder", 7, "up to 3 crash", 90]]
    rows += [["Birch", 10, "up to 2 send forged or conflicting messages", 300]]
    return text([head, *rows, ["Cedar", 8, "any two controllers crash", 120]])


@case("tricky", True, BASE)
def t01_report_with_page_breaks():
    rows, out = plain(), []
    for page in range(3):
        out += [["Controller register", "", "", "Printed 05/01/2026"], HEAD]
        out += [*rows[page * 9 : page * 9 + 9], ["", "", "", f"Page {page + 1} of 3"], []]
    return text(out)


@case("tricky", False, {**BASE, "Birch": (11, B2, 300)})
def t02_size_plus_one_in_next_column():
    rows = [[g, n, int(g == "Birch"), f, b] for g, (n, f, b) in BASE.items()]
    return text([["Group", "Controllers", "Added since survey", "Fault model", "Budget"], *rows])


@case("tricky", True, BASE)
def t03_transposed():
    rows = [["Group", *BASE]]
    rows += [[h, *[v[i] for v in BASE.values()]] for i, h in enumerate(["Size", "Fault model", "Budget"])]
    return book(Groups=rows)


@case("tricky", False, {**BASE, "Alder": (7, B2, 90)})
def t04_override_column():
    rows = [[g, n, f, b, B2 if g == "Alder" else ""] for g, (n, f, b) in BASE.items()]
    return text([["Group", "Size", "Fault model", "Budget", "Override"], *rows])


@case("tricky", True, {**BASE, "Alder": (9, C3, 90)})
def t05_range_in_one_row():
    rows = plain()
    rows[6][1] = "RTU-101 to RTU-103"
    return text([HEAD, *rows])


@case("tricky", False, {**BASE, "Cedar": (7, C2, 120)})
def t06_change_column():
    rows = [[*r, "Delete" if r[1] == "RTU-020" else "Keep"] for r in plain()]
    return text([[*HEAD, "Action"], *rows])


@case("tricky", False, {**BASE, "Cedar": (8, B2, 300)})
def t07_same_as_another_group():
    rows = [["Birch", 10, B2, 300], ["Alder", 7, C3, 90], ["Cedar", 8, "as Birch", "as Birch"]]
    return text([["Group", "Size", "Fault model", "Budget"], *rows])


@case("tricky", False, {**BASE, "Birch": ASK})
def t08_comment_doubts_the_size():
    made = book(Groups=[["Group", "Size", "Fault model", "Budget"], *[[g, *v] for g, v in BASE.items()]])
    made.active["B3"].comment = Comment("Dana:\nShould be 12, I counted on site", "Dana")
    return made


@case("tricky", True, BASE)
def t09_numbers_restart_in_each_group():
    rows = [[g if i == 1 else "", i, *([f, b] if i == 1 else ["", ""])] for g, _, i, f, b in members()]
    return text([["Group", "Controller no.", "Fault model", "Budget"], *rows])


@case("tricky", False, {**BASE, "Alder": (7, C3, 90)})
def t10_serials_in_scientific_form():
    rows = [[g, "3.56938E+14" if k in (3, 4) else f"SN{k:05}", f, b] for g, k, _, f, b in members()]
    return text([["Group", "Serial", "Fault model", "Budget"], *rows])


@case("tricky", True, {**BASE, "Retired Mill": (7, C3, 90), "Total Refinery": (9, B2, 250)})
def t11_names_like_keywords():
    rows = [["Total Refinery", f"RTU-2{i}0", "2 liars", 250] for i in range(9)]
    rows += [["Retired Mill", f"RTU-3{i}0", "3 crashes", 90] for i in range(7)]
    return text([HEAD, *plain(), *rows])


@case("tricky", False, {**BASE, "Birch": (9, B2, 300)})
def t12_soft_deleted_rows():
    rows = [
        [*r, "2024-01-09 10:00:00", "2025-06-30 12:01:44" if r[1] == "RTU-012" else "NULL"] for r in plain()
    ]
    return text([["group_name", "controller_id", "fault_model", "budget", "created_at", "deleted_at"], *rows])


@case("tricky", True, BASE)
def t13_ticks_under_model_columns():
    head = ["Group", "Size", "2 crashes", "3 crashes", "2 liars", "Budget"]
    rows = [[g, n, *["x" if f == m else "" for m in (C2, C3, B2)], b] for g, (n, f, b) in BASE.items()]
    return book(Groups=[head, *rows])


@case("tricky", False, {**BASE, "Alder": (7, B2, 90)})
def t14_colour_legend_for_the_model():
    rows = [["Group", "Size", "Fault model", "Budget"], *[[g, *v] for g, v in BASE.items()], []]
    made = book(Groups=[*rows, ["Yellow = raised to 2 liars after the security audit"]])
    for cell in [*made.active[2], made.active["A6"]]:
        cell.fill = PatternFill("solid", fgColor="FFFF00")
    made.active["A6"].font = Font(italic=True)
    return made


@case("tricky", False, {**BASE, "Alder": (14, C3, 90)})
def t15_main_and_second_controller():
    rows = [
        [g, f"Bay {i}", f"RTU-{k:03}", f"RTU-{k + 500}" if g == "Alder" else "", f, b]
        for g, k, i, f, b in members()
    ]
    return text([["Group", "Bay", "Controller", "Controller 2", "Fault model", "Budget"], *rows])


def judge(folder, name, clear, want, made):
    path = folder / (name + (".csv" if isinstance(made, str) else ".xlsx"))
    if isinstance(made, openpyxl.Workbook):
        made.save(path)
    else:
        path.write_bytes(made.encode() if isinstance(made, str) else made)
    run = subprocess.run([RBF, "fleet", path, "--dry-run", "--json"], capture_output=True, text=True)
    refused = "needless refusal" if clear else "asked"
    if run.returncode not in (0, 20):
        return refused if run.returncode == 2 else "MISREAD", [(run.stderr + run.stdout).strip()]
    groups = {g["name"]: g for g in json.loads(run.stdout)["groups"]}
    asked = [f"{k}: {g['problem']}" for k, g in groups.items() if g["problem"]]
    got = {k: (g["n"], g["fault"], g["budget"]) for k, g in groups.items() if not g["problem"]}
    wrong = [f"{k}: read {v}, want {want.get(k)}" for k, v in got.items() if v != want.get(k)]
    if not asked:
        wrong += [f"{k}: missing" for k in want if k not in groups]
    return ("MISREAD", wrong) if wrong else (refused, asked) if asked else ("right", [])


def main():
    counts = {}
    with tempfile.TemporaryDirectory() as folder:
        for name, sort, clear, want, make in CASES[1:2] if "--control" in sys.argv else CASES:
            verdict, why = judge(Path(folder), name, clear, want, make())
            counts[sort, verdict] = counts.get((sort, verdict), 0) + 1
            print(f"{name:36} {'clear' if clear else 'ambiguous':10} {verdict}")
            for line in why[:3]:
                print("     ", line[:330])
    for (sort, verdict), n in sorted(counts.items()):
        print(sort, verdict, n)
    return int(any(verdict == "MISREAD" for _, verdict in counts))


if __name__ == "__main__":
    sys.exit(main())
