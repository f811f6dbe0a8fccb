"""Thirty inventories, written blind, each with what a careful human reads from it."""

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

ASK = "ask"  # a careful human would not answer this group without asking
CASES = []
C3, C2, B2, B1 = "crash:3", "crash:2", "byzantine:2", "byzantine:1"


def case(make):
    CASES.append(make)
    return make


def text(folder, rows, *, sep=",", bom=False, head="", tail="", quote=csv.QUOTE_MINIMAL):
    out = io.StringIO()
    csv.writer(out, delimiter=sep, quoting=quote).writerows(rows)
    path = folder / "inventory.csv"
    path.write_bytes((("\ufeff" if bom else "") + head + out.getvalue() + tail).encode())
    return path


def book(folder, sheets, touch=None):
    wb = openpyxl.Workbook()
    wb.remove(wb.active)
    for name, rows in sheets.items():
        ws = wb.create_sheet(name)
        for row in rows:
            ws.append(row)
    if touch:
        touch(wb)
    path = folder / "inventory.xlsx"
    wb.save(path)
    return path


G = [("Ashford", 7, "crash", 3, 40), ("Brayton", 9, "byzantine", 2, 120), ("Colby", 12, "crash", 3, 70)]
WANT = {g: (n, f"{k}:{f}", b) for g, n, k, f, b in G}


def each():
    serial = 0
    for gi, (g, n, k, f, b) in enumerate(G):
        for i in range(1, n + 1):
            serial += 1
            yield g, n, k, f, b, i, serial, f"10.20.{gi + 1}.{i + 10}"


@case
def o01_excel_utf8_with_empty_columns(d):
    rows = [
        [
            "Group name",
            "No. of controllers",
            "Failure type",
            "Max failures",
            "Message budget",
            "Owner",
            "Last reviewed",
            "",
            "",
        ]
    ]
    rows += [[g, n, k.title(), f, b, "J. Müller", "14/03/2025", "", ""] for g, n, k, f, b in G]
    return text(d, rows + [[""] * 9] * 4, bom=True), WANT


@case
def o02_powershell_export(d):
    rows = [
        [
            "HostName",
            "IPAddress",
            "GroupName",
            "FaultModel",
            "MaxFaults",
            "MessageBudget",
            "Enabled",
            "FirmwareVersion",
            "LastSeen",
        ]
    ]
    rows += [
        [f"{g[:3].lower()}-rtu{i:02}", ip, g, k, f, b, "True", "4.2.1", "3/14/2025 9:15:02 AM"]
        for g, n, k, f, b, i, s, ip in each()
    ]
    return text(
        d, rows, head="#TYPE System.Management.Automation.PSCustomObject\r\n", quote=csv.QUOTE_ALL
    ), WANT


@case
def o03_maximo_export(d):
    rows = [
        [
            "ASSETNUM",
            "DESCRIPTION",
            "LOCATION",
            "SITEID",
            "STATUS",
            "SERIALNUM",
            "BCAST_GROUP",
            "FAILURE_KIND",
            "FAULT_COUNT",
            "MSG_BUDGET",
            "INSTALLDATE",
            "PURCHASEPRICE",
        ]
    ]
    rows += [
        [
            100200 + s,
            "Substation controller, SEL-3530",
            f"{g.upper()}-BAY{i}",
            "KESTREL",
            "OPERATING",
            f"11{s * 7919}",
            g,
            k.upper(),
            f,
            b,
            "2019-05-02 00:00:00",
            "4,250.00",
        ]
        for g, n, k, f, b, i, s, ip in each()
    ]
    return text(d, rows), WANT


@case
def o04_servicenow_export(d):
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
            "u_message_budget",
            "sys_updated_on",
            "sys_mod_count",
        ]
    ]
    rows += [
        [
            f"CTL{s:05}",
            "OT Control System",
            ip,
            "Installed",
            "Operational",
            "OT Support",
            g,
            f"{k}:{f}",
            b,
            "2025-02-01 10:11:12",
            s % 5 + 1,
        ]
        for g, n, k, f, b, i, s, ip in each()
    ]
    return text(d, rows, quote=csv.QUOTE_ALL), WANT


@case
def o05_pandas_floats_and_index(d):
    rows = [["", "group_id", "n_controllers", "failure_kind", "f", "budget", "max_steps"]]
    rows += [[i, g, n, k, float(f), float(b), "" if i else 6.0] for i, (g, n, k, f, b) in enumerate(G)]
    return text(d, rows), {**WANT, "Ashford": (7, C3, 40, 6)}


@case
def o06_psql_with_row_count(d):
    lines = [
        " controller_id | group_name | failure_kind | max_faults | msg_budget | in_service ",
        "---------------+------------+--------------+------------+------------+------------",
    ]
    lines += [f" {s:13} | {g:10} | {k:12} | {f:10} | {b:10} | t" for g, n, k, f, b, i, s, ip in each()]
    return text(d, [], head="\n".join(lines) + "\n(28 rows)\n\n"), WANT


@case
def o07_european_excel(d):
    rows = [
        [
            "Group",
            "Voltage (kV)",
            "Peak load (MW)",
            "Controllers",
            "Failure kind",
            "Message budget",
            "Comment",
        ]
    ]
    rows += [
        [g, "110/20", "41,5", n, f"up to {f} " + ("crashes" if k == "crash" else "forging controllers"), b, c]
        for (g, n, k, f, b), c in zip(G, ["", "Approved by P. Novak 12.03.2025", "Fibre ring"], strict=True)
    ]
    return text(d, rows, sep=";", head="sep=;\r\n"), WANT


@case
def o08_excel_table_with_total_row(d):
    path = d / "inventory.xlsx"
    with xlsxwriter.Workbook(path) as wb:
        ws = wb.add_worksheet("Groups")
        ws.write("B1", "Kestrel Grid - broadcast groups")
        ws.write("B2", "Rev C, issued 4 March 2025, doc KG-ENG-0417")
        columns = [
            {"header": "Group", "total_string": "Total"},
            {"header": "Group size", "total_function": "sum", "total_value": 28},
            {"header": "Failure kind"},
            {"header": "Faults tolerated"},
            {"header": "Message budget (per broadcast)"},
        ]
        ws.add_table("B4:F8", {"data": G, "columns": columns, "total_row": True})
    return path, WANT


@case
def o09_controlled_document(d):
    cover = [
        ["Kestrel Grid"],
        ["Substation controller register"],
        [],
        ["Document no.", "KG-OT-112"],
        ["Revision", 3],
        ["Prepared by", "A. Shah"],
        ["Approved by", "L. Green"],
        ["Classification", "Internal"],
    ]
    history = [
        ["Rev", "Date", "Author", "Description"],
        [1, datetime.date(2024, 1, 9), "AS", "First issue"],
        [2, datetime.date(2024, 6, 3), "AS", "Colby added"],
        [3, datetime.date(2025, 2, 3), "LG", "IP addresses updated"],
    ]
    rows = [
        [
            "Item",
            "Group",
            "Controller tag",
            "Make",
            "Model",
            "IP address",
            "Subnet mask",
            "Gateway",
            "Failure kind",
            "Count",
            "Budget",
        ]
    ]
    rows += [
        [
            s,
            g,
            f"{g[:3].upper()}-RTU-{i:02}",
            "ABB",
            "RTU560",
            ip,
            "255.255.255.0",
            ip.rsplit(".", 1)[0] + ".1",
            k,
            f,
            b,
        ]
        for g, n, k, f, b, i, s, ip in each()
    ]
    lists = [["Failure kinds", "Makes"], ["crash", "ABB"], ["byzantine", "SEL"], [None, "Siemens"]]

    def touch(wb):
        wb["Lists"].sheet_state = "hidden"

    return book(
        d, {"Cover": cover, "Revision history": history, "Register": rows, "Lists": lists}, touch
    ), WANT


@case
def o10_sharepoint_list(d):
    rows = [
        [
            "Title",
            "Number of controllers",
            "Failure kind",
            "Message budget",
            "Modified",
            "Modified By",
            "Item Type",
            "Path",
        ]
    ]
    rows += [
        [
            g,
            n,
            f"{k.title()} (up to {f})",
            b,
            datetime.datetime(2025, 3, 1, 9, 30),
            "Shah, Anil",
            "Item",
            "sites/OT/Lists/Groups",
        ]
        for g, n, k, f, b in G
    ]
    return book(d, {"query": rows}), WANT


@case
def o11_form_responses(d):
    rows = [
        [
            "Timestamp",
            "Email Address",
            "Group name",
            "How many controllers are in the group?",
            "What kind of failure must it survive?",
            "Message budget",
            "Anything else?",
        ]
    ]
    say = {"crash": "Up to 3 controllers crash", "byzantine": "Up to 2 send forged or conflicting messages"}
    rows += [
        ["2025/03/04 10:12:44 AM GMT", "eng@kestrel.example", g, n, say[k], b, "No"] for g, n, k, f, b in G
    ]
    return text(d, rows, quote=csv.QUOTE_ALL), WANT


@case
def o12_power_bi_export(d):
    rows = [
        [
            "Region",
            "Group",
            "Count of Controller ID",
            "Failure kind",
            "Max of Faults",
            "Max of Message budget",
        ]
    ]
    rows += [["North", g, n, k, f, b] for g, n, k, f, b in G]
    rows += [
        ["Total", None, 28, None, 3, 120],
        [],
        ["Applied filters:\nStatus is In service\nRegion is North"],
    ]
    return book(d, {"Export": rows}), WANT


@case
def o13_merged_groups_with_roles(d):
    rows = [
        ["Group", "Requirement", None, None, "Controller", None, None],
        [None, "Failure kind", "How many", "Message budget", "Name", "Role", "IP"],
    ]
    rows += [
        [*((g, k, f, b) if i == 1 else [None] * 4), f"{g} Bay {i}", "Master" if i == 1 else "Outstation", ip]
        for g, n, k, f, b, i, s, ip in each()
    ]

    def touch(wb):
        ws, top = wb["Sheet1"], 3
        for span in ("A1:A2", "B1:D1", "E1:G1"):
            ws.merge_cells(span)
        for _, n, *_ in G:
            for c in "ABCD":
                ws.merge_cells(f"{c}{top}:{c}{top + n - 1}")
            top += n

    return book(d, {"Sheet1": rows}, touch), WANT


@case
def o14_netbox_export(d):
    rows = [
        [
            "Name",
            "Status",
            "Tenant",
            "Site",
            "Location",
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
    rows += [
        [
            f"{g.lower()}-ctl-{i}",
            "Active",
            "Kestrel",
            f"{g} {['North', 'South', 'East', 'West'][i % 4]}",
            "Relay room",
            "R1",
            "Substation controller",
            "SEL",
            "RTAC 3555",
            ip + "/24",
            400 + s,
            g,
            f"{k}:{f}",
            b,
        ]
        for g, n, k, f, b, i, s, ip in each()
    ]
    return text(d, rows), WANT


@case
def o15_field_sheet_with_everyday_notes(d):
    notes = {
        2: "Firmware updated Jan 2025",
        5: "Key at gatehouse",
        9: "Panel 3, top shelf",
        13: "4G backup link",
        17: "Battery replaced 2024",
        20: "Call site manager before entry",
        25: "New in 2023",
    }
    rows = [
        [
            "Substation",
            "RTU ID",
            "DNP3 address",
            "Protocol",
            "Scan rate (s)",
            "Retries",
            "Point count",
            "Threat",
            "Msg budget",
            "Notes",
        ]
    ]
    rows += [
        [
            g,
            f"RTU{s:03}",
            100 + s,
            "DNP3",
            2,
            3,
            120 + s,
            f"{f} " + ("outages" if k == "crash" else "compromised"),
            b,
            notes.get(s),
        ]
        for g, n, k, f, b, i, s, ip in each()
    ]
    return book(d, {"RTUs": rows, "Sheet2": [], "Sheet3": []}), WANT


@case
def t16_tables_side_by_side(d):
    head = ["Group", "Controllers", "Failure kind", "Budget"]
    rows = [
        ["North", "", "", "", "", "South"],
        [*head, "", *head],
        ["Ashford", 7, "3 crashes", 40, "", "Denby", 8, "3 crashes", 50],
        ["Brayton", 9, "2 liars", 120, "", "Elton", 10, "2 liars", 140],
        ["Colby", 12, "3 crashes", 70],
    ]
    return book(d, {"Groups": rows}), {**WANT, "Denby": (8, C3, 50), "Elton": (10, B2, 140)}


@case
def t17_member_ranges(d):
    rows = [
        ["Group", "Controllers", "Failure kind", "Budget"],
        ["Ashford", "RTU01-RTU07", "3 crashes", 40],
        ["Brayton", "RTU11-RTU15, RTU21, RTU22, RTU23, RTU24", "2 liars", 120],
        ["Colby", "RTU31..RTU38, RTU41, RTU42, RTU43, RTU44", "3 crashes", 70],
    ]
    return text(d, rows), WANT


@case
def t18_main_and_backup_columns(d):
    rows = [["Group", "Bay", "Controller", "Backup controller", "Failure kind", "Budget"]]
    rows += [
        [g, f"Bay {i}", f"{g[:3]}-{i}A", f"{g[:3]}-{i}B", "2 crashes", 60]
        for g in ("Ashford", "Brayton")
        for i in range(1, 6)
    ]
    return text(d, rows), {"Ashford": ASK, "Brayton": ASK}


@case
def t19_a_row_for_each_interface(d):
    rows = [["Group", "Device", "Interface", "IP address", "Failure kind", "Budget"]]
    rows += [
        [g, f"CTL{s:03}", port, ip.replace("10.20", net), f"{k}:{f}", b]
        for g, n, k, f, b, i, s, ip in each()
        for port, net in (("eth0", "10.20"), ("eth1", "10.21"))
    ]
    return text(d, rows), WANT


@case
def t20_history_with_validity_dates(d):
    rows = [["Group", "Controller", "Failure kind", "Budget", "Valid from", "Valid to"]]
    rows += [
        [g, f"CTL{s:03}", f"{k}:{f}", b, "2021-01-01", "9999-12-31"] for g, n, k, f, b, i, s, ip in each()
    ]
    rows[3:3] = [
        ["Ashford", "CTL090", C3, 40, "2015-01-01", "2020-12-31"],
        ["Ashford", "CTL091", C3, 40, "2015-01-01", "2020-12-31"],
    ]
    return text(d, rows), WANT


@case
def t21_soft_deleted_rows(d):
    rows = [
        ["id", "group_name", "controller_name", "fault_model", "message_budget", "created_at", "deleted_at"]
    ]
    rows += [
        [s, g, f"ctl-{s}", f"{k}:{f}", b, "2022-01-05 10:00:00", "NULL"] for g, n, k, f, b, i, s, ip in each()
    ]
    rows += [[29, "Colby", "ctl-29", C3, 70, "2022-01-05 10:00:00", "2024-08-01 12:00:00"]]
    return text(d, rows), WANT


@case
def t22_superscript_footnote(d):
    path = d / "inventory.xlsx"
    with xlsxwriter.Workbook(path) as wb:
        ws = wb.add_worksheet()
        ws.write_row(0, 0, ["Group", "Size", "Failure kind", "Budget"])
        for r, (g, n, k, f, b) in enumerate(G, 1):
            ws.write_row(r, 0, [g, n, f"{k}:{f}", b])
        ws.write_rich_string(1, 3, "40", wb.add_format({"font_script": 1}), "1")
        ws.write(5, 0, "1) Agreed with telecoms in May")
    return path, WANT


@case
def t23_ticks_for_the_kind(d):
    rows = [
        ["Group", "Controllers", "Crash (up to 3)", "Forged messages (up to 2)", "Budget"],
        ["Ashford", 7, 1, 0, 40],
        ["Brayton", 9, 0, 1, 120],
        ["Colby", 12, 1, 0, 70],
    ]
    return text(d, rows), WANT


@case
def t24_budget_per_controller(d):
    rows = [
        ["Group", "Controllers", "Failure kind", "Message budget"],
        ["Ashford", 7, "3 crashes", "6 each"],
        ["Brayton", 9, "2 liars", "<121"],
        ["Colby", 12, "3 crashes", "70 (was 90)"],
    ]
    return text(d, rows), {**WANT, "Ashford": ASK}


@case
def t25_cut_off_download(d):
    rows = [
        ["Group", "Controller", "Failure kind", "Budget"],
        *[[g, f"CTL{s:03}", f"{k}:{f}", b] for g, n, k, f, b, i, s, ip in each()][:24],
    ]
    return text(d, rows, tail="Showing 1 to 24 of 28 entries\r\n"), {
        "Ashford": WANT["Ashford"],
        "Brayton": WANT["Brayton"],
        "Colby": ASK,
    }


@case
def t26_group_numbers_that_excel_mangled(d):
    rows = [["Group", "Controller", "Failure kind", "Budget"]]
    rows += [
        [g, f"CTL{j}{i}", "3 crashes", 60]
        for j, g in enumerate((1.1, 1.2, 1.3, 1.4, 1.5, 1.6, 1.7, 1.8, 1.9, 1.10, 1.11), 10)
        for i in range(7)
    ]
    return book(d, {"Sheet1": rows}), {
        **{f"1.{j}": (7, C3, 60) for j in (2, 3, 4, 5, 6, 7, 8, 9, 11)},
        "1.1": ASK,
    }


@case
def t27_quantities_by_model(d):
    rows = [
        ["Group", "Controller model", "Qty", "Failure kind", "Budget"],
        ["Ashford", "SEL-3530", 4, C3, 40],
        ["Ashford", "RTU560", 3, C3, 40],
        ["Brayton", "SEL-3530", 9, B2, 120],
        ["Colby", "SEL-3530", 6, C3, 70],
        ["Colby", "RTU560", 6, C3, 70],
    ]
    return text(d, rows), WANT


@case
def t28_requirement_in_other_words(d):
    rows = [
        ["Group", "Controllers", "Failure kind", "Budget", "Remarks"],
        ["Ashford", 7, "3 crashes", 40, "Two more RTUs were commissioned in May"],
        ["Brayton", 9, "3 crashes", 120, "Security review: assume two can be taken over"],
        ["Colby", 12, "3 crashes", 70, "Radio link, so halve the allowance"],
        ["Denby", 8, "3 crashes", 50, "OK"],
    ]
    return text(d, rows), {"Ashford": ASK, "Brayton": ASK, "Colby": ASK, "Denby": (8, C3, 50)}


@case
def t29_legend_on_fill(d):
    rows = [["Group", "Controller", "Failure kind", "Budget", None, None, "Key"]] + [
        [g, f"CTL{s:03}", f"{k}:{f}", b] for g, n, k, f, b, i, s, ip in each()
    ]
    rows.insert(8, ["Ashford", "CTL099", C3, 40])

    def touch(wb):
        ws, fill = wb["Sheet1"], PatternFill("solid", fgColor="FFFF00")
        for c in "ABCD":
            ws[f"{c}9"].fill = fill
        ws["F2"].fill, ws["G2"], ws["G1"].font = fill, "Not yet installed", Font(bold=True)

    return book(d, {"Sheet1": rows}, touch), WANT


@case
def t30_second_group_column(d):
    rows = [["Controller", "Group", "Also in group", "Failure kind", "Budget"]]
    rows += [
        [f"CTL{s:03}", g, "Colby" if s in (1, 2) else "", "3 crashes", 90]
        for g, n, k, f, b, i, s, ip in each()
    ]
    return text(d, rows), {"Ashford": (7, C3, 90), "Brayton": (9, C3, 90), "Colby": (14, C3, 90)}


def judge(path, want):
    """Return `right`, `refused` or `MISREAD`, with the details."""
    done = subprocess.run(
        [os.environ.get("RBF", "rbfoundry"), "fleet", path, "--dry-run", "--json"],
        capture_output=True,
        text=True,
        check=False,
    )
    if done.returncode not in (0, 20):
        return "refused", [(done.stderr or done.stdout).strip()]
    got = {g["name"]: g for g in json.loads(done.stdout)["groups"]}
    wrong, refused = [], []
    for name, g in got.items():
        read = (g["n"], g["fault"], g["budget"]) + ((g["max_steps"],) if g["max_steps"] else ())
        if g["problem"]:
            if want.get(name) != ASK:
                refused.append(f"{name}: {g['problem']}")
        elif read != want.get(name):
            wrong.append(f"{name}: read {read}, a human reads {want.get(name)}")
    if not refused:
        wrong += [f"{name}: left out" for name in want if name not in got]
    return ("MISREAD", wrong) if wrong else ("refused", refused) if refused else ("right", [])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--keep", type=Path)
    parser.add_argument("--control", action="store_true", help="only the plainest file")
    args = parser.parse_args()
    words, bad = ["o01"] if args.control else args.words, False
    with tempfile.TemporaryDirectory() as scratch:
        for make in CASES:
            if words and not any(w in make.__name__ for w in words):
                continue
            folder = (args.keep or Path(scratch)) / make.__name__
            folder.mkdir(parents=True, exist_ok=True)
            result, details = judge(*make(folder))
            print(make.__name__, result, *(f"\n    {line}" for line in details[:4]))
            bad |= result == "MISREAD" or (result == "refused" and make.__name__[0] == "o")
    return int(bad)


if __name__ == "__main__":
    sys.exit(main())
