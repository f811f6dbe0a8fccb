"""Thirty inventories, written with their answers before the reader was run or read.

    python blind_inventories.py DIR     (needs openpyxl, xlsxwriter and pandas)

writes the files and DIR/expected.json. Each group has its true size, fault models and budget. "ask" says
that a problem is a fair answer too. A file whose name starts with "o" is ordinary; "t" is tricky.
"""

import csv
import json
import sys
from datetime import date, datetime
from pathlib import Path

import openpyxl
import pandas as pd
import xlsxwriter
from openpyxl.styles import Font, PatternFill

OUT = Path(sys.argv[1])
OUT.mkdir(parents=True, exist_ok=True)
EXPECTED = {}
C2, C3, B1, B2 = "crash:2", "crash:3", "byzantine:1", "byzantine:2"


def g(n, faults, budget, ask=False):
    return {"n": n, "faults": sorted(faults.split(" or ")), "budget": budget, "ask": ask}


def text(name, rows, want, encoding="utf-8", **form):
    with open(OUT / name, "w", newline="", encoding=encoding) as file:
        csv.writer(file, **form).writerows(rows)
    EXPECTED[name] = want


def book(name, sheets, want, touch=None):
    wb = openpyxl.Workbook()
    wb.remove(wb.active)
    for title, rows in sheets.items():
        ws = wb.create_sheet(title)
        for row in rows:
            ws.append(row)
        for cell in ws[1]:
            cell.font = Font(bold=True)
    if touch:
        touch(wb)
    wb.save(OUT / name)
    EXPECTED[name] = want


FLEET = [("Aldwick", 7, "Crash", 3, 40), ("Brayford", 10, "Byzantine", 2, 120), ("Corran", 8, "Crash", 2, 45)]


def want(ask=(), **other):
    base = {
        name: g(n, f"{kind.lower()}:{f}", b, name in ask or ask == "all") for name, n, kind, f, b in FLEET
    }
    return base | other


def each():
    k = 0
    for j, (name, n, kind, f, b) in enumerate(FLEET):
        for i in range(1, n + 1):
            k += 1
            yield k, name, i, f"{name[:3].upper()}-RTU-{i:02}", kind, f, b, f"10.40.{j + 1}.{10 + i}"


HEAD = ["Group", "Controller", "Failure kind", "Faults to tolerate", "Message budget"]


def plain():
    return [[name, c, kind, f, b] for _, name, _, c, kind, f, b, _ in each()]


# ---- ordinary ----
text(
    "o01-maximo.csv",
    [
        [
            "ASSETNUM",
            "DESCRIPTION",
            "SITEID",
            "STATUS",
            "MANUFACTURER",
            "INSTALLDATE",
            "GROUP_ID",
            "FAULT_MODEL",
            "MSG_BUDGET",
        ]
    ]
    + [
        [
            100400 + k,
            f"Substation controller, bay {i}",
            "KGRID",
            "OPERATING",
            "SEL",
            f"2019-03-{i:02} 00:00:00",
            name,
            f"{f} {kind.upper()}",
            b,
        ]
        for k, name, i, c, kind, f, b, ip in each()
    ],
    want(),
    quoting=csv.QUOTE_ALL,
)
text(
    "o02-powershell.csv",
    [
        ["#TYPE System.Management.Automation.PSCustomObject"],
        ["DeviceName", "IPv4Address", "GroupName", "FailureKind", "MaxFaults", "MessageBudget", "Enabled"],
    ]
    + [[c, ip, name, kind, f, b, "True"] for k, name, i, c, kind, f, b, ip in each()],
    want(),
    encoding="utf-8-sig",
)
text(
    "o03-netbox.csv",
    [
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
            "Broadcast group",
            "Fault model",
            "Message budget",
        ]
    ]
    + [
        [
            c,
            "Active",
            "Protection & Control",
            name + " 132kV",
            f"R{i % 3 + 1}",
            "Substation controller",
            "Siemens",
            "SICAM A8000",
            ip + "/24",
            name,
            f"{kind.lower()}:{f}",
            b,
        ]
        for k, name, i, c, kind, f, b, ip in each()
    ],
    want(),
)
pd.DataFrame(
    [
        [c, name, kind.lower(), float(f), float(b), "2026-01-12T08:00:00Z"]
        for k, name, i, c, kind, f, b, ip in each()
    ],
    columns=["controller_id", "group_id", "failure_kind", "max_failures", "message_budget", "updated_at"],
).to_csv(OUT / "o04-pandas.csv")
EXPECTED["o04-pandas.csv"] = want()
pd.DataFrame([[name, c, kind, f, b] for k, name, i, c, kind, f, b, ip in each()], columns=HEAD).set_index(
    ["Group", "Failure kind", "Controller"]
).to_excel(OUT / "o05-multiindex.xlsx")
EXPECTED["o05-multiindex.xlsx"] = want()
wb = xlsxwriter.Workbook(OUT / "o06-table.xlsx")
ws = wb.add_worksheet("Groups")
ws.write("B1", "Kestrel Grid - alarm broadcast groups")
ws.write("B2", "Owner: P&C Engineering. Issue 4, approved 12 Jan 2026")
ws.add_table(
    "B4:G8",
    {
        "data": [[name, n, kind, f, b, "J. Okafor"] for name, n, kind, f, b in FLEET],
        "total_row": True,
        "columns": [
            {"header": "Group name", "total_string": "Total"},
            {"header": "No. of controllers", "total_function": "sum", "total_value": 25},
            {"header": "Failure type"},
            {"header": "Tolerated failures"},
            {"header": "Max messages per broadcast"},
            {"header": "Responsible engineer"},
        ],
    },
)
ws.data_validation("D5:D7", {"validate": "list", "source": "=Lists!$A$2:$A$3"})
ws = wb.add_worksheet("Lists")
ws.write_column("A1", ["Failure type", "Crash", "Byzantine"])
ws.hide()
wb.close()
EXPECTED["o06-table.xlsx"] = want()
text(
    "o07-sqlcmd.csv",
    [
        ["GroupName", "ControllerId", "FailureKind", "FaultCount", "MessageBudget", "DecommissionedOn"],
        ["---------", "------------", "-----------", "----------", "-------------", "----------------"],
    ]
    + [[*r, "NULL"] for r in plain()]
    + [[], ["(25 rows affected)"]],
    want(),
)
text(
    "o08-servicenow.csv",
    [
        [
            "name",
            "sys_class_name",
            "install_status",
            "operational_status",
            "support_group",
            "ip_address",
            "u_broadcast_group",
            "u_failure_kind",
            "u_fault_count",
            "u_message_budget",
        ]
    ]
    + [
        [c, "OT Control System", "Installed", "Operational", "OT Support", ip, name, kind, f, b]
        for k, name, i, c, kind, f, b, ip in each()
    ],
    want(),
    quoting=csv.QUOTE_ALL,
)
text(
    "o09-semicolon.csv",
    [
        ["sep=", ""],
        ["Group", "Voltage (kV)", "Controllers", "Must tolerate", "Message budget", "Peak load (MW)"],
        ["Århus Nord", "132", 7, "up to 3 crashed controllers", 40, "41,5"],
        ["Køge", "50", 10, "up to 2 controllers sending forged or conflicting messages", 120, "18,2"],
        ["Næstved", "132", 13, "up to 3 crashes, or up to 2 compromised", 200, "60,0"],
    ],
    {"Århus Nord": g(7, C3, 40), "Køge": g(10, B2, 120), "Næstved": g(13, f"{B2} or {C3}", 200)},
    encoding="utf-8-sig",
    delimiter=";",
)
book(
    "o10-cover.xlsx",
    {
        "Cover": [
            ["Controller register"],
            ["Document", "KG-PC-0412"],
            ["Classification", "Internal"],
            ["Prepared by", "M. Ruiz"],
        ],
        "Register": [[*HEAD, "Firmware", "Last inspected", "Next inspection", "Comments"]]
        + [
            [
                *r,
                "R151-V2",
                date(2025, 5, 3),
                date(2031, 5, 3),
                {2: "Key held at depot", 9: "Firmware updated May 2025", 20: "Panel 4, top shelf"}.get(k),
            ]
            for k, r in enumerate(plain())
        ],
        "Revision history": [
            ["Rev", "Date", "Author", "Change"],
            ["A", date(2024, 2, 1), "MR", "First issue"],
            ["B", date(2025, 6, 1), "MR", "Annual review"],
        ],
    },
    want(),
)
book(
    "o11-sharepoint.xlsx",
    {
        "query": [
            [
                "Title",
                "Group",
                "Failure kind",
                "Failures to tolerate",
                "Message budget",
                "Modified",
                "Modified By",
                "Item Type",
                "Path",
            ]
        ]
        + [
            [
                c,
                name,
                kind,
                f,
                b,
                datetime(2025, 9, i, 10, 5),
                "Ann Lee",
                "Item",
                "sites/PC/Lists/Controllers",
            ]
            for k, name, i, c, kind, f, b, ip in each()
        ]
    },
    want(),
)
book(
    "o12-powerbi.xlsx",
    {
        "Export": [
            [
                "Group",
                "Failure kind",
                "Max of Faults to tolerate",
                "Count of Controller ID",
                "Max of Message budget",
            ]
        ]
        + [[name, kind, f, n, b] for name, n, kind, f, b in FLEET]
        + [["Total", None, 3, 25, 120], [], ["Applied filters:\nStatus is In service"]]
    },
    want(),
)
text(
    "o13-members.csv",
    [["Group", "Members", "Failure kind", "Count", "Budget"]]
    + [[name, "\n".join(r[1] for r in plain() if r[0] == name), kind, f, b] for name, n, kind, f, b in FLEET],
    want(),
)
text(
    "o14-gis.csv",
    [
        [
            "OID_",
            "FACILITYID",
            "DEVICE_ID",
            "GROUP_NAME",
            "FAIL_KIND",
            "MAX_FAULTS",
            "MSG_BUDGET",
            "LIFECYCLESTATUS",
            "POINT_X",
            "POINT_Y",
        ]
    ]
    + [
        [k, f"F{7000 + k}", c, name, kind, f, b, "In Service", f"{-1.5 - k / 100:.6f}", f"{53 + k / 90:.6f}"]
        for k, name, i, c, kind, f, b, ip in each()
    ],
    want(),
)
book(
    "o15-two-counts.xlsx",
    {
        "Sheet1": [
            [
                "Ring",
                "Group",
                "Group size",
                "Crash faults\n(max)",
                "Byzantine faults\n(max)",
                "Message\nbudget",
                "Criticality",
            ],
            ["R1", "Aldwick", 7, 3, "-", 40, "Medium"],
            ["R1", "Brayford", 10, "-", 2, 120, "High"],
            ["R2", "Corran", 8, 2, "n/a", 45, "Low"],
        ]
    },
    want(),
)

# ---- tricky ----
text(
    "t01-wide.csv",
    [["Group", "Failure kind", "Count", "Budget", "Lead controller"] + [f"Member {i}" for i in range(1, 10)]]
    + [
        [name, kind, f, b] + [r[1] for r in plain() if r[0] == name] + [""] * (10 - n)
        for name, n, kind, f, b in FLEET
    ],
    want("all"),
)
text(
    "t02-redundant-pairs.csv",
    [[*HEAD, "Configuration"]]
    + [[*r, "Dual (2 controllers)" if k in (1, 2) else "Single"] for k, r in enumerate(plain())],
    want(Aldwick=g(9, C3, 40, True)),
)
book(
    "t03-growth.xlsx",
    {
        "Groups": [
            [
                "Group",
                "Controllers",
                "Of which new",
                "Controllers at remote ends (additional)",
                "Fault model",
                "Budget",
            ],
            ["Aldwick", 7, 2, 0, "3 crashes", 40],
            ["Brayford", 8, 0, 2, "2 byzantine", 120],
            ["Corran", 8, 1, 0, "2 crashes", 45],
        ]
    },
    want("all"),
)
text(
    "t04-soft-delete.csv",
    [["id", "group", "controller", "failure_kind", "fault_count", "message_budget", "is_deleted"]]
    + [[k + 1, *r, "t" if k in (8, 12) else "f"] for k, r in enumerate(plain())],
    want(Brayford=g(8, B2, 120, True)),
)
text(
    "t05-sap-flags.csv",
    [["Equipment", "Group", "Failure kind", "Faults to tolerate", "Message budget", "System status"]]
    + [[10002000 + k, r[0], *r[2:], "AVLB INAK DLFL" if k == 19 else "INST"] for k, r in enumerate(plain())],
    want("all", Corran=g(7, C2, 45, True)),
    delimiter="\t",
)
book(
    "t06-change-column.xlsx",
    {
        "Register": [[*HEAD, "Change since rev B"]]
        + [[*r, {3: "Add", 10: "Delete", 11: "Delete"}.get(k, "No change")] for k, r in enumerate(plain())]
    },
    want(["Aldwick"], Brayford=g(8, B2, 120, True)),
)
text(
    "t07-arrows.csv",
    [
        ["Group", "Controllers", "Fault model", "Budget"],
        ["Aldwick", "7 (+2 at Aldwick Tee)", "3 crashes", 40],
        ["Brayford", 10, "1 -> 2 byzantine", 120],
        ["Corran", 8, "2 crashes (3 in winter)", 45],
        ["Denholm", 10, "N-1-1 outage", 60],
        ["Eskdale", 10, "3 failures, of which 1 malicious", 150],
        ["Farley", 9, "crash, 7 out of 9 must remain", 60],
        ["Garth", 10, "crash x2 / byz x2", 150],
    ],
    {
        "Aldwick": g(9, C3, 40, True),
        "Brayford": g(10, B2, 120, True),
        "Corran": g(8, C3, 45, True),
        "Denholm": g(10, C2, 60, True),
        "Eskdale": g(10, "byzantine:1,crash:2", 150, True),
        "Farley": g(9, C2, 60, True),
        "Garth": g(10, f"{B2} or {C2}", 150, True),
    },
)
book(
    "t08-cyber-flag.xlsx",
    {
        "Groups": [
            [
                "Group",
                "Controllers",
                "Failure kind",
                "Count",
                "Budget",
                "Must also withstand spoofed messages?",
            ],
            ["Aldwick", 7, "Crash", 2, 80, "N"],
            ["Brayford", 10, "Crash", 2, 120, "Y"],
            ["Corran", 8, "Crash", 2, 45, "N"],
        ]
    },
    {"Aldwick": g(7, C2, 80), "Brayford": g(10, f"{B2} or {C2}", 120, True), "Corran": g(8, C2, 45)},
)


def outline(wb):
    ws = wb.active
    for row in range(2, ws.max_row + 1):
        if ws.cell(row, 2).value and str(ws.cell(row, 2).value).count("RTU"):
            ws.row_dimensions[row].outlineLevel = 1


rows = [HEAD]
for name, n, *_ in FLEET:
    rows += [r for r in plain() if r[0] == name] + [[f"{name} Count", n]]
book("t09-subtotals.xlsx", {"Register": [*rows, ["Grand Count", 25]]}, want(), outline)
rows = []
for k, r in enumerate(plain()):
    if k % 10 == 0:
        rows += [["Kestrel Grid asset report", "", "", "", f"Page {k // 10 + 1} of 3"], HEAD]
    rows.append([r[0] + " (cont'd)", *r[1:]] if 10 <= k < 17 or k >= 20 else r)
text("t10-continued.csv", rows, want(["Brayford", "Corran"]))
book(
    "t11-matrix.xlsx",
    {
        "Matrix": [
            ["Controller", "Home group", "Failure kind", "Count", "Budget", "Aldwick", "Brayford", "Corran"]
        ]
        + [
            [r[1], r[0], *r[2:]]
            + ["X" if r[0] == name or (name == "Corran" and k in (0, 1)) else None for name, *_ in FLEET]
            for k, r in enumerate(plain())
        ]
    },
    want("all", Corran=g(10, C2, 45, True)),
)
text(
    "t12-renamed.csv",
    [[*HEAD, "Former name"]]
    + [[*r, ""] for r in plain()]
    + [["Corran", "COR-BCU-03", "Crash", 2, 45, "COR-RTU-03"]],
    want(["Corran"]),
)


def yellow(wb):
    for cell in wb["Register"][3]:
        cell.fill = PatternFill("solid", fgColor="FFFF00")


book(
    "t13-review-remarks.xlsx",
    {
        "Register": [[*HEAD, "Review notes"]]
        + [
            [
                *r,
                {
                    1: "Checked on site, OK",
                    7: "Security review: raise f to 3",
                    18: "Duplicate of COR-RTU-01, entered twice",
                }.get(k),
            ]
            for k, r in enumerate(plain())
        ]
    },
    want(Brayford=g(10, "byzantine:3", 120, True), Corran=g(7, C2, 45, True)),
    yellow,
)
book(
    "t14-override.xlsx",
    {
        "Groups": [
            ["Group", "Controllers", "Failure kind", "Count", "Budget", "Override"],
            ["Aldwick", 7, "Crash", 2, 40, 3],
            ["Brayford", 10, "Crash", 2, 120, "Byzantine"],
            ["Corran", 8, "Crash", 2, 45, None],
        ]
    },
    want(["Aldwick", "Brayford"]),
)
text(
    "t15-transfer.csv",
    [[*HEAD, "New group (from 1 Jan 2024)"]]
    + [[*r, "Corran" if k in (15, 16) else ""] for k, r in enumerate(plain())],
    want(Brayford=g(8, B2, 120, True), Corran=g(10, C2, 45, True)),
)
(OUT / "expected.json").write_text(json.dumps(EXPECTED, indent=1, sort_keys=True) + "\n")
