"""What a member keeps in its store, and which stores it refuses."""

from collections import Counter

import pytest

from rbfoundry.controller.storage.store import MemoryStore
from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.epochs import Epoch
from rbfoundry.core.errors import InputError
from testbed.certificates import Operator
from tests.controller.rules.bench import Bench

TABLES = {value: name for name, value in vars(rows).items() if name.isupper() and isinstance(value, bytes)}


def tables(store):
    return Counter(TABLES[key[:1]] for key in store.rows if key[:1] != b"L")


def test_tables_are_distinct_and_leave_the_logs_letter_and_the_disks_alone():
    assert len(TABLES) == 17 and not TABLES.keys() & {b"L", b"N", b"\0"}


def test_a_delivered_batch_leaves_two_rows_and_its_instance_none():
    bench = Bench()
    at_first = tables(bench.stores["b"])
    assert at_first == {"FOLDER": 1, "CERTIFICATE": 1, "BUNDLE": 1, "OWED": 1, "STREAM": 4, "KEPT": 3}
    bench["a"].broadcast(b"alarm")
    bench.run()
    assert tables(bench.stores["b"]) - at_first == {"PROGRESS": 1, "RECORD": 1, "BODY": 1, "INSTANCE": 1}
    bench.run(7)
    assert tables(bench.stores["b"]) - at_first == {"PROGRESS": 1, "RECORD": 1, "BODY": 1}
    assert tables(bench.stores["a"]) - tables(bench.stores["b"]) == {"OWN": 1}


@pytest.mark.parametrize("rounds", range(1, 6))
@pytest.mark.parametrize(("fault", "protocol"), [("byzantine:1", "bracha"), ("crash:1", "ring")])
def test_an_accepted_broadcast_outlasts_a_power_cut_of_all_in_any_round(fault, protocol, rounds):
    bench = Bench(fault=fault, protocol=protocol)
    bench["a"].broadcast(b"setting")
    for _ in range(rounds):
        bench.round()
    [(_, id)] = bench.effects["a"].accepted
    for name in "abcd":
        bench.start(name)
    bench.run(7)
    assert all([event.id for event in bench.events[name]] == [id] for name in "abcd")
    assert bench["a"].is_confirmed(id)


def test_a_closing_deletes_its_empty_streams():
    bench = Bench()
    bench["a"].broadcast(b"setting")
    for _ in range(3):
        bench.start("b")
        bench.run(1)
    assert tables(bench.stores["c"])["STREAM"] == 7
    bench.operator.certify("abcd", [bench.fault], bench.bundle)
    bench["a"].reconfigure(bench.operator.chain, bench.bundle)
    bench.run(7)
    assert bench["c"].closed == 2 and tables(bench.stores["c"])["STREAM"] == 1 + 4


def test_a_used_folder_or_another_members_is_refused():
    bench = Bench()
    with pytest.raises(InputError, match="not a first start"):
        bench.start("a", first_start=True)
    with pytest.raises(InputError, match="belongs to another key, of b"):
        bench.start("a", bench.stores["b"].copy())
    with pytest.raises(InputError, match="in no epoch"):
        bench.start("z", MemoryStore())


@pytest.mark.parametrize("id", ["", "zz", "0" * 67, "0" * 64 + "-01"])
def test_an_id_that_the_folder_never_gave_out_is_refused(id):
    with pytest.raises(InputError, match="expected one of this folder's"):
        Bench("ab", "crash:1", "eager")["a"].is_confirmed(id)


@pytest.mark.parametrize(
    ("names", "fault", "sizes"),
    [
        ("abcdefg", "crash:3", [1, 4, 4, 7]),
        ("abcdefg", "byzantine:2", [3, 5, 5, 5]),
        ("abcdefghi", "crash:3", [1, 6, 6, 7]),
        ("ab", "crash:1", [1, 1, 2, 2]),
    ],
)
def test_the_sizes_of_the_four_sets(names, fault, sizes):
    epoch = Epoch(Operator().certify(names, [fault]))
    tests = epoch.is_honest, epoch.is_quorum, epoch.is_lasting, epoch.is_strong
    assert [next(size for size in range(10) if test((1 << size) - 1)) for test in tests] == sizes
    assert epoch.has_brief_quorums == (sizes[1] < sizes[2])
