"""Accepts variants without a cluster, and looks at the files."""

import openpyxl
from xlsxwriter import Workbook

from rbfoundry.fleet.inventory.questions import load_answers, mapping_path
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from rbfoundry.study.accepting import accept
from rbfoundry.study.designs import Design, variant_of
from rbfoundry.study.what_ifs import read_what_if


def read(path):
    return read_inventory(path, ReadOptions(answers=load_answers(mapping_path(path))))


def accepting(path, meanwhile=lambda: None, **changes):
    asked = {Design.of(one, True): changes[one.name] for one in read(path).groups if one.name in changes}
    variants = {design: variant_of(design, *read_what_if(design, text)) for design, text in asked.items()}
    meanwhile()
    return accept(path, mapping_path(path), ReadOptions(), variants)


def rows(path, sheet):
    return list(openpyxl.load_workbook(path)[sheet].values)


def files(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def shared(tmp_path, status):
    with Workbook(path := tmp_path / "shared.xlsx") as book:
        sheet = book.add_worksheet("Controllers")
        sheet.write_row(0, 0, ("Group", "Controller", "Substation", "Must survive"))
        for at, (group, site) in enumerate(zip(["Dale"] * 4 + ["Fell"] * 4, "AABBAACC", strict=True), 1):
            sheet.write_row(at, 0, (group, f"RTU-{at}", f"Site {site}", "1 crash"))
        sheet = book.add_worksheet("Links")
        sheet.write_row(0, 0, ("From", "To", "Price", "Delay (ms)", "Via", "Status"))
        sheet.write_row(1, 0, ("Site A", "Site B", 10, 5, "direct", "exists"))
        sheet.write_row(2, 0, ("Site B", "Site C", 10, 5, "direct", "exists"))
        sheet.write_row(3, 0, ("Site A", "Site C", 20, 10, "Site B"))
        sheet.write_formula(3, 5, '="exists"', None, "exists") if status else sheet.write(3, 5, "exists")
    return path


def edit(path, change):
    book = openpyxl.load_workbook(path)
    change(*book.worksheets)
    book.save(path)
    return path
