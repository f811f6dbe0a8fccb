"""Small inventories with a table of links."""

import xlsxwriter

from tests.fleet.inventories import lines, read

HEADER = "From,To,Price,Delay (ms),Via,Monthly rent,Status"
SPANS = ("West,Hub,10,5,-,400,exists", "Hub,East,10,5,-,450,exists")
SITES = {"Moor": ["West", "West", "Hub", "Hub", "East", "East"]}


def controllers(sites=SITES, kind="1 crash", **more):
    places = [(group, site) for group, its in sites.items() for site in its]
    rows = [[group, f"RTU-{at}", site, kind, *more.values()] for at, (group, site) in enumerate(places, 1)]
    return [["Group", "Controller", "Substation", "Must survive", *more], *rows]


def book(folder, *links, header=HEADER, name="Links", decorate=None, answers=(), **fleet):
    with xlsxwriter.Workbook(folder / "fleet.xlsx") as workbook:
        cells = [row.split(",") for row in (header, *links)]
        for title, rows in {"Controllers": controllers(**fleet), name: cells}.items():
            sheet = workbook.add_worksheet(title)
            for number, row in enumerate(rows):
                sheet.write_row(number, 0, row)
        if decorate:
            decorate(workbook, sheet)
    return read(folder, folder / "fleet.xlsx", answers=dict(answers))


def files(folder, links, name="links.csv", answers=(), **fleet):
    (folder / name).write_text(links)
    rows = controllers(**fleet, **{"Network file": name})
    return read(folder, lines(*map(",".join, rows)), answers=dict(answers))
