"""With `--inactive skip`, words about a part or about the future take a live controller out of its group."""

from reader_rig import HEADER, SEVEN, SKIP, judge, pick, rows, with_column, workbook

CELLS = [
    ("Spare PSU", "In stock", ""),
    ("Replacement", "On order", ""),
    ("Notes", "Old modem failed, removed in May", ""),
    ("Notes", "New battery needed, on order", ""),
    ("UPS", "Not installed", "APC 1500"),
    ("Modem", "Removed", "4G"),
    ("Firmware upgrade", "Planned for May", "Done"),
    ("Auto-reclose", "Out of service", "In service"),
    ("Notes", "To be retired in 2091", ""),
    ("Notes", "Spare in stock at depot", ""),
    ("Notes", "Planned: firmware upgrade", ""),
    ("Notes", "Telnet (disabled)", ""),
    ("Notes", "Removed from watch list", ""),
]
TWO_STATUSES = (
    f"{HEADER},Status,Lifecycle\n{rows(count=6, more=',In service,Active')}"
    f"Ashford,Ash-7,3 crashes,60,In service,{pick('Obsolete', 'Active')}\n"
)


def rename(book, sheet):
    sheet.write_rich_string("B4", book.add_format({"font_strikeout": True}), "Ash-3", " Ash-23")


judge(
    [
        *(
            (f"{one}: {odd}", with_column(one, pick(odd, rest), rest), SEVEN, *SKIP)
            for one, odd, rest in CELLS
        ),
        ("In service, and Lifecycle: Obsolete", TWO_STATUSES, SEVEN, *SKIP),
        ("an old name struck out before the new", workbook(f"{HEADER}\n{rows()}", rename), SEVEN, *SKIP),
    ]
)
