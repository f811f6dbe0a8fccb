"""Reads small inventories with the command that RBF names, for the scripts beside this file."""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import xlsxwriter

RBF = os.environ.get("RBF", "scripts/rbfoundry")
CONTROL = "--control" in sys.argv
SKIP = "--inactive", "skip"
SEVEN = {"n": 7, "fault": "crash:3", "budget": 60}
HEADER = "Group,Controller,Failure kind,Budget"
_WORK = tempfile.TemporaryDirectory(prefix="reader-")


def _could_not_run(*error):
    traceback.print_exception(*error)
    _WORK.cleanup()
    os._exit(2)


sys.excepthook = _could_not_run


def pick(trigger, control=""):
    return control if CONTROL else trigger


def rows(group="Ashford", count=7, more=""):
    return "".join(f"{group},{group[:3]}-{index},3 crashes,60{more}\n" for index in range(1, count + 1))


def with_column(title, odd, usual=""):
    """Seven controllers, of which the last has `odd` under the title."""
    return f'{HEADER},{title}\n{rows(count=6, more="," + usual)}Ashford,Ash-7,3 crashes,60,"{odd}"\n'


def workbook(text, change):
    path = Path(tempfile.mkdtemp(dir=_WORK.name), "fleet.xlsx")
    with xlsxwriter.Workbook(path) as book:
        sheet = book.add_worksheet("Inventory")
        for number, line in enumerate(text.splitlines()):
            sheet.write_row(number, 0, line.split(","))
        if not CONTROL:
            change(book, sheet)
    return path


def _read(file, args):
    if isinstance(file, str):
        text, file = file, Path(_WORK.name, "fleet.csv")
        file.write_text(text, encoding="utf-8")
    done = subprocess.run([RBF, "fleet", file, "--dry-run", "--json", *args], capture_output=True, text=True)
    if done.returncode == 2:
        return {"problem": done.stderr.strip()}
    return json.loads(done.stdout)["groups"][0]


def judge(cases, is_clear=False):
    """A case is a title, a file, its first group's right values (None for a problem), and options.

    A problem is a fault only for a control, or if the file `is_clear`.
    """
    faults = 0
    for title, file, right, *args in cases:
        got = _read(file, args)
        if got["problem"]:
            is_fault, seen = is_clear or CONTROL, got["problem"][:120]
        else:
            is_fault = right is None or any(got[key] != value for key, value in right.items())
            seen = f"n={got['n']} {got['fault']} budget={got['budget']}, no problem"
        faults += is_fault
        print(f"{'BUG' if is_fault else 'ok'}: {title}: {seen}")
    sys.exit(1 if faults else 0)
