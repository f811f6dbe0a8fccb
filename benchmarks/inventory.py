"""The time and memory to read an asset register, as a CSV file and as a workbook with banded rows."""

import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from datetime import date, timedelta
from pathlib import Path

import click
from xlsxwriter import Workbook

TITLES = (
    *("Asset ID", "Hostname", "Group", "Substation", "Manufacturer", "Model", "Firmware", "Serial number"),
    *("Status", "IP address", "Failure kind", "Count", "Message budget", "Commissioned"),
)


def register(rows: int) -> Iterator[list[object]]:
    for i in range(rows):
        names = [f"C{i:05}", f"rtu-{i}.grid.example", f"Group {i // 10}", f"Site {i // 10}"]
        device = ["ABB", "RTU560", "12.4.1", f"SN{i * 7919}", "In service", f"10.1.{i >> 8}.{i & 255}"]
        yield [*names, *device, "Crash", 3, 60, date(2010, 1, 1) + timedelta(i % 4000)]


def write(folder: Path, rows: int) -> None:
    with (folder / "register.csv").open("w", newline="") as file:
        csv.writer(file).writerows([TITLES, *register(rows)])
    with Workbook(folder / "register.xlsx") as book:
        sheet, bands = book.add_worksheet(), [{"bg_color": "#F2F2F2"}, {"bg_color": "#FFFFFF"}]
        plain = [book.add_format(band) for band in bands]
        dated = [book.add_format(band | {"num_format": "yyyy-mm-dd"}) for band in bands]
        sheet.write_row(0, 0, TITLES)
        for number, (*cells, day) in enumerate(register(rows), 1):
            sheet.write_row(number, 0, cells, plain[number % 2])
            sheet.write(number, len(cells), day, dated[number % 2])


@click.command()
@click.option("--command", default=str(Path(sys.executable).with_name("rbfoundry")), help="What to time.")
@click.option("--rows", default=42_000, help="Controllers, in groups of ten.")
def main(command: str, rows: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        write(Path(name), rows)
        for path in sorted(Path(name).iterdir()):
            started = time.monotonic()
            run = subprocess.Popen([command, "fleet", path, "--dry-run", "--json"], stdout=subprocess.PIPE)
            output = run.stdout.read() if run.stdout else b""
            usage, seconds = os.wait4(run.pid, 0)[2], time.monotonic() - started
            if sum(group["n"] for group in json.loads(output)["groups"] if not group["problem"]) != rows:
                raise click.ClickException(f"{path.name} was not read whole")
            click.echo(f"{path.name}: {seconds:.1f} s, {usage.ru_maxrss >> 10} MiB")


if __name__ == "__main__":
    main()
