"""Thirty inventories, written from the brief and docs/fleet.md alone, each with what a person would read.

    RBF=path/to/rbfoundry python blind_inventories.py [--control] [--keep DIR] [NAME ...]

An expectation is (size, fault, budget). `Unsure(...)` marks a group that is truly ambiguous: a problem is
right for it, and so is any of the readings listed. A misreading is a wrong size, model or budget, or a lost
or invented group, with no problem shown. A needless refusal is a problem on a group that is clear.
Exits 1 if any file is misread. `--control` runs one plain file.
"""

import argparse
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
from openpyxl.styles import Font, PatternFill

C1, C2, C3, B1, B2 = "crash:1", "crash:2", "crash:3", "byzantine:1", "byzantine:2"
EITHER = "byzantine:2 or crash:3"
CASES = {}


class Unsure:
    def __init__(self, *readings):
        self.readings = readings


def case(function):
    CASES[function.__name__] = function
    return function


def text(folder, content):
    path = folder / "inventory.csv"
    path.write_bytes(content.encode())
    return path


def table(folder, rows, before="", **options):
    out = io.StringIO()
    csv.writer(out, **options).writerows(rows)
    return text(folder, before + out.getvalue())


def book(rows, title="Sheet1"):
    workbook = openpyxl.Workbook()
    workbook.active.title = title
    for row in rows:
        workbook.active.append(row)
    return workbook, workbook.active


def save(folder, workbook):
    workbook.save(folder / "inventory.xlsx")
    return folder / "inventory.xlsx"


FLEET = {"Ashford": (7, C3, 60), "Brampton": (10, B2, 200), "Colwick": (13, C2, 120), "Denholm": (8, B1, 150)}
WORDS = {C3: "3 crashes", C2: "2 crashes", C1: "1 crash", B2: "2 byzantine", B1: "1 byzantine"}


def members(fleet=FLEET):
    """Yields the running number, group, number in the group, fault and budget of each controller."""
    k = 0
    for group, (n, fault, budget) in fleet.items():
        for i in range(1, n + 1):
            k += 1
            yield k, group, i, fault, budget


def kind(fault):
    return fault.split(":")[0].capitalize()


def count(fault):
    return int(fault.split(":")[1])


def plain(folder):
    rows = [["Group", "Size", "Failure kind", "Budget"]] + [[g, *rest] for g, rest in FLEET.items()]
    return table(folder, rows), FLEET


# ---- Ordinary files


@case
def o01_powershell_export_csv(folder):
    rows = [
        ["ControllerName", "GroupName", "IPv4Address", "FaultModel", "MaxFaults", "MessageBudget", "Enabled"]
    ]
    rows += [
        [f"KG-CTL-{k:04}", g, f"10.4.0.{k}", kind(f), count(f), b, "True"] for k, g, _, f, b in members()
    ]
    before = "#TYPE System.Management.Automation.PSCustomObject\r\n"
    return table(folder, rows, before, quoting=csv.QUOTE_ALL), FLEET


@case
def o02_netbox_devices(folder):
    head = "Name,Status,Tenant,Site,Rack,Role,Manufacturer,Type,IP Address,Broadcast group,Failure model"
    rows = [[*head.split(","), "Message budget"]]
    for k, g, i, f, b in members():
        device = [f"{g[:3].lower()}-ctl-{i:02}", "Active", "Kestrel Grid", f"Substation {k}", "R1"]
        rows.append([*device, "Controller", "SEL", "SEL-3530", f"10.4.0.{k}/24", g, WORDS[f], b])
    return table(folder, rows), FLEET


@case
def o03_servicenow_list(folder):
    head = (
        "name,serial_number,install_status,u_protection_group,u_failure_kind,u_fault_count,u_message_budget"
    )
    rows = [[*head.split(","), "sys_updated_on", "sys_updated_by", "sys_mod_count"]]
    for k, g, _, f, b in members():
        stamp = [f"2024-03-{k % 28 + 1:02} 09:12:44", "j.okafor", k % 5]
        rows.append([f"CTL{k:05}", f"SN{88000 + 7 * k}", "Installed", g, kind(f), count(f), b, *stamp])
    return table(folder, rows, quoting=csv.QUOTE_ALL), FLEET


@case
def o04_pandas_groupby(folder):
    rows = [["", "group_id", "n_controllers", "failure_type", "max_failures", "msg_budget"]]
    for i, (g, (n, f, b)) in enumerate(FLEET.items()):
        rows.append([i, g, float(n), kind(f).lower(), float(count(f)), float(b)])
    return table(folder, rows, lineterminator="\n"), FLEET


@case
def o05_european_excel_csv(folder):
    return text(
        folder,
        "\ufeffKestrel Grid - broadcast groups;;;;;\r\nRev. C, 14.02.2025;;;;;\r\n;;;;;\r\n"
        "Group;No. of controllers;Failure type;No. of failures;Message budget;Responsible\r\n"
        "Süd 1;7;Crash;3;60;Müller\r\nSüd 2;16;Byzantine;2;1.200;Müller\r\nNord;12;Crash;2;150;Ek\r\n"
        ";;;;;\r\nTotal;35;;;;\r\n;;;;;\r\n;;;;;\r\n",
    ), {"Süd 1": (7, C3, 60), "Süd 2": (16, B2, 1200), "Nord": (12, C2, 150)}


@case
def o06_psql_aligned(folder):
    lines = [
        " group_name | controllers | fault_model | budget ",
        "------------+-------------+-------------+--------",
    ]
    lines += [f" {g:<10} | {n:>11} | {f:<11} | {b:>6}" for g, (n, f, b) in FLEET.items()]
    return text(folder, "\n".join(lines) + "\n(4 rows)\n\n"), FLEET


@case
def o07_forms_responses(folder):
    rows = [
        [
            "Timestamp",
            "Email Address",
            "Group name",
            "How many controllers are in the group?",
            "What kind of failure must it tolerate?",
            "Message budget (per broadcast)",
            "Any other comments?",
        ],
        ["3/4/2025 9:14:02", "a@kestrel.example", "Ashford", 7, "Up to 3 crashes", 60, ""],
        ["3/4/2025 10:01:55", "b@kestrel.example", "Brampton", 10, "Up to 2 Byzantine", 200, "Thanks!"],
        ["3/5/2025 8:30:10", "c@kestrel.example", "Colwick", 13, "Up to 2 crashes", 120, "n/a"],
        ["3/5/2025 16:45:31", "d@kestrel.example", "Denholm", 8, "Up to 1 Byzantine", 150, "Call me first"],
    ]
    return table(folder, rows), FLEET


@case
def o08_words_of_the_brief(folder):
    rows = [
        ["Group", "Group size", "Failure kind", "Message budget"],
        ["G-001", 7, "up to 3 crash", 60],
        ["G-002", 9, "up to 2 send forged or conflicting messages", 200],
        ["G-003", 16, "up to 3 crash, or up to 2 send forged or conflicting messages", 600],
        ["G-004", 12, "2 forging", 300],
    ]
    want = {"G-001": (7, C3, 60), "G-002": (9, B2, 200), "G-003": (16, EITHER, 600), "G-004": (12, B2, 300)}
    return save(folder, book(rows)[0]), want


@case
def o09_excel_table_with_totals(folder):
    path = folder / "inventory.xlsx"
    with xlsxwriter.Workbook(path) as workbook:
        sheet = workbook.add_worksheet("Groups")
        sheet.merge_range("B1:G1", "Substation broadcast groups 2025", workbook.add_format({"bold": True}))
        columns = [{"header": "Group", "total_string": "Total"}]
        columns.append({"header": "Controllers", "total_function": "sum", "total_value": 38})
        columns += [
            {"header": h} for h in ("Failure mode", "Tolerated failures", "Msg budget", "Last review")
        ]
        data = [[g, n, kind(f), count(f), b, "2024-11-05"] for g, (n, f, b) in FLEET.items()]
        sheet.add_table("B3:G8", {"columns": columns, "data": data, "total_row": True})
        sheet.data_validation("D4:D7", {"validate": "list", "source": "=Lists!$A$2:$A$3"})
        lists = workbook.add_worksheet("Lists")
        lists.write_column("A1", ["Failure mode", "Crash", "Byzantine"])
        lists.hide()
    return path, FLEET


@case
def o10_excel_subtotals(folder):
    rows = [["Group", "Controller", "Firmware", "Fault model", "Budget"]]
    for k, g, i, f, b in members():
        rows.append([g, f"RTU-{k:03}", "4.2.1", WORDS[f], b])
        if i == FLEET[g][0]:
            rows.append([f"{g} Count", i])
    rows.append(["Grand Count", 38])
    workbook, sheet = book(rows)
    for r, row in enumerate(rows[1:], 2):
        if len(row) > 2:
            sheet.row_dimensions[r].outlineLevel = 2
        else:
            sheet.cell(r, 1).font = Font(bold=True)
    return save(folder, workbook), FLEET


@case
def o11_power_bi_export(folder):
    rows = [["Region", "Group", "Count of Controller ID", "First Failure Kind", "Max of Message Budget"]]
    rows += [["East", g, n, WORDS[f], b] for g, (n, f, b) in FLEET.items()]
    rows += [["Total", None, 38, "3 crashes", 200], [], ["Applied filters:\nRegion is East\nYear is 2025"]]
    return save(folder, book(rows, "Export")[0]), FLEET


@case
def o12_asset_register(folder):
    head = "Asset,Description,Location,Status,Comms Group,Failure Kind,Faults Tolerated,Message Budget"
    rows = [[*head.split(","), "Installation Date", "Warranty Expires", "Replacement Cost", "Priority"]]
    for k, g, i, f, b in members():
        dates = [datetime.date(2015 + k % 6, 3, 9), datetime.date(2020 + k % 6, 3, 9)]
        what = [100400 + k, f"Substation controller, bay {i}", f"SS-{k:03}", "OPERATING"]
        rows.append([*what, g, kind(f).upper(), count(f), b, *dates, 8200.0, 1 + k % 3])
    return save(folder, book(rows, "List of Assets")[0]), FLEET


@case
def o13_merged_blocks_with_cover(folder):
    workbook, cover = book(
        [["Kestrel Grid"], ["Controller group schedule"], [], ["Rev", "Date", "By", "Change"]]
    )
    cover.title = "Cover"
    cover.append(["A", "2024-01-10", "PL", "First issue"])
    cover.append(["B", "2024-06-02", "PL", "IP addresses updated"])
    sheet = workbook.create_sheet("Schedule")
    sheet.append(["Group", "Controller", None, "Requirement", None, None])
    sheet.append([None, "Tag", "IP address", "Failure kind", "Max faults", "Message budget"])
    for span in ("A1:A2", "B1:C1", "D1:F1"):
        sheet.merge_cells(span)
    for k, g, i, f, b in members():
        first = i == 1
        sheet.append(
            [g if first else None, f"BCU-{k}", f"10.1.1.{k}", *([kind(f), count(f), b] if first else [])]
        )
        if i == FLEET[g][0]:
            for column in "ADEF":
                sheet.merge_cells(f"{column}{k + 3 - i}:{column}{k + 2}")
    return save(folder, workbook), FLEET


@case
def o14_sharepoint_list(folder):
    rows = [
        ["Title", "Members", "Failure Kind", "Message Budget", "Modified", "Modified By", "Item Type", "Path"]
    ]
    for g, (n, f, b) in FLEET.items():
        names = "; ".join(f"{g[:3].upper()}-{i:02}" for i in range(1, n + 1))
        when = datetime.datetime(2025, 1, 9, 14, 2)
        rows.append([g, names, WORDS[f], b, when, "Priya Nair", "Item", "sites/OT/Lists/Groups"])
    return save(folder, book(rows, "query")[0]), FLEET


@case
def o15_sql_server_with_nulls(folder):
    rows = [["DeviceId", "GroupId", "GroupName", "CrashFaults", "ByzantineFaults", "MsgBudget", "MaxSteps"]]
    rows[0] += ["IsActive", "DecommissionedOn"]
    for k, g, _, f, b in members():
        faults = [count(f), 0] if f.startswith("c") else [0, count(f)]
        rows.append([5000 + k, 1 + list(FLEET).index(g), g, *faults, b, "NULL", 1, "NULL"])
    want = {(g, str(i)): reading for i, (g, reading) in enumerate(FLEET.items(), 1)}
    return table(folder, rows, "\ufeff"), want


# ---- Tricky files


@case
def t01_soft_deleted_rows(folder):
    """Two of Brampton's ten rows were deleted in the database, and exported all the same."""
    rows = [["id", "controller", "group", "fault_model", "budget", "created_at", "deleted_at"]]
    for k, g, i, f, b in members():
        gone = "2024-08-19 11:02:10" if g == "Brampton" and i in (3, 4) else ""
        rows.append([k, f"ctl-{k}", g, f, b, "2021-02-01 08:00:00", gone])
    return table(folder, rows), FLEET | {"Brampton": Unsure((8, B2, 200))}


@case
def t02_groups_as_columns(folder):
    """Clear: the table is on its side."""
    rows = [["Group", *FLEET], ["Controllers", *(v[0] for v in FLEET.values())]]
    rows += [
        ["Failure kind", *(WORDS[v[1]] for v in FLEET.values())],
        ["Budget", *(v[2] for v in FLEET.values())],
    ]
    return save(folder, book(rows)[0]), FLEET


@case
def t03_sizes_in_arithmetic(folder):
    rows = [
        ["Group", "Controllers", "Failure kind", "Budget"],
        ["Ashford", "7 (was 9)", "3 crashes", 60],
        ["Brampton", "8+2", "2 byzantine", 200],
        ["Colwick", "2 x 6", "2 crashes", 120],
        ["Denholm", "8 -> 10", "1 byzantine", 150],
        ["Elsdon", "nine", "3 crashes", 90],
    ]
    return table(folder, rows), {
        "Ashford": (7, C3, 60),
        "Brampton": Unsure((10, B2, 200)),
        "Colwick": Unsure((12, C2, 120)),
        "Denholm": Unsure(),
        "Elsdon": (9, C3, 90),
    }


@case
def t04_k_out_of_n(folder):
    rows = [
        ["Group", "Controllers", "Must survive", "Budget"],
        ["Ashford", 7, "3 of 7 crashed", 60],
        ["Brampton", 10, "fewer than 3 compromised", 200],
        ["Colwick", 13, "2 crashes, no liars", 120],
        ["Denholm", 8, "Byzantine (3f+1, f=2)", 150],
        ["Elsdon", 9, "more than 2 crashes", 90],
        ["Farley", 9, "3 crashes (1 of them may be malicious)", 190],
    ]
    return table(folder, rows), FLEET | {
        "Denholm": (8, B2, 150),
        "Elsdon": Unsure((9, C3, 90)),
        "Farley": Unsure((9, "byzantine:1,crash:2", 190)),
    }


@case
def t05_tick_columns(folder):
    """Clear: an x says which kind, and one column says how many."""
    rows = [["Group", "Controllers", "Crash", "Byzantine", "Faults tolerated", "Budget"]]
    for g, (n, f, b) in FLEET.items():
        rows.append([g, n, *(["x", None] if f.startswith("c") else [None, "x"]), count(f), b])
    return save(folder, book(rows)[0]), FLEET


@case
def t06_change_log(folder):
    """The rows are events. One of Colwick's controllers was added, and later taken out."""
    rows = [["Date", "Action", "Group", "Controller", "Failure kind", "Budget"]]
    rows += [["2023-05-02", "Add", g, f"RTU-{k}", WORDS[f], b] for k, g, _, f, b in members()]
    rows.append(["2024-09-30", "Remove", "Colwick", "RTU-20", "2 crashes", 120])
    return table(folder, rows), FLEET | {"Colwick": Unsure((12, C2, 120))}


@case
def t07_controllers_across(folder):
    """Clear: a column for each member."""
    rows = [["Group", "Failure kind", "Budget", *(f"Controller {i}" for i in range(1, 17))]]
    for g, (n, f, b) in FLEET.items():
        rows.append([g, WORDS[f], b, *(f"{g[0]}{100 + i}" for i in range(n))])
    return save(folder, book(rows)[0]), FLEET


@case
def t08_leader_and_followers(folder):
    """The lead controller is named in one column, and the others in the next."""
    rows = [["Group", "Lead controller", "Other controllers", "Failure kind", "Budget"]]
    for g, (n, f, b) in FLEET.items():
        rows.append([g, f"{g[0]}1", ", ".join(f"{g[0]}{i}" for i in range(2, n + 1)), WORDS[f], b])
    return table(folder, rows), FLEET


@case
def t09_size_without_the_master(folder):
    rows = [["Group", "Controllers (excl. master)", "Failure kind", "Budget"]]
    rows += [[g, n - 1, WORDS[f], b] for g, (n, f, b) in FLEET.items()]
    return table(folder, rows), {g: Unsure(reading) for g, reading in FLEET.items()}


@case
def t10_history_beside_requirement(folder):
    """Clear: "Failures" last year is history, and the requirement has its own number."""
    rows = [["Group", "Controllers", "Crashes (2024)", "Outages YTD", "Design basis", "Budget"]]
    rows += [[g, n, 1, 4, WORDS[f], b] for g, (n, f, b) in FLEET.items()]
    return save(folder, book(rows)[0]), FLEET


@case
def t11_same_as_another(folder):
    rows = [
        ["Group", "Controllers", "Failure kind", "Budget"],
        ["Ashford", 7, "3 crashes", 60],
        ["Brampton", 10, "2 byzantine", 200],
        ["Colwick", 13, "same as Ashford", 120],
        ["Denholm", 8, "as above", 150],
        ["Elsdon", 9, "2 crashes?", 90],
    ]
    return table(folder, rows), FLEET | {
        "Colwick": (13, C3, 120),
        "Denholm": Unsure((8, C3, 150)),
        "Elsdon": Unsure(),
    }


@case
def t12_superscript_footnote(folder):
    """Footnote marks in superscript: one after a size of 1 digit, one after a count."""
    path = folder / "inventory.xlsx"
    with xlsxwriter.Workbook(path) as workbook:
        sheet, up = workbook.add_worksheet(), workbook.add_format({"font_script": 1})
        sheet.write_row(0, 0, ["Group", "Controllers", "Failure kind", "Faults", "Budget"])
        for r, (g, (n, f, b)) in enumerate(FLEET.items(), 1):
            sheet.write_row(r, 0, [g, n, kind(f), count(f), b])
        sheet.write_rich_string("E2", "60", up, "1")
        sheet.write_rich_string("D4", "2", up, "2")
        sheet.write("A7", "1) Agreed with telecoms")
        sheet.write("A8", "2) Per planning standard PS-4")
    return path, FLEET


@case
def t13_current_and_target(folder):
    """The sheet shows today's size and that of next year; Denholm's differ."""
    rows = [["Group", "Controllers", "Planned 2027", "Failure kind", "Budget"]]
    rows += [[g, n, n + 3 * (g == "Denholm"), WORDS[f], b] for g, (n, f, b) in FLEET.items()]
    workbook, sheet = book(rows)
    sheet["C5"].fill = PatternFill("solid", fgColor="FFFF00")
    return save(folder, workbook), FLEET | {"Denholm": Unsure((8, B1, 150))}


@case
def t14_old_and_new_group(folder):
    """Two controllers have been reassigned, in a column that is otherwise blank."""
    rows = [["Controller", "Group", "Failure kind", "Budget", "Reassigned to"]]
    for k, g, i, f, b in members():
        rows.append([f"IED{k:03}", g, WORDS[f], b, "Ashford" if g == "Colwick" and i > 11 else ""])
    return table(folder, rows), FLEET | {"Ashford": Unsure((9, C3, 60)), "Colwick": Unsure((11, C2, 120))}


@case
def t15_sections_by_failure_kind(folder):
    """Clear: a heading gives the failure kind for the groups below it."""
    rows = [
        ["Group", "Controllers", "Budget"],
        ["Up to 3 crashes"],
        ["Ashford", 7, 60],
        ["Colwick", 13, 120],
        [],
        ["Up to 2 Byzantine"],
        ["Brampton", 10, 200],
        ["Denholm", 8, 150],
    ]
    return save(folder, book(rows)[0]), FLEET | {"Colwick": (13, C3, 120), "Denholm": (8, B2, 150)}


def judge(path, want):
    """Returns the misreadings and the needless refusals."""
    command = [os.environ["RBF"], "fleet", str(path), "--dry-run", "--json"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    if done.returncode == 2:
        clear = any(not isinstance(reading, Unsure) for reading in want.values())
        return [], [f"file refused: {done.stderr.strip()}"] if clear else []
    groups = {group["name"]: group for group in json.loads(done.stdout)["groups"]}
    wrong, needless = [], []
    for names, reading in want.items():
        name = next((n for n in ([names] if isinstance(names, str) else names) if n in groups), None)
        if name is None:
            flagged = any(group["problem"] for group in groups.values())
            (needless if flagged else wrong).append(f"{names}: not listed")
            continue
        group = groups.pop(name)
        got = (group["n"], group["fault"], group["budget"])
        if group["problem"]:
            if not isinstance(reading, Unsure):
                needless.append(f"{name}: {group['problem']}")
        elif got not in (reading.readings if isinstance(reading, Unsure) else [reading]):
            wrong.append(f"{name}: read as {got}, not {getattr(reading, 'readings', reading)}")
    for name, group in groups.items():
        (needless if group["problem"] else wrong).append(f"{name}: no such group ({group['problem']})")
    return wrong, needless


def main(cases):
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--keep", type=Path)
    parser.add_argument("names", nargs="*")
    args = parser.parse_args()
    tally = {"right": 0, "MISREAD": 0, "needless": 0}
    with tempfile.TemporaryDirectory() as temporary:
        for name, write in ({"plain": plain} if args.control else cases).items():
            if args.names and not name.startswith(tuple(args.names)):
                continue
            folder = (args.keep or Path(temporary)) / name
            folder.mkdir(parents=True, exist_ok=True)
            wrong, needless = judge(*write(folder))
            outcome = "MISREAD" if wrong else "needless" if needless else "right"
            tally[outcome] += 1
            print(f"{outcome:9}{name}", *(f"\n    {line[:330]}" for line in wrong + needless))
    print(tally)
    return 1 if tally["MISREAD"] else 0


if __name__ == "__main__":
    sys.exit(main(CASES))
