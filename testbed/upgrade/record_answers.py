"""Records all that release 0.7.0 says of each ledger in tests/data, for tests/upgrade/test_answers.py.

Run it with that release's Python, from the root of this checkout: record_answers.py answers-0.7.0.xz
It writes a MessagePack map from each ledger's name to its queries, each with the answer that it got.
"""

import contextlib
import lzma
import shutil
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import encode
from rbfoundry.ledger.application import Application, Wait
from rbfoundry.ledger.state import Outcome, State
from rbfoundry.ledger.storage.volume import Volume
from testbed.ledger.memory import MemoryTable

DATA = Path(__file__).parents[2] / "tests" / "data"
Log = tuple[str, list[bytes], list[Outcome], dict[bytes, bytes]]
MOST_EACH = 150
"""Of a ledger's requests, checks and keys, that are asked for one by one."""


def logs(format: int) -> list[Log]:
    """Those that record_logs.py made. Formats 1 to 3 have none."""
    file = DATA / f"catalog-logs-format-{format}.xz"
    return msgspec.msgpack.decode(lzma.decompress(file.read_bytes()), type=list[Log]) if format > 3 else []


def ledgers(format: int, application: Application) -> Iterator[tuple[str, MemoryTable]]:
    """The state of each ledger of that format, once the application has had the rest of its log."""
    with (
        tempfile.TemporaryDirectory() as root,
        tarfile.open(DATA / f"ledger-format-{format}.tar.xz") as archive,
    ):
        archive.extractall(root, filter="data")
        for folder in "backup", *(f"replicas/replica-{number}" for number in range(1, 6)):
            with contextlib.closing(Volume(Path(root, folder))) as volume:
                state = State(table := MemoryTable(dict(volume.table.scan(b""))), application)
                while state.applied.op < volume.log.last.op:
                    state.apply(*volume.log.read(state.applied.op + 1, volume.log.last.op, 1 << 20))
            shutil.rmtree(Path(root, folder))
            yield f"{format}/{folder}", table
    for number, (name, _, _, rows) in enumerate(logs(format)):
        yield f"{format}/{number}/{name}", MemoryTable(rows)


def queries(table: MemoryTable) -> Iterator[c.Query]:
    def names(prefix: bytes) -> list[str]:
        return [key.removeprefix(prefix).decode() for key, _ in table.scan(prefix)][:MOST_EACH]

    yield from (c.ListRequests(None, open_only, 1000, None) for open_only in (False, True))
    yield from (c.GetAtlas(None), c.GetTotals(), c.ListAlarms(100))
    yield from (c.ReadVerdicts(0, 2048, keep) for keep in ("trusted", "feed"))
    yield from map(c.GetRequest, names(b"request/"))
    yield from map(c.GetCheck, names(b"check/"))
    yield from map(c.GetAudit, names(b"audit/"))
    yield from map(c.ShowKey, names(b"k/"))
    yield from map(c.PreviewWithdrawal, names(b"build/"))


def answer(state: State, query: bytes) -> bytes:
    result = state.query(query, "coordinator")
    return result.answer if isinstance(result, Wait) else result.unwrap()


def main(archive: Path) -> None:
    recorded = {}
    for format in range(1, 8):
        for name, table in ledgers(format, Catalog()):
            state = State(table, Catalog())
            recorded[name] = [(query, answer(state, query)) for query in map(encode, queries(table))]
    archive.write_bytes(lzma.compress(msgspec.msgpack.encode(recorded)))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
