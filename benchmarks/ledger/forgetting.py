"""What one dispute costs the learner, on tables that `large.py --samples verdicts` has built.

The catalog and the learner share one process, so the CPU seconds are those of both, with no network.
"""

import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import click

from benchmarks.ledger import large
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import BACKGROUND_AUDIT, decode, encode
from rbfoundry.learner.learner import is_for_the_policy
from rbfoundry.learner.process import PAGE, load_student
from rbfoundry.learner.student import TERM, Student
from rbfoundry.ledger.state import State
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.upgrade import UpgradingCatalog


class Ledger:
    def __init__(self, table: RocksTable) -> None:
        self._catalog = UpgradingCatalog()
        self._state = State(table, self._catalog)

    def ask(self, query):
        return decode(self._state.query(encode(query), "learner").unwrap(), c.result_type(query))

    def do(self, command):
        data = encode(command)
        return decode(large._apply(self._state, data, self._catalog.vet(data)), c.result_type(command))


def catch_up(ledger: Ledger, student: Student) -> str:
    began, read = time.process_time(), 0
    student.forget(ledger.ask(c.GetDoubts(student.lineage)))
    while (page := ledger.ask(c.ReadVerdicts(student.position, PAGE, "feed"))).start < page.end:
        student.read(page)
        student.files.save()
        read += page.next - page.start
    checkpoint, _ = student.snapshot()
    student.shelves()
    seconds = time.process_time() - began
    return f"{read:,} verdicts read in {seconds:.2f} s; the checkpoint has {len(checkpoint.weights):,} bytes"


def dispute_in_each_term(ledger: Ledger, student: Student) -> None:
    end, stamp = student.position, ledger.do(c.Join("auditor", "life"))
    for term, start in {"the first": TERM // 2, "a middle": TERM, "the current": end - 2048}.items():
        verdicts = ledger.ask(c.ReadVerdicts(start, 2048, "feed")).verdicts
        for teaches, what in (False, "no note"), (True, "a note for the tables"):
            at = next(at for at, record in verdicts if is_for_the_policy(record) == teaches)
            ledger.do(c.SaveAudit(stamp, BACKGROUND_AUDIT, at, at + 1, (c.Finding(at, flaw="doubted"),)))
            click.echo(f"  in {term} term, with {what}: {catch_up(ledger, student)}")


@click.command(help=__doc__)
@click.argument("tables", nargs=-1, type=click.Path(file_okay=False, exists=True, path_type=Path))
def main(tables: tuple[Path, ...]) -> None:
    for kept in tables:
        with TemporaryDirectory(dir=kept.parent) as folder:
            large.install(kept, [Path(folder)])
            with closing(RocksTable(Path(folder, "state-0"))) as table:
                ledger, student = Ledger(table), load_student(Path(folder, "checkpoint"))
                click.echo(f"{kept.name}, from nothing: {catch_up(ledger, student)}")
                dispute_in_each_term(ledger, student)


if __name__ == "__main__":
    main()
