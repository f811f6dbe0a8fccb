"""Thirty inventories, written without sight of the reader, each with its right answer.

Usage: RBF=path/to/rbfoundry inventories.py [--control] [--keep DIR] [NAME ...]

The first fifteen are ordinary and the rest tricky. An answer is (size, models, budget). Where a careful
person could ask back, the group is in `ask`, and a problem is as good as the answer. An answer of None
means that only a problem is right. Exits 1 if a file is misread or needlessly refused. The control is the
plainest file alone.
"""

import argparse
import csv
import datetime
import itertools
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import openpyxl
import xlsxwriter
from openpyxl.styles import Font, PatternFill

C3, C2, B2, B1 = "crash:3", "crash:2", "byzantine:2", "byzantine:1"
BOTH = "byzantine:2 or crash:3"
CASES = []
FLEET = [("Ashby", 7, C3, 60), ("Brixham", 9, B2, 200), ("Calder", 12, C3, 150), ("Denholm", 8, B2, 160)]
WANT = {g: (n, f, b) for g, n, f, b in FLEET}
WORD = {C3: "Crash", B2: "Byzantine"}


def case(want, ask=(), options=()):
    def add(make):
        CASES.append((make, want, set(want) if ask == "all" else set(ask), options))
        return make

    return add


def members():
    """Yield (number in fleet, number in group, group, size, model, budget)."""
    count = itertools.count(1)
    for group, size, fault, budget in FLEET:
        for i in range(1, size + 1):
            yield next(count), i, group, size, fault, budget


def text(path, rows, encoding="utf-8", before="", after="", **dialect):
    path = path.with_suffix(".csv")
    with path.open("w", newline="", encoding=encoding) as out:
        out.write(before)
        csv.writer(out, **dialect).writerows(rows)
        out.write(after)
    return path


def book(path, sheets, finish=None):
    path = path.with_suffix(".xlsx")
    wb = openpyxl.Workbook()
    wb.remove(wb.active)
    for name, rows in sheets.items():
        sheet = wb.create_sheet(name)
        for row in rows:
            sheet.append(row)
    if finish:
        finish(wb)
    wb.save(path)
    return path


HEAD = ["Group", "Controller", "Failure kind", "Failures to tolerate", "Message budget"]


def plain():
    return [[g, f"RTU-{k:03}", WORD[f], int(f[-1]), b] for k, _, g, _, f, b in members()]


@case(WANT)
def o01_plain(p):
    return text(p, [HEAD, *plain()], encoding="utf-8-sig")


@case(WANT)
def o02_maximo(p):
    rows = [
        [
            "ASSETNUM",
            "DESCRIPTION",
            "SITEID",
            "LOCATION",
            "STATUS",
            "MANUFACTURER",
            "SERIALNUM",
            "INSTALLDATE",
            "BROADCAST_GROUP",
            "FAULT_MODEL",
            "MSG_BUDGET",
        ]
    ]
    for k, i, g, _, f, b in members():
        rows.append(
            [
                100400 + k,
                f"Bay controller, {g} 132kV bay {i}",
                "KESTREL",
                f"{g[:3].upper()}-132-B{i:02}",
                "OPERATING",
                "Siemens",
                f"BF19{k * 7919:06}",
                "2019-04-11 00:00:00",
                g,
                f,
                b,
            ]
        )
    return text(p, rows, quoting=csv.QUOTE_ALL)


@case(WANT)
def o03_servicenow(p):
    rows = [
        [
            "name",
            "sys_class_name",
            "ip_address",
            "install_status",
            "operational_status",
            "support_group",
            "u_broadcast_group",
            "u_failure_kind",
            "u_failure_count",
            "u_message_budget",
            "sys_updated_on",
        ]
    ]
    for k, i, g, _, f, b in members():
        rows.append(
            [
                f"{g[:3].lower()}-rtu{i:02}",
                "OT Control System",
                f"10.20.0.{k}",
                "Installed",
                "Operational",
                "OT Field Services",
                g,
                WORD[f],
                f[-1],
                b,
                "2025-02-03 09:14:55",
            ]
        )
    return text(p, rows, quoting=csv.QUOTE_ALL)


@case(WANT)
def o04_netbox(p):
    rows = [
        [
            "Name",
            "Status",
            "Tenant",
            "Site",
            "Rack",
            "Role",
            "Manufacturer",
            "Type",
            "IP Address",
            "ID",
            "Broadcast group",
            "Fault model",
            "Message budget",
        ]
    ]
    for k, i, g, _, f, b in members():
        rows.append(
            [
                f"{g[:3].lower()}-ctl-{i}",
                "Active",
                "Protection",
                f"{g} Grid",
                f"R{1 + i // 5}",
                "Substation controller",
                "SEL",
                "SEL-3530",
                f"10.30.0.{k}/24",
                880 + k,
                g,
                f,
                b,
            ]
        )
    return text(p, rows)


@case(WANT)
def o05_powershell(p):
    rows = [
        ["GroupName", "NodeCount", "FailureKind", "MaxFailures", "MessageBudget", "Owner", "LastReviewed"]
    ]
    rows += [[g, n, WORD[f], f[-1], b, "KESTREL\\j.okafor", "3/14/2025 9:05:00 AM"] for g, n, f, b in FLEET]
    return text(
        p, rows, before="#TYPE System.Management.Automation.PSCustomObject\r\n", quoting=csv.QUOTE_ALL
    )


@case(WANT)
def o06_sql_client(p):
    rows = [
        ["group_id", "controller_id", "failure_kind", "max_faults", "message_budget", "decommissioned_at"]
    ]
    rows.append(
        ["--------", "-------------", "------------", "----------", "--------------", "-----------------"]
    )
    rows += [[*row, "NULL"] for row in plain()]
    return text(p, rows, after="\r\n(36 rows affected)\r\n")


@case(WANT)
def o07_pandas(p):
    rows = [
        ["", "group", "controller", "failure_kind", "faults", "budget", "in_service", "latitude", "longitude"]
    ]
    rows += [
        [k, g, c, w.lower(), float(f), float(b), True, 53.1 + k / 97, -1.5]
        for k, (g, c, w, f, b) in enumerate(plain())
    ]
    return text(p, rows, lineterminator="\n")


@case(WANT)
def o08_table_with_totals(p):
    path = p.with_suffix(".xlsx")
    wb = xlsxwriter.Workbook(path)
    ws = wb.add_worksheet("Groups")
    ws.merge_range("B1:G1", "Kestrel Grid - Protection signalling groups", wb.add_format({"bold": True}))
    ws.write("B2", "Rev C, issued 12 March 2025, approved by M. Ruiz")
    columns = [
        {"header": "Group", "total_string": "Total"},
        {"header": "Voltage (kV)"},
        {"header": "No. of controllers", "total_function": "sum", "total_value": 36},
        {"header": "Must survive"},
        {"header": "Max messages per broadcast"},
        {"header": "Engineer"},
    ]
    says = {C3: "Up to 3 crashes", B2: "Up to 2 compromised controllers"}
    data = [[g, 132, n, says[f], b, "A. Singh"] for g, n, f, b in FLEET]
    ws.add_table("B4:G9", {"data": data, "columns": columns, "total_row": True})
    wb.close()
    return path


@case(WANT)
def o09_merged_with_cover(p):
    def finish(wb):
        row = 2
        for _, n, _, _ in FLEET:
            for column in "ACDE":
                wb["Inventory"].merge_cells(f"{column}{row}:{column}{row + n - 1}")
            row += n

    cover = [
        ["Kestrel Grid"],
        ["Substation controller register"],
        ["Document no.", "KG-PC-0412"],
        ["Owner", "P&C"],
    ]
    history = [
        ["Rev", "Date", "Author", "Change"],
        ["A", datetime.date(2024, 1, 9), "JO", "First issue"],
        ["B", datetime.date(2024, 9, 2), "MR", "Annual review"],
    ]
    return book(p, {"Cover": cover, "Inventory": [HEAD, *plain()], "Revision history": history}, finish)


@case(WANT)
def o10_sharepoint(p):
    rows = [
        [
            "Title",
            "Group",
            "Failure Kind",
            "Failures to Tolerate",
            "Message Budget",
            "Modified",
            "Modified By",
            "Item Type",
            "Path",
        ]
    ]
    rows += [
        [
            c,
            g,
            w,
            f,
            b,
            datetime.datetime(2025, 1, 7, 10, 3),
            "Okafor, Joy",
            "Item",
            "sites/PC/Lists/Controllers",
        ]
        for g, c, w, f, b in plain()
    ]
    return book(p, {"query (3)": rows})


@case(WANT)
def o11_semicolons_with_remarks(p):
    remarks = [
        "",
        "Firmware updated 03/2024",
        "",
        "Key at gatehouse",
        "",
        "",
        "Battery replaced 2023",
        "",
        "2 fibre pairs to control room",
        "",
        "Call before entering",
        "Panel 3, top shelf",
        "",
    ]
    rows = [[*row, remarks[k % len(remarks)], "", ""] for k, row in enumerate(plain())]
    return text(p, [[*HEAD, "Remarks", "", ""], *rows, [""] * 8, [""] * 8], delimiter=";")


@case({g: (n, BOTH, 400) for g, n, _, _ in FLEET})
def o12_the_briefs_words(p):
    says = "up to 3 crash, or up to 2 send forged or conflicting messages"
    rows = [[g, n, says, 400] for g, n, _, _ in FLEET]
    return text(p, [["Group", "Group size", "Failure kind", "Message budget"], *rows])


@case(WANT)
def o13_power_bi(p):
    rows = [
        [
            "Region",
            "Group",
            "Count of Controller ID",
            "Failure kind",
            "Failures to tolerate",
            "Message budget",
        ]
    ]
    rows += [["North", g, n, WORD[f], int(f[-1]), b] for g, n, f, b in FLEET]
    rows += [["Total", None, 36], [], ["Applied filters:\nStatus is In service\nRegion is North"]]
    return book(p, {"Export": rows})


@case(WANT)
def o14_scada_list(p):
    rows = [
        [
            "Substation",
            "IED Name",
            "Protocol",
            "DNP3 Address",
            "IP Address",
            "Subnet Mask",
            "Default Gateway",
            "VLAN",
            "Poll Rate (s)",
            "Retry Count",
            "Failure Kind",
            "Fault Tolerance",
            "Message Budget",
        ]
    ]
    for k, i, g, _, f, b in members():
        rows.append(
            [
                g,
                f"{g[:3].upper()}_BCU{i}",
                "DNP3",
                i,
                f"10.4.0.{k + 10}",
                "255.255.255.0",
                "10.4.0.1",
                210,
                2,
                3,
                WORD[f],
                f[-1],
                b,
            ]
        )
    return text(p, rows, delimiter="\t")


@case(WANT, options=["--sheet", "Controllers", "--sheet", "Requirements"])
def o15_two_sheets(p):
    units = [[f"RTU-{k:03}", g, "ABB RTU560", 2015 + k % 8, "In service"] for k, _, g, _, _, _ in members()]
    needs = [[g, "High", WORD[f], int(f[-1]), b] for g, _, f, b in FLEET]
    return book(
        p,
        {
            "Controllers": [["Controller", "Group", "Model", "Year installed", "Status"], *units],
            "Requirements": [["Group", "Criticality", *HEAD[2:]], *needs],
        },
    )


@case(WANT, ask="all")
def t16_side_by_side(p):
    rows = plain()
    pairs = itertools.zip_longest(rows[:18], rows[18:])
    return book(p, {"Print": [[*HEAD, None, *HEAD], *[[*a, None, *b] for a, b in pairs]]})


@case(WANT, ask="all")
def t17_one_column_for_each_member(p):
    rows = [["Group", "Failure kind", "Budget", "Master controller", *[f"Member {i}" for i in range(2, 13)]]]
    rows += [[g, f, b, *[f"{g[0]}{i}" for i in range(1, n + 1)]] for g, n, f, b in FLEET]
    return book(p, {"Groups": rows})


@case({"Ashby": (9, C3, 90), "Brixham": (7, B2, 200), "Calder": (10, C3, 150)}, ask="all")
def t18_members_in_two_columns(p):
    return text(
        p,
        [
            ["Group", "Controllers", "Remote-end controllers", "Failure kind", "Budget"],
            ["Ashby", 7, 2, "3 crashes", 90],
            ["Brixham", 7, 0, "2 liars", 200],
            ["Calder", 9, 1, "3 crashes", 150],
        ],
    )


@case({**WANT, "Ashby": (7, B2, 60)}, ask="all")
def t19_footnote(p):
    rows = [[g, n, WORD[f] + ("*" if g == "Ashby" else ""), f[-1], b] for g, n, f, b in FLEET]
    return text(
        p,
        [
            ["Group", "Controllers", *HEAD[2:]],
            *rows,
            [],
            ["* Treat as Byzantine (f=2) since the March security audit"],
        ],
    )


@case(
    {"Ashby": (9, C3, 60), "Brixham": (10, "byzantine:3", 300), "Calder": (12, C3, 150)},
    ask=["Ashby", "Brixham"],
)
def t20_corrected_in_the_cell(p):
    path = p.with_suffix(".xlsx")
    wb = xlsxwriter.Workbook(path)
    ws, struck = wb.add_worksheet(), wb.add_format({"font_strikeout": True})
    rows = [
        ["Group", "Controllers", *HEAD[2:]],
        ["Ashby", 7, "Crash", 3, 60],
        ["Brixham", 10, "Byzantine", 2, 300],
        ["Calder", 12, "Crash", 3, 150],
    ]
    for r, row in enumerate(rows):
        ws.write_row(r, 0, row)
    ws.write_rich_string("B2", struck, "7", " 9")
    ws.write("D3", 2, struck)
    ws.write("F3", "now 3")
    wb.close()
    return path


@case(WANT, ask="all")
def t21_subtotals_and_outline(p):
    rows = [HEAD]
    for g, n, _, _ in FLEET:
        rows += [row for row in plain() if row[0] == g] + [[f"{g} Count", n]]
    return book(p, {"Sheet1": [*rows, ["Grand Count", 36]]})


@case(WANT, ask="all")
def t22_one_row_for_each_port(p):
    rows = [["Group", "Device", "Interface", "MAC", "Failure kind", "Budget"]]
    for k, _, g, _, f, b in members():
        rows += [[g, f"RTU-{k:03} (LAN {lan})", lan, f"00:30:a7:00:{k:02x}:0{lan}", f, b] for lan in "AB"]
    return text(p, rows)


@case(WANT, ask=["Ashby"])
def t23_replaced_unit_still_listed(p):
    rows = [[*row, ""] for row in plain()]
    rows.insert(7, ["Ashby", "RTU-101", "Crash", 3, 60, "Replaces RTU-003"])
    return text(p, [[*HEAD, "Notes"], *rows])


@case({**WANT, "Calder": (11, C3, 150), "Denholm": (7, B2, 160)}, ask=["Calder", "Denholm"])
def t24_deletion_flag(p):
    rows = [[*row, "X" if row[1] in ("RTU-020", "RTU-033") else ""] for row in plain()]
    return book(p, {"Sheet1": [[*HEAD, "Deletion Flag"], *rows]})


@case({"Ashby": (7, BOTH, 200), "Brixham": (9, C3, 200), "Calder": (12, BOTH, 400)}, ask=["Ashby", "Calder"])
def t25_second_requirement_as_a_tick(p):
    return text(
        p,
        [
            ["Group", "Controllers", "Failure kind", "Budget", "Also withstand 2 compromised units?"],
            ["Ashby", 7, "3 crashes", 200, "Y"],
            ["Brixham", 9, "3 crashes", 200, "N"],
            ["Calder", 12, "3 crashes", 400, "Y"],
        ],
    )


@case(
    {
        "Ashby": (7, C3, 60),
        "Brixham": (9, C3, 90),
        "Calder": (12, B2, 300),
        "Denholm": (8, C3, 90),
        "Elgin": (10, B2, 250),
        "Fenton": (10, "byzantine:1,crash:2", 250),
        "Goole": (9, C2, 90),
    },
    ask="all",
)
def t26_engineers_shorthand(p):
    return text(
        p,
        [
            ["Group", "Controllers", "Failure kind", "Budget"],
            ["Ashby", 7, "2-3 crashes", 60],
            ["Brixham", 9, "N-1-1-1 outage", 90],
            ["Calder", 12, "BFT, 3f+1, f=2", 300],
            ["Denholm", "7+1", "crash x3", 90],
            ["Elgin", 10, "1 -> 2 liars", 250],
            ["Fenton", 10, "3 faults, of which 1 malicious", 250],
            ["Goole", 9, "N-1-1 outage", 90],
        ],
    )


@case({**WANT, "Ashby": (8, C3, 60)}, ask="all")
def t27_change_log_below(p):
    return book(
        p,
        {
            "Sheet1": [
                HEAD,
                *plain(),
                [],
                ["Changes since last issue"],
                ["14/02/2025 RTU-090 added to Ashby (not yet in the table above)"],
            ]
        },
    )


@case({**WANT, "Brixham": (8, B2, 200)}, ask=["Brixham"])
def t28_filled_by_colour_with_a_key(p):
    def finish(wb):
        ws, fill = wb.active, PatternFill("solid", fgColor="FFC000")
        for cell in [*ws[10][:5], ws["H2"]]:
            cell.fill = fill
        ws["H1"], ws["I2"] = "Key", "Taken off the network"
        ws["H1"].font = Font(bold=True)

    return book(p, {"Sheet1": [HEAD, *plain()]}, finish)


@case(WANT, ask="all")
def t29_monthly_snapshots(p):
    rows = [["2025-01-31", *row] for row in plain()]
    rows[2][2] = "RTU-903"
    rows[20][2] = "RTU-921"
    rows += [["2025-02-28", *row] for row in plain()]
    return text(p, [["Snapshot date", *HEAD], *rows])


@case({"Ashby": (8, C3, 60), "Brixham": (10, B2, 200), "Calder": (12, C3, 150)}, ask=["Ashby", "Brixham"])
def t30_lists_of_names(p):
    return book(
        p,
        {
            "Groups": [
                ["Group", "Controllers", "Failure kind", "Budget"],
                ["Ashby", "RTU01 to RTU06, RTU07A/B", "3 crashes", 60],
                ["Brixham", "BRX-1..BRX-8\nBRX-GW (x2)", "2 liars", 200],
                ["Calder", "CAL-01 - CAL-12", "3 crashes", 150],
            ]
        },
    )


def judge(path, want, ask, options):
    """Return the ways in which the file was read otherwise than written down."""
    command = [os.environ.get("RBF", "rbfoundry"), "fleet", path, "--dry-run", "--json", *options]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode not in (0, 20):
        said = (done.stdout + done.stderr).strip()
        return [("asked" if ask == set(want) and done.returncode == 2 else "REFUSED", said)]
    groups = {g["name"]: g for g in json.loads(done.stdout)["groups"]}
    found = [("MISREAD", f"{name} is missing") for name in want if name not in groups]
    for name, group in groups.items():
        got = (group["n"], group["fault"], group["budget"])
        if group["problem"]:
            found.append(("asked" if name in ask else "REFUSED", f"{name}: {group['problem']}"))
        elif got != want.get(name):
            found.append(("MISREAD", f"{name}: {got}, not {want.get(name)}"))
    return found


def run(cases):
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--keep", type=Path)
    parser.add_argument("names", nargs="*")
    args = parser.parse_args()
    bad = 0
    with tempfile.TemporaryDirectory() as scratch:
        folder = args.keep or Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        for make, want, ask, options in cases[:1] if args.control else cases:
            if args.names and not make.__name__.startswith(tuple(args.names)):
                continue
            found = judge(make(folder / make.__name__), want, ask, options)
            print(make.__name__, "" if found else "right")
            for kind, what in found:
                print("   ", kind, what[:330])
            bad += any(kind != "asked" for kind, _ in found)
    return int(bad > 0)


if __name__ == "__main__":
    sys.exit(run(CASES))
