"""Clear files that release 0.4.0 reads right get a problem, or are refused."""

from reader_rig import HEADER, SEVEN, judge, pick, rows, workbook

GROUPS = "Group,{},Failure kind,{}\nAshford,7,3 crashes,60\n"
PLAIN = GROUPS.format("Controllers", "Budget")
SIZES = ["Controllers (existing)", "Controllers (incl. master)", "Group size (Dec 2026)"]
BUDGETS = ["Budget (GOOSE msgs)", "Max messages per fault"]
BUDGETS += [f"Message budget ({words})" for words in ("SLA", "Jan 2027", "incl. acks", "proposed", "updated")]
FORMATS = [("B2", 7, '0" RTUs"'), ("B2", 7, '0" IEDs"'), ("B2", 7, '0" pcs"'), ("D2", 60, '0" msgs/alarm"')]
COLUMNS = [
    ("Max IEDs supported", 16),
    ("Max connected devices", 24),
    ("Max fault kA", 25),
    ("Short-circuit withstand", 25),
    ("Max packet loss", 5),
    ("Max outage (h)", 4),
    ("Untrusted network", "Yes"),
]


def shown(cell, value, code):
    return workbook(
        PLAIN, lambda book, sheet: sheet.write(cell, value, book.add_format({"num_format": code}))
    )


def switches(book, _):
    sheet = book.add_worksheet("Network equipment")
    sheet.write_row(0, 0, ["Site", "Device", "Model"])
    sheet.write_row(1, 0, ["Ashford", "SW-01", "RSG2100"])


judge(
    [
        *((title, pick(GROUPS.format(title, "Budget"), PLAIN), SEVEN) for title in SIZES),
        *((title, pick(GROUPS.format("Controllers", title), PLAIN), SEVEN) for title in BUDGETS),
        *((code, shown(cell, value, code), SEVEN) for cell, value, code in FORMATS),
        *((one, f"{HEADER},{pick(one, 'Panel')}\n{rows(more=f',{cell}')}", SEVEN) for one, cell in COLUMNS),
        (
            "Barton and Burton",
            f"{HEADER}\n{rows('Barton')}{rows('Dover')}{rows(pick('Burton', 'Kelso'))}",
            SEVEN,
        ),
        ("a sheet of switches", workbook(f"{HEADER}\n{rows()}", switches), SEVEN),
    ],
    is_clear=True,
)
